#include "base/time.h"

#include <absl/time/time.h>

namespace callcap {

std::string format_time(Timestamp time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(time), absl::UTCTimeZone());
}

}  // namespace callcap
