#include "cluster/shared_settings.h"

#include <fmt/format.h>

#include "base/address.h"
#include "cluster/alerts.h"

namespace callcap {
namespace {

struct RetentionOption {
  const char* name;
  int64_t (pb::Retention::*get_value)() const;
  void (pb::Retention::*set_value)(int64_t);
};

constexpr RetentionOption kRetentionOptions[] = {
    {"--retention", &pb::Retention::calls, &pb::Retention::set_calls},
    {"--rtp-header-retention", &pb::Retention::rtp_headers, &pb::Retention::set_rtp_headers},
    {"--payload-retention", &pb::Retention::payloads, &pb::Retention::set_payloads},
};

bool holds_data(const pb::NodeInfo& node) {
  return (node.is_store() || node.is_index()) && !node.is_decommissioned();
}

// Returns null if no node that holds data has registered its retention.
const pb::NodeInfo* find_longest_retention(const ClusterView& view, const RetentionOption& option) {
  const pb::NodeInfo* longest_node = nullptr;
  Duration longest_value = 0;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    const Duration value = (node.retention().*option.get_value)();
    if (holds_data(node) && value > longest_value)
      std::tie(longest_node, longest_value) = std::pair(&node, value);
  }
  return longest_node;
}

Status check_cluster_id(const pb::NodeInfo& node, const ClusterView& view) {
  std::map<uint64_t, std::vector<std::string_view>> names_by_id;
  const std::vector<std::string_view>& agreeing_names = names_by_id[node.cluster_id()];
  for (const pb::NodeInfo& other : view.get_nodes()) {
    if (other.name() != node.name() && other.cluster_id() != 0 && !other.is_decommissioned())
      names_by_id[other.cluster_id()].push_back(other.name());
  }
  for (const auto& [cluster_id, names] : names_by_id) {
    if (names.size() <= agreeing_names.size()) continue;
    return absl::FailedPreconditionError(fmt::format(
        "--credentials has the cluster.key of cluster {:016x}, but {} nodes, such as {}, are in cluster "
        "{:016x}; issue the certificate from the directory with their cluster.key",
        node.cluster_id(), names.size(), names.front(), cluster_id));
  }
  return absl::OkStatus();
}

// Other addresses can pass from a dead node to its successor.
Status check_loopback_endpoint(const pb::NodeInfo& node, const ClusterView& view) {
  const Endpoint endpoint = decode_endpoint(node.rpc_endpoint());
  if (!endpoint.address.is_host_scoped()) return absl::OkStatus();
  for (const pb::NodeInfo& other : view.get_nodes()) {
    if (other.name() == node.name() || other.is_decommissioned() ||
        other.rpc_endpoint() != node.rpc_endpoint())
      continue;
    return absl::FailedPreconditionError(
        fmt::format("--listen {} is also that of node {}; it must name the address at which the other nodes "
                    "reach this node",
                    format_endpoint(endpoint), other.name()));
  }
  return absl::OkStatus();
}

}  // namespace

Status check_shared_settings(const pb::NodeInfo& node, const ClusterView& view) {
  RETURN_IF_ERROR(check_cluster_id(node, view));
  return check_loopback_endpoint(node, view);
}

pb::Retention get_cluster_retention(const ClusterView& view, const pb::Retention& fallback) {
  pb::Retention retention = fallback;
  for (const RetentionOption& option : kRetentionOptions) {
    if (const pb::NodeInfo* node = find_longest_retention(view, option))
      (retention.*option.set_value)((node->retention().*option.get_value)());
  }
  return retention;
}

bool is_longest_retention(Duration retention, const ClusterView& view) {
  return std::ranges::none_of(view.get_nodes(), [&](const pb::NodeInfo& node) {
    return holds_data(node) && (node.storage_format_version() == 0 || node.retention().calls() > retention);
  });
}

void check_retention(const pb::NodeInfo& node, const ClusterView& view, pb::NodeStatus& status) {
  for (const RetentionOption& option : kRetentionOptions) {
    const auto get_days = [&](const pb::NodeInfo& info) {
      return static_cast<double>((info.retention().*option.get_value)()) / kDay;
    };
    const pb::NodeInfo* longest = find_longest_retention(view, option);
    if (!longest || get_days(*longest) == get_days(node)) continue;
    return raise_alert(status, "retention_mismatch",
                       fmt::format("{} is {:g} days, but all nodes use the {:g} days of {}", option.name,
                                   get_days(node), get_days(*longest), longest->name()));
  }
}

}  // namespace callcap
