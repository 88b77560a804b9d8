#include "api/time_expression.h"
#include "base/bytes.h"

namespace callcap {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const StatusOr<TimeRange> range =
      parse_time_expression(as_text({data, size}), 20'000 * kDay, absl::UTCTimeZone());
  CALLCAP_CHECK(!range.ok() ||
                (0 <= range->start && range->start <= range->end && range->end <= kMaxTimestamp));
  return 0;
}

}  // namespace callcap
