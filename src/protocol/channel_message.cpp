#include "protocol/channel_message.h"

#include <string>

#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;

// Returns the last word of `line` if it starts with `name`.
std::string_view get_last_value(std::string_view line, std::string_view name) {
  if (!starts_with_ignoring_case(line, name)) return {};
  line = trim_space(line.substr(name.size()));
  return line.substr(line.rfind(' ') + 1);
}

std::string_view find_header_value(std::string_view message, std::string_view name) {
  for (std::string_view line = take_line(message); !line.empty(); line = take_line(message)) {
    if (const std::string_view value = get_last_value(line, name); !value.empty()) return value;
  }
  return {};
}

}  // namespace

std::optional<size_t> get_channel_message_size(std::string_view input) {
  constexpr std::string_view kMrcpPrefix = "MRCP/2.0 ", kMsrpPrefix = "MSRP ";
  constexpr size_t kMaxTokenSize = 32;
  if (input.starts_with(kMrcpPrefix)) {
    std::string_view fields = input.substr(kMrcpPrefix.size(), kMaxTokenSize);
    const std::optional<size_t> size = parse_number<size_t>(take_word(fields));
    return !fields.empty() && size > kMrcpPrefix.size() ? size : std::nullopt;
  }
  if (!input.starts_with(kMsrpPrefix)) return std::nullopt;
  std::string_view fields = input.substr(kMsrpPrefix.size(), kMaxTokenSize);
  const std::string end_line = "\r\n-------" + std::string(take_word(fields));
  const void* match = memmem(input.data(), input.size(), end_line.data(), end_line.size());
  // A continuation flag and CRLF follow the transaction ID.
  return match ? static_cast<const char*>(match) - input.data() + end_line.size() + 3 : SIZE_MAX;
}

std::string_view find_message_channel(std::string_view message) {
  const std::string_view channel = find_header_value(message, "Channel-Identifier:");
  return channel.empty() ? find_header_value(message, "To-Path:") : channel;
}

std::string_view find_responder_channel(std::string_view message) {
  std::string_view start_line = take_line(message);
  if (take_word(start_line) != "MSRP") return {};
  take_word(start_line);
  return parse_number<uint16_t>(take_word(start_line)) ? find_header_value(message, "From-Path:") : "";
}

std::string_view parse_channel_attribute(std::string_view line) {
  return get_last_value(line, line.starts_with("a=path:") ? "a=path:" : "a=channel:");
}

}  // namespace callcap
