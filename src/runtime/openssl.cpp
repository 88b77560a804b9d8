#include "runtime/openssl.h"

#include <openssl/err.h>

#include <system_error>

namespace callcap {

std::string take_openssl_error(std::string_view fallback) {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason ? reason : std::string(fallback);
}

Status check_openssl(bool is_success, std::string_view context) {
  return is_success ? absl::OkStatus()
                    : add_context(absl::InvalidArgumentError(take_openssl_error()), context);
}

}  // namespace callcap
