#include "correlate/media_frame.h"

#include "protocol/media_packet.h"
#include "protocol/turn.h"

namespace callcap {
namespace {

static_assert(static_cast<StreamKind>(MediaProtocol::kOther) == StreamKind::kUdp);

StreamKey make_stream_key(const Observation& observation, const DecodedPacket& packet, ByteView payload) {
  const auto kind = static_cast<StreamKind>(classify_media_payload(payload));
  uint32_t ssrc = 0;
  if (kind == StreamKind::kRtp || kind == StreamKind::kRtcp) {
    ssrc = load_be32(&payload[kind == StreamKind::kRtp ? 8 : 4]);
  }
  return {.source = packet.source,
          .destination = packet.destination,
          .ssrc = ssrc,
          .vlan = packet.vlan,
          .interface_index = observation.interface_index,
          .direction = observation.direction,
          .kind = kind};
}

}  // namespace

MediaFrame make_tcp_media_frame(const Observation& observation, const DecodedPacket& packet) {
  MediaFrame frame{make_stream_key(observation, packet, {}), packet.payload};
  frame.key.kind = StreamKind::kTcp;
  return frame;
}

std::optional<MediaFrame> decode_media_frame(const Observation& observation, const DecodedPacket& packet) {
  if (packet.is_udp()) {
    const ByteView payload = unwrap_turn_media(packet.payload);
    MediaFrame frame{make_stream_key(observation, packet, payload), payload};
    const uint32_t minimal_ip_size = observation.frame[packet.ip_offset] >> 4 == 4 ? 20 : 40;
    if (!packet.is_encapsulated && payload.data() == packet.payload.data() &&
        packet.transport_offset == packet.ip_offset + minimal_ip_size) {
      frame.ip_offset = packet.ip_offset;
    }
    return frame;
  }
  const std::optional<IcmpError> error = decode_icmp_error(observation.frame, packet);
  if (!error || !error->quoted.is_udp()) return std::nullopt;
  const ByteView quoted_payload = unwrap_turn_media(error->quoted.payload);
  MediaFrame frame{make_stream_key(observation, error->quoted, quoted_payload)};
  if (error->quoted.missing_size == 0 || quoted_payload.size() >= kRtpFixedHeaderSize) {
    frame.quoted_kind = frame.key.kind;
    if (frame.key.kind == StreamKind::kRtp) frame.quoted_prefix = load_rtp_prefix(quoted_payload.data());
  }
  frame.is_quoted_packet_discarded = error->is_discarded;
  frame.key.kind = StreamKind::kIcmp;
  frame.key.vlan = packet.vlan;
  return frame;
}

}  // namespace callcap
