#include "dump/media_payload.h"

#include "protocol/frame.h"
#include "protocol/media_packet.h"

namespace callcap {
namespace {

size_t get_kept_payload_size(const DecodedPacket& packet) {
  if (!packet.is_udp()) return 0;
  const MediaProtocol protocol = classify_media_payload(packet.payload);
  // Other STUN methods can carry media.
  const bool is_binding =
      protocol == MediaProtocol::kStun && (load_be16(packet.payload.data()) & ~0x110) == 1;
  // RTP with a marker bit and a payload type from 64 to 95 looks like RTCP, but has no length in its header.
  const bool is_rtcp = protocol == MediaProtocol::kRtcp && 4 + 4 * size_t{load_be16(&packet.payload[2])} <=
                                                               packet.payload.size() + packet.missing_size;
  if (is_rtcp || is_binding) return packet.payload.size();
  const bool is_rtp = protocol == MediaProtocol::kRtp || protocol == MediaProtocol::kRtcp;
  return is_rtp ? std::min(kRtpFixedHeaderSize, packet.payload.size()) : 0;
}

size_t get_kept_frame_size(uint16_t link_type, ByteView frame) {
  DecodedPacket packet;
  if (decode_frame(link_type, frame, packet) != DecodeResult::kDecoded) return 0;
  if (const std::optional<IcmpError> error = decode_icmp_error(frame, packet)) packet = error->quoted;
  return packet.payload.empty() ? frame.size()
                                : packet.payload.data() - frame.data() + get_kept_payload_size(packet);
}

}  // namespace

uint32_t get_media_payload_size(const Fragment& fragment, const Track& track, const PacketRecord& record) {
  if (track.is_signaling) return 0;
  const ByteView payload = fragment.payloads.get_view().subspan(record.payload_offset, record.payload_size);
  return payload.size() -
         (track.header.empty() ? get_kept_frame_size(track.interface.link_type, payload) : 0);
}

}  // namespace callcap
