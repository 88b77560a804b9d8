#include "api/cluster_report.h"

namespace callcap {
namespace {

constexpr Duration kNodeStatusTimeout = 5 * kSecond;
// The first report of a large cluster needs a TLS handshake with every node, so a node counts as down only
// when no other has answered for this long.
constexpr Duration kSilenceTimeout = kSecond;
// The same, once only suspected nodes remain. Their round trip is added.
constexpr Duration kSuspectedSilenceTimeout = 50 * kMillisecond;
// A smaller cluster gives each request its own report.
constexpr int kMinCachingNodeCount = 100;
constexpr Duration kMaxReportAgePerNode = 3 * kMillisecond;

using IndexedStatus = std::pair<size_t, StatusOr<pb::NodeStatus>>;

Task<IndexedStatus> request_indexed_status(NodeContext& context, size_t index, std::string node) {
  pb::NodeStatusRequest request;
  request.set_omits_help(true);
  co_return IndexedStatus(
      index, co_await context.peers.call_rpc(node, kGetSelectedNodeStatus, request, kNodeStatusTimeout));
}

Task<std::vector<StatusOr<pb::NodeStatus>>> collect_node_statuses(NodeContext& context,
                                                                  const ClusterView& view) {
  std::vector<StatusOr<pb::NodeStatus>> statuses;
  TaskGroup<IndexedStatus> requests(context.loop);
  std::set<size_t> awaited_indexes;
  Duration round_trip = 0;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (!context.peers.is_suspected(node.name())) awaited_indexes.insert(statuses.size());
    round_trip = std::max(round_trip, context.peers.get_site_round_trip(node.name()));
    requests.add_task(request_indexed_status(context, statuses.size(), node.name()));
    statuses.emplace_back(absl::DeadlineExceededError(node.name() + ": timed out"));
  }
  while (auto response = co_await requests.take_next(
             awaited_indexes.empty() ? kSuspectedSilenceTimeout + round_trip : kSilenceTimeout)) {
    awaited_indexes.erase(response->first);
    statuses[response->first] = std::move(response->second);
  }
  co_return statuses;
}

Task<std::shared_ptr<const ClusterReport>> collect_shared_report(NodeContext& context, IndexClient& index) {
  co_return std::make_shared<ClusterReport>(co_await collect_cluster_report(context, &index));
}

}  // namespace

Task<ClusterReport> collect_cluster_report(NodeContext& context, IndexClient* index) {
  ClusterReport report{context.clock.get_time(), context.membership.get_view()};
  std::optional<Future<StatusOr<std::vector<NodeCoverage>>>> coverage;
  if (index) coverage = start_task(context.loop, index->get_coverage());
  report.statuses = co_await collect_node_statuses(context, *report.view);
  if (coverage) {
    co_await coverage->wait_until_ready();
    report.coverage = std::move(coverage->get_value());
  }
  co_return report;
}

Task<std::shared_ptr<const ClusterReport>> ClusterReportCache::get_report(NodeContext& context,
                                                                          IndexClient& index) {
  const int node_count = context.membership.get_view()->get_nodes().size();
  auto collection = collect_shared_report(context, index);
  if (node_count < kMinCachingNodeCount) return collection;
  return report_.get_result(context.loop, node_count * kMaxReportAgePerNode, std::move(collection));
}

}  // namespace callcap
