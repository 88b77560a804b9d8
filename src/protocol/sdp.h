#pragma once

#include <string>
#include <vector>

#include "base/address.h"

namespace callcap {

inline constexpr size_t kMaxSdpMediaCount = 16;

inline constexpr size_t kMaxIceCandidateCount = 64;  // Per section.

struct IceCandidate {
  Endpoint rtp;
  uint16_t rtcp_port = 0;  // Of component 2, or else the next port.
  bool is_tcp = false;

  void serialize(auto& archive) { archive(rtp, rtcp_port, is_tcp); }
};

enum class MediaTransport : uint8_t {
  kUdp,
  kRtpOverTcp,   // RFC 4571.
  kChannel,      // MRCPv2 or MSRP without TLS.
  kOtherStream,  // Any other protocol over TCP or SCTP, such as TLS or BFCP.
};

// One "m=" section.
struct SdpMedia {
  Endpoint
      rtp;  // The port is 0 if the stream is rejected. The address is unspecified if it is no IP address.
  Endpoint rtcp;  // From "a=rtcp", or else the next port.
  bool has_rtcp_mux = false;
  bool is_sendrecv = true;
  bool is_encrypted = false;  // The transport is SRTP.
  bool has_crypto_attribute = false;
  std::string type;      // "video", "image" and so on. Empty for audio.
  std::string rtp_maps;  // The values of the "a=rtpmap" lines, each followed by a line feed. At most 1 KiB.
  std::vector<IceCandidate> candidates;  // Those with an IP address other than `rtp`, and further addresses.
  MediaTransport transport = MediaTransport::kUdp;
  // Hashes of "a=mid" and "a=ice-ufrag", or 0 without the attribute.
  uint32_t id_hash = 0;
  uint32_t ice_session_hash = 0;

  // Returns false if `candidate` is new and exceeds kMaxIceCandidateCount.
  bool add_candidate(const IceCandidate& candidate);

  void serialize(auto& archive) {
    archive(rtp, rtcp, has_rtcp_mux, is_sendrecv, is_encrypted, type, rtp_maps, candidates, transport,
            id_hash, ice_session_hash, has_crypto_attribute);
  }
};

struct SessionDescription {
  std::string_view origin;  // The value of the "o=" line, in the parsed text.
  std::vector<SdpMedia> media;
  std::vector<Endpoint> relayed_addresses;  // The "relay" candidates on hosts without a "host" candidate.
  bool has_host_name = false;               // A "c=" line has no IP address.
  bool lacks_address = false;               // An enabled section has neither a "c=" line nor ICE.
  bool exceeds_limit = false;               // Sections or ICE candidates beyond their limit were ignored.
};

// Skips the lines that it does not understand.
SessionDescription parse_sdp(std::string_view text, bool keeps_rtp_maps = true);

}  // namespace callcap
