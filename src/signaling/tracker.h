#pragma once

#include <memory>

#include "base/status.h"
#include "base/topology.h"
#include "protocol/frame.h"
#include "signaling/tracker_output.h"

namespace callcap {

struct TrackerOptions {
  std::string node;
  uint64_t hash_key = 0;
  std::vector<std::string> extra_parent_headers;
  std::vector<std::string> extra_call_id_suffixes;
  size_t max_leg_count = 500'000;
};

struct TrackerStatistics {
  uint64_t malformed_packet_count = 0;
  uint64_t admitted_call_count = 0;
  uint64_t shed_call_count = 0;
  uint64_t active_call_count = 0;
  uint64_t leg_count = 0;
};

// False if Tracker::add_packet would return false, as for all RTP, RTCP, STUN and ZRTP.
inline bool may_be_signaling(const DecodedPacket& packet) {
  if (!packet.is_udp()) return true;
  if (packet.payload.empty()) return false;
  const uint8_t first_byte = packet.payload[0];
  return first_byte < 0x7f && (first_byte > ' ' || first_byte == '\r' || first_byte == '\n');
}

// Derives legs, links, bindings and admission decisions from the signaling that one node sees. See
// docs/correlation.md. It is a deterministic state machine without I/O or clock. One thread uses it at a
// time.
class Tracker {
 public:
  Tracker(TrackerOptions options, std::shared_ptr<const Topology> topology);
  ~Tracker();

  void set_topology(std::shared_ptr<const Topology> topology);

  // `packet` is the decoded frame of `observation`. Returns false, and keeps nothing, if it is a UDP datagram
  // that is not signaling or an ICMP message that quotes none: the caller then treats it as media.
  bool add_packet(const Observation& observation, const DecodedPacket& packet, uint16_t link_type,
                  uint16_t tie_rank);
  // `item` is an element of PeerUpdate.signaling.
  void add_peer_item(const std::string& sender, std::string_view item);
  // Reports that the capture may have missed signaling in `range`.
  void add_signaling_loss(const TimeRange& range);
  // Reports that `leg` has media, so that it does not time out. Once per slice is sufficient.
  void refresh_leg(const LegId& leg);
  // See Engine::set_admission.
  void set_admission(double level, uint64_t call_limit, std::string_view reason);
  // Runs the timers. Call it every 100 ms, and at the same times in a replay.
  void advance_time(Timestamp time);
  // Outputs the packets and records that are still delayed.
  void finish_input();

  // The caller consumes the elements and clears the vectors, at the latest before save_state.
  TrackerOutput& get_output();
  TrackerStatistics get_statistics() const;
  // The nodes that hold an open binding from this node, sorted.
  std::vector<std::string> get_binding_destinations() const;

  // The state excludes the options and the topology. restore_state needs a new tracker.
  Bytes save_state() const;
  // Appends the result of save_state to `output`, without a copy.
  void append_state(Bytes& output) const;
  Status restore_state(ByteView state);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace callcap
