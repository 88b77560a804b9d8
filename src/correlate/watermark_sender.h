#pragma once

#include "base/dense_map.h"
#include "correlate/engine_state.h"

namespace callcap {

// Completes the engine's peer updates, and adds periodic ones for the nodes that hold its bindings. It
// also tells the sniffers of its site the node's role, so that they notice its silence before its first
// binding.
class WatermarkSender {
 public:
  // `state` must outlive the sender.
  explicit WatermarkSender(EngineState& state) : state_(state) {}

  // Call it when a binding is sent to `node`, and at least once per slice while the binding is open.
  void add_destination(const std::string& node);
  // Call it when this node gets a binding with a local port.
  void add_local_binding();
  // See TrackerOutput::omissions.
  void add_omission(const TimeRange& range);
  // Answers a request, and the first update of another node's engine, which does not know this node's role.
  void add_peer_update(const pb::PeerUpdate& update);
  // Call it every second.
  void queue_watermarks();
  // Moves EngineState::peer_updates to the output.
  void flush_updates();

  void serialize(auto& archive) { archive(binding_times_, last_watermarks_, role_, announced_role_); }

 private:
  bool is_site_peer(const std::string& node) const;
  void announce_role();

  EngineState& state_;
  pb::PeerUpdate::Role role_ = pb::PeerUpdate::UNDETERMINED;
  pb::PeerUpdate::Role announced_role_ = pb::PeerUpdate::UNDETERMINED;
  std::map<std::string, Timestamp> binding_times_;
  DenseMap<std::string, Timestamp> last_watermarks_;
  // Every node of this topology is expected, and every site peer has had an update.
  std::shared_ptr<const Topology> announced_topology_;
};

}  // namespace callcap
