#include "capture/observation_batch.h"

#include <absl/strings/ascii.h>
#include <linux/if_ether.h>
#include <netinet/in.h>

#include <algorithm>
#include <optional>

#include "base/internet_checksum.h"
#include "fragment/header_layout.h"
#include "protocol/hep.h"
#include "protocol/sip.h"

namespace callcap {
namespace {

using header_layout::kIpv4Size;
using header_layout::kIpv6Size;
using header_layout::kUdpSize;
using internet_checksum::sum_words;

constexpr size_t kEtherTypeOffset = 2 * ETH_ALEN;
constexpr size_t kVlanTagSize = 4;

struct UdpLayout {
  size_t ip_offset = 0;
  size_t udp_offset = 0;
  bool is_ipv4 = false;
};

size_t get_ethernet_header_size(ByteView frame) {
  size_t offset = kEtherTypeOffset;
  for (; offset + 2 <= frame.size(); offset += kVlanTagSize) {
    const uint16_t type = load_be16(&frame[offset]);
    if (type != ETH_P_8021Q && type != ETH_P_8021AD && type != ETH_P_QINQ1) break;
  }
  return offset + 2;
}

// Returns no value unless a UDP header and a payload directly follow the IP header at `ip_offset`.
std::optional<UdpLayout> find_udp_layout(ByteView frame, size_t ip_offset) {
  if (ip_offset + kIpv4Size > frame.size()) return std::nullopt;
  const uint8_t* ip = &frame[ip_offset];
  const bool is_ipv4 = ip[0] >> 4 == 4;
  const size_t ip_size = is_ipv4 ? (ip[0] & 0x0f) * size_t{4} : kIpv6Size;
  if ((!is_ipv4 && ip[0] >> 4 != 6) || ip[is_ipv4 ? 9 : 6] != IPPROTO_UDP || ip_size < kIpv4Size ||
      ip_offset + ip_size + kUdpSize >= frame.size()) {
    return std::nullopt;
  }
  return UdpLayout{ip_offset, ip_offset + ip_size, is_ipv4};
}

// True for a cookie that is followed by a dictionary in bencode or JSON.
bool starts_with_ng_message(std::string_view payload) {
  const size_t cookie_size = payload.find_first_of(" \r\n");
  if (cookie_size == std::string_view::npos ||
      !std::ranges::all_of(payload.substr(0, cookie_size), absl::ascii_isgraph))
    return false;
  const std::string_view rest = payload.substr(cookie_size);
  return rest.starts_with(" {") || (rest.starts_with(" d") && rest.find_first_of("123456789") == 2);
}

// The kernel gives a segment size also to one datagram that awaits IP fragmentation (UFO), and the hook
// cannot read which offload applies. Only signaling exceeds the MTU, and each datagram of it starts with a
// message.
bool is_single_datagram(std::string_view payload, size_t segment_size) {
  constexpr size_t kFragmentAlignment = 8;
  if (segment_size % kFragmentAlignment != 0 || payload.size() <= segment_size) return false;
  const std::string_view rest = payload.substr(segment_size);
  if (const std::optional<size_t> size = get_hep_packet_size(payload)) return *size > segment_size;
  if (parse_legacy_hep_packet(payload)) return !parse_legacy_hep_packet(rest);
  if (starts_with_ng_message(payload)) return !starts_with_ng_message(rest);
  return starts_with_sip_message(payload) && !starts_with_sip_message(rest);
}

// Sets the lengths, IP ID and checksums of a segment as Linux's software segmentation does.
void finish_segment(MutableByteView frame, const UdpLayout& layout, size_t segment_index) {
  const MutableByteView ip = frame.subspan(layout.ip_offset, layout.udp_offset - layout.ip_offset);
  const MutableByteView datagram = frame.subspan(layout.udp_offset);
  const auto udp_length = static_cast<uint16_t>(datagram.size());
  if (layout.is_ipv4) {
    store_be16(&ip[2], static_cast<uint16_t>(ip.size() + udp_length));
    store_be16(&ip[4], static_cast<uint16_t>(load_be16(&ip[4]) + segment_index));
    store_be16(&ip[10], 0);
    store_be16(&ip[10], internet_checksum::finish_ip_checksum(sum_words(ip)));
  } else {
    store_be16(&ip[4], udp_length);
  }
  store_be16(&datagram[4], udp_length);
  if (load_be16(&datagram[6]) == 0) return;
  store_be16(&datagram[6], 0);
  const ByteView addresses = layout.is_ipv4 ? ip.subspan(12, 8) : ip.subspan(8, 32);
  store_be16(&datagram[6], internet_checksum::finish_udp_checksum(sum_words(addresses) + IPPROTO_UDP +
                                                                  udp_length + sum_words(datagram)));
}

}  // namespace

void ObservationBatch::flush_observations(const PacketSource::Consumer& consumer) {
  if (!observations_.empty()) consumer(observations_);
  observations_.clear();
  used_buffer_count_ = 0;
}

MutableByteView ObservationBatch::concatenate_frame(std::initializer_list<ByteView> parts) {
  if (used_buffer_count_ == frame_buffers_.size()) frame_buffers_.emplace_back();
  Bytes& frame = frame_buffers_[used_buffer_count_++];
  frame.clear();
  for (const ByteView part : parts) frame.insert(frame.end(), part.begin(), part.end());
  return frame;
}

void ObservationBatch::insert_vlan_tag(const hook::RecordHeader& record) {
  ByteView& frame = observations_.back().frame;
  if (frame.size() < kEtherTypeOffset) return;
  std::array<uint8_t, kVlanTagSize> tag;
  store_be16(&tag[0], record.vlan_type == hook::kVlan8021Ad ? ETH_P_8021AD : ETH_P_8021Q);
  store_be16(&tag[2], record.vlan_tci);
  frame = concatenate_frame({frame.first(kEtherTypeOffset), tag, frame.subspan(kEtherTypeOffset)});
}

void ObservationBatch::split_udp_aggregate(size_t segment_size, bool is_ethernet) {
  Observation observation = observations_.back();
  const ByteView aggregate = observation.frame;
  const std::optional<UdpLayout> layout =
      find_udp_layout(aggregate, is_ethernet ? get_ethernet_header_size(aggregate) : 0);
  if (!layout || is_single_datagram(as_text(aggregate.subspan(layout->udp_offset + kUdpSize)), segment_size))
    return;
  observations_.pop_back();
  const ByteView headers = aggregate.first(layout->udp_offset + kUdpSize);
  ByteView payloads = aggregate.subspan(headers.size());
  for (size_t segment_index = 0; !payloads.empty(); ++segment_index) {
    const ByteView payload = payloads.first(std::min(segment_size, payloads.size()));
    payloads = payloads.subspan(payload.size());
    const MutableByteView frame = concatenate_frame({headers, payload});
    finish_segment(frame, *layout, segment_index);
    observation.frame = frame;
    observations_.push_back(observation);
  }
}

}  // namespace callcap
