#include "api/subscriber_number.h"

#include <fmt/format.h>

#include "index/number_query.h"
#include "protocol/pasted_text.h"

namespace callcap {

StatusOr<std::string> parse_subscriber_number(std::string_view text) {
  ASSIGN_OR_RETURN(const NumberQuery query, parse_number_query(parse_pasted_number(text)));
  if (query.is_prefix)
    return absl::InvalidArgumentError(fmt::format("number {:?} is a prefix, expected a whole number", text));
  if (!query.is_international) return query.number;
  return "+" + query.number.substr(query.number.starts_with("00") ? 2 : 0);
}

}  // namespace callcap
