#pragma once

#include <netinet/in.h>

#include "base/internet_checksum.h"
#include "fragment/header_layout.h"

namespace callcap::codec {

// Maps the checksums of a track's packets to codes that are constant as long as the checksums are all valid,
// all zero or all offloaded. Every checksum has a code.
class ChecksumModel {
 public:
  explicit ChecksumModel(const Track& track)
      : has_header_(!track.header.empty()), is_ipv4_(header_layout::is_ipv4_track(track)) {
    using internet_checksum::sum_words;
    if (!has_header_) return;
    Bytes header = track.header;
    header_layout::write_variable_fields(track, PacketRecord{}, header.data());
    const ByteView ip = ByteView(header).subspan(track.ip_offset);
    ip_sum_ = sum_words(ip.first(header_layout::kIpv4Size));
    pseudo_header_sum_ = sum_words(is_ipv4_ ? ip.subspan(12, 8) : ip.subspan(8, 32)) + IPPROTO_UDP +
                         header_layout::kUdpAndRtpSize;
    udp_and_rtp_sum_ = sum_words(ip.last(header_layout::kUdpAndRtpSize));
  }

  uint32_t encode_ip_checksum(const PacketRecord& packet) const {
    return encode_checksum(packet.ip_checksum, get_valid_ip_checksum(packet));
  }
  uint16_t decode_ip_checksum(const PacketRecord& packet, uint32_t code) const {
    return decode_checksum(code, get_valid_ip_checksum(packet));
  }

  // `payload_sum` is the one's complement sum of the payload.
  uint32_t encode_udp_checksum(const PacketRecord& packet, uint16_t payload_sum) const {
    if (has_header_ && packet.udp_checksum == get_offloaded_checksum(packet)) return kOffloadedCode;
    return encode_checksum(packet.udp_checksum, get_valid_udp_checksum(packet, payload_sum));
  }
  uint16_t decode_udp_checksum(const PacketRecord& packet, uint16_t payload_sum, uint32_t code) const {
    if (code == kOffloadedCode) return get_offloaded_checksum(packet);
    return decode_checksum(code, get_valid_udp_checksum(packet, payload_sum));
  }

 private:
  // Any other code is the checksum minus the valid one, modulo 2^16.
  static constexpr uint32_t kZeroCode = -1;
  static constexpr uint32_t kOffloadedCode = -2;

  static uint32_t encode_checksum(uint16_t checksum, uint16_t valid_checksum) {
    return checksum == 0 && valid_checksum != 0 ? kZeroCode
                                                : static_cast<uint16_t>(checksum - valid_checksum);
  }
  static uint16_t decode_checksum(uint32_t code, uint16_t valid_checksum) {
    return code == kZeroCode ? 0 : static_cast<uint16_t>(valid_checksum + code);
  }

  uint16_t get_valid_ip_checksum(const PacketRecord& packet) const {
    return is_ipv4_ ? internet_checksum::finish_ip_checksum(ip_sum_ + packet.payload_size + packet.ip_id) : 0;
  }
  // Linux leaves the sum of the pseudo-header in a packet whose checksum the network card completes.
  uint16_t get_offloaded_checksum(const PacketRecord& packet) const {
    return internet_checksum::fold_sum(pseudo_header_sum_ + packet.payload_size);
  }
  uint16_t get_valid_udp_checksum(const PacketRecord& packet, uint16_t payload_sum) const {
    if (!has_header_) return 0;
    return internet_checksum::finish_udp_checksum(
        pseudo_header_sum_ + udp_and_rtp_sum_ + uint64_t{2} * packet.payload_size +
        load_be32(&packet.rtp_prefix[0]) + load_be32(&packet.rtp_prefix[4]) + payload_sum);
  }

  bool has_header_;
  bool is_ipv4_;
  // The sums are those of a packet whose payload is empty and whose PacketRecord is zero.
  uint64_t ip_sum_ = 0;
  uint64_t pseudo_header_sum_ = 0;
  uint64_t udp_and_rtp_sum_ = 0;
};

}  // namespace callcap::codec
