// Counts the requests of a simulated cluster, at call rates that one machine cannot carry in real time. Then
// stops the busiest relay and an index node, and counts the late seals.

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "simulation/simulated_system.h"

namespace callcap {
namespace {

// Shorter than the first seal, so the counts leave out the requests of the sealers.
constexpr Duration kWarmupDuration = 15 * kSecond;
constexpr Duration kMeasuredDuration = 5 * kSecond;

int count_index_nodes(int node_count) { return std::max(3, node_count * 9 / 400); }

Plan make_plan(int node_count, int calls_per_node, Duration failure_duration, bool is_combined) {
  const int store_count = is_combined ? 0 : std::max(3, node_count * 40 / 400);
  const int sniffer_count = node_count - count_index_nodes(node_count) - store_count;
  const int proxy_count = std::max(2, node_count * 24 / 400);
  const int gateway_count = node_count * 120 / 400;
  return {
      .scenario = {{"proxies", proxy_count},
                   {"gateways", gateway_count},
                   {"relays", sniffer_count - proxy_count - gateway_count},
                   {"concurrent_calls", calls_per_node * sniffer_count},
                   {"packet_rate_divisor", 100},
                   {"duration_seconds", (kWarmupDuration + kMeasuredDuration + failure_duration) / kSecond}},
      .index_node_count = count_index_nodes(node_count),
      .store_node_count = store_count};
}

void print_request_rates(SimulatedSystem& system, int node_count) {
  system.run_for(SimulatedSystem::kTrafficStartTime + kWarmupDuration - system.get_time());
  system.get_links().request_counts.clear();
  system.run_for(kMeasuredDuration);
  fmt::print("Requests per node and second, {} nodes\n", node_count);
  double total_rate = 0;
  for (const auto& [method, request_count] : system.get_links().request_counts) {
    const double rate = static_cast<double>(request_count) * kSecond / kMeasuredDuration / node_count;
    fmt::print("  {:32}{:10.1f}\n", method, rate);
    total_rate += rate;
  }
  fmt::print("  {:32}{:10.1f}\n", "total", total_rate);
  std::fflush(stdout);
}

void print_failure_results(SimulatedSystem& system, Duration duration) {
  for (const char* name : {"relay1", "index1"}) system.get_node(name).lose_power();
  system.run_for(duration);
  std::map<std::string, double> totals;
  std::map<std::string, double> maximums;
  for (const auto& [name, node] : system.get_nodes()) {
    if (!node->is_running()) continue;
    const pb::NodeStatus status = system.find_roles(name)->get_status();
    for (const pb::Metric& metric : status.metrics()) {
      totals[metric.name()] += metric.value();
      maximums[metric.name()] = std::max(maximums[metric.name()], metric.value());
    }
  }
  fmt::print("Totals and maximums over the nodes, {} s after relay1 and index1 lost power\n",
             duration / kSecond);
  for (const char* name :
       {"index_sealed_calls_total", "index_late_seals_total", "index_calls_with_gaps_total",
        "index_seal_delay_seconds", "sniffer_shed_calls_total", "store_fragments_total",
        "store_late_fragments_total"}) {
    fmt::print("  {:32}{:10.0f}{:10.0f}\n", name, totals[name], maximums[name]);
  }
}

}  // namespace
}  // namespace callcap

int main(int argument_count, char** arguments) {
  CLI::App command("Counts the requests of a simulated cluster.");
  int node_count = 0;
  int calls_per_node = 150;
  int failure_seconds = 0;
  bool is_combined = false;
  command.add_option("NODES", node_count)->required()->check(CLI::Range(14, 1000));
  command.add_option("--calls-per-node", calls_per_node, "Concurrent calls per sniffer")
      ->capture_default_str();
  command.add_option("--failure-seconds", failure_seconds,
                     "Time to continue without a relay and an index node");
  command.add_flag("--combined", is_combined, "Give the other nodes the store role, in place of store nodes");
  CLI11_PARSE(command, argument_count, arguments);
  const callcap::Duration failure_duration = failure_seconds * callcap::kSecond;
  callcap::SimulatedSystem system(
      callcap::make_plan(node_count, calls_per_node, failure_duration, is_combined));
  callcap::print_request_rates(system, node_count);
  if (failure_duration > 0) callcap::print_failure_results(system, failure_duration);
}
