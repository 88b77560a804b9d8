#pragma once

#include <map>

#include "proto/signaling.pb.h"
#include "protocol/message_sink.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

class ChannelHandler;

// Finds the call of a message that names it by a Call-ID or channel which this node's SIP does not have. It
// holds the packets, asks all other nodes, and assigns the packets if the replies name exactly one call.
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
  // Sends the new queries, and ends the lookups that are due at `time`, or all with kMaxTimestamp.
  void advance_time(Timestamp time);

  void serialize(auto& archive) { archive(lookups_, held_size_, retries_); }

 private:
  struct HeldPacket {
    CapturedPacket packet;
    bool is_reframed = false;
    bool is_media = false;

    void serialize(auto& archive) { archive(packet, is_reframed, is_media); }
  };
  struct Lookup {
    Timestamp start = 0;
    bool is_sent = false;
    bool is_complete = true;
    std::vector<HeldPacket> packets;
    std::vector<LegId> legs;

    void serialize(auto& archive) { archive(start, is_sent, is_complete, packets, legs); }
  };

  // A lookup that found no call, whose SIP may yet arrive in a late HEP copy.
  struct Retry {
    Timestamp time = 0;
    LookupKeys keys;

    auto operator<=>(const Retry&) const = default;
    void serialize(auto& archive) { archive(time, keys); }
  };

  void report_late_leg(const Leg& leg, Timestamp start);
  // Returns null, and reports a loss, beyond a limit.
  Lookup* open_lookup(const LookupKeys& keys);
  // Returns the legs with SIP on this node that have one of `keys`.
  std::vector<Leg*> find_legs(const LookupKeys& keys);
  void end_lookup(const LookupKeys& keys, Lookup lookup);

  TrackerState& state_;
  ChannelHandler& channels_;
  std::map<LookupKeys, Lookup> lookups_;
  size_t held_size_ = 0;
  std::map<Retry, Timestamp> retries_;  // With Lookup::start.
};

}  // namespace callcap::signaling
