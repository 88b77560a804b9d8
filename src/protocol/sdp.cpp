#include "protocol/sdp.h"

#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;

constexpr size_t kMaxRtpMapsSize = 1024;
constexpr size_t kTypicalRtpMapsSize = 63;
constexpr size_t kMaxCandidateCount = 4;

uint16_t take_port(std::string_view& value) { return parse_number<uint16_t>(take_word(value)).value_or(0); }

// Parses "IN IP4 <address>[/<TTL>]".
std::optional<IpAddress> parse_connection(std::string_view value) {
  take_word(value);
  take_word(value);
  std::string_view address = trim_space(take_until(value, '/'));
  if (address.starts_with('[') && address.ends_with(']')) address = address.substr(1, address.size() - 2);
  return parse_ip_address(address);
}

// Parses "<foundation> <component> <transport> <priority> <address> <port> ...".
void add_candidate(std::string_view value, SdpMedia& media) {
  take_word(value);
  if (take_word(value) != "1" || !equals_ignoring_case(take_word(value), "udp")) return;
  take_word(value);
  const std::optional<IpAddress> address = parse_ip_address(take_word(value));
  if (!address || media.candidates.size() == kMaxCandidateCount) return;
  const Endpoint candidate{*address, take_port(value)};
  if (candidate != media.rtp && candidate.port != 0) media.candidates.push_back(candidate);
}

void apply_attribute(std::string_view value, SdpMedia& media) {
  const std::string_view name = take_until(value, ':');
  if (name == "rtpmap") {
    if (media.rtp_maps.empty()) media.rtp_maps.reserve(kTypicalRtpMapsSize);
    if (media.rtp_maps.size() + value.size() < kMaxRtpMapsSize) media.rtp_maps.append(value).push_back('\n');
  } else if (name == "rtcp") {
    media.rtcp.port = take_port(value);
    if (!value.empty()) media.rtcp.address = parse_connection(value).value_or(IpAddress{});
  } else if (name == "rtcp-mux") {
    media.has_rtcp_mux = true;
  } else if (name == "candidate") {
    add_candidate(value, media);
  } else if (name == "sendrecv" || name == "sendonly" || name == "recvonly" || name == "inactive") {
    media.is_sendrecv = name == "sendrecv";
  }
}

}  // namespace

SessionDescription parse_sdp(std::string_view text, bool keeps_rtp_maps) {
  SessionDescription description;
  SdpMedia session_defaults;
  while (!text.empty()) {
    const std::string_view line = take_line(text);
    if (line.size() < 2 || line[1] != '=') continue;
    std::string_view value = line.substr(2);
    SdpMedia& current = description.media.empty() ? session_defaults : description.media.back();
    if (line[0] == 'a' && (keeps_rtp_maps || !value.starts_with("rtpmap"))) apply_attribute(value, current);
    if (line[0] == 'c') {
      const std::optional<IpAddress> address = parse_connection(value);
      current.rtp.address = address.value_or(IpAddress{});
      description.has_host_name |= !address;
    }
    if (line[0] == 'o') description.origin = value;
    if (line[0] != 'm') continue;
    description.exceeds_limit = description.media.size() == kMaxSdpMediaCount;
    if (description.exceeds_limit) break;
    SdpMedia& media = description.media.emplace_back(session_defaults);
    const std::string_view type = take_word(value).substr(0, 16);
    if (!equals_ignoring_case(type, "audio"))
      media.type = std::ranges::all_of(type, is_graphic) ? type : "unknown";
    media.rtp.port = take_port(value);
    media.is_encrypted = take_word(value).find("SAVP") != std::string_view::npos;
  }
  for (SdpMedia& media : description.media) {
    if (media.rtcp.address.is_unspecified()) media.rtcp.address = media.rtp.address;
    if (media.rtcp.port == 0) media.rtcp.port = media.rtp.port + 1;
  }
  return description;
}

std::vector<PayloadFormat> parse_rtp_maps(std::string_view rtp_maps) {
  std::vector<PayloadFormat> formats;
  while (!rtp_maps.empty()) {
    std::string_view value = take_line(rtp_maps);
    const auto payload_type = parse_number<uint8_t>(take_word(value));
    const std::string_view codec = trim_space(take_until(value, '/'));
    if (!payload_type || !std::ranges::all_of(codec, is_graphic)) continue;
    formats.push_back({*payload_type, parse_number<uint32_t>(value).value_or(0), std::string(codec)});
  }
  return formats;
}

}  // namespace callcap
