#include "protocol/pasted_text.h"

#include "protocol/sip.h"
#include "protocol/text.h"

namespace callcap {

std::string parse_pasted_call_id(std::string_view pasted) {
  pasted = text::trim_space(pasted);
  // A Call-ID can start with "i:", but has no space.
  for (const std::string_view prefix : {"call-id:", "call-id :", "i: ", "i :"}) {
    if (text::starts_with_ignoring_case(pasted, prefix))
      pasted = text::trim_space(pasted.substr(prefix.size()));
  }
  return std::string(pasted);
}

std::string parse_pasted_number(std::string_view pasted) {
  // Without brackets, a ';' would end the URI.
  const std::string value =
      pasted.find('<') == pasted.npos ? "<" + std::string(pasted) + ">" : std::string(pasted);
  const std::string_view user = get_sip_user(value);
  return std::string(user.empty() ? pasted : user);
}

}  // namespace callcap
