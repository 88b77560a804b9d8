#include "store/audit_requests.h"

#include "store/schedule.h"

namespace callcap {
namespace {

constexpr uint64_t kMaxId = std::numeric_limits<uint64_t>::max();
// A request can need a TLS handshake, which must not delay the capture of a node that has just started.
constexpr size_t kRequestBurstCount = 32;
constexpr Duration kRequestBurstInterval = 250 * kMillisecond;
constexpr Duration kSuccessorProbeInterval = 10 * kSecond;

template <typename Response>
Task<Status> call_auditor(NodeContext& context, uint64_t segment_id,
                          RpcMethod<pb::AuditRequest, Response> method, pb::AuditRequest request) {
  const std::vector<std::string> auditors = list_auditors(*context.membership.get_view());
  if (auditors.empty()) co_return absl::OkStatus();
  const size_t rank = std::min((segment_id - 1) / (kMaxId / auditors.size()), auditors.size() - 1);
  co_return (co_await context.peers.call_rpc(auditors[rank], method, request, kAuditRpcTimeout)).status();
}

// Returns the successors before the first that answers. If none does, this node is probably cut off.
Task<std::set<std::string>> find_failed_successors(NodeContext& context) {
  std::vector<std::string> successors = list_successors(*context.membership.get_view(), context.name);
  successors.resize(std::min(successors.size(), kCheckedSuccessorCount));
  std::set<std::string> failed_nodes;
  if (successors.empty() || (co_await context.peers.send_probe(successors.front())).ok())
    co_return failed_nodes;
  std::vector<Task<Status>> probes;
  for (const std::string& node : successors) probes.push_back(context.peers.send_probe(node));
  for (const Status& status : co_await wait_for_all(context.loop, std::move(probes))) {
    if (status.ok()) co_return failed_nodes;
    failed_nodes.insert(successors[failed_nodes.size()]);
  }
  co_return std::set<std::string>();
}

}  // namespace

std::vector<std::string> list_auditors(const ClusterView& view) {
  std::vector<std::string> auditors;
  for (const pb::NodeInfo* node : view.get_store_pools().get_cluster_pool().get_nodes())
    auditors.push_back(node->name());
  return auditors;
}

SegmentRange get_audited_range(size_t rank, size_t auditor_count) {
  return SegmentRange{0, kMaxId}.get_bucket(rank, auditor_count);
}

std::vector<std::string> list_successors(const ClusterView& view, const std::string& node) {
  std::vector<std::string> successors = list_auditors(view);
  std::ranges::rotate(successors, std::ranges::upper_bound(successors, node));
  return successors;
}

void request_segment_audit(NodeContext& context, uint64_t segment_id) {
  pb::AuditRequest request;
  request.add_damaged_segment_ids(segment_id);
  start_task(context.loop, call_auditor(context, segment_id, kRequestAudit, request));
}

Task<Status> announce_segment(NodeContext& context, uint64_t segment_id) {
  pb::AuditRequest request;
  request.add_new_segment_ids(segment_id);
  return call_auditor(context, segment_id, kAnnounceSegment, request);
}

Task<> request_node_audits(NodeContext& context, std::vector<std::string> nodes) {
  pb::AuditRequest request;
  request.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  TaskGroup<StatusOr<pb::Empty>> requests(context.loop);
  for (const std::string& node : list_auditors(*context.membership.get_view())) {
    requests.add_task(context.peers.call_rpc(node, kRequestAudit, request, kAuditRpcTimeout));
    if (requests.get_pending_count() % kRequestBurstCount == 0)
      co_await sleep_for(context.loop, kRequestBurstInterval);
  }
  while (requests.get_pending_count() > 0) co_await requests.take_next();
}

Task<> monitor_successors(NodeContext& context) {
  std::map<std::string, int> failure_counts;
  while (true) {
    co_await sleep_for(context.loop, kSuccessorProbeInterval);
    const int node_count = context.membership.get_view()->get_nodes().size();
    if (get_audit_interval(context.retention, node_count) <= 2 * kSuccessorProbeInterval) continue;
    const std::set<std::string> failed_nodes = co_await find_failed_successors(context);
    std::erase_if(failure_counts, [&](const auto& entry) { return !failed_nodes.contains(entry.first); });
    std::vector<std::string> reported_nodes;
    // A node that only restarts is back before the second probe.
    for (const std::string& node : failed_nodes) {
      if (++failure_counts[node] == 2) reported_nodes.push_back(node);
    }
    if (!reported_nodes.empty()) co_await request_node_audits(context, std::move(reported_nodes));
  }
}

}  // namespace callcap
