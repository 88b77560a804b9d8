#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/time.h"

namespace callcap {

// docs/development/simulation.md describes each kind.
enum class FaultKind : uint8_t {
  kKill,
  kRepeatedKill,
  kPause,
  kPowerLoss,
  kEmptyDisk,
  kOldDisk,
  kFullDisk,
  kSlowDisk,
  kCorruptDisk,
  kPartition,
  kBlockedInput,
  kBlockedOutput,
  kPartialPartition,
  kRestartWithoutEtcd,
  kClockStep,
  kRecreatedInterfaces,
  kRingOverflow,
  kUdpFlood,
  kRollingRestart,
  kAddedNodeAndKill,
  kDecommissioning,
  kDestructionAndDecommissioning,
  kWrongClockAtBoot,
  kSmallDisk,
  kAddressMove,
  kEtcdOutage,
  kBlackout,
  kDestruction,
};

struct Fault {
  FaultKind kind = FaultKind::kKill;
  std::vector<std::string> nodes;
  Duration start = 0;  // After the start of the traffic.
  Duration duration = 0;
  Duration clock_error = 0;    // Of kClockStep and kWrongClockAtBoot.
  Duration link_up_delay = 0;  // Of kWrongClockAtBoot, after the start of the process.
};

// A value of 0 selects the product's default.
struct SnifferLimits {
  uint64_t max_concurrent_calls = 0;
  uint64_t max_observation_rate = 0;
  uint64_t memory_budget = 0;
  uint64_t disk_budget = 0;
  // If not 0, the capture thread takes simulated time, and handles this many packets per second.
  uint64_t capture_thread_rate = 0;
};

// Everything that determines a run. docs/development/simulation.md describes the JSON form.
struct Plan {
  uint64_t seed = 1;
  nlohmann::json scenario = nlohmann::json::object();  // For traffic::parse_scenario.
  int index_node_count = 3;
  // If 0, every node also has the store role. Otherwise each has one role, and no sniffer serves the API.
  int store_node_count = 0;
  // Of the index and store nodes. Cluster time, and so each timestamp, follows the former.
  Duration max_server_clock_error = 30 * kMillisecond;
  std::map<std::string, std::string> failure_domains;  // By node. Every other node has its own.
  Duration link_delay = 0;                             // One way, between sites, or else failure domains.
  std::map<std::string, std::string> sites;            // By node. Every other node is in the default site.
  Duration retention = 30 * kDay;
  std::map<std::string, SnifferLimits> limits;  // By node.
  // The share of the sealed calls that the client deletes, and the share that it keeps.
  double modified_call_share = 0;
  bool requests_early_seals = false;  // Lookups do so, as those of the API, and check the early revisions.
  std::vector<Fault> faults;

  std::string get_failure_domain(const std::string& node) const;
  std::string get_site(const std::string& node) const;
  // Returns the site that has exactly `nodes`.
  std::optional<std::string> find_site(const std::vector<std::string>& nodes) const;
};

std::string describe_fault(const Fault& fault);
std::string_view get_fault_name(FaultKind kind);

// Throws if `object` is not a valid plan.
Plan parse_plan(const nlohmann::json& object);
std::string format_plan(const Plan& plan);

}  // namespace callcap
