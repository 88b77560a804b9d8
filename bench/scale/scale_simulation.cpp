// Counts the requests and bytes per node of simulated clusters of several sizes, at call rates that one
// machine cannot carry in real time. Can then stop the busiest relay and an index node, and count the late
// seals.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <set>

#include "simulation/simulated_system.h"

namespace callcap {
namespace {

constexpr char kTotalName[] = "total";

struct Workload {
  int calls_per_node = 150;
  int site_count = 1;
  int index_node_count = 3;
  int down_percent = 0;
  int warmup_seconds = 15;
  int measured_seconds = 10;
  int failure_seconds = 0;
  bool is_combined = false;
  std::string scenario = "{}";
};

// Per node and second.
struct Rate {
  double requests = 0;
  double bytes = 0;
};
using MethodRates = std::map<std::string, Rate>;

// The bodies of these methods hold captured packets, so their bytes are no control traffic.
bool carries_packets(const std::string& method) {
  return method == "mirror.write" || method == "store.write_fragments" || method == "store.append_piece";
}

// The roles have the same shares at every size from 100 nodes on.
Plan make_plan(int node_count, const Workload& workload) {
  const int index_count = std::max(workload.index_node_count, node_count * 3 / 100);
  const int store_count = workload.is_combined ? 0 : std::max(3, node_count / 10);
  const int sniffer_count = node_count - index_count - store_count;
  const int proxy_count = std::max({2, workload.site_count, node_count * 6 / 100});
  const int gateway_count = node_count * 30 / 100;
  const int relay_count = sniffer_count - proxy_count - gateway_count;
  Plan plan{.scenario = {{"proxies", proxy_count},
                         {"gateways", gateway_count},
                         {"relays", relay_count},
                         {"sites", workload.site_count},
                         {"concurrent_calls", workload.calls_per_node * sniffer_count},
                         {"packet_rate_divisor", 100},
                         {"duration_seconds",
                          workload.warmup_seconds + workload.measured_seconds + workload.failure_seconds}},
            .index_node_count = index_count,
            .store_node_count = store_count};
  plan.scenario.merge_patch(nlohmann::json::parse(workload.scenario));
  if (workload.site_count == 1) return plan;
  plan.link_delay = 20 * kMillisecond;
  for (const auto& [role, count] : {std::pair("proxy", proxy_count),
                                    {"relay", relay_count},
                                    {"gw", gateway_count},
                                    {"index", index_count},
                                    {"store", store_count}}) {
    for (int index = 0; index < count; ++index)
      plan.sites[fmt::format("{}{}", role, index + 1)] =
          fmt::format("site{}", index % workload.site_count + 1);
  }
  return plan;
}

MethodRates measure_rates(SimulatedSystem& system, int node_count, const Workload& workload) {
  system.run_for(SimulatedSystem::kTrafficStartTime - system.get_time());
  // The relays with the highest numbers have the fewest calls.
  const int relay_count = system.get_plan().scenario["relays"];
  for (int index = 0; index < std::min(relay_count, node_count * workload.down_percent / 100); ++index)
    system.get_node(fmt::format("relay{}", relay_count - index)).lose_power();
  system.run_for(workload.warmup_seconds * kSecond);
  SimulatedLinks& links = system.get_links();
  const auto request_counts = links.request_counts, byte_counts = links.byte_counts;
  system.run_for(workload.measured_seconds * kSecond);
  MethodRates rates;
  for (const auto& [method, request_count] : links.request_counts) {
    const auto get_rate = [&, &method = method](uint64_t count, const auto& earlier_counts) {
      if (earlier_counts.contains(method)) count -= earlier_counts.at(method);
      return static_cast<double>(count) / workload.measured_seconds / node_count;
    };
    const Rate rate = {get_rate(request_count, request_counts),
                       get_rate(links.byte_counts[method], byte_counts)};
    if (rate.requests == 0) continue;
    rates[method] = rate;
    rates[kTotalName].requests += rate.requests;
    rates[kTotalName].bytes += carries_packets(method) ? 0 : rate.bytes;
  }
  return rates;
}

void print_rates(std::map<int, MethodRates> rates_by_size) {
  std::set<std::string> methods;
  fmt::print("Requests and kB per node and second. The total omits the bytes of methods with packets (*).\n");
  fmt::print("  {:30}", "nodes");
  for (const auto& [node_count, rates] : rates_by_size) {
    fmt::print("{:18}", node_count);
    for (const auto& [method, rate] : rates) methods.insert(method);
  }
  for (const std::string& method : methods) {
    fmt::print("\n  {:30}", method + (carries_packets(method) ? " *" : ""));
    for (auto& [node_count, rates] : rates_by_size)
      fmt::print("{:10.2f}{:8.2f}", rates[method].requests, rates[method].bytes / 1e3);
  }
  const Rate smallest = rates_by_size.begin()->second[kTotalName];
  fmt::print("\n  {:30}", "ratio");
  for (auto& [node_count, rates] : rates_by_size) {
    fmt::print("{:10.2f}{:8.2f}", rates[kTotalName].requests / smallest.requests,
               rates[kTotalName].bytes / smallest.bytes);
  }
  fmt::print("\n");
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
  CLI::App command("Counts the requests and bytes per node of simulated clusters.");
  command.option_defaults()->always_capture_default();
  std::vector<int> node_counts;
  callcap::Workload workload;
  command.add_option("NODES", node_counts, "One cluster size or several")
      ->required()
      ->check(CLI::Range(14, 1000));
  command.add_option("--calls-per-node", workload.calls_per_node, "Concurrent calls per sniffer");
  command.add_option("--index-nodes", workload.index_node_count, "The least number of index nodes");
  command.add_option("--sites", workload.site_count)->check(CLI::Range(1, 3));
  command.add_option("--down-percent", workload.down_percent,
                     "Share of the nodes that has no power, all relays");
  command.add_option("--warmup-seconds", workload.warmup_seconds, "Calls are sealed from about 50 s on");
  command.add_option("--seconds", workload.measured_seconds)->check(CLI::PositiveNumber);
  command.add_option("--failure-seconds", workload.failure_seconds,
                     "Time to continue without a relay and an index node");
  command.add_option("--scenario", workload.scenario, "A JSON merge patch for the traffic scenario");
  command.add_flag("--combined", workload.is_combined,
                   "Give the other nodes the store role, in place of store nodes");
  CLI11_PARSE(command, argument_count, arguments);
  std::map<int, callcap::MethodRates> rates_by_size;
  for (const int node_count : node_counts) {
    callcap::SimulatedSystem system(callcap::make_plan(node_count, workload));
    rates_by_size[node_count] = callcap::measure_rates(system, node_count, workload);
    if (workload.failure_seconds > 0)
      callcap::print_failure_results(system, workload.failure_seconds * callcap::kSecond);
  }
  callcap::print_rates(std::move(rates_by_size));
}
