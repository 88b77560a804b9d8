#pragma once

#include "sniffer/crash_guard.h"
#include "sniffer/live_capture.h"

namespace callcap {

// Skips the peer updates at which the process crashes repeatedly. Such an update is never acknowledged, so
// its sender delivers it to every next process. The methods block. One thread uses the object at a time.
class PeerUpdateGuard {
 public:
  explicit PeerUpdateGuard(Disk& disk) : guard_(disk, "peer-updates") {}

  // Returns poll(), which reads `input`.
  CaptureResult run_poll(CaptureInput& input, const auto& poll) {
    return guard_.run_steps(filter_updates(input), poll);
  }

 private:
  // Returns the positions of the updates that remain in `input`.
  std::vector<std::string> filter_updates(CaptureInput& input);

  CrashGuard guard_;
  std::optional<Timestamp> first_poll_time_;  // Monotonic.
};

}  // namespace callcap
