#pragma once

#include "protocol/expiring_map.h"
#include "protocol/message_sink.h"
#include "signaling/call_lookup.h"

namespace callcap::signaling {

// Assigns MRCPv2 and MSRP messages to the leg whose SDP announced their channel.
class ChannelHandler {
 public:
  // `state` must outlive the object.
  explicit ChannelHandler(TrackerState& state) : state_(state) {}

  // `body` is that of a SIP message of `leg_id`.
  void add_channels(const LegId& leg_id, std::string_view body);
  // `item` has `channel_keys`.
  void add_remote_channels(NodeId sender, const pb::SignalingItem& item);
  // Returns the other nodes that have announced one of `keys`.
  std::vector<NodeId> list_announcing_nodes(const LookupKeys& keys) const;
  // Gives a gap to the leg that another node has announced for `keys`, if any.
  void report_lost_messages(const LookupKeys& keys, const TimeRange& range);
  // Passes `message` to `lookup` if no leg of this node has its channel.
  MessageOwner handle_message(const TransportMessage& message, CallLookup& lookup);
  // Returns the legs with the first of `keys` that any leg has. Legs in progress take precedence.
  std::vector<Leg*> find_legs(const LookupKeys& keys);

  void serialize(auto& archive) { archive(channels_, remote_channels_, announcing_nodes_); }

 private:
  static constexpr size_t kMaxChannelCount = 200'000;

  struct Announcement {
    LegId leg;
    Timestamp time = 0;
  };

  // Returns null if the leg has expired, or if a later call has its id.
  Leg* find_leg(const Announcement& announcement);
  // Tells the other nodes with a channel address of `leg`, and makes the index expect their receipts.
  void announce_channels(Leg& leg, std::span<const uint64_t> keys);
  void report_eviction(const Announcement& announcement);

  TrackerState& state_;
  ExpiringMap<std::vector<Announcement>> channels_{kDay, kMaxChannelCount};
  ExpiringMap<Announcement> remote_channels_{kDay, kMaxChannelCount};
  ExpiringMap<std::vector<NodeId>> announcing_nodes_{kDay, kMaxChannelCount};
};

}  // namespace callcap::signaling
