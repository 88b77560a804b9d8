#include "store/slice_collector.h"

#include <spdlog/spdlog.h>

#include "codec/block.h"
#include "store/schedule.h"

namespace callcap {
namespace {

constexpr size_t kMaxBufferedSize = size_t{2} << 30;
constexpr size_t kMaxGroupSize = size_t{32} << 20;
constexpr size_t kGroupsPerJob = 64;
// Lets fragments that several senders repeat at the same time meet.
constexpr Duration kMinCollectionDuration = 100 * kMillisecond;

bool has_rtp_track(const Fragment& fragment) {
  return std::ranges::any_of(fragment.tracks, [](const Track& track) { return !track.header.empty(); });
}

}  // namespace

Task<StatusOr<pb::WriteFragmentsResponse>> SliceCollector::write_fragments(
    WithAttachments<pb::WriteFragmentsRequest> request) {
  const size_t fragment_count = request.body.placement_keys_size();
  if (request.attachments.size() != 2 * fragment_count) {
    co_return absl::InvalidArgumentError(
        fmt::format("{} attachments for {} fragments", request.attachments.size(), fragment_count));
  }
  size_t size = 0;
  for (const SharedBytes& attachment : request.attachments) size += attachment.size();
  if (statistics_.buffered_size + size > kMaxBufferedSize) {
    co_return absl::ResourceExhaustedError(
        fmt::format("{} MiB of fragments are waiting to be stored", statistics_.buffered_size >> 20));
  }
  statistics_.buffered_size += size;
  statistics_.received_size += size;
  std::vector<SegmentWriter::PendingLocation> locations;
  for (size_t index = 0; index < fragment_count; ++index) {
    locations.push_back(add_fragment(
        request.body.slice(), request.body.placement_keys(index),
        {std::move(request.attachments[2 * index]), std::move(request.attachments[2 * index + 1])}));
  }

  pb::WriteFragmentsResponse response;
  Status status;
  for (const SegmentWriter::PendingLocation& location : locations) {
    co_await location.wait_until_ready();
    status.Update(location.get_value().status());
    if (status.ok()) *response.add_locations() = *location.get_value();
  }
  statistics_.buffered_size -= size;
  // A holder's or the catalog's Unavailable would make the sender suspect this node.
  if (!status.ok()) co_return absl::AbortedError(status.message());
  co_return response;
}

SegmentWriter::PendingLocation SliceCollector::add_fragment(int64_t slice, uint64_t placement_key,
                                                            const SerializedFragment& serialized) {
  StatusOr<Fragment> fragment = parse_fragment(serialized);
  if (!fragment.ok()) {
    spdlog::error("refusing a fragment of slice {}: {}", slice, get_message(fragment.status()));
    SegmentWriter::PendingLocation empty_location(context_.loop);
    empty_location.set_value(pb::BlockLocation());
    return empty_location;
  }
  ++statistics_.fragment_count;
  if (slice <= last_encoded_slice_) ++statistics_.late_fragment_count;

  const auto [entry, is_new_slice] = collections_.try_emplace(slice);
  if (is_new_slice) context_.loop.spawn_task(store_collection(slice));
  Collection& collection = entry->second;
  const size_t size = serialized.tracks.size() + serialized.payloads.size();
  const auto [group_index, is_new_key] = collection.group_indexes.try_emplace(placement_key);
  if (is_new_key || collection.groups[group_index->second].size + size > kMaxGroupSize) {
    group_index->second = collection.groups.size();
    collection.groups.push_back({.location = SegmentWriter::PendingLocation(context_.loop)});
  }
  if (has_rtp_track(*fragment)) ++collection.media_fragment_counts[placement_key];
  Group& group = collection.groups[group_index->second];
  group.fragments.push_back(*std::move(fragment));
  group.size += size;
  fragments_added_.notify_all();
  return group.location;
}

// True if a call has media from fewer nodes than in the previous slice, which suggests a delayed sender.
bool SliceCollector::is_missing_fragments(const Collection& collection) const {
  return std::ranges::any_of(collection.media_fragment_counts, [&](const auto& current) {
    const auto previous = previous_media_fragment_counts_.find(current.first);
    return previous != previous_media_fragment_counts_.end() && current.second < previous->second;
  });
}

Task<> SliceCollector::store_collection(int64_t slice) {
  const Duration delay = get_slice_start(slice + 1) + kSliceEncodeDelay - context_.clock.get_time();
  co_await sleep_for(context_.loop, std::clamp(delay, kMinCollectionDuration, kSliceEncodeDelay));
  co_await fragments_added_.wait_until(
      [&] { return !is_missing_fragments(collections_.at(slice)); },
      kMaxSliceEncodeDelay - kSliceEncodeDelay + std::min<Duration>(delay, 0));
  Collection collection = std::move(collections_.extract(slice).mapped());
  if (slice > last_encoded_slice_) {
    last_encoded_slice_ = slice;
    previous_media_fragment_counts_ = std::move(collection.media_fragment_counts);
  }

  const std::span<Group> groups = collection.groups;
  std::vector<Task<std::vector<SharedBytes>>> jobs;
  for (size_t start = 0; start < groups.size(); start += kGroupsPerJob) {
    jobs.push_back(encode_groups(groups.subspan(start, std::min(kGroupsPerJob, groups.size() - start))));
  }
  std::vector<SegmentWriter::PendingLocation> locations;
  for (std::vector<SharedBytes>& blocks : co_await wait_for_all(context_.loop, std::move(jobs))) {
    for (SharedBytes& block : blocks) {
      ++statistics_.block_count;
      statistics_.encoded_size += block.size();
      locations.push_back(writer_.add_block(std::move(block)));
    }
  }
  for (size_t index = 0; index < groups.size(); ++index) {
    co_await locations[index].wait_until_ready();
    groups[index].location.set_value(std::move(locations[index].get_value()));
  }
}

Task<std::vector<SharedBytes>> SliceCollector::encode_groups(std::span<Group> groups) {
  return run_in_worker(context_.loop, WorkerPool::kCompute, [groups] {
    std::vector<SharedBytes> blocks;
    for (Group& group : groups) blocks.emplace_back(encode_block(std::exchange(group.fragments, {})));
    return blocks;
  });
}

}  // namespace callcap
