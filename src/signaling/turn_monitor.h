#pragma once

#include <map>

#include "proto/signaling.pb.h"
#include "protocol/expiring_map.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Gives a gap to each leg whose SDP has a relayed address, on the nodes that see data between that address's
// TURN client and server. The addresses of those packets are in no SDP, and several calls can share them.
class TurnMonitor {
 public:
  // `state` must outlive the object.
  explicit TurnMonitor(TrackerState& state) : state_(state) {}

  // Does nothing unless `packet` has TURN media or control.
  void add_packet(const DecodedPacket& packet);
  void add_peer_item(NodeId sender, const pb::SignalingItem& item);
  // Call it after a late copy of a message, whose bindings may end before the next report.
  void match_leg(const LegId& id);
  // Opens the gaps that are due at `time`, or all with kMaxTimestamp. That reads every leg.
  void report_traffic(Timestamp time);

  void serialize(auto& archive) {
    archive(allocations_, traffic_, next_report_time_, sequence_numbers_, record_counts_);
  }

 private:
  static constexpr size_t kMaxAllocationCount = 100'000;

  struct Key {
    Endpoint relayed;  // Without a known allocation, the server's address and port 0, which matches any port.
    NodeId node = kThisNode;
    Endpoint client;  // Only if `node` is this node.

    auto operator<=>(const Key&) const = default;
    void serialize(auto& archive) { archive(relayed, node, client); }
  };
  struct Traffic {
    TimeRange range;
    bool has_leg = false;

    void serialize(auto& archive) { archive(range, has_leg); }
  };

  // One in about 50,000 random datagrams looks like ChannelData. Returns true if `payload` has STUN, or RTP
  // that continues an earlier packet of its channel.
  bool confirm_channel(uint64_t flow_key, ByteView payload);
  // Counts an encrypted record. Returns false while its flow has no more of them than an idle allocation.
  bool confirm_media_rate(uint64_t flow_key);
  void add_traffic(const Key& key, Timestamp time);
  void match_bindings(Leg& leg);
  // `address` is in a binding of `leg` that lasts until `end`.
  void match_address(Leg& leg, const Endpoint& address, Timestamp end);
  // Tells all other nodes of the local traffic that no leg of this node explains.
  void send_unexplained_traffic();

  TrackerState& state_;
  ExpiringMap<std::vector<Endpoint>> allocations_{4 * kHour, kMaxAllocationCount};  // By 5-tuple.
  std::map<Key, Traffic> traffic_;  // Since the last report, or without a leg yet.
  Timestamp next_report_time_ = 0;
  ExpiringMap<uint16_t> sequence_numbers_{kMinute, kMaxAllocationCount};  // By 5-tuple, channel and SSRC.
  ExpiringMap<uint32_t> record_counts_{kSecond, kMaxAllocationCount};     // By 5-tuple and second.
};

}  // namespace callcap::signaling
