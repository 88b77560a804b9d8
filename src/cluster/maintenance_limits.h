#pragma once

#include "base/time.h"

namespace callcap {

inline constexpr Duration kDefaultMaintenanceDuration = kHour;
inline constexpr Duration kMaxMaintenanceDuration = kDay;

}  // namespace callcap
