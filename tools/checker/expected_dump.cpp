#include "checker/expected_dump.h"

#include <map>
#include <utility>

namespace callcap::traffic {
namespace {

std::vector<ExpectedObservation> list_messages(const Topology& topology, const CallPlan& plan,
                                               bool is_single_file) {
  std::vector<ExpectedObservation> observations;
  std::map<int, std::map<Microseconds, int>> timelines_by_node;
  for (const PlannedPacket& packet : plan.packets) {
    if (is_single_file && packet.tap.is_second_on_hop) continue;
    const int index = static_cast<int>(observations.size());
    observations.push_back({packet.tap, packet.time, packet.frame});
    if (packet.tap.is_second_on_hop) observations.back().predecessors[0] = index - 1;
    timelines_by_node[topology.get_points()[packet.tap.point_index].node_index].emplace(packet.time, index);
  }
  for (const auto& [node_index, timeline] : timelines_by_node) {
    int previous = kNoObservation;
    for (const auto& [time, index] : timeline)
      observations[index].predecessors[1] = std::exchange(previous, index);
  }
  return observations;
}

void append_flow(const TrafficModel& model, const MediaFlow& flow, bool is_single_file,
                 std::vector<ExpectedObservation>& observations) {
  int previous_tap_start = kNoObservation;
  for (size_t hop_index = 0; hop_index < flow.path.size(); ++hop_index) {
    const MediaHop& hop = flow.path[hop_index];
    for (const Tap& tap : get_taps(hop.hop)) {
      if (is_single_file && tap.is_second_on_hop) continue;
      const int tap_start = static_cast<int>(observations.size());
      for (uint32_t packet_index = flow.first_index; packet_index < flow.end_index; ++packet_index) {
        if (flow.source.is_lost(packet_index)) continue;
        const int position = static_cast<int>(observations.size()) - tap_start;
        ExpectedObservation observation{
            .tap = tap,
            .time = get_observation_time(flow, packet_index, hop_index, tap),
            .is_media = true,
            .is_misrouted_outside = hop.is_of_next_call && hop.hop.source.point_index == kNotCaptured};
        model.build_media_frame(flow, packet_index, hop_index, tap, observation.frame);
        if (previous_tap_start != kNoObservation) observation.predecessors[0] = previous_tap_start + position;
        if (position > 0) observation.predecessors[1] = tap_start + position - 1;
        observations.push_back(std::move(observation));
      }
      previous_tap_start = tap_start;
    }
  }
}

}  // namespace

std::vector<ExpectedObservation> list_expected_observations(const TrafficModel& model, const CallPlan& plan,
                                                            bool is_single_file) {
  std::vector<ExpectedObservation> observations = list_messages(model.get_topology(), plan, is_single_file);
  for (const MediaFlow& flow : plan.flows) append_flow(model, flow, is_single_file, observations);
  return observations;
}

}  // namespace callcap::traffic
