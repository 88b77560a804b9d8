#pragma once

#include "capture/kernel_source.h"

namespace callcap {

struct CaptureChoice {
  CaptureMethod method = CaptureMethod::kHook;  // Never kAutomatic.
  std::string description;                      // A clause with the method, its reason and its consequence.
};

// `kernel_release` is the output of `uname -r`. `probe_hook` tries to load the hook.
CaptureChoice choose_capture_method(CaptureMethod configured, const std::string& kernel_release,
                                    const std::function<Status()>& probe_hook);
CaptureChoice choose_capture_method(CaptureMethod configured);

// Captures the interfaces with the chosen method, as mirror ports if `options` has mirrored addresses.
StatusOr<std::unique_ptr<PacketSource>> open_packet_source(const KernelSourceOptions& options,
                                                           const CaptureChoice& choice);

}  // namespace callcap
