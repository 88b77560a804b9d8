#include "store/slice_collector.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "store/fragment_batch.h"
#include "store/schedule.h"

namespace callcap {
namespace {

constexpr size_t kMaxBufferedSize = size_t{2} << 30;
constexpr size_t kMaxGroupSize = size_t{32} << 20;
// About 50 ms of work. Each further thread has its own scratch memory to fill, and starts with cold caches.
constexpr size_t kJobSize = size_t{40} << 20;
// Lets fragments that several senders repeat at the same time meet.
constexpr Duration kMinCollectionDuration = 100 * kMillisecond;
// The live blocks of a slice alternate between this many writers, in runs of this size. One stripe is then
// encrypted and sent while the holders of another sync.
constexpr size_t kWriterCount = 2;
constexpr size_t kWriterRunSize = size_t{60} << 20;
// All senders together may have this many stripes of backlog here, so that the next stripe is always ready.
constexpr size_t kBacklogWindowStripeCount = 4;

}  // namespace

Task<StatusOr<pb::WriteFragmentsResponse>> SliceCollector::write_fragments(
    WithAttachments<pb::WriteFragmentsRequest> request) {
  const pb::WriteFragmentsRequest& body = request.body;
  const Timestamp start = context_.loop.get_monotonic_time();
  const Timestamp deadline = body.timeout() > 0 ? start + std::min(body.timeout(), kHour) : kMaxTimestamp;
  size_t size = 0;
  for (const SharedBytes& attachment : request.attachments) size += attachment.size();
  CO_ASSIGN_OR_RETURN(
      std::vector<SerializedFragment> contents,
      take_fragments(std::move(request.attachments), request.piece_counts, body.placement_keys_size()));
  // This node's own fragments are not copied, and its memory budget bounds them.
  const size_t copied_size = body.sender() == context_.name ? 0 : size;
  if (statistics_.buffered_size + copied_size > kMaxBufferedSize) {
    co_return absl::ResourceExhaustedError(
        fmt::format("{} MiB of fragments are waiting to be stored", statistics_.buffered_size >> 20));
  }
  statistics_.buffered_size += copied_size;
  statistics_.received_size += size;
  for (const pb::CallKeys& keys : body.srtp_keys())
    srtp_keys_.merge_keys(keys.placement_key(), body.slice(), from_proto(keys));
  std::vector<PendingFragment> fragments;
  fragments.reserve(contents.size());
  for (uint32_t index = 0; index < contents.size(); ++index) {
    fragments.push_back(
        add_fragment(body, {std::move(contents[index]), body.sender(), body.batch_id(), index}, deadline));
  }

  pb::WriteFragmentsResponse response;
  if (body.is_backlog()) ++backlog_request_counts_[body.sender()];
  const Status status = co_await wait_for_locations(fragments, deadline, response);
  statistics_.buffered_size -= copied_size;
  response.set_handling_duration(context_.loop.get_monotonic_time() - start);
  response.set_utilization(static_cast<float>(writer_.get_utilization()));
  if (body.is_backlog()) {
    response.set_backlog_window(kBacklogWindowStripeCount * writer_.get_backlog_stripe_size() /
                                backlog_request_counts_.size());
    if (--backlog_request_counts_[body.sender()] == 0) backlog_request_counts_.erase(body.sender());
  }
  // A holder's or the catalog's Unavailable would make the sender suspect this node.
  if (!status.ok()) co_return absl::AbortedError(status.message());
  co_return response;
}

Task<Status> SliceCollector::wait_for_locations(std::span<const PendingFragment> fragments,
                                                Timestamp deadline, pb::WriteFragmentsResponse& response) {
  Status status;
  for (const PendingFragment& fragment : fragments) {
    pb::BlockLocation& location = *response.add_locations();
    const Duration timeout =
        deadline == kMaxTimestamp ? deadline : deadline - context_.loop.get_monotonic_time();
    if (!co_await fragment.group.wait_until_ready(timeout) ||
        absl::IsCancelled(fragment.group.get_value().status())) {
      response.add_expired_indexes(response.locations_size() - 1);
      continue;
    }
    const StatusOr<StoredGroup>& group = fragment.group.get_value();
    // An oversized block gets an empty location, because no retry can store it.
    if (!absl::IsInvalidArgument(group.status())) status.Update(group.status());
    if (!group.ok()) continue;
    const FragmentOutcome outcome = group->outcomes[fragment.index];
    if (outcome == FragmentOutcome::kEncoded) location = group->location;
    if (outcome == FragmentOutcome::kUnrestored)
      response.add_unrestored_indexes(response.locations_size() - 1);
  }
  co_return status;
}

Task<> SliceCollector::expire_srtp_keys() {
  while (true) {
    co_await sleep_for(context_.loop, kSliceDuration);
    srtp_keys_.erase_idle_calls();
  }
}

SliceCollector::PendingFragment SliceCollector::add_fragment(const pb::WriteFragmentsRequest& request,
                                                             ReceivedFragment received, Timestamp deadline) {
  const int64_t slice = request.slice();
  const uint64_t placement_key = request.placement_keys(static_cast<int>(received.index));
  const StoragePolicy policy = get_storage_policy(request, received.index);
  const SerializedFragment& fragment = received.content;
  ++statistics_.fragment_count;
  statistics_.packed_fragment_count += is_packed(fragment);
  if (slice <= last_encoded_slice_) ++statistics_.late_fragment_count;

  const auto [entry, is_new_slice] = collections_.try_emplace({slice, request.is_backlog()});
  if (is_new_slice) context_.loop.spawn_task(store_collection(entry->first));
  Collection& collection = entry->second;
  const size_t size =
      (fragment.tracks.size() + fragment.payloads.size()) * (is_packed(fragment) ? kTypicalPackingRatio : 1);
  const auto [group_index, is_new_key] =
      collection.group_indexes.try_emplace({placement_key, policy.content, policy.payload_retention});
  if (is_new_key || collection.groups[group_index->second].size + size > kMaxGroupSize) {
    group_index->second = collection.groups.size();
    collection.groups.push_back({.result = PendingGroup(context_.loop)});
    collection.inputs.push_back({.placement_key = placement_key, .policy = policy});
  }
  const size_t track_count = count_rtp_tracks(fragment);
  if (!request.is_backlog() && (is_packed(fragment) || track_count > 0)) {
    // A late fragment counts too, so that the next slice waits for its sender.
    CallMedia& media = (slice == last_encoded_slice_ ? previous_media_ : collection.media)[placement_key];
    const uint64_t sender_hash = hash_text(request.sender());
    auto sender = std::ranges::find(media, sender_hash, &SenderMedia::sender_hash);
    if (sender == media.end()) sender = media.insert(sender, {sender_hash});
    sender->track_count += track_count;
  }
  Group& group = collection.groups[group_index->second];
  std::vector<ReceivedFragment>& inputs = collection.inputs[group_index->second].fragments;
  inputs.push_back(std::move(received));
  group.size += size;
  group.deadline = std::max(group.deadline, deadline);
  fragments_added_.notify_all();
  return {group.result, inputs.size() - 1};
}

// True if a call has media from fewer nodes than in the previous slice, which suggests a delayed sender. If
// one of the others has fewer tracks too, the missing node's streams have probably ended, as those of a
// cancelled fork.
bool SliceCollector::is_missing_fragments(const Collection& collection) const {
  return std::ranges::any_of(collection.media, [&](const auto& current) {
    const auto previous = previous_media_.find(current.first);
    if (previous == previous_media_.end() || current.second.size() >= previous->second.size()) return false;
    return std::ranges::none_of(current.second, [&](const SenderMedia& sender) {
      const auto earlier = std::ranges::find(previous->second, sender.sender_hash, &SenderMedia::sender_hash);
      return earlier != previous->second.end() && sender.track_count < earlier->track_count;
    });
  });
}

Task<> SliceCollector::store_collection(CollectionKey key) {
  const auto [slice, is_backlog] = key;
  const Duration delay = get_slice_start(slice + 1) + kSliceEncodeDelay - context_.clock.get_time();
  co_await sleep_for(context_.loop, std::clamp(delay, kMinCollectionDuration, kSliceEncodeDelay));
  co_await fragments_added_.wait_until(
      [&] { return !is_missing_fragments(collections_.at(key)); },
      kMaxSliceEncodeDelay - kSliceEncodeDelay + std::min<Duration>(delay, 0));
  Collection collection = std::move(collections_.extract(key).mapped());
  BlockWriteOptions options{.is_backlog = is_backlog};
  if (!is_backlog && slice > last_encoded_slice_) {
    options.measured_slice = slice;
    last_encoded_slice_ = slice;
    previous_media_ = std::move(collection.media);
  }

  const std::span<Group> groups = collection.groups;
  std::vector<Task<size_t>> jobs;
  for (size_t start = 0, end = 0; start < groups.size(); start = end) {
    for (size_t size = 0; end < groups.size() && size < kJobSize; ++end) size += groups[end].size;
    jobs.push_back(
        encode_groups(context_, srtp_keys_, std::span(collection.inputs).subspan(start, end - start)));
  }
  const std::vector<size_t> requested_counts = co_await wait_for_all(context_.loop, std::move(jobs));
  for (const size_t count : requested_counts) statistics_.requested_fragment_count += count;
  std::vector<SegmentWriter::PendingLocation> locations;
  size_t encoded_size = 0;
  for (size_t index = 0; index < groups.size(); ++index) {
    FragmentGroup& input = collection.inputs[index];
    // A stripe that starts later might end after the senders have given up.
    options.deadline = groups[index].deadline - kMaxStripeDuration;
    ++statistics_.block_count;
    for (const TierBlock& block : input.blocks) encoded_size += block.bytes.size();
    const size_t writer_index = is_backlog ? 0 : encoded_size / kWriterRunSize % kWriterCount;
    locations.push_back(writer_.add_blocks(std::move(input.blocks), options, writer_index));
  }
  statistics_.encoded_size += encoded_size;
  for (size_t index = 0; index < groups.size(); ++index) {
    co_await locations[index].wait_until_ready();
    Group& group = groups[index];
    if (StatusOr<pb::BlockLocation>& location = locations[index].get_value(); location.ok()) {
      group.result.set_value(StoredGroup{*std::move(location), std::move(collection.inputs[index].outcomes)});
    } else {
      group.result.set_value(location.status());
    }
  }
}

}  // namespace callcap
