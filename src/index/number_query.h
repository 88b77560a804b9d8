#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace callcap {

// What a user can have meant by a typed or pasted number.
struct NumberQuery {
  std::string number;                     // Normalized.
  std::vector<std::string> alternatives;  // More literal readings, which a SIP user can equal.
  bool is_prefix = false;
  bool is_international = false;
};

// Returns InvalidArgument if `text` can match no number, or has several.
StatusOr<NumberQuery> parse_number_query(std::string_view text);

}  // namespace callcap
