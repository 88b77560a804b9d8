#include "base/status.h"
#include "protocol/frame.h"

using namespace callcap;

// The input is a link type and a frame.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 2) return 0;
  const uint16_t link_type = load_be16(data);
  const ByteView frame(data + 2, size - 2);
  DecodedPacket packet;
  if (decode_frame(link_type, frame, packet) != DecodeResult::kDecoded) return 0;
  decode_icmp_error(frame, packet);
  if (packet.is_fragment()) {
    decode_frame(link_type, build_unfragmented_frame(link_type, frame, packet.payload), packet);
    return 0;
  }
  const size_t third = packet.payload.size() / 3;
  const Bytes sliced = slice_frame(link_type, frame, third, third);
  const std::string_view rest = as_text(sliced).substr(packet.payload.data() - frame.data());
  CALLCAP_CHECK(rest.starts_with(as_text(packet.payload.subspan(third, third))));
  // Only ESP has a trailer.
  CALLCAP_CHECK(rest.size() == third || packet.is_found_by_heuristic);
  return 0;
}
