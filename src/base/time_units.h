#pragma once

#include "base/time.h"

namespace callcap {

inline double to_seconds(Duration duration) { return static_cast<double>(duration) / kSecond; }
inline double to_milliseconds(Duration duration) { return static_cast<double>(duration) / kMillisecond; }

}  // namespace callcap
