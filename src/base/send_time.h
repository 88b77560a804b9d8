#pragma once

#include "base/time.h"

namespace callcap {

// Returns the time until which an item for another engine waits if that engine does not need it at once. All
// nodes use the same times, so their items share bundles with each other and with the watermarks.
inline Timestamp get_send_time(Timestamp now, Duration interval = kSecond) {
  return (now + interval - 1) / interval * interval;
}

}  // namespace callcap
