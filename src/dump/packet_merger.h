#pragma once

#include <deque>
#include <functional>

#include "dump/causality.h"
#include "dump/track_selector.h"

namespace callcap {

// The references are valid only while the consumer runs.
struct MergedPacket {
  const Fragment& fragment;
  const Track& track;
  const PacketRecord& record;
  size_t node_index;          // In the sorted names of the nodes with packets.
  uint32_t interface_index;   // Identifies the node and its interface within the call.
  Timestamp time;             // Corrected. Never decreases.
  Duration offset;            // The correction that currently applies to the node.
  uint32_t omitted_size = 0;  // Bytes at the end of the frame that a capture file leaves out.
};

// Identifies the node, interface and direction of `packet` within its call.
inline uint64_t hash_capture_point(const MergedPacket& packet) {
  return hash_text(packet.track.interface.name,
                   packet.node_index << 8 | static_cast<uint8_t>(packet.track.direction));
}

// Orders a call's observations so that each node's own order is preserved and a packet is sent before it is
// received. Holds about one slice and one second of packets.
class PacketMerger {
 public:
  using Consumer = std::function<void(const MergedPacket&)>;

  using TrackConsumer = std::function<void(std::span<const SelectedTrack>)>;

  // `manifest` must outlive the merger. `track_consumer` gets the tracks of each slice, at least
  // kMaxMatchDistance ahead of the merged packets.
  PacketMerger(const pb::Manifest& manifest, bool signaling_only, Consumer consumer,
               TrackConsumer track_consumer = {});

  // Takes all fragments of one slice. Slices come in increasing order.
  Status add_slice(std::vector<Fragment> fragments);
  Status finish_merge();

 private:
  void enqueue_track(const SelectedTrack& selected);
  void update_offsets();
  void approximate_offsets();
  void merge_until(Timestamp horizon);
  size_t resolve_dependencies(size_t queue_index) const;
  void emit_next(size_t queue_index);
  void discard_merged_packets();

  TrackSelector selector_;
  bool signaling_only_;
  Consumer consumer_;
  TrackConsumer track_consumer_;
  PacketMatcher matcher_;
  std::deque<std::vector<Fragment>> slices_;  // Own what the queues point to.
  std::vector<PacketQueue> queues_;
  std::vector<Duration> exact_offsets_;  // Of `queues_`, while those have approximate ones.
  std::map<std::pair<size_t, CaptureInterface>, uint32_t> interface_indexes_;
  size_t waiting_count_ = 0;
  Timestamp last_time_ = 0;
};

}  // namespace callcap
