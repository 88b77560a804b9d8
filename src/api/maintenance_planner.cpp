#include "api/maintenance_planner.h"

#include <fmt/format.h>

#include "api/monitoring.h"
#include "cluster/maintenance.h"

namespace callcap {
namespace {

constexpr size_t kMaxWaitingCount = 64;
// Exceeds the time by which the view of a large cluster can lag behind etcd.
constexpr Duration kConflictTimeout = 30 * kSecond;
constexpr Duration kConflictRetryDelay = 200 * kMillisecond;
// With more API nodes, only the index nodes are awaited.
constexpr int kMaxAwaitedNodeCount = 32;
constexpr Duration kEpochPollInterval = 100 * kMillisecond;
constexpr Duration kPropagationTimeout = 15 * kSecond;

// Returns false if `node` does not answer or cannot follow etcd.
Task<bool> wait_for_epoch(NodeContext& context, std::string node, uint64_t epoch) {
  const Timestamp deadline = context.loop.get_monotonic_time() + kPropagationTimeout;
  for (Duration delay = kEpochPollInterval; context.loop.get_monotonic_time() < deadline;
       delay += delay / 2) {
    const StatusOr<pb::NodeStatus> status = co_await request_node_status(context, node);
    if (!status.ok() || std::ranges::count(status->alerts(), "etcd_unreachable", &pb::Alert::kind) > 0) break;
    const auto metric = std::ranges::find(status->metrics(), kMaintenanceEpochMetric, &pb::Metric::name);
    if (metric == status->metrics().end() || metric->value() >= static_cast<double>(epoch)) co_return true;
    co_await sleep_for(context.loop, delay);
  }
  co_return false;
}

Task<> wait_for_propagation(NodeContext& context) {
  const std::shared_ptr<const ClusterView> view = context.membership.get_view();
  const auto has_api = [](const pb::NodeInfo& node) {
    return !node.lacks_api() && !node.is_decommissioned();
  };
  const bool awaits_all = std::ranges::count_if(view->get_nodes(), has_api) <= kMaxAwaitedNodeCount;
  std::vector<Task<bool>> waits;
  for (const pb::NodeInfo& node : view->get_nodes()) {
    if (has_api(node) && (awaits_all || node.is_index()) && !context.peers.is_suspected(node.name()))
      waits.push_back(wait_for_epoch(context, node.name(), view->get_state().maintenance().epoch()));
  }
  co_await wait_for_all(context.loop, std::move(waits));
}

// True if the assessment of `node` relied on no node that is in maintenance in `view`.
bool is_assessment_current(const StopAssessment& assessment, const std::string& node, const ClusterView& view,
                           Timestamp now) {
  // Two changes can be the start and the end of a window, in which a node has lost its disk.
  if (view.get_state().maintenance().epoch() > assessment.maintenance_epoch + 1) return false;
  return std::ranges::all_of(view.get_state().maintenance().entries(), [&](const auto& entry) {
    return entry.node() == node || assessment.stopped_nodes.contains(entry.node()) ||
           !find_maintenance_window(view, entry.node(), now);
  });
}

}  // namespace

template <typename T>
Task<StatusOr<T>> MaintenancePlanner::run_exclusively(Task<StatusOr<T>> task) {
  if (waiting_count_ >= kMaxWaitingCount)
    co_return absl::UnavailableError(
        fmt::format("{} other maintenance requests are waiting", waiting_count_));
  ++waiting_count_;
  co_await turn_ended_.wait_until([this] { return !is_busy_; });
  --waiting_count_;
  is_busy_ = true;
  StatusOr<T> result = co_await task;
  is_busy_ = false;
  turn_ended_.notify_all();
  co_return result;
}

Task<StatusOr<StopAssessment>> MaintenancePlanner::assess_node(std::string node) {
  return run_exclusively(assess_stop(context_, etcd_, std::move(node)));
}

Task<StatusOr<MaintenanceDecision>> MaintenancePlanner::start_maintenance(MaintenanceRequest request) {
  StatusOr<MaintenanceDecision> decision = co_await run_exclusively(decide_request(std::move(request)));
  if (decision.ok() && decision->window) co_await wait_for_propagation(context_);
  co_return decision;
}

Task<StatusOr<MaintenanceDecision>> MaintenancePlanner::decide_request(MaintenanceRequest request) {
  const Timestamp deadline = context_.loop.get_monotonic_time() + kConflictTimeout;
  std::optional<StopAssessment> assessment;
  while (context_.loop.get_monotonic_time() < deadline) {
    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    const Timestamp now = context_.clock.get_time();
    if (!assessment || !is_assessment_current(*assessment, request.node, *view, now)) {
      CO_ASSIGN_OR_RETURN(assessment, co_await assess_stop(context_, etcd_, request.node));
      if (!assessment->risks.empty() && !request.is_forced) co_return MaintenanceDecision{*assessment};
      if (const auto write_entry = std::exchange(request.write_audit_entry, nullptr))
        CO_RETURN_IF_ERROR(co_await write_entry());
      continue;
    }
    pb::MaintenanceWindow window;
    window.mutable_range()->set_start(now);
    window.mutable_range()->set_end(now + request.duration);
    window.set_user(request.user);
    const Status status = co_await context_.membership.update_maintenance(
        replace_maintenance_window(view->get_state().maintenance(), request.node, window, now));
    if (status.ok()) co_return MaintenanceDecision{*assessment, window};
    if (!absl::IsAborted(status)) co_return status;
    co_await sleep_for(context_.loop, kConflictRetryDelay);
  }
  co_return absl::UnavailableError("other requests keep changing the maintenance schedule");
}

Task<Status> MaintenancePlanner::end_maintenance(std::string node) {
  const Timestamp deadline = context_.loop.get_monotonic_time() + kConflictTimeout;
  while (true) {
    // The write also reveals a window that the view still lacks.
    const Status status = co_await context_.membership.update_maintenance(
        replace_maintenance_window(context_.membership.get_view()->get_state().maintenance(), node,
                                   std::nullopt, context_.clock.get_time()));
    if (!absl::IsAborted(status) || context_.loop.get_monotonic_time() >= deadline) co_return status;
    co_await sleep_for(context_.loop, kConflictRetryDelay);
  }
}

}  // namespace callcap
