#include "dump/message_summary.h"

#include <fmt/format.h>

#include "protocol/mgcp.h"
#include "protocol/relay_control.h"
#include "protocol/sip.h"

namespace callcap {
namespace {

std::string make_sip_label(const SipMessage& message) {
  const bool has_sdp = !find_sdp_body(message).empty();
  if (message.is_request()) {
    const bool is_reinvite = message.method == SipMethod::kInvite && !message.is_initial_invite();
    return fmt::format("{}{}{}", is_reinvite ? "re-" : "", message.method_name, has_sdp ? " (SDP)" : "");
  }
  const std::string_view status = message.start_line.substr(message.start_line.find(' ') + 1);
  if (message.method != SipMethod::kInvite) return fmt::format("{} ({})", status, message.method_name);
  return fmt::format("{}{}", status, has_sdp ? " (SDP)" : "");
}

std::string make_relay_label(const RelayMessage& message) {
  if (!message.error.empty()) return "error: " + message.error;
  if (message.command.empty()) return "reply";
  // rtpproxy's commands are single letters.
  if (message.command.size() == 1 && message.operation != RelayOperation::kOther) {
    constexpr std::array kOperationNames = {"", "offer", "answer", "delete"};
    return fmt::format("{} ({})", kOperationNames.at(static_cast<size_t>(message.operation)),
                       message.command);
  }
  return message.flags.empty() ? message.command
                               : fmt::format("{} ({})", message.command, fmt::join(message.flags, ", "));
}

}  // namespace

std::optional<MessageSummary> summarize_message(std::string_view text) {
  if (const std::optional<SipMessage> message = parse_sip_message(text)) {
    return MessageSummary{"sip", make_sip_label(*message), text.size()};
  }
  if (const std::optional<ControlDatagram> datagram = split_control_cookie(text)) {
    if (const auto message = parse_ng_message(datagram->body))
      return MessageSummary{"ng", make_relay_label(*message), text.size()};
    if (const std::optional<MgcpMessage> message = parse_mgcp_message(text)) {
      return MessageSummary{
          "mgcp", message->verb.empty() ? std::to_string(message->status) : std::string(message->verb),
          message->size};
    }
    for (const auto parse_message : {parse_rtpproxy_reply, parse_rtpproxy_command}) {
      if (const auto message = parse_message(datagram->body))
        return MessageSummary{"rtpproxy", make_relay_label(*message), text.size()};
    }
  }
  return std::nullopt;
}

}  // namespace callcap
