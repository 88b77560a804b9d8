#pragma once

#include "correlate/engine_state.h"

namespace callcap {

// Completes the engine's peer updates, and adds periodic ones for the nodes that hold its bindings.
class WatermarkSender {
 public:
  // `state` must outlive the sender.
  explicit WatermarkSender(EngineState& state) : state_(state) {}

  // Call it when a binding is sent to `node`, and at least once per slice while the binding is open.
  void add_destination(const std::string& node) { binding_times_[node] = state_.now; }
  // Call it every second.
  void queue_watermarks();
  // Moves EngineState::peer_updates to the output.
  void flush_updates();

  void serialize(auto& archive) { archive(binding_times_); }

 private:
  EngineState& state_;
  std::map<std::string, Timestamp> binding_times_;
  Timestamp last_flush_time_ = 0;
};

}  // namespace callcap
