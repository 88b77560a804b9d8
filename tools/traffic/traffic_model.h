#pragma once

#include <vector>

#include "traffic/call_plan.h"

namespace callcap::traffic {

// Unrelated traffic is planned in intervals of this length.
inline constexpr Microseconds kFloodInterval = 10 * kMillisecond;

// The calls of a scenario. Immutable, so threads may share it.
class TrafficModel {
 public:
  explicit TrafficModel(Scenario scenario);

  const Scenario& get_scenario() const { return scenario_; }
  const Topology& get_topology() const { return topology_; }
  // In order of start time. A CallIndex is an index into this list.
  const std::vector<CallOutline>& get_calls() const { return calls_; }

  // Computes the ground truth of a call, in time that does not depend on the number of its media packets.
  CallPlan plan_call(CallIndex index) const;
  // Returns the indexes of all nodes that may observe the call, possibly with repeats. Cheaper than
  // plan_call.
  std::vector<int> list_call_nodes(CallIndex index) const;
  // Returns the packets of no call that a node observes in the kFloodInterval from `start`.
  CallPlan plan_flood(int node_index, Microseconds start) const;
  // Replaces `frame` with a packet of `flow` as `tap` on hop `hop_index` observes it.
  void build_media_frame(const MediaFlow& flow, uint32_t packet_index, size_t hop_index, const Tap& tap,
                         std::string& frame) const;

 private:
  CallBuilder make_builder(CallIndex index) const;
  Microseconds get_caller_media_start(CallIndex index) const;
  // Returns the flows that a call has when no other call affects it, or none for kNoCall.
  std::vector<MediaFlow> plan_isolated_flows(CallIndex index) const;
  std::optional<Socket> find_stale_sender(const CallBuilder& builder) const;
  void forward_stale_media(CallBuilder& builder) const;

  Scenario scenario_;
  Topology topology_;
  std::vector<CallOutline> calls_;
  const SpeechSynthesizer& speech_;
};

// Returns the time at which `tap` on hop `hop_index` observes a packet of `flow`.
Microseconds get_observation_time(const MediaFlow& flow, uint32_t packet_index, size_t hop_index,
                                  const Tap& tap);

}  // namespace callcap::traffic
