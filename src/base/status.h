#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <utility>

namespace callcap {

using absl::Status;
using absl::StatusOr;

inline std::string get_message(const Status& status) { return std::string(status.message()); }

// Returns `status` with "<context>: " before its message. An OK status is unchanged.
Status add_context(const Status& status, std::string_view context);

// Converts `error_number` (an errno value) to a status with the message "<context>: <description>".
Status make_system_error(int error_number, std::string_view context);

[[noreturn]] void fail_check(const char* condition, const char* file, int line);

}  // namespace callcap

// Aborts on a programming error. Input and I/O errors are returned as Status instead.
#define CALLCAP_CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::callcap::fail_check(#condition, __FILE_NAME__, __LINE__))

#define CALLCAP_CONCAT_TOKENS(left, right) left##right
#define CALLCAP_CONCAT(left, right) CALLCAP_CONCAT_TOKENS(left, right)
#define CALLCAP_EXIT_IF_ERROR(keyword, expression)                                            \
  do {                                                                                        \
    if (::absl::Status macro_status = (expression); !macro_status.ok()) keyword macro_status; \
  } while (false)
#define CALLCAP_ASSIGN_OR_EXIT(keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                               \
  if (!result.ok()) keyword result.status();                 \
  target = *std::move(result)

#define RETURN_IF_ERROR(...) CALLCAP_EXIT_IF_ERROR(return, (__VA_ARGS__))
#define CO_RETURN_IF_ERROR(...) CALLCAP_EXIT_IF_ERROR(co_return, (__VA_ARGS__))
#define ASSIGN_OR_RETURN(target, ...) \
  CALLCAP_ASSIGN_OR_EXIT(return, CALLCAP_CONCAT(macro_result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  CALLCAP_ASSIGN_OR_EXIT(co_return, CALLCAP_CONCAT(macro_result_, __COUNTER__), target, __VA_ARGS__)
