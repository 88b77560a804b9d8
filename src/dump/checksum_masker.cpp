#include "dump/checksum_masker.h"

#include <algorithm>

#include "protocol/frame_layout.h"

namespace callcap {
namespace {

void mask_checksum(uint8_t protocol, size_t header_offset, MutableByteView frame) {
  struct Field {
    uint8_t protocol;
    size_t offset;
    size_t size;
  };
  constexpr Field kFields[] = {{kProtocolUdp, 6, 2},
                               {kProtocolTcp, 16, 2},
                               {kProtocolSctp, 8, 4},
                               {kProtocolIcmp, 2, 2},
                               {kProtocolIcmpv6, 2, 2}};
  const Field* field = std::ranges::find(kFields, protocol, &Field::protocol);
  if (field == std::end(kFields) || header_offset + field->offset + field->size > frame.size()) return;
  const MutableByteView checksum = frame.subspan(header_offset + field->offset, field->size);
  if (std::ranges::max(checksum) != 0) std::ranges::fill(checksum, 0xff);
}

}  // namespace

void mask_payload_checksums(uint16_t link_type, MutableByteView frame) {
  DecodedPacket packet;
  if (decode_first_fragment(link_type, frame, packet) != DecodeResult::kDecoded) return;
  if (packet.fragment_offset == 0) mask_checksum(packet.protocol, packet.transport_offset, frame);
  if (const std::optional<IcmpError> error = decode_icmp_error(frame, packet);
      error && error->quoted.fragment_offset == 0)
    mask_checksum(error->quoted.protocol, error->quoted.transport_offset,
                  frame.subspan(packet.payload.data() - frame.data()));
  if (!packet.is_encapsulated) return;
  FrameLayout layout;
  decode_frame_layout(link_type, frame, packet, layout);
  for (const auto& [kind, offset] : layout.headers) {
    if (kind == FrameLayout::Kind::kUdp) mask_checksum(kProtocolUdp, offset, frame);
  }
}

}  // namespace callcap
