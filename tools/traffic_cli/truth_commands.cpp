#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "traffic_cli/commands.h"

namespace callcap::traffic {
namespace {

using nlohmann::ordered_json;

ordered_json summarize_call(const TrafficModel& model, CallIndex index, const CallPlan& plan) {
  const CallOutline& call = model.get_calls()[index];
  std::set<std::string> nodes;
  for (int node : model.list_call_nodes(index)) nodes.insert(model.get_topology().get_nodes()[node].name);
  ordered_json faults = ordered_json::array();
  for (const FaultLabel& fault : plan.faults)
    faults.push_back({{"kind", fault.kind}, {"node", fault.node}, {"direction", fault.direction}});
  return {{"index", index},
          {"call_ids", plan.call_ids},
          {"from", plan.caller_number},
          {"to", plan.callee_number},
          {"start_seconds", to_seconds(call.start)},
          {"end_seconds", to_seconds(plan.end)},
          {"is_scripted", call.is_scripted},
          {"features", call.features.get_names()},
          {"nodes", nodes},
          {"faults", faults}};
}

void print_calls(const TrafficModel& model, CallIndex stride) {
  for (CallIndex index = 0; index < model.get_calls().size(); index += stride) {
    fmt::print("{}\n", summarize_call(model, index, model.plan_call(index)).dump());
  }
}

void print_port_neighbors(const TrafficModel& model, CallIndex index) {
  const std::vector<CallOutline>& calls = model.get_calls();
  const auto previous = std::ranges::find(calls, index, &CallOutline::next_port_user);
  if (previous != calls.end())
    fmt::print("previous call on the relay access port: {}\n", previous - calls.begin());
  if (calls[index].next_port_user != kNoCall)
    fmt::print("next call on the relay access port: {}\n", calls[index].next_port_user);
}

void print_call(const TrafficModel& model, CallIndex index) {
  const CallPlan plan = model.plan_call(index);
  fmt::print("{}\n", summarize_call(model, index, plan).dump());
  print_port_neighbors(model, index);
  std::multimap<Microseconds, std::string> lines;
  const auto add_line = [&](Microseconds time, const Tap& tap, const std::string& text) {
    lines.emplace(time, fmt::format("{:14} {:3} {}", model.get_topology().get_point_name(tap.point_index),
                                    tap.direction == PacketDirection::kEgress ? "out" : "in", text));
  };
  for (const PlannedPacket& packet : plan.packets)
    add_line(packet.time, packet.tap, describe_frame(packet.frame));
  std::string frame;
  for (const MediaFlow& flow : plan.flows) {
    for (size_t hop_index = 0; hop_index < flow.path.size(); ++hop_index) {
      for (const Tap& tap : get_taps(flow.path[hop_index].hop)) {
        model.build_media_frame(flow, flow.first_index, hop_index, tap, frame);
        add_line(get_observation_time(flow, flow.first_index, hop_index, tap), tap,
                 fmt::format("{}, first of {} until {:.6f}", describe_frame(frame),
                             flow.end_index - flow.first_index,
                             to_seconds(get_observation_time(flow, flow.end_index - 1, hop_index, tap))));
      }
    }
  }
  for (const auto& [time, line] : lines) fmt::print("{:11.6f} {}\n", to_seconds(time), line);
}

void print_features() {
  ordered_json mix;
  for (size_t index = 0; index < kFeatureCount; ++index) {
    mix[std::string(get_feature_name(static_cast<Feature>(index)))] = get_default_mix()[index];
  }
  fmt::print("{}\n", mix.dump(1));
}

}  // namespace

void add_truth_commands(CLI::App& application) {
  add_scenario_command(application, "topology", "Print the topology for `callcap cluster up`",
                       [](const TrafficModel& model) {
                         fmt::print("{}", model.get_topology().format_json(TopologyFormat::kLiveCluster));
                       });
  const auto stride = std::make_shared<CallIndex>(1);
  add_scenario_command(application, "list", "Print one JSON line for each call",
                       [=](const TrafficModel& model) { print_calls(model, *stride); })
      .add_option("--stride", *stride, "Print only one of this many calls")
      ->check(CLI::Range(1, 1'000'000));
  const auto index = std::make_shared<CallIndex>();
  add_scenario_command(application, "describe", "Print the messages and media flows of one call",
                       [=](const TrafficModel& model) { print_call(model, *index); })
      .add_option("CALL_INDEX", *index)
      ->required();
  application.add_subcommand("features", "Print the call features and their default shares")
      ->callback(print_features);
}

}  // namespace callcap::traffic
