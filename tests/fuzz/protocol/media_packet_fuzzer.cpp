#include "base/status.h"
#include "protocol/media_packet.h"

using namespace callcap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView packet(data, size);
  if (classify_media_payload(packet) == MediaProtocol::kRtp) {
    CALLCAP_CHECK(parse_rtp_header(packet).payload_type < 128);
    CALLCAP_CHECK(get_rtp_payload(packet).size() + kRtpFixedHeaderSize <= size);
  }
  parse_rtcp_reports(packet);
  return 0;
}
