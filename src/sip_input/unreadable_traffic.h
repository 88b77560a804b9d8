#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "protocol/unreadable_signaling.h"
#include "sip_input/node_id.h"

namespace callcap {

// When this node last exchanged signaling whose call cannot be identified.
class UnreadableTraffic {
 public:
  // A node reacts to a message within this time.
  static constexpr Duration kReactionTime = 2 * kSecond;

  void add_message(UnreadableProtocol protocol, NodeId source, NodeId destination, uint64_t destination_host,
                   Timestamp time) {
    if (protocol == UnreadableProtocol::kH248) {
      if (source == kThisNode || destination == kThisNode) gateway_control_time_ = time;
      return;
    }
    if (source == kThisNode) {
      peers_[destination].sent_time = time;
      if (std::exchange(last_host_, destination_host) != destination_host) other_host_time_ = last_host_time_;
      last_host_time_ = time;
    }
    if (destination == kThisNode) peers_[source].received_time = time;
  }
  // Notes a HEP copy of one of the SIP messages of `node`.
  void add_hep_copy(NodeId node, Timestamp time, bool is_own_invite = false) {
    peers_[node].hep_expiry_time = time + kHour;
    if (is_own_invite) peers_[node].invite_time = time;
  }

  // A node that copies its SIP with HEP has no unreadable SIP.
  bool has_hep_copies(Timestamp time) const {
    const auto entry = peers_.find(kThisNode);
    return entry != peers_.end() && time < entry->second.hep_expiry_time;
  }
  // A peer with copies tells whether the records sent to it held an INVITE.
  bool has_sent_sip_since(Timestamp time) const {
    return has_peer(time, [&](const Peer& peer) {
      return peer.sent_time >= time && (peer.hep_expiry_time <= time || peer.invite_time >= time);
    });
  }
  bool has_sent_to_several_hosts_since(Timestamp time) const { return other_host_time_ >= time; }
  bool has_received_sip_since(Timestamp time) const {
    return has_peer(time, [&](const Peer& peer) { return peer.received_time >= time; });
  }
  bool has_gateway_control_since(Timestamp time) const { return gateway_control_time_ >= time; }

  void serialize(auto& archive) {
    archive(peers_, gateway_control_time_, last_host_, last_host_time_, other_host_time_);
  }

 private:
  struct Peer {
    Timestamp sent_time = -kMaxTimestamp;
    Timestamp received_time = -kMaxTimestamp;
    Timestamp hep_expiry_time = -kMaxTimestamp;
    Timestamp invite_time = -kMaxTimestamp;  // Of its latest copy of an INVITE from this node.
  };

  bool has_peer(Timestamp time, const auto& predicate) const {
    return !has_hep_copies(time) &&
           std::ranges::any_of(peers_, [&](const auto& entry) { return predicate(entry.second); });
  }

  std::map<NodeId, Peer> peers_;  // kNoNode stands for all hosts outside the fabric.
  Timestamp gateway_control_time_ = -kMaxTimestamp;
  uint64_t last_host_ = 0;  // Of the latest SIP that this node sent.
  Timestamp last_host_time_ = -kMaxTimestamp;
  Timestamp other_host_time_ = -kMaxTimestamp;  // Of the latest to another host than `last_host_`.
};

}  // namespace callcap
