#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "base/observation.h"

namespace callcap {

// Turns a call's observations into its sequence of SIP and relay control messages. A message appears once per
// transmission, however many capture points and HEP copies show it.
class LadderBuilder {
 public:
  static constexpr size_t kMaxMessageCount = 2000;

  LadderBuilder();
  ~LadderBuilder();

  // Observations come in the order of the dump. Their interface_index is ignored, and so is media.
  void add_observation(const std::string& node, const CaptureInterface& interface, Observation observation);

  // Returns the participants and the messages, as documented in docs/user/api.md.
  nlohmann::ordered_json finish_ladder();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace callcap
