#include "base/hash.h"
#include "base/internet_checksum.h"
#include "base/status.h"
#include "protocol/frame.h"
#include "protocol/frame_layout.h"

namespace callcap {
namespace {

using internet_checksum::sum_words;

void store_internet_checksum(MutableByteView bytes, size_t field_offset, uint64_t pseudo_header_sum) {
  store_be16(&bytes[field_offset], 0);
  store_be16(&bytes[field_offset], 0xffff - (pseudo_header_sum + sum_words(bytes)) % 0xffff);
}

// Returns false if the length does not fit in the header.
bool update_length(FrameLayout::Kind kind, MutableByteView bytes) {
  using enum FrameLayout::Kind;
  if (kind == kNetfilterPayload) {
    const bool is_big_endian = bytes[2] == 0;
    const auto size = static_cast<uint16_t>(bytes.size());
    store_be16(bytes.data(), is_big_endian ? size : __builtin_bswap16(size));
    return size == bytes.size();
  }
  const size_t uncounted_size = kind == kIpv6 ? 40 : kind == kGtp ? 8 : kind == kPppoe ? 6 : 0;
  const size_t length = bytes.size() - uncounted_size;
  store_be16(&bytes[kind == kIpv4 || kind == kGtp ? 2 : 4], length <= 0xffff ? length : 0);
  if (kind == kIpv4) store_internet_checksum(bytes.first((bytes[0] & 0xf) * 4), 10, 0);
  if (kind == kUdp) store_be16(&bytes[6], 0);
  return length <= 0xffff;
}

class FrameEditor {
 public:
  FrameEditor(uint16_t link_type, ByteView frame) {
    CALLCAP_CHECK(decode_frame_layout(link_type, frame, packet_, layout_) == DecodeResult::kDecoded);
    result_.assign(frame.data(), packet_.payload.data());
  }

  Bytes slice_payload(size_t offset, size_t size) {
    const size_t transport_size = result_.size() - packet_.transport_offset + size;
    append_payload(packet_.payload.subspan(offset, size));
    const MutableByteView transport =
        MutableByteView(result_).subspan(packet_.transport_offset, transport_size);
    // The prefix of an IPv4-mapped address adds 0xffff, which is 0 in one's complement arithmetic.
    const uint64_t pseudo_header_sum = sum_words(packet_.source.address.bytes) +
                                       sum_words(packet_.destination.address.bytes) + packet_.protocol +
                                       transport.size();
    if (packet_.protocol == kProtocolTcp) {
      store_be32(&transport[4], load_be32(&transport[4]) + offset);
      store_internet_checksum(transport, 16, pseudo_header_sum);
    } else if (packet_.protocol == kProtocolUdp) {
      store_internet_checksum(transport, 6, pseudo_header_sum);
    } else if (packet_.protocol == kProtocolSctp) {
      store_be32(&transport[8], 0);
      store_unaligned(&transport[8], compute_crc32c(transport));
    }
    return std::move(result_);
  }

  Bytes join_fragments(ByteView ip_payload) {
    // An IPv6 fragment header stays, as that of an atomic fragment (RFC 6946).
    const bool is_ipv4 = layout_.headers.back().kind == FrameLayout::Kind::kIpv4;
    store_be16(&result_[is_ipv4 ? packet_.ip_offset + 6 : packet_.transport_offset - 6], 0);
    return append_payload(ip_payload) ? std::move(result_) : Bytes();
  }

 private:
  bool append_payload(ByteView payload) {
    result_.insert(result_.end(), payload.begin(), payload.end());
    bool is_valid = true;
    auto esp_protocol = layout_.esp_protocols.rbegin();
    for (auto header = layout_.headers.rbegin(); header != layout_.headers.rend(); ++header) {
      if (header->kind == FrameLayout::Kind::kEsp) {
        append_esp_trailer(header->offset, *esp_protocol++);
      } else {
        is_valid &= update_length(header->kind, MutableByteView(result_).subspan(header->offset));
      }
    }
    return is_valid;
  }

  // The integrity check value needs the key, so it is zero.
  void append_esp_trailer(size_t esp_offset, uint8_t protocol) {
    constexpr size_t kCheckValueSize = 12;
    uint8_t padding_size = 0;
    while ((result_.size() - esp_offset) % 4 != 2) result_.push_back(++padding_size);
    result_.insert(result_.end(), {padding_size, protocol});
    result_.resize(result_.size() + kCheckValueSize);
  }

  DecodedPacket packet_;
  FrameLayout layout_;
  Bytes result_;
};

}  // namespace

Bytes slice_frame(uint16_t link_type, ByteView frame, size_t offset, size_t size) {
  return FrameEditor(link_type, frame).slice_payload(offset, size);
}

Bytes build_unfragmented_frame(uint16_t link_type, ByteView first_fragment, ByteView ip_payload) {
  return FrameEditor(link_type, first_fragment).join_fragments(ip_payload);
}

}  // namespace callcap
