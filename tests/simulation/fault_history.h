#pragma once

#include <set>

#include "checker/manifest_reader.h"
#include "simulation/run_report.h"
#include "simulation/simulated_system.h"

namespace callcap {

// The faults so far, and what they excuse. A failure domain counts as failed from the start of its fault
// until no fault is in progress and the cluster reports that it is healthy. A multiple failure is the time
// in which more than one has failed, and a storage failure that in which more than one with a store or index
// node has.
class FaultHistory {
 public:
  FaultHistory(SimulatedSystem& system, RunReport& report);

  // The nodes of a correlated fault have the same `description`. That of a whole site has the site as its
  // `failure_domain`, and is a multiple failure only for the calls of that site.
  void begin_fault(const std::string& failure_domain, const std::string& description);
  void end_fault();
  // Records that `node` may publish late from shortly before now until shortly after `duration`.
  void add_fault_window(const std::string& node, Duration duration);
  // As add_fault_window, for a node that has the fault itself.
  void add_node_fault(const std::string& node, Duration duration);
  // Records that `node` may lose packets in `range`.
  void add_outage(const std::string& node, const TimeRange& range) {
    outages_.push_back({node, range.start, range.end});
  }
  void add_boot_clock_error(Duration error);
  // Records that `node` may shed calls until the cluster has recovered.
  void allow_shedding(const std::string& node);
  // Returns false if another failure domain has lost data or had a wrong clock since the last recovery, so
  // that one more such fault would exceed the redundancy.
  bool try_use_redundancy(const SimulatedNode& node);
  // Returns once no fault is in progress and the cluster is healthy, or a violation says that it is not.
  Task<> wait_for_recovery();

  bool has_recovery_failed() const { return has_recovery_failed_; }
  // No other fault may cause a lasting gap.
  const std::vector<traffic::NodeWindow>& get_outages() const { return outages_; }
  const std::vector<traffic::NodeWindow>& get_fault_windows() const { return fault_windows_; }
  // The fault windows of the nodes that had a fault themselves.
  const std::vector<traffic::NodeWindow>& get_node_faults() const { return node_faults_; }
  // Returns the end of the last storage failure that overlaps `range`, or kMaxTimestamp if it continues. With
  // `has_node_fault`, every multiple failure counts.
  std::optional<Timestamp> find_multiple_failure_end(const TimeRange& range,
                                                     const std::set<std::string>& call_sites,
                                                     bool has_node_fault) const;
  bool may_shed(const std::string& node, TimeRange range) const;
  // The error that faults can have added to a node's cluster time during `range`.
  Duration get_max_clock_error(const TimeRange& range) const;
  // A process captures and knows cluster time within this time after its start.
  Duration get_max_start_time() const;

 private:
  Task<> monitor_recovery();
  void finish_failure();
  void add_full_log_outages();
  bool holds_data(const std::string& failure_domain) const;
  void add_overlap_outage(const std::string& node);

  SimulatedSystem& system_;
  RunReport& report_;
  Condition state_changed_;
  int active_fault_count_ = 0;
  std::set<std::string> failed_domains_;
  std::set<std::string> failed_nodes_;
  std::set<std::string> fault_descriptions_;
  bool has_overlap_ = false;  // The present failure has several faults or domains.
  std::vector<TimeRange> failures_;
  Timestamp last_fault_end_ = 0;
  bool has_recovery_failed_ = false;
  std::optional<std::string> damaged_domain_;
  std::vector<TimeRange> multiple_failures_;
  std::vector<TimeRange> storage_failures_;
  std::map<std::string, std::vector<TimeRange>> domain_failures_;
  std::vector<traffic::NodeWindow> shedding_windows_;
  std::vector<std::pair<TimeRange, Duration>> boot_clock_errors_;
  std::vector<traffic::NodeWindow> outages_;
  std::vector<traffic::NodeWindow> fault_windows_;
  std::vector<traffic::NodeWindow> node_faults_;
};

}  // namespace callcap
