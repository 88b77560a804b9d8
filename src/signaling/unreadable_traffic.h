#pragma once

#include <map>

#include "protocol/unreadable_signaling.h"
#include "signaling/leg.h"

namespace callcap::signaling {

// When this node last exchanged signaling whose call cannot be identified.
class UnreadableTraffic {
 public:
  // A node reacts to a message within this time.
  static constexpr Duration kReactionTime = 2 * kSecond;

  void add_message(UnreadableProtocol protocol, NodeId source, NodeId destination, Timestamp time) {
    if (protocol == UnreadableProtocol::kH248) {
      if (source == kThisNode || destination == kThisNode) gateway_control_time_ = time;
      return;
    }
    if (source == kThisNode) peers_[destination].sent_time = time;
    if (destination == kThisNode) peers_[source].received_time = time;
  }
  // Notes a HEP copy of one of the SIP messages of `node`.
  void add_hep_copy(NodeId node, Timestamp time) { peers_[node].hep_expiry_time = time + kHour; }

  // A node that copies its SIP with HEP has no unreadable SIP.
  bool has_hep_copies(Timestamp time) const {
    const auto entry = peers_.find(kThisNode);
    return entry != peers_.end() && time < entry->second.hep_expiry_time;
  }
  bool has_sent_sip_since(Timestamp time) const { return has_sip_since(&Peer::sent_time, time); }
  bool has_received_sip_since(Timestamp time) const { return has_sip_since(&Peer::received_time, time); }
  bool has_gateway_control_since(Timestamp time) const { return gateway_control_time_ >= time; }

  void serialize(auto& archive) { archive(peers_, gateway_control_time_); }

 private:
  struct Peer {
    Timestamp sent_time = -kMaxTimestamp;
    Timestamp received_time = -kMaxTimestamp;
    Timestamp hep_expiry_time = -kMaxTimestamp;
  };

  bool has_sip_since(Timestamp Peer::* last_time, Timestamp time) const {
    return !has_hep_copies(time) && std::ranges::any_of(peers_, [&](const auto& entry) {
      return entry.second.*last_time >= time && entry.second.hep_expiry_time <= time;
    });
  }

  std::map<NodeId, Peer> peers_;  // kNoNode stands for all hosts outside the fabric.
  Timestamp gateway_control_time_ = -kMaxTimestamp;
};

}  // namespace callcap::signaling
