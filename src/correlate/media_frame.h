#pragma once

#include "correlate/stream.h"
#include "protocol/frame.h"

namespace callcap {

// A decoded frame that is not signaling.
struct MediaFrame {
  StreamKey key;
  ByteView payload;  // The transport payload, without TURN framing. Empty in an ICMP error.
  // The offset of the IP header if only a link header precedes it and UDP directly follows it.
  std::optional<size_t> ip_offset;
  // For an ICMP error: the kind of the quoted packet, if enough of it is quoted to tell.
  std::optional<StreamKind> quoted_kind;
  uint64_t quoted_prefix = 0;  // Valid if `quoted_kind` is kRtp.
  bool is_quoted_packet_discarded = false;
};

// `packet` is the decoded `observation`, a TCP segment of a media connection.
MediaFrame make_tcp_media_frame(const Observation& observation, const DecodedPacket& packet);

// Returns nullopt unless `packet`, the decoded `observation`, is UDP or an ICMP error that quotes UDP.
std::optional<MediaFrame> decode_media_frame(const Observation& observation, const DecodedPacket& packet);

}  // namespace callcap
