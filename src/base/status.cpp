#include "base/status.h"

#include <fmt/core.h>

#include <cstdlib>

namespace callcap {

Status add_context(const Status& status, std::string_view context) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}: {}", context, get_message(status))};
}

Status make_system_error(int error_number, std::string_view context) {
  return absl::ErrnoToStatus(error_number, std::string(context));
}

void fail_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace callcap
