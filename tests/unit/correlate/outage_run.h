#pragma once

#include <set>

#include "manifest/call.h"
#include "unit/correlate/call_script.h"

namespace callcap::testing {

using CallFlow = void (*)(CallScript&);

// The calls "first" and "second", which have one Call-ID and From tag.
struct OutageScenario {
  CallFlow first_flow = nullptr;
  CallFlow second_flow = nullptr;
  double pause_seconds = 50;
  ScriptPath path;
  std::string_view failed_node = kProxy;
  bool loses_state = false;
  CallFlow late_flow = nullptr;       // Messages of the first call, 70 s after it.
  std::string second_callee = "200";  // The first call is to 200.
};

// Runs a scenario with outages of one node, and compares the calls that the index assembles with the owners
// of the packets.
class OutageRun {
 public:
  explicit OutageRun(const OutageScenario& scenario);

  const CallScript& get_script() const { return script_; }
  // The failed node misses the steps from `first_step` to `last_step`. Returns the names of the violations.
  std::set<std::string> find_violations(size_t first_step, size_t last_step) {
    return find_violations({{first_step, last_step}});
  }
  // `missed_ranges` has first and last steps, in order and with a captured step between any two.
  std::set<std::string> find_violations(const std::vector<std::pair<size_t, size_t>>& missed_ranges);

 private:
  using PacketKey = std::pair<std::string, Timestamp>;  // The node and the time.
  using Records = std::vector<const pb::Record*>;

  void collect_records();
  CoverageTable make_coverage() const;
  std::set<PacketKey> list_packets(const callcap::Call& call) const;
  std::map<std::string, size_t> count_packets_by_owner(const Records& records) const;
  bool can_be_split(const std::string& owner) const;
  void check_calls();
  // Deletes each part of the first call as it is known at its last message.
  void check_deletion();

  OutageScenario scenario_;
  Fabric fabric_;
  CallScript script_;
  Timestamp deletion_time_ = 0;
  std::vector<TimeRange> outages_;
  Records records_;
  std::map<const pb::Record*, std::vector<PacketKey>> fragment_packets_;
  std::map<PacketKey, std::string> owners_;
  std::set<std::string> violations_;
};

}  // namespace callcap::testing
