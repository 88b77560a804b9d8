#pragma once

#include <absl/time/time.h>

#include "base/status.h"

namespace callcap {

// Returns the zone of the machine or of TZ, which may be a name or a POSIX rule such as "JST-9".
StatusOr<absl::TimeZone> load_local_time_zone();

}  // namespace callcap
