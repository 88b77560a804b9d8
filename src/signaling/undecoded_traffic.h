#pragma once

#include <map>

#include "protocol/overflow.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Publishes one event for each leg during which the node saw a tunnel that it cannot enter. The manifest
// turns the event into a gap if part of the call is missing on the node.
class UndecodedTraffic {
 public:
  // `state` must outlive the object.
  explicit UndecodedTraffic(TrackerState& state) : state_(state) {}

  // `hosts` are the ends of the tunnel, if known. Returns false if the packet changes nothing, because its
  // hosts had one in the same second.
  bool add_packet(const std::optional<HostPair>& hosts, Timestamp time);
  // Publishes the events that are due at `time`, or all with kMaxTimestamp. That reads every leg.
  void publish_events(Timestamp time);

  void serialize(auto& archive) { archive(ranges_, reported_legs_, next_publication_time_); }

 private:
  bool extend_range(HostId host, Timestamp time);
  TimeRange find_overlap(const LegOutline& leg, HostId host) const;
  // Returns false if the traffic is too short, and of no host of the leg.
  bool publish_event(const Leg& leg);

  TrackerState& state_;
  std::map<HostId, TimeRange> ranges_;   // Of the recent traffic of each host.
  std::vector<uint64_t> reported_legs_;  // Sorted hashes.
  Timestamp next_publication_time_ = 0;
};

}  // namespace callcap::signaling
