#pragma once

#include <map>

#include "proto/signaling.pb.h"
#include "protocol/message_sink.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

class ChannelHandler;

// Finds the call of a message that names it by a Call-ID or channel which this node's SIP does not have. It
// holds the packets, asks the nodes that can have the call, and assigns them if the replies name exactly one.
// It repeats the query for kAssumedHepDelay, because the SIP can be in a backlog or a late HEP copy.
class CallLookup {
 public:
  // The arguments must outlive the object.
  CallLookup(TrackerState& state, ChannelHandler& channels) : state_(state), channels_(channels) {}

  // Returns the owner of a message whose call has one of `keys`.
  MessageOwner add_message(const LookupKeys& keys, bool is_complete, bool is_media);
  // `owner` is a result of add_message.
  void add_packet(const MessageOwner& owner, CapturedPacket packet, bool is_reframed);
  void answer_queries(NodeId sender, const pb::SignalingItem& item);
  // `item` states that `leg` has the keys of its `answered_query`.
  void add_reply(const Leg& leg, const pb::SignalingItem& item);
  // Sends the queries and ends the lookups that are due at `time`, or all with kMaxTimestamp.
  void advance_time(Timestamp time);

  void serialize(auto& archive) { archive(lookups_, held_size_, next_step_time_, early_queries_); }

 private:
  struct HeldPacket {
    CapturedPacket packet;
    bool is_reframed = false;
    bool is_media = false;

    void serialize(auto& archive) { archive(packet, is_reframed, is_media); }
  };
  // The messages with equal keys in one step share a lookup.
  struct LookupId {
    Timestamp start = 0;
    LookupKeys keys;

    auto operator<=>(const LookupId&) const = default;
    void serialize(auto& archive) { archive(start, keys); }
  };
  struct Lookup {
    bool is_resolved = false;
    bool is_complete = true;
    bool has_channel_keys = false;  // Otherwise the first key is the hash of a Call-ID.
    std::vector<HeldPacket> packets;
    std::vector<LegId> legs;

    void serialize(auto& archive) { archive(is_resolved, is_complete, has_channel_keys, packets, legs); }
  };

  // Returns null, and reports a loss, beyond a limit.
  Lookup* open_lookup(const LookupKeys& keys, bool has_channel_keys);
  void remove_oldest_lookup();
  std::vector<HeldPacket> take_packets(Lookup& lookup);
  // Returns the legs with SIP on this node that have one of `keys`.
  std::vector<Leg*> find_legs(const LookupKeys& keys);
  void answer_query(NodeId sender, const LookupId& id);
  // Adds the queries for all nodes to `item`.
  void run_step(Timestamp time, pb::SignalingItem& item);
  void send_query(const LookupId& id, const Lookup& lookup, Duration delay, pb::SignalingItem& item);
  // Does nothing if no leg is known yet.
  void resolve_lookup(const LookupId& id, Lookup& lookup);
  void report_discarded_packets(const Leg& leg, Timestamp start);

  TrackerState& state_;
  ChannelHandler& channels_;
  std::map<LookupId, Lookup> lookups_;
  size_t held_size_ = 0;
  Timestamp next_step_time_ = 0;
  // With their senders. They are ahead of this node's time, as while it reads a backlog.
  std::map<LookupId, std::vector<NodeId>> early_queries_;
};

}  // namespace callcap::signaling
