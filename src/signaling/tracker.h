#pragma once

#include <memory>

#include "base/byte_chain.h"
#include "base/decryption_failure.h"
#include "base/recording_selectors.h"
#include "base/status.h"
#include "base/table_use.h"
#include "base/topology.h"
#include "protocol/frame.h"
#include "protocol/hep.h"
#include "protocol/overflow.h"
#include "protocol/turn.h"
#include "signaling/link_options.h"
#include "signaling/media_bridge.h"
#include "signaling/node_coverage.h"
#include "signaling/rtp_digit.h"
#include "signaling/skipped_message.h"
#include "signaling/tracker_output.h"
#include "sip_input/hep_coverage.h"
#include "sip_input/sip_input_options.h"

namespace callcap {

struct TrackerOptions {
  std::string node;
  uint64_t hash_key = 0;
  LinkOptions linking;
  Timestamp state_start = 0;  // The tracker knows nothing about earlier packets.
  size_t max_leg_count = 2'000'000;
  size_t leg_memory_limit = SIZE_MAX;  // In bytes.
  SipInputOptions input;
};

struct TrackerStatistics {
  uint64_t malformed_packet_count = 0;
  uint64_t admitted_call_count = 0;
  uint64_t shed_call_count = 0;
  uint64_t unlinked_leg_count = 0;  // Legs that ended with a gap for lack of a proven parent.
  uint64_t active_call_count = 0;
  uint64_t leg_count = 0;
  uint64_t overflow_count = 0;  // Of the elements of TrackerOutput::losses.
  TableUse fullest_table;
  SipInputStatistics input;
};

// RTP on `node` for which that node has no binding.
struct UnboundStream {
  std::string node;
  Endpoint local;
  Endpoint remote;
  Timestamp start = 0;
  LegId port_holder;  // See pb::UnboundStream.
  // The port has bindings, but none with a peer while the stream ran. Only for streams of this node.
  bool has_only_other_bindings = false;
  bool has_silent_proxy =
      false;  // Its binding may be missing for that reason. Only for streams of this node.

  void serialize(auto& archive) { archive(node, local, remote, start, port_holder); }
};

struct DiscoveredAddress {
  IpAddress address;
  AddressOwner owner;
};

// False if Tracker::add_packet would return false, as for all RTP, RTCP, ICE checks and ZRTP.
inline bool may_be_signaling(const DecodedPacket& packet) {
  if (!packet.is_udp()) return true;
  if (packet.payload.empty()) return false;
  const uint8_t first_byte = packet.payload[0];
  if (first_byte <= 2)
    return is_turn_control(packet.payload) || parse_legacy_hep_packet(as_text(packet.payload));
  return first_byte < 0x7f && (first_byte > ' ' || first_byte == '\r' || first_byte == '\n');
}

// Derives legs, links, bindings and admission decisions from the signaling that one node sees. See
// docs/design/correlation.md. It is a deterministic state machine without I/O or clock. One thread uses it at
// a time.
class Tracker {
 public:
  static constexpr size_t kPrefetchDistance = 4;

  Tracker(TrackerOptions options, std::shared_ptr<const Topology> topology);
  ~Tracker();

  // Delivers open and recently ended bindings to the new owners of their addresses.
  void set_topology(std::shared_ptr<const Topology> topology);
  // Returns the floating addresses from which this node has sent SIP since the previous call, with the times.
  std::map<IpAddress, TimeRange> take_sending_addresses();
  // Returns the addresses without an owner whose port and peer in some SDP are those of one of `streams`, and
  // gives a gap to each leg that may own one of them. It takes time proportional to the number of legs.
  std::vector<DiscoveredAddress> match_unbound_streams(std::span<const UnboundStream> streams);

  // Call it for the frame that add_packet will get kPrefetchDistance packets later. It affects only the
  // speed.
  void prefetch_packet(ByteView frame);
  // `packet` is the decoded frame of `observation`. Returns false, and keeps nothing, if it is a UDP datagram
  // that is not signaling or an ICMP message that quotes none: the caller then treats it as media.
  bool add_packet(const Observation& observation, const DecodedPacket& packet, uint16_t link_type,
                  uint16_t tie_rank);
  // Returns what add_packet would keep of `packet`, if that is one message of a call that is refused early.
  // The caller then passes on the result instead of the packet, unless it has no effect.
  std::optional<SkippedMessage> examine_datagram(const Observation& observation, const DecodedPacket& packet);
  void add_skipped_message(const SkippedMessage& message);
  // Notes TURN allocations and data. Call it for every packet that is not known to be RTP.
  void add_turn_packet(const DecodedPacket& packet);
  // Notes a packet of a tunnel between `hosts` that cannot be entered. Returns false if it has no effect.
  bool add_undecoded_packet(const std::optional<HostPair>& hosts, Timestamp time);
  // `item` is an element of PeerUpdate.signaling.
  void add_peer_item(const std::string& sender, std::string_view item);
  // Reports that the capture may have missed signaling in `range`.
  void add_signaling_loss(const TimeRange& range);
  void add_decryption_failure(const DecryptionFailure& failure);
  // See DecryptionGaps::take_signaling_loss.
  TimeRange take_undecrypted_range();
  // Reports that `leg` has media, so that it does not time out. Once per slice is sufficient.
  void refresh_leg(const LegId& leg);
  void refresh_legs(std::span<const LegId> legs);
  // False if add_media_bridge would have no effect.
  bool has_parentless_legs() const;
  // Links the later leg of `bridge` to the earlier one, or gives both a gap. A repetition has no effect.
  void add_media_bridge(const MediaBridge& bridge);
  // Returns the end of the call that had `leg` at `time`: kMaxTimestamp while it is in progress, and 0 if
  // this node is not in the route of its dialog.
  Timestamp find_dialog_end(const LegId& leg, Timestamp time) const;
  // Returns the other nodes that own or owned a media address of `leg`.
  std::vector<std::string> list_media_nodes(const LegId& leg);
  // See Engine::set_selector_filter.
  void set_selector_filter(SelectorFilter filter);
  const SelectorFilter& get_selector_filter() const;
  // Takes the digits of a stream of `leg` in their order.
  void add_rtp_digit(const LegId& leg, const RtpDigit& digit);
  // Returns null if no recording rule can apply to the packets of `leg` in `range`.
  std::shared_ptr<RecordingEvidence> get_recording_evidence(const LegId& leg, const TimeRange& range,
                                                            CoverageFinder find_coverage) const;
  void send_rule_query(const RuleQuery& query);
  // Keeps `leg` until `time` while the table has room, so that it can still get selectors.
  void retain_leg(const LegId& leg, Timestamp time);
  // See Engine::report_isolation.
  void report_isolation();
  // See Engine::set_admission.
  void set_admission(double level, uint64_t call_limit, std::string_view reason, bool refuses_early = false);
  // Runs the timers. Call it every 100 ms, and at the same times in a replay.
  void advance_time(Timestamp time);
  // As of the latest advance_time.
  const HepCoverageBySender& get_hep_coverage() const;
  // See Engine::set_clock_offset.
  void set_clock_offset(Duration offset);
  Duration get_clock_offset() const;
  // Outputs the packets and records that are still delayed.
  void finish_input();

  // The caller consumes the elements and clears the vectors, at the latest before save_state.
  TrackerOutput& get_output();
  TrackerStatistics get_statistics() const;
  // True if a leg with this LegId::call_id_hash has a change whose record is not in the output yet.
  bool has_unpublished_leg(uint64_t call_id_hash) const;
  // False if `leg` is in progress or has a subscription, or if an answered hop lacks the 2xx of its BYE.
  bool has_clean_end(const LegId& leg) const;
  // The nodes that hold an open binding from this node, sorted.
  std::vector<std::string> get_binding_destinations() const;

  // The state excludes the options and the topology. restore_state needs a new tracker.
  Bytes save_state() const;
  // Does the part of save_state that reads the tracker.
  DeferredBytes take_snapshot() const;
  Status restore_state(ByteView state);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace callcap
