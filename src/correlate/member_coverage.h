#pragma once

#include <map>

#include "base/dense_map.h"
#include "correlate/engine_state.h"
#include "signaling/node_coverage.h"

namespace callcap {

// Exchanges the ReportedCoverage of the nodes that have common calls, for the recording rules. Unlike
// EvidenceCoverage, it counts only the losses that can hide a message or a digit of a known call.
class MemberCoverage {
 public:
  // `state` must outlive the object.
  explicit MemberCoverage(EngineState& state) : state_(state) {}

  void add_peer_update(const pb::PeerUpdate& update);
  // The caller adds this node's losses to it.
  ReportedCoverage& get_local_coverage() { return nodes_[state_.options.node]; }
  const ReportedCoverage& find_coverage(const std::string& node) const;
  // The fragments of the next minutes will need the watermarks of `node`.
  void expect_node(const std::string& node);
  // Call it at every tick while a rule exists. It asks for watermarks before each slice is cut.
  void request_watermarks();
  void write_losses(pb::PeerUpdate& update) const;

  void serialize(auto& archive) { archive(nodes_, expected_nodes_); }

 private:
  EngineState& state_;
  DenseMap<std::string, ReportedCoverage> nodes_;
  std::map<std::string, Timestamp> expected_nodes_;  // With the time of the latest expect_node.
};

}  // namespace callcap
