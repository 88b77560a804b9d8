#include "cluster/cluster_view.h"

#include <algorithm>

namespace callcap {

ClusterView::ClusterView(pb::ClusterState state) : state_(std::move(state)) {
  std::sort(state_.mutable_nodes()->pointer_begin(), state_.mutable_nodes()->pointer_end(),
            [](const pb::NodeInfo* left, const pb::NodeInfo* right) { return left->name() < right->name(); });
  auto topology = std::make_shared<Topology>();
  for (const pb::NodeInfo& node : state_.nodes()) {
    nodes_by_name_.emplace(node.name(), &node);
    if (node.is_sniffer() && !node.is_decommissioned()) topology->set_site(node.name(), node.site());
    for (const pb::OwnedAddress& owned : node.addresses()) {
      const std::optional<IpAddress> address = parse_ip_address(owned.address());
      if (!address) continue;
      const TimeRange range{owned.range().start(),
                            owned.range().end() == 0 ? kMaxTimestamp : owned.range().end()};
      topology->add_address(*address,
                            {node.name(), parse_ip_address(owned.local_address()).value_or(*address), range});
    }
  }
  topology_ = std::move(topology);
  store_pools_ = StorePools(state_.nodes());
}

const pb::NodeInfo* ClusterView::find_node(std::string_view name) const {
  const auto entry = nodes_by_name_.find(absl::string_view(name.data(), name.size()));
  return entry == nodes_by_name_.end() ? nullptr : entry->second;
}

std::string_view ClusterView::get_site(std::string_view node) const {
  const pb::NodeInfo* info = find_node(node);
  return info ? info->site() : std::string_view();
}

std::shared_ptr<const ClusterView> ClusterView::replace_node(pb::NodeInfo node) const {
  pb::ClusterState state = state_;
  auto& nodes = *state.mutable_nodes();
  const auto existing = std::find_if(nodes.begin(), nodes.end(),
                                     [&](const pb::NodeInfo& other) { return other.name() == node.name(); });
  (existing == nodes.end() ? *nodes.Add() : *existing) = std::move(node);
  return std::make_shared<ClusterView>(std::move(state));
}

}  // namespace callcap
