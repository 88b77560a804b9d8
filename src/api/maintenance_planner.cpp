#include "api/maintenance_planner.h"

#include <fmt/format.h>

#include "cluster/maintenance.h"

namespace callcap {
namespace {

constexpr size_t kMaxWaitingCount = 64;
// Exceeds the time by which the view of a large cluster can lag behind etcd.
constexpr Duration kConflictTimeout = 30 * kSecond;
constexpr Duration kConflictRetryDelay = 200 * kMillisecond;

// True if the assessment of `node` relied on no node that is in maintenance in `view`.
bool is_assessment_current(const StopAssessment& assessment, const std::string& node, const ClusterView& view,
                           Timestamp now) {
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
  return run_exclusively(decide_request(std::move(request)));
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
