#pragma once

#include <cstdint>

#include "base/address.h"
#include "base/time.h"

namespace callcap {

// A kShed filter stops matching this long after it was installed, unless it is installed again.
inline constexpr Duration kShedFilterLifetime = 4 * kSecond;
// It matches this many RTP timestamps, so that it rarely hides a later call with the same addresses and SSRC.
inline constexpr uint32_t kShedFilterWindow = 1 << 24;

inline uint32_t get_shed_window_start(uint32_t rtp_timestamp) { return rtp_timestamp & ~0xffU; }

// A change to the per-call filters of the kernel hook.
struct FilterUpdate {
  enum class Action : uint8_t {
    kCapture,        // UDP to or from `local` goes to the media ring instead of the unmatched ring.
    kRemoveCapture,  // Reverts kCapture.
    kShed,           // RTP between `local` and `remote` with `ssrc` is not copied.
    kRemoveShed,     // Reverts kShed before it expires.
  };

  Action action = Action::kCapture;
  Endpoint local;
  Endpoint remote;
  uint32_t ssrc = 0;
  uint32_t rtp_timestamp = 0;  // The first that kShed matches, from get_shed_window_start.
};

}  // namespace callcap
