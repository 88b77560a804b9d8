#include "store/slice_collector.h"

#include <spdlog/spdlog.h>

#include "codec/block.h"
#include "store/schedule.h"

namespace callcap {
namespace {

constexpr size_t kMaxBufferedSize = size_t{2} << 30;
constexpr size_t kMaxGroupSize = size_t{32} << 20;
// About 50 ms of work. Each further thread has its own scratch memory to fill, and starts with cold caches.
constexpr size_t kJobSize = size_t{40} << 20;
// Lets fragments that several senders repeat at the same time meet.
constexpr Duration kMinCollectionDuration = 100 * kMillisecond;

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
  std::vector<PendingFragment> fragments;
  for (size_t index = 0; index < fragment_count; ++index) {
    fragments.push_back(add_fragment(
        request.body.slice(), request.body.placement_keys(index),
        {std::move(request.attachments[2 * index]), std::move(request.attachments[2 * index + 1])}));
  }

  pb::WriteFragmentsResponse response;
  Status status;
  for (const PendingFragment& fragment : fragments) {
    co_await fragment.group.wait_until_ready();
    const StatusOr<StoredGroup>& group = fragment.group.get_value();
    status.Update(group.status());
    pb::BlockLocation& location = *response.add_locations();
    if (group.ok() && group->is_fragment_valid[fragment.index]) location = group->location;
  }
  statistics_.buffered_size -= size;
  // A holder's or the catalog's Unavailable would make the sender suspect this node.
  if (!status.ok()) co_return absl::AbortedError(status.message());
  co_return response;
}

SliceCollector::PendingFragment SliceCollector::add_fragment(int64_t slice, uint64_t placement_key,
                                                             SerializedFragment fragment) {
  ++statistics_.fragment_count;
  if (slice <= last_encoded_slice_) ++statistics_.late_fragment_count;

  const auto [entry, is_new_slice] = collections_.try_emplace(slice);
  if (is_new_slice) context_.loop.spawn_task(store_collection(slice));
  Collection& collection = entry->second;
  const size_t size = fragment.tracks.size() + fragment.payloads.size();
  const auto [group_index, is_new_key] = collection.group_indexes.try_emplace(placement_key);
  if (is_new_key || collection.groups[group_index->second].size + size > kMaxGroupSize) {
    group_index->second = collection.groups.size();
    collection.groups.push_back({.result = PendingGroup(context_.loop)});
  }
  if (has_rtp_track(fragment)) ++collection.media_fragment_counts[placement_key];
  Group& group = collection.groups[group_index->second];
  group.fragments.push_back(std::move(fragment));
  group.size += size;
  fragments_added_.notify_all();
  return {group.result, group.fragments.size() - 1};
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
  for (size_t start = 0, end = 0; start < groups.size(); start = end) {
    for (size_t size = 0; end < groups.size() && size < kJobSize; ++end) size += groups[end].size;
    jobs.push_back(encode_groups(groups.subspan(start, end - start)));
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
    Group& group = groups[index];
    if (StatusOr<pb::BlockLocation>& location = locations[index].get_value(); location.ok()) {
      group.result.set_value(StoredGroup{*std::move(location), std::move(group.is_fragment_valid)});
    } else {
      group.result.set_value(location.status());
    }
  }
}

Task<std::vector<SharedBytes>> SliceCollector::encode_groups(std::span<Group> groups) {
  return run_in_worker(context_.loop, WorkerPool::kCompute, [groups] {
    std::vector<SharedBytes> blocks;
    for (Group& group : groups) blocks.emplace_back(encode_group(group));
    return blocks;
  });
}

// Parsing copies the packet records, which are then still in the cache for the encoder.
Bytes SliceCollector::encode_group(Group& group) {
  std::vector<Fragment> fragments;
  for (const SerializedFragment& serialized : std::exchange(group.fragments, {})) {
    StatusOr<Fragment> fragment = parse_fragment(serialized);
    group.is_fragment_valid.push_back(fragment.ok());
    if (fragment.ok()) {
      fragments.push_back(*std::move(fragment));
    } else {
      spdlog::error("refusing a fragment: {}", get_message(fragment.status()));
    }
  }
  return encode_block(fragments);
}

}  // namespace callcap
