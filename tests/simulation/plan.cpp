#include "simulation/plan.h"

#include <fmt/format.h>

#include "base/time_units.h"

namespace callcap {
namespace {

using nlohmann::json;

// In the order of FaultKind.
constexpr std::string_view kFaultNames[] = {"kill",
                                            "repeated_kill",
                                            "pause",
                                            "power_loss",
                                            "empty_disk",
                                            "old_disk",
                                            "full_disk",
                                            "slow_disk",
                                            "corrupt_disk",
                                            "partition",
                                            "blocked_input",
                                            "blocked_output",
                                            "partial_partition",
                                            "restart_without_etcd",
                                            "clock_step",
                                            "recreated_interfaces",
                                            "ring_overflow",
                                            "udp_flood",
                                            "rolling_restart",
                                            "added_node_and_kill",
                                            "decommissioning",
                                            "destruction_and_decommissioning",
                                            "wrong_clock_at_boot",
                                            "small_disk",
                                            "address_move",
                                            "etcd_outage",
                                            "blackout",
                                            "destruction"};

Duration read_seconds(const json& object, const char* key, Duration fallback = 0) {
  return std::llround(object.value(key, to_seconds(fallback)) * kSecond);
}

Fault parse_fault(const json& object) {
  const std::string name = object.at("kind");
  const auto* kind = std::ranges::find(kFaultNames, name);
  if (kind == std::end(kFaultNames)) {
    throw std::invalid_argument(
        fmt::format("kind is \"{}\", expected one of {}", name, fmt::join(kFaultNames, ", ")));
  }
  return {static_cast<FaultKind>(kind - kFaultNames),  object.value("nodes", std::vector<std::string>()),
          read_seconds(object, "start_seconds"),       read_seconds(object, "duration_seconds"),
          read_seconds(object, "clock_error_seconds"), read_seconds(object, "link_up_delay_seconds")};
}

json make_fault_json(const Fault& fault) {
  json object = {{"kind", get_fault_name(fault.kind)},
                 {"nodes", fault.nodes},
                 {"start_seconds", to_seconds(fault.start)},
                 {"duration_seconds", to_seconds(fault.duration)}};
  if (fault.clock_error != 0) object["clock_error_seconds"] = to_seconds(fault.clock_error);
  if (fault.link_up_delay != 0) object["link_up_delay_seconds"] = to_seconds(fault.link_up_delay);
  return object;
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SnifferLimits, max_concurrent_calls, max_observation_rate,
                                                memory_budget, disk_budget, capture_thread_rate)

std::string Plan::get_failure_domain(const std::string& node) const {
  const auto entry = failure_domains.find(node);
  return entry == failure_domains.end() ? node : entry->second;
}

std::string Plan::get_site(const std::string& node) const {
  const auto entry = sites.find(node);
  return entry == sites.end() ? "" : entry->second;
}

std::optional<std::string> Plan::find_site(const std::vector<std::string>& nodes) const {
  if (nodes.empty()) return std::nullopt;
  const std::string site = get_site(nodes.at(0));
  const bool is_whole_site = std::ranges::all_of(sites, [&](const auto& entry) {
    return (entry.second == site) == (std::ranges::count(nodes, entry.first) > 0);
  });
  return is_whole_site && !site.empty() ? std::optional(site) : std::nullopt;
}

std::string_view get_fault_name(FaultKind kind) { return kFaultNames[static_cast<size_t>(kind)]; }

std::string describe_fault(const Fault& fault) {
  return fmt::format("{}{} of [{}] at {:.3f} s for {:.3f} s", get_fault_name(fault.kind),
                     fault.clock_error == 0 ? "" : fmt::format(" by {:.3f} s", to_seconds(fault.clock_error)),
                     fmt::join(fault.nodes, " "), to_seconds(fault.start), to_seconds(fault.duration));
}

Plan parse_plan(const json& object) {
  Plan plan;
  plan.scenario = object.at("scenario");
  plan.index_node_count = object.value("index_node_count", plan.index_node_count);
  plan.store_node_count = object.value("store_node_count", plan.store_node_count);
  plan.failure_domains = object.value("failure_domains", plan.failure_domains);
  plan.sites = object.value("sites", plan.sites);
  plan.link_delay = read_seconds(object, "link_delay_seconds");
  plan.retention = read_seconds(object, "retention_seconds", plan.retention);
  plan.max_server_clock_error =
      read_seconds(object, "max_server_clock_error_seconds", plan.max_server_clock_error);
  plan.limits = object.value("limits", plan.limits);
  plan.modified_call_share = object.value("modified_call_share", plan.modified_call_share);
  plan.requests_early_seals = object.value("requests_early_seals", false);
  for (const json& fault : object.value("faults", json::array())) plan.faults.push_back(parse_fault(fault));
  return plan;
}

std::string format_plan(const Plan& plan) {
  json faults = json::array();
  for (const Fault& fault : plan.faults) faults.push_back(make_fault_json(fault));
  return json{{"scenario", plan.scenario},
              {"index_node_count", plan.index_node_count},
              {"store_node_count", plan.store_node_count},
              {"failure_domains", plan.failure_domains},
              {"sites", plan.sites},
              {"link_delay_seconds", to_seconds(plan.link_delay)},
              {"max_server_clock_error_seconds", to_seconds(plan.max_server_clock_error)},
              {"retention_seconds", to_seconds(plan.retention)},
              {"limits", plan.limits},
              {"modified_call_share", plan.modified_call_share},
              {"requests_early_seals", plan.requests_early_seals},
              {"faults", faults}}
      .dump(1);
}

}  // namespace callcap
