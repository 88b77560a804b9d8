#pragma once

#include <string>
#include <vector>

#include "base/leg_id.h"
#include "dialog/dialog_role.h"
#include "proto/records.pb.h"
#include "protocol/captured_packet.h"
#include "protocol/key_hash.h"
#include "protocol/sdp.h"
#include "sip_input/send_time.h"

namespace callcap {

// Legs with the same root belong to one call. The root changes when the node learns of an ancestor.
struct LegIdentity {
  LegId leg;
  LegId root;
  bool is_shed = false;
  Timestamp call_start = 0;  // Later than the packets of any earlier call with the same `leg`.

  void serialize(auto& archive) { archive(leg, root, is_shed, call_start); }
};

// A leg holds `local` during `range`, and exchanges media with `peer` if its port is not 0. Each node that
// sees the signaling contributes its own bindings, so several may say the same. On a node that has received
// an offer and not yet answered it, the port of `local` is 0.
struct Binding {
  uint64_t id = 0;  // Unique on this node. Only `identity`, the end and the call's times change.
  LegIdentity identity;
  Endpoint local;  // An advertised address is replaced by its local address.
  Endpoint local_rtcp;
  Endpoint peer;  // As in the SDP.
  Endpoint peer_rtcp;
  IpAddress signaling_address;  // The source of the peer's SIP messages, or unspecified.
  TimeRange range;              // The end is kMaxTimestamp while the binding is open.
  Timestamp call_start = 0;     // No media of the call precedes it, unless `is_start_missed`.
  Timestamp answer_time = 0;    // Of the leg's first 2xx response. It is 0 until the binding ends.
  bool is_relay_port = false;   // Relay control shows that `local` is a relay's.
  bool is_forwarded =
      false;  // This node forwards the call's SIP. Set only in the output of an ended binding.
  bool is_originated = false;    // This node sent the leg's first INVITE.
  bool is_start_missed = false;  // The roles of caller and callee may then be reversed.
  DialogRole peer_role = DialogRole::kCaller;
  bool is_encrypted = false;
  bool is_tcp = false;
  bool is_shared = false;            // Other nodes own the address too, so the media may not pass this node.
  bool is_inherited = false;         // A later call with the LegId has started while it was open.
  bool is_sender_off_route = false;  // See Leg::is_off_route.
  std::string route_node;            // See Leg::route_node.
  // A SIP message of the leg ended it, and no timeout. Set only in the output of an ended binding.
  bool is_ended_by_message = false;
  HepOrigin hep;
  std::string sender;      // The node that saw the signaling, or empty for this node.
  std::string media_type;  // Empty for audio.
  std::string rtp_maps;    // For find_payload_format.

  void serialize(auto& archive) {
    archive(id, local, local_rtcp, peer, peer_rtcp, signaling_address, range, answer_time, is_relay_port,
            is_originated, is_start_missed, peer_role, is_encrypted, is_shared, media_type, rtp_maps, is_tcp,
            identity, call_start, sender, hep, is_inherited, is_sender_off_route, route_node);
  }
};

// Identifies Binding::local in records. It is equal for every leg and sender, so that one receipt meets the
// expectations of all of them.
inline uint32_t make_binding_key(const Endpoint& local, uint64_t hash_key) {
  return hash_values(hash_key, local) | 1;
}

inline constexpr std::string_view kReframedComment =
    "re-framed: bytes that are not of this call were removed";

// A SIP, relay control or HEP packet of an admitted leg, or an ICMP error that quotes one.
struct AssignedPacket {
  LegIdentity identity;
  CapturedPacket packet;
  std::string_view comment;  // Static text. Not empty if the frame differs from the captured one.
  // If the packet follows the start of another call with the same leg, a time during its own call.
  Timestamp call_time = kMaxTimestamp;
  bool is_media = false;  // MRCP or MSRP.
};

// A fragmented UDP datagram that is not signaling.
struct MediaDatagram {
  // The reassembled frame, with the link type of `fragments`. It is truncated if fragments are missing.
  Bytes frame;
  std::vector<CapturedPacket> fragments;
};

struct PeerItem {
  std::string destination;
  std::string item;         // An element of PeerUpdate.signaling.
  bool is_binding = false;  // The destination needs this node's watermarks.
  Timestamp send_time = 0;  // As in AddressedPeerUpdate.
};

// A pb::SignalingItem::RuleQuery from or to `node`.
struct RuleQuery {
  std::string node;
  LegId leg;
  TimeRange range;
  bool is_reply = false;
};

struct TrackerOutput {
  // Reassembly delays a packet by up to kReassemblyTimeout. Only a TCP segment that waits for a
  // retransmission takes longer.
  std::vector<AssignedPacket> packets;
  std::vector<MediaDatagram> media_datagrams;
  std::vector<Binding> bindings;  // Each is new or replaces the one with its id.
  // Legs whose root changed or that were shed. It applies to their earlier packets too.
  std::vector<LegIdentity> identity_changes;
  std::vector<PeerItem> peer_items;
  std::vector<pb::Record> records;
  // Times in which the bindings of calls without a leg are missing. Those of all other calls are complete.
  std::vector<TimeRange> omissions;
  std::vector<pb::Loss> losses;  // Signaling of unknown calls that exceeded a limit.
  // The nodes whose watermarks the recording rules will need. It can have repetitions.
  std::vector<std::string> member_nodes;
  std::vector<RuleQuery> rule_queries;  // From other nodes.
};

}  // namespace callcap
