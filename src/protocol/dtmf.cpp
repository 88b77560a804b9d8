#include "protocol/dtmf.h"

#include "base/bytes.h"
#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;

constexpr uint32_t kTicksPerMillisecond = 8;
constexpr size_t kMaxDigitCount = 64;

// `value` is a digit or an event code. Returns 0 if it is neither.
char parse_signal(std::string_view value) {
  const std::optional<size_t> code = parse_number<size_t>(value);
  for (size_t index = 0; index < kDtmfDigits.size(); ++index) {
    if (code == index || equals_ignoring_case(value, kDtmfDigits.substr(index, 1))) return kDtmfDigits[index];
  }
  return 0;
}

}  // namespace

std::string parse_info_body(const SipMessage& request, uint32_t& duration_ms) {
  const auto has_type = [&](std::string_view type) {
    return starts_with_ignoring_case(request.content_type, type);
  };
  // Other methods report the start and the end of one event separately.
  if (has_type("audio/telephone-event") && request.method == SipMethod::kInfo) {
    const ByteView body = as_bytes(request.body);
    if (body.size() < kDtmfEventSize || body[0] >= kDtmfDigits.size()) return "";
    duration_ms = load_be16(&body[2]) / kTicksPerMillisecond;
    return {kDtmfDigits[body[0]]};
  }
  const bool is_nortel = has_type("application/vnd.nortelnetworks.digits");
  if (!is_nortel && !has_type("application/dtmf")) return "";
  std::string digits = {parse_signal(trim_space(request.body))};
  for (std::string_view body = request.body; !body.empty();) {
    std::string_view value = take_line(body);
    const std::string_view name = trim_space(take_until(value, '='));
    if (!is_nortel && equals_ignoring_case(name, "signal")) digits = {parse_signal(trim_space(value))};
    // A digit collection has the digits themselves, and no event code.
    if (is_nortel && equals_ignoring_case(name, "d")) {
      digits.clear();
      for (const char& character : value.substr(0, kMaxDigitCount))
        digits.push_back(parse_signal({&character, 1}));
    }
    if (equals_ignoring_case(name, "duration"))
      duration_ms = parse_number<uint16_t>(trim_space(value)).value_or(0);
  }
  std::erase(digits, 0);
  return digits;
}

}  // namespace callcap
