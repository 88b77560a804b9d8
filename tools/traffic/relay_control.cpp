#include "traffic/relay_control.h"

#include <fmt/core.h>

namespace callcap::traffic {
namespace {

constexpr int kNgPort = 2223;
constexpr int kRtpproxyPort = 22222;
constexpr int kFirstClientPort = 21000;

std::string encode_string(std::string_view value) { return fmt::format("{}:{}", value.size(), value); }

std::string encode_entry(std::string_view key, std::string_view value) {
  return value.empty() ? "" : encode_string(key) + encode_string(value);
}

std::string format_ng_command(std::string_view command, const Dialog& dialog,
                              std::string_view other_entries) {
  return fmt::format("d8:supportsl10:load limite{}{}{}{}{}e", other_entries,
                     encode_entry("call-id", dialog.call_id), encode_entry("from-tag", dialog.from_tag),
                     encode_entry("to-tag", dialog.to_tag), encode_entry("command", command));
}

Microseconds exchange_messages(CallBuilder& builder, const std::string& request, const std::string& reply,
                               Microseconds time) {
  const Microseconds delay = builder.scenario.hop_delay;
  if (builder.has_feature(Feature::kHiddenRelayControl))
    return time + 2 * delay + builder.draw_processing_delay();
  const int worker_index = builder.random.draw_integer(0, 8);
  const Hop hop{builder.get_core_socket(builder.relay_controller, kFirstClientPort + worker_index),
                builder.get_core_socket(builder.outline.relay,
                                        builder.has_feature(Feature::kRtpproxy) ? kRtpproxyPort : kNgPort)};
  const std::string cookie =
      fmt::format("0_{}_{} ", 18190 + worker_index, builder.random.draw_integer(0, 1 << 30));
  time = builder.send_datagram(hop, time, delay, cookie + request);
  time += builder.draw_processing_delay();
  time = builder.send_datagram(hop.get_reverse(), time, delay, cookie + reply);
  return time + builder.draw_processing_delay();
}

Microseconds update_rtpproxy(CallBuilder& builder, const Dialog& dialog,
                             const SessionDescription& description, Microseconds time) {
  const bool is_ipv6 = description.socket.is_ipv6;
  for (int media_number = 1; media_number <= (description.has_video ? 2 : 1); ++media_number) {
    const int port_offset = 2 * (media_number - 1);
    std::string request =
        fmt::format("{}{}{} {} {} {} {};{}", description.is_offer ? "U" : "L", is_ipv6 ? "6" : "",
                    media_number == 1 ? "c0,8,101" : "", dialog.call_id, format_host(description.socket),
                    description.socket.port + port_offset, dialog.from_tag, media_number);
    if (!dialog.to_tag.empty()) request += fmt::format(" {};{}", dialog.to_tag, media_number);
    const std::string reply = fmt::format("{} {}{}\n", description.relay_socket.port + port_offset,
                                          format_host(description.relay_socket), is_ipv6 ? " 6" : "");
    time = exchange_messages(builder, request, reply, time);
  }
  return time;
}

// Returns the entry of one party in the "tags" of a delete reply, without its endpoints and counters.
std::string format_party_statistics(std::string_view tag, const Socket& relay_socket) {
  std::string streams;
  for (int offset : {0, 1}) {
    streams +=
        fmt::format("d10:local porti{}e{}6:family4:IPv{}5:flagsl{}6:filledee", relay_socket.port + offset,
                    encode_entry("local address", format_host(relay_socket)), relay_socket.is_ipv6 ? 6 : 4,
                    encode_string(offset == 0 ? "RTP" : "RTCP"));
  }
  return fmt::format("{}d{}6:mediasld5:indexi1e4:type5:audio7:streamsl{}eeee", encode_string(tag),
                     encode_entry("tag", tag), streams);
}

std::string format_session_statistics(const CallBuilder& builder, const Dialog& caller_dialog) {
  if (!builder.has_feature(Feature::kDeleteStatistics)) return "";
  const CallOutline& call = builder.outline;
  const int core_port = call.relay_core_port + (builder.has_feature(Feature::kUndisclosedRelayPort) ? 2 : 0);
  return fmt::format(
      "4:tagsd{}{}e",
      format_party_statistics(caller_dialog.from_tag,
                              builder.get_access_socket(call.relay, call.relay_access_port)),
      format_party_statistics(caller_dialog.to_tag, builder.get_core_socket(call.relay, core_port)));
}

}  // namespace

Microseconds update_relay_session(CallBuilder& builder, const Dialog& dialog,
                                  const SessionDescription& description, const Socket& sip_source,
                                  Microseconds time) {
  if (builder.has_feature(Feature::kDirectMedia)) return time;
  if (builder.has_feature(Feature::kRtpproxy)) return update_rtpproxy(builder, dialog, description, time);
  const std::string entries =
      fmt::format("{}7:replacel6:origin18:session-connectione13:received-froml3:IP{}{}e",
                  encode_entry("sdp", format_sdp(builder.outline, description, false)),
                  sip_source.is_ipv6 ? 6 : 4, encode_string(format_host(sip_source)));
  const std::string reply =
      fmt::format("d{}6:result2:oke", encode_entry("sdp", format_sdp(builder.outline, description, true)));
  return exchange_messages(
      builder, format_ng_command(description.is_offer ? "offer" : "answer", dialog, entries), reply, time);
}

Microseconds delete_relay_session(CallBuilder& builder, const Dialog& dialog, const Dialog& caller_dialog,
                                  Microseconds time) {
  if (builder.has_feature(Feature::kDirectMedia)) return time;
  if (builder.has_feature(Feature::kRtpproxy)) {
    const std::string request = fmt::format("D {} {}{}", dialog.call_id, dialog.from_tag,
                                            dialog.to_tag.empty() ? "" : " " + dialog.to_tag);
    return exchange_messages(builder, request, "0\n", time);
  }
  const int64_t packet_count = 2 * (builder.outline.hangup_time - builder.outline.setup_end) / kAudioPeriod;
  const std::string reply =
      fmt::format("d{}6:totalsd3:RTPd7:packetsi{}e5:bytesi{}e6:errorsi0eee6:result2:oke",
                  format_session_statistics(builder, caller_dialog), packet_count, 172 * packet_count);
  return exchange_messages(builder, format_ng_command("delete", dialog, ""), reply, time);
}

}  // namespace callcap::traffic
