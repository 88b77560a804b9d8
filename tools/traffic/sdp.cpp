#include "traffic/sdp.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "traffic/media_format.h"
#include "traffic/media_timeline.h"

namespace callcap::traffic {
namespace {

using enum Feature;

std::string_view get_profile(const CallOutline& call, const MediaFormat& format) {
  if (call.has_feature(kDtlsSrtp)) return "UDP/TLS/RTP/SAVP";
  return call.has_feature(kSrtp) || !format.srtp_key.empty() ? "RTP/SAVP" : "RTP/AVP";
}

std::string format_transport_attributes(const CallOutline& call, const SessionDescription& description,
                                        int port, bool is_rewritten) {
  std::string text = fmt::format("a={}\r\n", description.direction);
  if ((is_rewritten && !call.has_asterisk()) || call.has_feature(kRtcpAttribute)) {
    text += fmt::format("a=rtcp:{}\r\n", port + get_rtcp_port_offset(call, !is_rewritten));
  }
  if (call.has_feature(kRtcpMux)) text += "a=rtcp-mux\r\n";
  Random random(description.session_id);
  const std::string key =
      call.has_feature(kSrtp)
          ? random.draw_hex(40)
          : absl::Base64Escape(get_media_format(call, description.is_from_caller, is_rewritten).srtp_key);
  if (!key.empty()) text += fmt::format("a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:{}\r\n", key);
  if (call.has_feature(kDtlsSrtp)) {
    const std::string bytes = random.draw_bytes(32);
    const std::vector<uint8_t> fingerprint(bytes.begin(), bytes.end());
    text +=
        fmt::format("a=setup:{}\r\na=fingerprint:sha-256 {:02X}\r\na=ice-ufrag:{:08x}\r\na=ice-pwd:{}\r\n",
                    description.is_offer ? "actpass" : "passive", fmt::join(fingerprint, ":"),
                    description.session_id, random.draw_hex(24));
  }
  return text;
}

std::string format_audio(const CallOutline& call, const MediaFormat& format, bool is_offer, int port) {
  std::string payload_types;
  std::string attributes;
  const auto add_codec = [&](AudioCodec codec, std::string_view name) {
    payload_types += fmt::format("{} ", static_cast<int>(codec));
    attributes += fmt::format("a=rtpmap:{} {}/8000\r\n", static_cast<int>(codec), name);
  };
  if (is_offer || format.codec == AudioCodec::kPcmu) add_codec(AudioCodec::kPcmu, "PCMU");
  if (is_offer || format.codec == AudioCodec::kPcma) add_codec(AudioCodec::kPcma, "PCMA");
  if (call.has_feature(kG729)) add_codec(AudioCodec::kG729, "G729");
  if (call.has_feature(kAmr)) {
    add_codec(AudioCodec::kAmr, "AMR");
    attributes += fmt::format("a=fmtp:{} octet-align=1\r\n", static_cast<int>(AudioCodec::kAmr));
  }
  return fmt::format(
      "m=audio {0} {1} {2}{4}\r\n{3}a=rtpmap:{4} telephone-event/8000\r\na=fmtp:{4} 0-15\r\na=ptime:{5}\r\n",
      port, get_profile(call, format), payload_types, attributes, kEventPayloadType,
      format.samples_per_packet * 1000 / kSampleRate);
}

}  // namespace

std::string format_sdp(const CallOutline& call, const SessionDescription& description, bool is_rewritten) {
  const Socket& socket = is_rewritten ? description.relay_socket : description.socket;
  const uint32_t session_id = is_rewritten && call.has_asterisk()
                                  ? mix_seed(call.seed, description.session_id)
                                  : description.session_id;
  std::string text =
      fmt::format("v=0\r\no=- {0} {1} IN IP{2} {3}\r\ns=-\r\nc=IN IP{2} {3}\r\nt=0 0\r\n", session_id,
                  description.version, socket.is_ipv6 ? 6 : 4, format_host(socket));
  if (description.is_fax) {
    return text + fmt::format(
                      "m=image {} udptl t38\r\na=T38FaxVersion:0\r\na=T38MaxBitRate:14400\r\n"
                      "a=T38FaxRateManagement:transferredTCF\r\na=T38FaxUdpEC:t38UDPRedundancy\r\n",
                      socket.port);
  }
  const MediaFormat format = get_media_format(call, description.is_from_caller, is_rewritten);
  text += format_audio(call, format, description.is_offer, socket.port);
  text += format_transport_attributes(call, description, socket.port, is_rewritten);
  if (description.has_video) {
    text +=
        fmt::format("m=video {0} {1} {2}\r\na=rtpmap:{2} H264/90000\r\na=fmtp:{2} packetization-mode=1\r\n",
                    socket.port + 2, get_profile(call, format), kVideoPayloadType);
    text += format_transport_attributes(call, description, socket.port + 2, is_rewritten);
  }
  return text;
}

}  // namespace callcap::traffic
