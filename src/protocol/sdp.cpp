#include "protocol/sdp.h"

#include <set>

#include "base/hash.h"
#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;

constexpr size_t kMaxRtpMapsSize = 1024;
constexpr size_t kTypicalRtpMapsSize = 63;

uint16_t take_port(std::string_view& value) { return parse_number<uint16_t>(take_word(value)).value_or(0); }

// Some senders end lines with a carriage return alone.
std::string_view take_sdp_line(std::string_view& text) {
  const std::string_view line = text.substr(0, find_character(text, '\r', '\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  if (text.starts_with('\n')) text.remove_prefix(1);
  return trim_space(line);
}

// Parses "IN IP4 <address>[/<TTL>]".
std::optional<IpAddress> parse_connection(std::string_view value) {
  take_word(value);
  take_word(value);
  std::string_view address = trim_space(take_until(value, '/'));
  if (address.starts_with('[') && address.ends_with(']')) address = address.substr(1, address.size() - 2);
  return parse_ip_address(address);
}

struct CandidateHosts {
  std::set<IpAddress> local;
  std::set<Endpoint> relayed;
};

// Parses "<foundation> <component> <transport> <priority> <address> <port> ...". Returns false beyond the
// limit.
bool read_candidate(std::string_view value, SdpMedia& media, CandidateHosts& hosts) {
  take_word(value);
  const bool is_rtcp = take_word(value) == "2";
  const bool is_tcp = starts_with_ignoring_case(take_word(value), "tcp");
  take_word(value);
  const std::optional<IpAddress> address = parse_ip_address(take_word(value));
  const uint16_t port = take_port(value);
  if (!address || port == 0) return true;
  take_word(value);
  const std::string_view type = take_word(value);
  if (type == "relay") hosts.relayed.insert({*address, port});
  if (type == "host") hosts.local.insert(*address);
  const Endpoint endpoint{*address, port};
  if (!is_rtcp) return media.add_candidate({endpoint, static_cast<uint16_t>(port + 1), is_tcp});
  // Component 1 precedes component 2, and candidates on one address have the same order in both.
  const auto is_on_address = [&](const IceCandidate& other) {
    return other.rtp.address == address && other.is_tcp == is_tcp;
  };
  const auto has_port = [&](const IceCandidate& other) {
    return is_on_address(other) && other.rtcp_port == port;
  };
  const bool is_default =
      media.rtp.address == address && (port == media.rtcp.port || port == media.rtp.port + 1);
  if (is_default || std::ranges::any_of(media.candidates, has_port)) return true;
  const auto first = std::ranges::find_if(media.candidates, [&](const IceCandidate& other) {
    return is_on_address(other) && other.rtcp_port == other.rtp.port + 1;
  });
  if (first == media.candidates.end()) return media.add_candidate({endpoint, port, is_tcp});
  first->rtcp_port = port;
  return true;
}

// Parses the value of "a=altc", which is "<number> <address type> <address> <port>[/<RTCP port>]" (RFC 6947).
std::optional<IceCandidate> parse_alternative_endpoint(std::string_view value) {
  take_word(value);
  take_word(value);
  const std::optional<IpAddress> address = parse_ip_address(take_word(value));
  const uint16_t port = parse_number<uint16_t>(trim_space(take_until(value, '/'))).value_or(0);
  const uint16_t rtcp_port = take_port(value);
  if (!address || port == 0) return std::nullopt;
  return IceCandidate{{*address, port}, rtcp_port != 0 ? rtcp_port : static_cast<uint16_t>(port + 1)};
}

// Adds the address of the attribute `line` to `alternatives`, if it offers one besides that of the "c=" line.
// "a=ccap" (RFC 7006) has no port.
void read_alternative(std::string_view line, std::vector<IceCandidate>& alternatives) {
  const std::string_view name = take_until(line, ':');
  std::optional<IceCandidate> alternative;
  if (name == "altc") alternative = parse_alternative_endpoint(line);
  if (name == "ccap") {
    take_word(line);
    if (const std::optional<IpAddress> address = parse_connection(line)) alternative = {.rtp = {*address}};
  }
  if (alternative && alternatives.size() <= kMaxIceCandidateCount) alternatives.push_back(*alternative);
}

// Returns false beyond the limit.
bool add_alternatives(SdpMedia& media, const std::vector<IceCandidate>& alternatives) {
  return std::ranges::all_of(alternatives, [&](IceCandidate alternative) {
    if (alternative.rtp.port == 0) alternative = {{alternative.rtp.address, media.rtp.port}, media.rtcp.port};
    alternative.is_tcp = media.transport != MediaTransport::kUdp;
    return media.rtp.port == 0 || media.add_candidate(alternative);
  });
}

MediaTransport parse_transport(std::string_view protocol) {
  if (starts_with_ignoring_case(protocol, "TCP/RTP/") || starts_with_ignoring_case(protocol, "TCP/DTLS/RTP/"))
    return MediaTransport::kRtpOverTcp;
  if (equals_ignoring_case(protocol, "TCP/MRCPv2") || equals_ignoring_case(protocol, "TCP/MSRP"))
    return MediaTransport::kChannel;
  const bool is_stream =
      starts_with_ignoring_case(protocol, "TCP") || starts_with_ignoring_case(protocol, "SCTP");
  return is_stream ? MediaTransport::kOtherStream : MediaTransport::kUdp;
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
  } else if (name == "crypto") {
    media.has_crypto_attribute = true;
  } else if (name == "mid") {
    media.id_hash = hash_text(value, 0) | 1;
  } else if (name == "ice-ufrag") {
    media.ice_session_hash = hash_text(value, 0) | 1;
  } else if (name == "sendrecv" || name == "sendonly" || name == "recvonly" || name == "inactive") {
    media.is_sendrecv = name == "sendrecv";
  }
}

// "m=video 49170/2" has a stream on each of two consecutive pairs of ports (RFC 8866, section 5.14). Returns
// false beyond the limit.
bool add_further_ports(SdpMedia& media, uint16_t port_count) {
  for (uint32_t index = 1; index < port_count && media.rtp.port != 0; ++index) {
    const uint32_t port = media.rtp.port + 2 * index;
    if (port >= UINT16_MAX || media.rtp.address.is_unspecified()) break;
    if (!media.add_candidate({{media.rtp.address, static_cast<uint16_t>(port)},
                              static_cast<uint16_t>(port + 1),
                              media.transport != MediaTransport::kUdp}))
      return false;
  }
  return true;
}

}  // namespace

bool SdpMedia::add_candidate(const IceCandidate& candidate) {
  const auto is_equal = [&](const IceCandidate& other) {
    return other.rtp == candidate.rtp && other.is_tcp == candidate.is_tcp;
  };
  if (is_equal({.rtp = rtp, .is_tcp = transport != MediaTransport::kUdp}) ||
      std::ranges::any_of(candidates, is_equal))
    return true;
  if (candidates.size() == kMaxIceCandidateCount) return false;
  candidates.push_back(candidate);
  return true;
}

SessionDescription parse_sdp(std::string_view text, bool keeps_rtp_maps) {
  if (text.empty()) return {};
  SessionDescription description;
  SdpMedia session_defaults;
  uint32_t connection_mask = 0;  // Has a bit for the "c=" line of the session, and then of each section.
  CandidateHosts hosts;
  std::array<uint16_t, kMaxSdpMediaCount> port_counts{};
  // Those of the session, and then those of each section.
  std::array<std::vector<IceCandidate>, 1 + kMaxSdpMediaCount> alternatives;
  while (!text.empty()) {
    const std::string_view line = take_sdp_line(text);
    if (line.size() < 2 || line[1] != '=') continue;
    std::string_view value = line.substr(2);
    SdpMedia& current = description.media.empty() ? session_defaults : description.media.back();
    if (line[0] == 'a' && (keeps_rtp_maps || !value.starts_with("rtpmap"))) apply_attribute(value, current);
    if (line.starts_with("a=candidate:")) description.exceeds_limit |= !read_candidate(value, current, hosts);
    if (line.starts_with("a=altc:") || line.starts_with("a=ccap:"))
      read_alternative(value, alternatives[description.media.size()]);
    if (line[0] == 'c') {
      const std::optional<IpAddress> address = parse_connection(value);
      current.rtp.address = address.value_or(IpAddress{});
      description.has_host_name |= !address;
      connection_mask |= 1U << description.media.size();
    }
    if (line[0] == 'o') description.origin = value;
    if (line[0] != 'm') continue;
    if (description.media.size() == kMaxSdpMediaCount) {
      description.exceeds_limit = true;
      break;
    }
    SdpMedia& media = description.media.emplace_back(session_defaults);
    const std::string_view type = take_word(value).substr(0, 16);
    if (!equals_ignoring_case(type, "audio"))
      media.type = std::ranges::all_of(type, is_graphic) ? type : "unknown";
    std::string_view ports = take_word(value);
    media.rtp.port = parse_number<uint16_t>(take_until(ports, '/')).value_or(0);
    port_counts[description.media.size() - 1] = take_port(ports);
    const std::string_view protocol = take_word(value);
    media.transport = parse_transport(protocol);
    media.is_encrypted = protocol.find("SAVP") != std::string_view::npos;
  }
  for (SdpMedia& media : description.media) {
    if (media.rtcp.address.is_unspecified()) media.rtcp.address = media.rtp.address;
    if (media.rtcp.port == 0) media.rtcp.port = media.rtp.port + 1;
    const size_t index = &media - description.media.data();
    description.exceeds_limit |= !add_further_ports(media, port_counts[index]) ||
                                 !add_alternatives(media, alternatives[0]) ||
                                 !add_alternatives(media, alternatives[1 + index]);
  }
  for (const Endpoint& relayed : hosts.relayed) {
    if (!hosts.local.contains(relayed.address) &&
        description.relayed_addresses.size() < kMaxIceCandidateCount)
      description.relayed_addresses.push_back(relayed);
  }
  for (size_t index = 0; index < description.media.size(); ++index) {
    const SdpMedia& media = description.media[index];
    description.lacks_address |= (connection_mask & (1 | 2U << index)) == 0 && media.rtp.port != 0 &&
                                 media.ice_session_hash == 0 && media.transport != MediaTransport::kChannel;
  }
  return description;
}

}  // namespace callcap
