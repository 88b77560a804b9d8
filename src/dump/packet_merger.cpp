#include "dump/packet_merger.h"

#include <algorithm>

#include "dump/packet_view.h"

namespace callcap {

PacketMerger::PacketMerger(const pb::Manifest& manifest, bool signaling_only, Consumer consumer,
                           TrackConsumer track_consumer)
    : selector_(manifest, signaling_only),
      signaling_only_(signaling_only),
      consumer_(std::move(consumer)),
      track_consumer_(std::move(track_consumer)),
      queues_(selector_.get_nodes().size()) {}

Status PacketMerger::add_slice(std::vector<Fragment> fragments) {
  if (fragments.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<SelectedTrack> tracks, selector_.select_tracks(fragments));
  if (track_consumer_) track_consumer_(tracks);
  const size_t previous_count = waiting_count_;
  for (const SelectedTrack& selected : tracks) {
    if (selected.track->is_signaling || !signaling_only_) enqueue_track(selected);
  }
  if (waiting_count_ == previous_count) return absl::OkStatus();
  const Timestamp slice_end = get_slice_start(fragments.front().slice + 1);
  slices_.push_back(std::move(fragments));
  merge_until(slice_end - kMaxMatchDistance);
  return absl::OkStatus();
}

Status PacketMerger::finish_merge() {
  RETURN_IF_ERROR(selector_.check_complete_before(get_slice(kMaxTimestamp)));
  merge_until(kMaxTimestamp);
  return absl::OkStatus();
}

void PacketMerger::enqueue_track(const SelectedTrack& selected) {
  const auto& [fragment, track, records] = selected;
  const auto& nodes = selector_.get_nodes();
  const size_t node_index = std::ranges::lower_bound(nodes, fragment->node) - nodes.begin();
  std::vector<QueuedPacket>& packets = queues_[node_index].packets;
  const uint32_t interface_index =
      interface_indexes_.try_emplace({node_index, track->interface}, interface_indexes_.size()).first->second;
  const bool is_matchable = queues_.size() > 1 && track->direction != Direction::kUnknown;
  std::optional<uint64_t>
      track_hash;  // The identity without hash_rtp_prefix, which is 0 in a verbatim track.
  uint64_t address_hash = 0;
  for (const PacketRecord& record : records) {
    const uint64_t prefix_hash = hash_rtp_prefix(record.rtp_prefix.data());
    if (is_matchable && (!track_hash || track->header.empty())) {
      track_hash.reset();
      if (const auto view = view_packet(*fragment, *track, record)) {
        track_hash = hash_packet_content(*view) - prefix_hash;
        address_hash = hash_packet_addresses(*view);
      }
    }
    // Copying a temporary would stall on the narrower stores of its fields.
    QueuedPacket& packet = packets.emplace_back();
    packet.time = get_slice_start(fragment->slice) + record.time_offset;
    packet.identity = track_hash ? *track_hash + prefix_hash : 0;
    packet.address_hash = address_hash;
    packet.interface_index = interface_index;
    packet.fragment = fragment;
    packet.track = track;
    packet.record = &record;
  }
  const auto is_earlier = [](const QueuedPacket& left, const QueuedPacket& right) {
    return left.time != right.time ? left.time < right.time : left.record->tie_rank < right.record->tie_rank;
  };
  const auto added = packets.end() - records.size();
  if (!std::is_sorted(added, packets.end(), is_earlier))
    std::ranges::stable_sort(added, packets.end(), is_earlier);
  std::ranges::inplace_merge(packets, added, is_earlier);
  waiting_count_ += records.size();
}

void PacketMerger::update_offsets() {
  if (queues_.size() == 1) return;
  for (size_t index = 0; index < exact_offsets_.size(); ++index)
    queues_[index].offset = exact_offsets_[index];
  exact_offsets_.clear();
  bool is_solved = false;
  // Matches across address translation are a guess, which is withdrawn if it contradicts the other matches.
  for (const bool allows_translation : {true, false}) {
    matcher_.match_packets(queues_, allows_translation);
    is_solved = raise_offsets(queues_);
    if (is_solved) break;
  }
  if (last_time_ != 0) {
    if (!is_solved) approximate_offsets();
    return;
  }
  // Nothing has been merged yet, so all times can still move: the median node keeps its own.
  std::vector<Duration> offsets;
  for (const PacketQueue& queue : queues_) {
    if (!queue.packets.empty()) offsets.push_back(queue.offset);
  }
  std::ranges::sort(offsets);
  for (PacketQueue& queue : queues_) {
    if (!queue.packets.empty()) queue.offset -= offsets[(offsets.size() - 1) / 2];
  }
}

// No constant offsets fit a clock that is slewed. These apply to one slice, so that their errors do not add
// up.
void PacketMerger::approximate_offsets() {
  constexpr Duration kMinTolerance = 8 * kMillisecond;
  constexpr Duration kMaxTolerance =
      64 * kMillisecond;  // Exceeds the fastest slew during the waiting packets.
  for (const PacketQueue& queue : queues_) exact_offsets_.push_back(queue.offset);
  Duration tolerance = kMinTolerance;
  while (tolerance <= kMaxTolerance && !raise_offsets(queues_, tolerance)) tolerance *= 2;
}

void PacketMerger::merge_until(Timestamp horizon) {
  update_offsets();
  while (waiting_count_ > 0) {
    size_t earliest_index = 0;
    Timestamp earliest_time = std::numeric_limits<Timestamp>::max();
    for (size_t index = 0; index < queues_.size(); ++index) {
      const PacketQueue& queue = queues_[index];
      if (queue.next_index == queue.packets.size()) continue;
      if (const Timestamp time = queue.packets[queue.next_index].time + queue.offset; time < earliest_time) {
        earliest_time = time;
        earliest_index = index;
      }
    }
    if (earliest_time - queues_[earliest_index].offset >= horizon) break;
    emit_next(resolve_dependencies(earliest_index));
  }
  discard_merged_packets();
}

// Returns the queue that must advance before the queue at `queue_index` can. A cycle, which only a wrong
// match causes, is broken where the search stops.
size_t PacketMerger::resolve_dependencies(size_t queue_index) const {
  for (size_t step = 0; step < queues_.size(); ++step) {
    const QueuedPacket& packet = queues_[queue_index].packets[queues_[queue_index].next_index];
    if (packet.sender_queue == QueuedPacket::kNoSender) break;
    if (packet.sender_index < queues_[packet.sender_queue].next_index) break;
    queue_index = packet.sender_queue;
  }
  return queue_index;
}

void PacketMerger::emit_next(size_t queue_index) {
  PacketQueue& queue = queues_[queue_index];
  const QueuedPacket& packet = queue.packets[queue.next_index++];
  last_time_ = std::max(last_time_, packet.time + queue.offset);
  --waiting_count_;
  consumer_({*packet.fragment, *packet.track, *packet.record, queue_index, packet.interface_index, last_time_,
             queue.offset});
}

void PacketMerger::discard_merged_packets() {
  int64_t oldest_slice = get_slice(kMaxTimestamp);
  for (PacketQueue& queue : queues_) {
    for (QueuedPacket& packet : std::span(queue.packets).subspan(queue.next_index)) {
      oldest_slice = std::min(oldest_slice, packet.fragment->slice);
      // A packet whose sender is gone must not be matched with a later copy.
      if (packet.sender_queue != QueuedPacket::kNoSender &&
          packet.sender_index < queues_[packet.sender_queue].next_index) {
        packet.identity = 0;
      }
    }
  }
  for (PacketQueue& queue : queues_) {
    queue.packets.erase(queue.packets.begin(), queue.packets.begin() + std::exchange(queue.next_index, 0));
  }
  while (!slices_.empty() && slices_.front().front().slice < oldest_slice) slices_.pop_front();
}

}  // namespace callcap
