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
  // Passes `message` to `lookup` if no leg of this node has its channel.
  MessageOwner handle_message(const TransportMessage& message, CallLookup& lookup);
  // Returns the legs with the first of `keys` that any leg has. Legs in progress take precedence.
  std::vector<Leg*> find_legs(const LookupKeys& keys);

  void serialize(auto& archive) { archive(channels_); }

 private:
  static constexpr size_t kMaxChannelCount = 200'000;

  struct Announcement {
    LegId leg;
    Timestamp time = 0;
  };

  // Returns null if the leg has expired, or if a later call has its id.
  Leg* find_leg(const Announcement& announcement);
  void report_eviction(const Announcement& announcement);

  TrackerState& state_;
  ExpiringMap<std::vector<Announcement>> channels_{kDay, kMaxChannelCount};
};

}  // namespace callcap::signaling
