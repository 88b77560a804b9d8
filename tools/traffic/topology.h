#pragma once

#include <string>
#include <vector>

#include "traffic/frame.h"
#include "traffic/scenario.h"

namespace callcap::traffic {

enum class Role : uint8_t { kProxy, kRelay, kGateway };

struct Node {
  std::string name;  // proxy1, relay1, gw1 and so on.
  Role role = Role::kProxy;
  Socket access;  // Faces the callers. A gateway has no access interface.
  Socket core;
  Microseconds clock_offset = 0;
  std::string site;  // site1, site2 and so on. Empty if there is only one.
};

// One captured interface of one node.
struct CapturePoint {
  int node_index = 0;
  int interface_index = 0;  // Among the points of the node.
  std::string interface_name;
  Host host = 0;
  bool offloads_checksums = false;
};

enum class TopologyFormat : uint8_t {
  kCaptureFiles,  // With MAC addresses and without clock offsets, which the product must estimate.
  kLiveCluster,  // With clock offsets and without MAC addresses, so that kernels ignore the generated frames.
};

// The nodes of a scenario: proxies, then relays, then gateways. Immutable.
class Topology {
 public:
  explicit Topology(const Scenario& scenario);

  const std::vector<Node>& get_nodes() const { return nodes_; }
  const std::vector<CapturePoint>& get_points() const { return points_; }
  const Node& get_point_node(int point_index) const { return nodes_[points_[point_index].node_index]; }
  // Returns "<node>/<interface>".
  std::string get_point_name(int point_index) const;
  // Throws if there is no such node.
  int find_node_index(std::string_view name) const;

  // Returns the topology.json of the captured nodes.
  std::string format_json(TopologyFormat format) const;

 private:
  void add_nodes(Role role, int count, const Scenario& scenario);

  std::vector<Node> nodes_;
  std::vector<CapturePoint> points_;
};

}  // namespace callcap::traffic
