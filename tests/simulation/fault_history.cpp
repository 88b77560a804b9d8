#include "simulation/fault_history.h"

#include <spdlog/spdlog.h>

#include "cluster/clock_poll.h"

namespace callcap {
namespace {

// A fault also delays the packets of this time before it, which the node has not published yet.
constexpr Duration kMaxPublishLag = 12 * kSecond;
constexpr Duration kMaxRecoveryTime = 3 * kMinute;
// A node publishes its backlog at least this many times faster than it captured it.
constexpr int kMinCatchUpSpeed = 30;

}  // namespace

FaultHistory::FaultHistory(SimulatedSystem& system, RunReport& report)
    : system_(system), report_(report), state_changed_(system.get_control_loop()) {
  for (const auto& [name, node] : system.get_nodes()) add_outage(name, {0, system.get_time()});
  fault_windows_ = outages_;
  system.get_control_loop().spawn_task(monitor_recovery());
}

Duration FaultHistory::get_max_start_time() const { return 2 * kSecond + 20 * system_.get_plan().link_delay; }

// A rolling restart is a domain that has no node of its own.
bool FaultHistory::holds_data(const std::string& failure_domain) const {
  bool has_node = false;
  for (const auto& [name, node] : system_.get_nodes()) {
    const pb::NodeInfo& info = node->get_info();
    if (info.failure_domain() != failure_domain && info.site() != failure_domain) continue;
    if (info.is_store() || info.is_index()) return true;
    has_node = true;
  }
  return !has_node;
}

// A second fault may destroy what the first one has kept `node` from publishing or mirroring.
void FaultHistory::add_overlap_outage(const std::string& node) {
  add_outage(node, {failures_.back().start - kMaxPublishLag, kMaxTimestamp});
  fault_windows_.push_back(outages_.back());
  node_faults_.push_back(outages_.back());
  allow_shedding(node);
}

void FaultHistory::begin_fault(const std::string& failure_domain, const std::string& description) {
  ++active_fault_count_;
  const TimeRange from_now = {system_.get_time(), kMaxTimestamp};
  if (failed_domains_.empty()) failures_.push_back(from_now);
  domain_failures_[failure_domain].push_back(from_now);
  const bool is_new_domain = failed_domains_.insert(failure_domain).second;
  fault_descriptions_.insert(description);
  if ((failed_domains_.size() > 1 || fault_descriptions_.size() > 1) && !std::exchange(has_overlap_, true)) {
    for (const std::string& node : failed_nodes_) add_overlap_outage(node);
  }
  if (!is_new_domain) return;
  if (failed_domains_.size() == 2) {
    report_.count_path("multiple failure");
    multiple_failures_.push_back(from_now);
  }
  if (!holds_data(failure_domain) ||
      std::ranges::count_if(failed_domains_, std::bind_front(&FaultHistory::holds_data, this)) != 2)
    return;
  storage_failures_.push_back(from_now);
  for (const auto& [name, node] : system_.get_nodes())
    fault_windows_.push_back({name, failures_.back().start - kMaxPublishLag, kMaxTimestamp});
}

void FaultHistory::end_fault() {
  --active_fault_count_;
  for (const auto& [name, node] : system_.get_nodes()) {
    const NodeRoles* roles = system_.find_roles(name);
    for (const pb::NodeStatus status = roles ? roles->get_status() : pb::NodeStatus();
         const pb::Alert& alert : status.alerts())
      report_.count_path("alert: " + alert.kind());
  }
  last_fault_end_ = system_.get_time();
  state_changed_.notify_all();
}

void FaultHistory::add_fault_window(const std::string& node, Duration duration) {
  fault_windows_.push_back(
      {node, system_.get_time() - kMaxPublishLag, system_.get_time() + duration + get_max_start_time()});
}

void FaultHistory::add_node_fault(const std::string& node, Duration duration) {
  if (failed_nodes_.insert(node).second && has_overlap_) add_overlap_outage(node);
  add_fault_window(node, duration);
  node_faults_.push_back(fault_windows_.back());
}

void FaultHistory::allow_shedding(const std::string& node) {
  shedding_windows_.push_back({node, system_.get_time(), kMaxTimestamp});
}

bool FaultHistory::try_use_redundancy(const SimulatedNode& node) {
  if (!damaged_domain_) damaged_domain_ = node.get_info().failure_domain();
  return damaged_domain_ == node.get_info().failure_domain();
}

Task<> FaultHistory::wait_for_recovery() {
  co_await state_changed_.wait_until([this] { return failed_domains_.empty() || has_recovery_failed_; });
}

Task<> FaultHistory::monitor_recovery() {
  while (true) {
    co_await state_changed_.wait_until(
        [this] { return !failed_domains_.empty() && active_fault_count_ == 0; });
    co_await sleep_for(system_.get_control_loop(), 250 * kMillisecond);
    if (active_fault_count_ > 0) continue;
    // A change of the membership reaches the nodes only through etcd.
    if (!system_.can_reach_etcd(system_.get_node(SimulatedSystem::kClientName).get_address()))
      last_fault_end_ = system_.get_time();
    const std::optional<std::string> problem = system_.find_problem();
    if (!problem) {
      finish_failure();
    } else if (system_.get_time() >
                   last_fault_end_ + kMaxRecoveryTime +
                       std::min(last_fault_end_ - failures_.back().start, kDay) / kMinCatchUpSpeed &&
               !std::exchange(has_recovery_failed_, true)) {
      report_.check_status(make_violation(
          "no_recovery", fmt::format("at {:.3f} s: {}", system_.get_traffic_seconds(), *problem)));
    }
    state_changed_.notify_all();
  }
}

// A capture log that cannot be published discards its oldest files at its budget.
void FaultHistory::add_full_log_outages() {
  const std::set<std::string> nodes = report_.take_discarding_nodes();
  if (storage_failures_.empty() || storage_failures_.back().end != kMaxTimestamp) return;
  for (const auto& [name, limits] : system_.get_plan().limits) {
    if (limits.disk_budget > 0 && nodes.contains(name))
      add_outage(name, {failures_.back().start - kMaxPublishLag, kMaxTimestamp});
  }
}

void FaultHistory::finish_failure() {
  spdlog::warn("simulation: the cluster has recovered");
  add_full_log_outages();
  failed_domains_.clear();
  failed_nodes_.clear();
  fault_descriptions_.clear();
  has_overlap_ = false;
  damaged_domain_.reset();
  const auto close_ranges = [this](auto& ranges) {
    for (auto& range : ranges) {
      if (range.end == kMaxTimestamp) range.end = system_.get_time() + get_max_start_time();
    }
  };
  close_ranges(failures_);
  close_ranges(multiple_failures_);
  for (auto& [domain, ranges] : domain_failures_) close_ranges(ranges);
  close_ranges(storage_failures_);
  close_ranges(shedding_windows_);
  close_ranges(node_faults_);
  close_ranges(outages_);
  close_ranges(fault_windows_);
}

std::optional<Timestamp> FaultHistory::find_multiple_failure_end(const TimeRange& range,
                                                                 const std::set<std::string>& call_sites,
                                                                 bool has_node_fault) const {
  std::optional<Timestamp> end;
  for (const TimeRange& failure : has_node_fault ? multiple_failures_ : storage_failures_) {
    if (failure.overlaps(range)) end = failure.end;
  }
  for (const auto& [domain, failures] : domain_failures_) {
    for (const TimeRange& failure : failures) {
      if (call_sites.contains(domain) && failure.overlaps(range))
        end = std::max(end.value_or(0), failure.end);
    }
  }
  return end;
}

// A node slews an error within the tolerance, instead of stepping its time.
void FaultHistory::add_boot_clock_error(Duration error) {
  constexpr Duration kMaxSlewTime = 10 * kMinute;
  if (std::abs(error) > 2 * kClockTolerance + system_.get_plan().link_delay) return;
  boot_clock_errors_.push_back({{system_.get_time(), system_.get_time() + kMaxSlewTime},
                                kClockTolerance + system_.get_plan().link_delay});
}

// A node that cannot reach the others drifts from cluster time, and so may the one that it follows next.
Duration FaultHistory::get_max_clock_error(const TimeRange& range) const {
  constexpr Duration kMaxToleratedDrift = 500 * kMillisecond;
  constexpr int64_t kCorrectionRatePpm = 1000;
  Duration max_drift = 0;
  for (const TimeRange& failure : failures_) {
    const Duration drift =
        (std::min(failure.end, range.end) - failure.start) * 2 * SimulatedSystem::kMaxDriftPpm / 1'000'000;
    const Duration correction =
        std::max<Duration>(range.start - failure.end, 0) * kCorrectionRatePpm / 1'000'000;
    max_drift = std::max(max_drift, std::min(drift, kMaxToleratedDrift) - correction);
  }
  Duration max_boot_error = 0;
  for (const auto& [slew_range, error] : boot_clock_errors_) {
    if (slew_range.overlaps(range)) max_boot_error = std::max(max_boot_error, error);
  }
  return max_drift + max_boot_error;
}

// A stopped node decides the admission of a call only when it reads its rings again.
bool FaultHistory::may_shed(const std::string& node, TimeRange range) const {
  for (const auto& [window_node, start, end] : fault_windows_) {
    if (window_node == node && TimeRange{start, end}.contains(range.start))
      range.end = std::max(range.end, end);
  }
  return system_.get_plan().limits.contains(node) ||
         std::ranges::any_of(shedding_windows_, [&](const traffic::NodeWindow& window) {
           return window.node == node && range.overlaps({window.start, window.end});
         });
}

}  // namespace callcap
