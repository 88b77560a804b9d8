#include "protocol/media_packet.h"

namespace callcap {

ByteView get_rtp_payload(ByteView packet) {
  size_t offset = kRtpFixedHeaderSize + 4 * (packet[0] & 0xf);
  if ((packet[0] & 0x10) != 0) {
    if (offset + 4 > packet.size()) return {};
    offset += 4 + 4 * load_be16(&packet[offset + 2]);
  }
  const size_t padding_size = (packet[0] & 0x20) != 0 ? packet.back() : 0;
  if (offset + padding_size > packet.size()) return {};
  return packet.subspan(offset, packet.size() - offset - padding_size);
}

std::optional<RtcpReports> parse_rtcp_reports(ByteView packet) {
  constexpr uint8_t kSenderReport = 200, kReceiverReport = 201;
  constexpr size_t kBlockSize = 24;
  RtcpReports reports;
  while (!packet.empty()) {
    if (packet.size() < 4 || packet[0] >> 6 != 2) return std::nullopt;
    const size_t size = 4 + 4 * load_be16(&packet[2]);
    if (size > packet.size()) return std::nullopt;
    if (packet[1] == kSenderReport || packet[1] == kReceiverReport) {
      const size_t block_count = packet[0] & 0x1f;
      const size_t blocks_end = (packet[1] == kSenderReport ? 28 : 8) + block_count * kBlockSize;
      if (blocks_end > size) return std::nullopt;
      ++reports.report_count;
      if (packet[1] == kSenderReport) reports.sent_packet_count = load_be32(&packet[20]);
      for (size_t offset = blocks_end - block_count * kBlockSize; offset < blocks_end; offset += kBlockSize) {
        const uint8_t* block = &packet[offset];
        const RtcpReportBlock parsed = {load_be32(block),
                                        static_cast<int32_t>(load_be32(block + 4) << 8) >> 8,
                                        load_be32(block + 8), load_be32(block + 12)};
        if (parsed.highest_sequence == 0 && (parsed.ssrc == 0 || parsed.cumulative_lost == 0)) continue;
        ++reports.block_count;
        reports.last_block = parsed;
      }
    }
    packet = packet.subspan(size);
  }
  return reports;
}

}  // namespace callcap
