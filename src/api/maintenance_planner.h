#pragma once

#include "api/stop_assessment.h"
#include "runtime/synchronization.h"

namespace callcap {

inline constexpr char kMaintenanceEpochMetric[] = "maintenance_epoch";

struct MaintenanceRequest {
  std::string node;
  Duration duration = 0;
  std::string user;
  bool is_forced = false;  // The window starts whatever the risks are.
  // Called once, before the first attempt to store the window. Nothing is stored if it fails.
  std::function<Task<Status>()> write_audit_entry;
};

struct MaintenanceDecision {
  StopAssessment assessment;
  std::optional<pb::MaintenanceWindow> window;  // Set if it was stored.
};

// Starts and ends maintenance windows. A window is stored only in a schedule whose other windows its
// assessment has counted, so concurrent requests to any API nodes are decided as if one after the other. Used
// on the event loop only.
class MaintenancePlanner {
 public:
  MaintenancePlanner(NodeContext& context, EtcdMembers etcd)
      : context_(context), etcd_(std::move(etcd)), turn_ended_(context.loop) {}

  Task<StatusOr<StopAssessment>> assess_node(std::string node);
  // Returns once the other API nodes that answer know the window, so that a client may turn to any of them.
  Task<StatusOr<MaintenanceDecision>> start_maintenance(MaintenanceRequest request);
  // Succeeds also if `node` is not in maintenance.
  Task<Status> end_maintenance(std::string node);

 private:
  // Assessments ask every node, so they run one at a time.
  template <typename T>
  Task<StatusOr<T>> run_exclusively(Task<StatusOr<T>> task);
  Task<StatusOr<MaintenanceDecision>> decide_request(MaintenanceRequest request);

  NodeContext& context_;
  const EtcdMembers etcd_;
  Condition turn_ended_;
  bool is_busy_ = false;
  size_t waiting_count_ = 0;
};

}  // namespace callcap
