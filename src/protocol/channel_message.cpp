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
  for (std::string_view line = take_line(message); !line.empty(); line = take_line(message)) {
    for (const std::string_view name : {"Channel-Identifier:", "To-Path:"}) {
      if (const std::string_view channel = get_last_value(line, name); !channel.empty()) return channel;
    }
  }
  return {};
}

std::string_view parse_channel_attribute(std::string_view line) {
  return get_last_value(line, line.starts_with("a=path:") ? "a=path:" : "a=channel:");
}

}  // namespace callcap
