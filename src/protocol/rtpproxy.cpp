#include "protocol/relay_control.h"
#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;

SdpMedia make_media(std::string_view address_text, uint16_t port) {
  const IpAddress address = parse_ip_address(address_text).value_or(IpAddress{});
  return {.rtp = {address, port}, .rtcp = {address, static_cast<uint16_t>(port + 1)}};
}

// Parses "<from tag>[;<media number>] [<to tag>[;<media number>]] [<notify socket> <notify tag>] [&& ...]".
void read_tags(std::string_view arguments, RelayMessage& message) {
  arguments = arguments.substr(0, arguments.find(" &&"));
  std::string_view from = take_word(arguments);
  std::string_view to = take_word(arguments);
  const bool is_notify_socket = message.operation == RelayOperation::kOffer &&
                                !take_word(arguments).empty() && take_word(arguments).empty();
  message.from_tag = take_until(from, ';');
  if (!is_notify_socket) message.to_tag = take_until(to, ';');
  message.media_index = std::clamp<size_t>(parse_number<size_t>(from).value_or(1), 1, kMaxSdpMediaCount) - 1;
}

// True if rtpproxy has a session command with the letter and modifiers of `command` and this many
// `arguments`.
bool is_session_command(std::string_view command, std::string_view arguments) {
  arguments = trim_space(arguments.substr(0, arguments.find(" &&")));
  size_t count = 0;
  while (!take_word(arguments).empty()) ++count;
  const auto has_only_modifiers = [&](std::string_view modifiers) {
    return command.find_first_not_of(modifiers, 1) == std::string_view::npos;
  };
  if (count < 2) return false;
  switch (to_lower(command[0])) {
    case 'u':
    case 'l':
      return count >= 4;
    case 'd':
      return count <= 3 && has_only_modifiers("wW");
    case 'p':
      return count >= 4 && count <= 5 && has_only_modifiers("-0123456789");
    case 'c':
      return count >= 3 && count <= 4;
    case 'r':
      return count <= 3 && command.size() <= 3;
    case 's':
    case 'n':
      return count <= 3 && has_only_modifiers("sSaA");
    case 'q':
      return has_only_modifiers("vV");
    default:
      return false;
  }
}

}  // namespace

std::optional<RelayMessage> parse_rtpproxy_command(std::string_view body) {
  // rtpproxy reads the datagram as a C string.
  if (body.ends_with('\0')) body.remove_suffix(1);
  const std::string_view whole_body = body;
  body = take_line(body);
  const std::string_view command = take_word(body);
  if (!is_session_command(command, body) || !is_printable(whole_body)) return std::nullopt;
  std::string_view call_id = take_word(body);
  const char letter = to_lower(command[0]);

  // Kamailio may append ";<Via branch>" to the Call-ID.
  RelayMessage message{.command = std::string(1, command[0]),
                       .call_id = std::string(take_until(call_id, ';')),
                       .via_branch = std::string(call_id)};
  if (letter == 'u' || letter == 'l') {
    const std::string_view address = take_word(body);
    const std::optional<uint16_t> port = parse_number<uint16_t>(take_word(body));
    if (!port || body.empty() || !parse_ip_address(address)) return std::nullopt;
    message.operation = letter == 'u' ? RelayOperation::kOffer : RelayOperation::kAnswer;
    message.media = {make_media(address, *port)};
    // The modifiers L and R are followed by an address, which may contain the letter A.
    const std::string_view modifiers = command.substr(0, command.find_first_of("lLrR", 1));
    if (modifiers.find_first_of("aA") != std::string_view::npos) message.flags = {"asymmetric"};
  }
  if (letter == 'd') message.operation = RelayOperation::kDelete;
  // The tags of P follow a prompt name and codecs, and those of C a recording name.
  if (letter == 'p') take_word(body);
  if (letter == 'p' || letter == 'c') take_word(body);
  read_tags(body, message);
  return message;
}

std::optional<RelayMessage> parse_rtpproxy_reply(std::string_view body) {
  const std::string_view result = take_word(body);
  if (result.starts_with('E') && parse_number<uint32_t>(result.substr(1)))
    return RelayMessage{.error = std::string(result)};
  const std::optional<uint16_t> port = parse_number<uint16_t>(result);
  if (!port) return std::nullopt;
  return RelayMessage{.media = {make_media(take_word(body), *port)}};
}

}  // namespace callcap
