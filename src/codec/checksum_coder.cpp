#include "codec/checksum_coder.h"

#include <netinet/in.h>

#include "base/internet_checksum.h"
#include "fragment/header_layout.h"

namespace callcap::codec {
namespace {

// Any other code is the checksum minus the valid one, modulo 2^16.
constexpr uint32_t kZeroCode = -1;
constexpr uint32_t kOffloadedCode = -2;

// As internet_checksum::fold_sum, in the 32 bits of a vector lane.
uint32_t fold_lane_sum(uint32_t sum) { return (sum + std::rotl(sum, 16)) >> 16; }

// Computes the checksums of the rows of a RecordTable. Those that the track's packets do not have are zero.
class ChecksumModel {
 public:
  explicit ChecksumModel(const Track& track)
      : ip_mask_(header_layout::is_ipv4_track(track) ? 0xffff : 0),
        udp_mask_(track.header.empty() ? 0 : 0xffff) {
    using internet_checksum::sum_words;
    if (track.header.empty()) return;
    Bytes header = track.header;
    header_layout::write_variable_fields(track, PacketRecord{}, header.data());
    const ByteView ip = ByteView(header).subspan(track.ip_offset);
    ip_sum_ = sum_words(ip.first(header_layout::kIpv4Size));
    pseudo_header_sum_ = sum_words(ip_mask_ != 0 ? ip.subspan(12, 8) : ip.subspan(8, 32)) + IPPROTO_UDP +
                         header_layout::kUdpAndRtpSize;
    udp_and_rtp_sum_ = sum_words(ip.last(header_layout::kUdpAndRtpSize));
  }

  bool has_udp_header() const { return udp_mask_ != 0; }

  CALLCAP_ALWAYS_INLINE uint32_t get_valid_ip_checksum(TableView records, size_t row) const {
    return ~fold_lane_sum(ip_sum_ + records[kPayloadSize][row] + records[kIpId][row]) & ip_mask_;
  }
  // Linux leaves the sum of the pseudo-header in a packet whose checksum the network card completes.
  CALLCAP_ALWAYS_INLINE uint32_t get_offloaded_checksum(TableView records, size_t row) const {
    return fold_lane_sum(pseudo_header_sum_ + records[kPayloadSize][row]);
  }
  CALLCAP_ALWAYS_INLINE uint32_t get_valid_udp_checksum(TableView records, size_t row) const {
    // In one's complement arithmetic, multiplying the little-endian flags by 256 swaps their bytes.
    const uint32_t rtp_sum = records[kRtpFlags][row] * 256 + records[kRtpSequenceNumber][row] +
                             fold_lane_sum(records[kRtpTimestamp][row]);
    const uint32_t sum = fold_lane_sum(pseudo_header_sum_ + udp_and_rtp_sum_ +
                                       2 * records[kPayloadSize][row] + rtp_sum + records[kPayloadSum][row]);
    // RFC 768 reserves zero for a datagram without a checksum.
    return (sum == 0xffff ? sum : ~sum) & udp_mask_;
  }

 private:
  uint32_t ip_mask_;
  uint32_t udp_mask_;
  // The sums are those of a packet whose payload is empty and whose PacketRecord is zero.
  uint32_t ip_sum_ = 0;
  uint32_t pseudo_header_sum_ = 0;
  uint32_t udp_and_rtp_sum_ = 0;
};

uint32_t encode_checksum(uint32_t checksum, uint32_t valid_checksum) {
  return checksum == 0 && valid_checksum != 0 ? kZeroCode : (checksum - valid_checksum) & 0xffff;
}

uint32_t decode_checksum(uint32_t code, uint32_t valid_checksum) {
  return code == kZeroCode ? 0 : (valid_checksum + code) & 0xffff;
}

CALLCAP_MULTIVERSIONED void encode_rows(const ChecksumModel model, TableView records) {
#pragma clang loop vectorize(assume_safety)
  for (size_t row = 0; row < records.row_count; ++row) {
    const uint32_t udp_checksum = records[kUdpChecksum][row];
    const uint32_t udp_code = encode_checksum(udp_checksum, model.get_valid_udp_checksum(records, row));
    const bool is_offloaded =
        udp_checksum == model.get_offloaded_checksum(records, row) && model.has_udp_header();
    records[kUdpChecksum][row] = is_offloaded ? kOffloadedCode : udp_code;
    records[kIpChecksum][row] =
        encode_checksum(records[kIpChecksum][row], model.get_valid_ip_checksum(records, row));
  }
}

CALLCAP_MULTIVERSIONED void decode_rows(const ChecksumModel model, TableView records) {
#pragma clang loop vectorize(assume_safety)
  for (size_t row = 0; row < records.row_count; ++row) {
    const uint32_t udp_code = records[kUdpChecksum][row];
    const uint32_t udp_checksum = decode_checksum(udp_code, model.get_valid_udp_checksum(records, row));
    const uint32_t offloaded_checksum = model.get_offloaded_checksum(records, row);
    records[kUdpChecksum][row] = udp_code == kOffloadedCode ? offloaded_checksum : udp_checksum;
    records[kIpChecksum][row] =
        decode_checksum(records[kIpChecksum][row], model.get_valid_ip_checksum(records, row));
  }
}

}  // namespace

void encode_checksums(const Track& track, TableView records) { encode_rows(ChecksumModel(track), records); }

void decode_checksums(const Track& track, TableView records) { decode_rows(ChecksumModel(track), records); }

}  // namespace callcap::codec
