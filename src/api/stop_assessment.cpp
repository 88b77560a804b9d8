#include "api/stop_assessment.h"

#include <fmt/format.h>

#include "api/cluster_report.h"
#include "base/address.h"
#include "cluster/maintenance.h"
#include "index/segment_check.h"
#include "index/stop_safety.h"
#include "store/stop_safety.h"

namespace callcap {
namespace {

constexpr Duration kSegmentCheckTimeout = 10 * kSecond;
// With one of these, some packets are on the node alone, or only the node can publish them.
constexpr std::string_view kUnpublishedLogAlerts[] = {"publish_lag", "log_not_mirrored", "mirror_lagging"};

bool has_alert(const pb::NodeStatus& status, std::string_view kind) {
  return std::ranges::count(status.alerts(), kind, &pb::Alert::kind) > 0;
}

// Nodes on a loopback address are a test on one machine, in which a node stops without its machine.
bool is_on_machine(const EtcdUrl& url, const pb::NodeInfo& node) {
  const IpAddress address = decode_endpoint(node.rpc_endpoint()).address;
  return !address.is_host_scoped() && (parse_ip_address(url.host) == address || url.host == node.name() ||
                                       url.host.starts_with(node.name() + "."));
}

class StopAssessor {
 public:
  StopAssessor(NodeContext& context, const ClusterReport& report, const pb::NodeInfo& node)
      : context_(context), report_(report), view_(*report.view), node_(node) {
    for (int index = 0; index < view_.get_nodes().size(); ++index) {
      const pb::NodeInfo& info = view_.get_nodes()[index];
      const StatusOr<pb::NodeStatus>& status = report.statuses[index];
      if (!status.ok() || !status->is_ready() || is_in_maintenance(info))
        availability_.stopped_nodes.insert(info.name());
      if (!status.ok()) continue;
      statuses_[info.name()] = &*status;
      if (has_alert(*status, "index_storage_failed")) availability_.stale_replicas.insert(info.name());
      if (status->has_witnesses()) availability_.witnesses[info.name()] = status->witnesses();
    }
    assessment_.maintenance_epoch = view_.get_state().maintenance().epoch();
    assessment_.stopped_nodes = availability_.stopped_nodes;
    assessment_.stopped_nodes.erase(node.name());
    availability_.stopped_nodes.insert(node.name());
  }

  Task<StopAssessment> assess_roles(const EtcdMembers& etcd) {
    assessment_.risks = list_index_stop_risks(view_, node_.name(), availability_);
    check_capture_logs();
    check_store_pools();
    co_await check_etcd(etcd);
    // The most expensive check comes last, because a refused request is repeated.
    if (assessment_.risks.empty() && node_.is_store()) co_await check_segments();
    co_return assessment_;
  }

 private:
  bool is_in_maintenance(const pb::NodeInfo& node) const {
    return find_maintenance_window(view_, node.name(), report_.time) != nullptr;
  }
  bool is_running(const std::string& name) const { return !availability_.stopped_nodes.contains(name); }
  void add_risk(std::string message) { assessment_.risks.push_back(std::move(message)); }

  bool has_running_mirror(const std::string& sniffer) const {
    return std::ranges::any_of(statuses_, [&](const auto& entry) {
      return is_running(entry.first) && std::ranges::count(entry.second->mirrored_nodes(), sniffer) > 0;
    });
  }

  void check_capture_logs() {
    const bool is_answering = statuses_.contains(node_.name());
    if (!is_answering) assessment_.notes.emplace_back("it does not answer");
    if (!is_answering || node_.is_decommissioned()) return;
    const pb::NodeStatus& status = *statuses_.at(node_.name());
    for (const pb::Alert& alert : status.alerts()) {
      if (std::ranges::count(kUnpublishedLogAlerts, alert.kind()) > 0) add_risk(alert.message());
    }
    if (node_.is_sniffer() && !has_alert(status, "log_not_mirrored") && !has_running_mirror(node_.name()))
      add_risk("its capture log has no mirror that keeps running");
    for (const std::string& sniffer :
         std::set(status.mirrored_nodes().begin(), status.mirrored_nodes().end())) {
      if (!is_running(sniffer) && !has_running_mirror(sniffer))
        add_risk(
            fmt::format("it has the only mirror of the capture log of {}, which is unavailable", sniffer));
    }
    for (const pb::Metric& metric : status.metrics()) {
      if (metric.name() != "sniffer_active_calls" || metric.value() == 0) continue;
      assessment_.notes.push_back(fmt::format(
          "it captures {:.0f} calls, which get a gap if it stops for longer than a restart", metric.value()));
    }
  }

  void check_store_pools() {
    std::set<const StorePool*> pools;
    for (const pb::NodeInfo& node : view_.get_nodes()) pools.insert(&view_.get_store_pool(node.name()));
    const auto is_available = [this](const std::string& name) {
      return is_running(name) &&
             std::ranges::none_of(statuses_.at(name)->metrics(), [](const pb::Metric& metric) {
               return metric.name() == kWritableDisksMetric && metric.value() == 0;
             });
    };
    if (std::ranges::any_of(pools, [&](const StorePool* pool) {
          return pool->contains_node(node_.name()) && !can_pool_write(*pool, is_available);
        }))
      add_risk("the remaining store nodes are in too few failure domains to store new calls");
  }

  Task<> check_etcd(const EtcdMembers& etcd) {
    const auto is_local = [&](const EtcdUrl& url) { return is_on_machine(url, node_); };
    const size_t local_count = std::ranges::count_if(etcd.urls, is_local);
    if (local_count == 0) co_return;
    if (2 * local_count >= etcd.urls.size()) {
      assessment_.notes.emplace_back("etcd has no quorum while its machine is off");
      co_return;
    }
    std::vector<std::string> unavailable_urls;
    for (const EtcdUrl& url : etcd.urls) {
      if (is_local(url)) continue;
      const bool may_stop = std::ranges::any_of(view_.get_nodes(), [&](const pb::NodeInfo& node) {
        return is_on_machine(url, node) && is_in_maintenance(node);
      });
      const auto probe_member = [&] { return etcd.probe_member(url); };
      if (may_stop || !(co_await run_in_worker(context_.loop, WorkerPool::kQuery, probe_member)).ok())
        unavailable_urls.push_back(url.text);
    }
    if (2 * (local_count + unavailable_urls.size()) >= etcd.urls.size()) {
      add_risk(
          fmt::format("etcd would have no quorum without the member on its machine; also unavailable: {}",
                      fmt::join(unavailable_urls, ", ")));
    }
  }

  // Without a request, a store node notices a replaced disk only after seconds.
  Task<std::set<std::string>> list_unexamined_or_incomplete_holders() {
    pb::NodeStatusRequest request;
    request.set_omits_help(true);
    request.set_examines_disks(true);
    std::vector<std::string> names;
    std::vector<Task<StatusOr<pb::NodeStatus>>> requests;
    for (const auto& [name, status] : statuses_) {
      if (!view_.find_node(name)->is_store() || !is_running(name)) continue;
      names.push_back(name);
      requests.push_back(
          context_.peers.call_rpc(name, kGetSelectedNodeStatus, request, kSegmentCheckTimeout));
    }
    std::set<std::string> holders;
    for (size_t index = 0; const auto& status : co_await wait_for_all(context_.loop, std::move(requests))) {
      if (!status.ok() || !status->is_ready()) holders.insert(names[index]);
      if (status.ok())
        holders.insert(status->incomplete_holders().begin(), status->incomplete_holders().end());
      ++index;
    }
    co_return holders;
  }

  pb::CheckSegmentsRequest make_segment_request(std::set<std::string> unavailable_nodes) const {
    unavailable_nodes.insert(availability_.stopped_nodes.begin(), availability_.stopped_nodes.end());
    for (const auto& [name, status] : statuses_) {
      unavailable_nodes.insert(status->incomplete_holders().begin(), status->incomplete_holders().end());
      if (!view_.find_node(name)->is_store()) unavailable_nodes.insert(name);
    }
    unavailable_nodes.erase(node_.name());
    pb::CheckSegmentsRequest request;
    request.set_node(node_.name());
    for (const std::string& name : unavailable_nodes) request.add_unavailable_nodes(name);
    return request;
  }

  Task<> check_segments() {
    const pb::CheckSegmentsRequest request =
        make_segment_request(co_await list_unexamined_or_incomplete_holders());
    std::vector<std::string> replicas;
    std::vector<Task<StatusOr<pb::CheckSegmentsResponse>>> checks;
    for (const auto& [name, status] : statuses_) {
      if (!view_.find_node(name)->is_index() || !status->is_ready()) continue;
      replicas.push_back(name);
      checks.push_back(context_.peers.call_rpc(name, kCheckSegments, request, kSegmentCheckTimeout));
    }
    const auto responses = co_await wait_for_all(context_.loop, std::move(checks));
    std::set<std::string> answering_replicas;
    std::set<std::string> blocking_nodes;
    uint64_t unreadable_count = 0;
    for (size_t index = 0; index < responses.size(); ++index) {
      if (!responses[index].ok()) continue;
      answering_replicas.insert(replicas[index]);
      unreadable_count = std::max(unreadable_count, responses[index]->unreadable_count());
      blocking_nodes.insert(responses[index]->blocking_nodes().begin(),
                            responses[index]->blocking_nodes().end());
    }
    const auto is_checked = [&](const pb::ShardReplicas& shard) {
      const auto has_answer = [&](const auto& name) { return answering_replicas.contains(name); };
      return 2 * std::ranges::count_if(shard.nodes(), has_answer) > shard.nodes_size();
    };
    if (unreadable_count > 0) {
      add_risk(fmt::format(
          "at least {} segments would be unreadable; their other unavailable holders: {}", unreadable_count,
          blocking_nodes.empty() ? "none" : fmt::to_string(fmt::join(blocking_nodes, ", "))));
    } else if (!std::ranges::all_of(view_.get_shard_map().shards(), is_checked)) {
      add_risk("its segments cannot be checked, because too few replicas of some index shard answer");
    }
  }

  NodeContext& context_;
  const ClusterReport& report_;
  const ClusterView& view_;
  const pb::NodeInfo& node_;
  std::map<std::string, const pb::NodeStatus*> statuses_;  // Of the nodes that answer.
  IndexAvailability availability_;
  StopAssessment assessment_;
};

}  // namespace

Task<StatusOr<StopAssessment>> assess_stop(NodeContext& context, const EtcdMembers& etcd, std::string node) {
  if (!context.membership.get_view()->find_node(node))
    co_return absl::NotFoundError(fmt::format("node '{}' is not registered", node));
  if (context.is_standalone) co_return StopAssessment{.risks = {"a standalone node is the whole cluster"}};
  const ClusterReport report = co_await collect_cluster_report(context, nullptr);
  StopAssessor assessor(context, report, *report.view->find_node(node));
  StopAssessment assessment = co_await assessor.assess_roles(etcd);
  if (!context.membership.is_view_current())
    assessment.risks.emplace_back("etcd is unreachable, so the nodes in maintenance are unknown");
  co_return assessment;
}

}  // namespace callcap
