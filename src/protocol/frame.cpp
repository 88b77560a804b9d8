#include "protocol/frame.h"

#include <algorithm>
#include <utility>

#include "base/observation.h"
#include "protocol/frame_layout.h"
#include "protocol/tunnel_heuristics.h"

namespace callcap {
namespace {

// The header at the decoder's offset, or from kDone on the result. The values up to kIp are known link
// layers.
enum class Layer : uint8_t {
  kEthernet,
  kLinuxCooked,
  kLinuxCookedV2,
  kLoopback,
  kNetfilterLog,
  kVlan,
  kVnTag,
  kMpls,
  kPppoe,
  kIp,
  kUdp,
  kTcp,
  kSctp,
  kIcmp,
  kAuthentication,
  kGre,
  kErspan,
  kGtp,
  kGeneve,
  kTzsp,
  kEsp,
  kLogicalLinkControl,
  kOther,
  kDone,
  kNotIp,
  kUnknownHeader,
  kMalformed,
};

constexpr int kMaxLayerCount = 32;
constexpr uint16_t kVxlanPort = 4789;
constexpr uint16_t kLinuxVxlanPort = 8472;
constexpr uint16_t kGtpUserPort = 2152;
constexpr uint16_t kGenevePort = 6081;
constexpr uint16_t kMplsInUdpPort = 6635;
constexpr uint16_t kTzspPort = 37008;
constexpr uint16_t kBridgedEthernetType = 0x6558;
constexpr size_t kMaxUnknownHeaderSize = 192;
// Less than the offset of a sampled packet in sFlow.
constexpr size_t kMaxUnknownUdpHeaderSize = 80;

Layer get_link_layer(uint16_t link_type) {
  switch (link_type) {
    case kLinkTypeEthernet:
      return Layer::kEthernet;
    case 0:    // LINKTYPE_NULL
    case 108:  // LINKTYPE_LOOP
      return Layer::kLoopback;
    case kLinkTypeRawIp:
    case 12:   // DLT_RAW
    case 14:   // DLT_RAW on OpenBSD
    case 228:  // LINKTYPE_IPV4
    case 229:  // LINKTYPE_IPV6
      return Layer::kIp;
    case 113:
      return Layer::kLinuxCooked;
    case 276:
      return Layer::kLinuxCookedV2;
    case 239:
      return Layer::kNetfilterLog;
    default:
      return Layer::kOther;
  }
}

Layer get_ether_type_layer(uint16_t ether_type) {
  if (ether_type == 0x0800 || ether_type == 0x86dd) return Layer::kIp;
  switch (ether_type) {
    case 0x8100:
    case 0x88a8:
    case 0x9100:
      return Layer::kVlan;
    case 0x8926:
      return Layer::kVnTag;
    case 0x8847:
      return Layer::kMpls;
    case 0x8864:
      return Layer::kPppoe;
    case 0x0806:  // ARP
    case 0x0842:  // Wake-on-LAN
    case 0x6002:  // DEC MOP
    case 0x8035:  // RARP
    case 0x8808:  // Flow control
    case 0x8809:  // LACP
    case 0x8863:  // PPPoE discovery
    case 0x888e:  // EAPOL
    case 0x88cc:  // LLDP
    case 0x88f7:  // PTP
    case 0x8902:  // Connectivity fault management
    case 0x9000:  // Loopback test
      return Layer::kNotIp;
    default:
      return ether_type < 0x0600 ? Layer::kLogicalLinkControl : Layer::kOther;
  }
}

// For the protocol field of GRE and Geneve.
Layer get_tunnel_type_layer(uint16_t type) {
  return type == kBridgedEthernetType ? Layer::kEthernet : get_ether_type_layer(type);
}

class FrameDecoder {
 public:
  FrameDecoder(ByteView frame, DecodedPacket& packet, FrameLayout* layout, bool enters_first_fragment)
      : frame_(frame),
        end_(frame.size()),
        packet_(packet),
        layout_(layout),
        enters_first_fragment_(enters_first_fragment) {
    packet_ = {};
  }

  DecodeResult decode_layers(Layer layer) {
    // The usual sequence needs no indirect jump.
    if (layer == Layer::kEthernet) layer = decode_layer(Layer::kEthernet);
    if (layer == Layer::kIp) layer = decode_ip();
    if (layer == Layer::kUdp) layer = decode_udp();
    for (int count = 0; layer < Layer::kDone && count < kMaxLayerCount; ++count) layer = decode_layer(layer);
    if (layer == Layer::kUnknownHeader) return DecodeResult::kUnknownHeader;
    if (layer != Layer::kDone)
      return layer == Layer::kNotIp ? DecodeResult::kNotIp : DecodeResult::kMalformed;
    packet_.payload = get_remaining_bytes();
    return DecodeResult::kDecoded;
  }

 private:
  bool has_bytes(size_t size) const { return offset_ + size <= end_; }
  const uint8_t* get_header() const { return frame_.data() + offset_; }
  ByteView get_remaining_bytes() const { return frame_.subspan(offset_, end_ - offset_); }
  Layer skip_header(size_t size, Layer next) {
    if (!has_bytes(size)) return Layer::kMalformed;
    offset_ += size;
    return next;
  }
  void record_header(FrameLayout::Kind kind) {
    if (layout_) layout_->headers.push_back({kind, offset_});
  }

  [[gnu::always_inline]] Layer decode_layer(Layer layer) {
    switch (layer) {
      case Layer::kEthernet:
        return decode_link_header(14, 12);
      case Layer::kLinuxCooked:
        return decode_link_header(16, 14);
      case Layer::kLinuxCookedV2:
        return decode_link_header(20, 0);
      case Layer::kLoopback:
        return skip_header(4, Layer::kIp);
      case Layer::kNetfilterLog:
        return decode_netfilter_log();
      case Layer::kVnTag:
        return decode_link_header(6, 4);
      case Layer::kVlan:
        return decode_vlan();
      case Layer::kMpls:
        return decode_mpls();
      case Layer::kPppoe:
        return decode_pppoe();
      case Layer::kIp:
        return decode_ip();
      case Layer::kUdp:
        return decode_udp();
      case Layer::kTcp:
        return has_bytes(20) && get_header()[12] >= 0x50 ? decode_ports((get_header()[12] >> 4) * 4)
                                                         : Layer::kMalformed;
      case Layer::kSctp:
        return decode_ports(12);
      case Layer::kIcmp:
        return skip_header(8, Layer::kDone);
      case Layer::kAuthentication:
        return decode_authentication();
      case Layer::kGre:
        return decode_gre();
      case Layer::kErspan:
        return decode_erspan();
      case Layer::kGtp:
        return decode_gtp();
      case Layer::kGeneve:
        return skip_header(8 + 4 * (get_header()[0] & 0x3f),
                           get_tunnel_type_layer(load_be16(get_header() + 2)));
      case Layer::kTzsp:
        return decode_tzsp();
      case Layer::kEsp:
        return decode_esp();
      case Layer::kLogicalLinkControl:
        return skip_unknown_header(kMaxUnknownHeaderSize, Layer::kNotIp);
      case Layer::kOther:
        return skip_unknown_header(kMaxUnknownHeaderSize, Layer::kUnknownHeader);
      default:
        return layer;
    }
  }

  Layer decode_link_header(size_t size, size_t type_offset) {
    if (!has_bytes(size)) return Layer::kMalformed;
    return skip_header(size, get_ether_type_layer(load_be16(get_header() + type_offset)));
  }

  // Returns `fallback` if no IP packet starts within `max_size` bytes.
  [[gnu::noinline]] Layer skip_unknown_header(size_t max_size, Layer fallback) {
    const std::optional<size_t> size = find_ip_packet(get_remaining_bytes(), packet_.missing_size, max_size);
    if (!size) return fallback;
    has_outer_length_ = packet_.is_found_by_heuristic = true;
    return skip_header(*size, Layer::kIp);
  }

  Layer decode_netfilter_log() {
    constexpr int kPayloadAttribute = 9;
    offset_ += 4;
    while (has_bytes(4)) {
      // An attribute's size and type are in the byte order of the capturing machine. Each type is below 256.
      const uint8_t* header = get_header();
      const bool is_big_endian = (header[2] & 0x3f) == 0;
      if (header[is_big_endian ? 3 : 2] == kPayloadAttribute) {
        record_header(FrameLayout::Kind::kNetfilterPayload);
        has_outer_length_ = true;
        return skip_header(4, Layer::kIp);
      }
      const size_t size = is_big_endian ? load_be16(header) : load_unaligned<uint16_t>(header);
      if (size < 4) break;
      offset_ += round_up(size, 4);
    }
    return Layer::kMalformed;
  }

  Layer decode_vlan() {
    if (!has_bytes(4)) return Layer::kMalformed;
    // Identifier 0 only carries a priority.
    if (const uint32_t id = load_be16(get_header()) & 0xfff) packet_.vlan = (packet_.vlan & 0xfff) << 12 | id;
    return decode_link_header(4, 2);
  }

  Layer decode_mpls() {
    if (!has_bytes(5)) return Layer::kMalformed;
    if ((get_header()[2] & 1) == 0) return skip_header(4, Layer::kMpls);
    offset_ += 4;
    const int version = get_header()[0] >> 4;
    if (version != 4 && version != 6) return Layer::kOther;
    // An Ethernet pseudowire needs no control word (RFC 4448), so its MAC address can start with an IP
    // version.
    const bool may_be_pseudowire =
        version == 4 ? get_header()[0] != 0x45
                     : has_bytes(14) && get_ether_type_layer(load_be16(get_header() + 12)) <= Layer::kIp;
    return may_be_pseudowire ? skip_unknown_header(kMaxUnknownHeaderSize, Layer::kIp) : Layer::kIp;
  }

  Layer decode_pppoe() {
    if (!has_bytes(8)) return Layer::kMalformed;
    record_header(FrameLayout::Kind::kPppoe);
    has_outer_length_ = true;
    const uint16_t protocol = load_be16(get_header() + 6);
    return skip_header(8, protocol == 0x21 || protocol == 0x57 ? Layer::kIp : Layer::kNotIp);
  }

  Layer decode_ip() {
    if (!has_bytes(20)) return Layer::kMalformed;
    packet_.ip_offset = offset_;
    packet_.is_encapsulated = std::exchange(has_outer_length_, true);
    const int version = get_header()[0] >> 4;
    if (version == 4) return decode_ipv4();
    return version == 6 && has_bytes(40) ? decode_ipv6() : Layer::kMalformed;
  }

  void limit_size(size_t size) {
    packet_.missing_size = has_bytes(size) ? 0 : offset_ + size - end_;
    end_ = std::min(end_, offset_ + size);
  }

  void set_fragment(uint32_t id, uint16_t offset, bool has_more) {
    packet_.ip_id = id;
    packet_.fragment_offset = offset;
    packet_.has_more_fragments = has_more && !enters_first_fragment_;
  }

  Layer decode_ipv4() {
    record_header(FrameLayout::Kind::kIpv4);
    const uint8_t* header = get_header();
    // A segmentation offload aggregate may have a length of 0.
    if (const size_t size = load_be16(header + 2)) limit_size(size);
    packet_.source = {IpAddress::from_ipv4(header + 12)};
    packet_.destination = {IpAddress::from_ipv4(header + 16)};
    set_fragment(load_be16(header + 4), load_be16(header + 6) << 3, header[6] & 0x20);
    const size_t header_size = (header[0] & 0xf) * 4;
    offset_ += header_size;
    return header_size < 20 ? Layer::kMalformed : start_transport(header[9]);
  }

  Layer decode_ipv6() {
    constexpr uint8_t kHopByHop = 0, kRouting = 43, kFragment = kProtocolIpv6Fragment, kOptions = 60;
    record_header(FrameLayout::Kind::kIpv6);
    if (const size_t size = load_be16(get_header() + 4)) limit_size(40 + size);
    packet_.source = {IpAddress::from_ipv6(get_header() + 8)};
    packet_.destination = {IpAddress::from_ipv6(get_header() + 24)};
    set_fragment(0, 0, false);
    uint8_t next = get_header()[6];
    offset_ += 40;
    while (!packet_.is_fragment() &&
           (next == kHopByHop || next == kRouting || next == kFragment || next == kOptions)) {
      if (!has_bytes(8)) return Layer::kMalformed;
      const uint8_t* header = get_header();
      if (next == kFragment) {
        set_fragment(load_be32(header + 4), load_be16(header + 2) & 0xfff8, header[3] & 1);
      } else {
        offset_ += header[1] * 8;
      }
      offset_ += 8;
      next = header[0];
    }
    return start_transport(next);
  }

  Layer start_transport(uint8_t protocol) {
    constexpr uint8_t kGre = 47, kEsp = 50, kAuthentication = 51;
    if (offset_ > end_) return Layer::kMalformed;
    packet_.protocol = protocol;
    packet_.transport_offset = offset_;
    if (packet_.is_fragment()) return Layer::kDone;
    if (protocol == kProtocolUdp) return Layer::kUdp;
    switch (protocol) {
      case kProtocolTcp:
        return Layer::kTcp;
      case kProtocolSctp:
        return Layer::kSctp;
      case kProtocolIcmp:
      case kProtocolIcmpv6:
        return Layer::kIcmp;
      case kProtocolIpv4:
      case kProtocolIpv6:
        return Layer::kIp;
      case kGre:
        return Layer::kGre;
      case kAuthentication:
        return Layer::kAuthentication;
      case kEsp:
        return Layer::kEsp;
      default:
        return skip_unknown_header(kMaxUnknownHeaderSize, Layer::kDone);
    }
  }

  Layer decode_esp() {
    const std::optional<EspPayload> payload = find_null_esp_payload(get_remaining_bytes());
    if (!payload) return Layer::kDone;
    record_header(FrameLayout::Kind::kEsp);
    if (layout_) layout_->esp_protocols.push_back(payload->protocol);
    packet_.is_found_by_heuristic = true;
    offset_ += payload->offset;
    end_ = offset_ + payload->size;
    return start_transport(payload->protocol);
  }

  Layer decode_authentication() {
    if (!has_bytes(8)) return Layer::kMalformed;
    const uint8_t* header = get_header();
    offset_ += 8 + header[1] * 4;
    return start_transport(header[0]);
  }

  Layer decode_ports(size_t header_size) {
    if (!has_bytes(header_size)) return Layer::kMalformed;
    packet_.source.port = load_be16(get_header());
    packet_.destination.port = load_be16(get_header() + 2);
    return skip_header(header_size, Layer::kDone);
  }

  // The group policy extension sets the highest bit, as RTP does, and uses the three bytes after the flags.
  bool has_vxlan_header() const {
    return load_be32(get_header()) == 0x08000000 ||
           (get_header()[0] == 0x88 && has_bytes(22) &&
            get_ether_type_layer(load_be16(get_header() + 20)) <= Layer::kIp);
  }

  Layer decode_udp() {
    record_header(FrameLayout::Kind::kUdp);
    if (decode_ports(8) == Layer::kMalformed) return Layer::kMalformed;
    if (!has_bytes(8)) return Layer::kDone;
    // The first bytes distinguish a tunnel from media that uses its port.
    const uint16_t port = packet_.destination.port;
    const uint8_t* header = get_header();
    if ((port == kVxlanPort || port == kLinuxVxlanPort) && has_vxlan_header()) {
      return skip_header(8, Layer::kEthernet);
    }
    if (packet_.has_port(kEspInUdpPort)) return Layer::kEsp;
    // A label can have any first bytes, so only the IP packet after it identifies the tunnel.
    if (port == kMplsInUdpPort) return skip_unknown_header(kMaxUnknownUdpHeaderSize, Layer::kDone);
    if (header[0] >> 6 == 2) return Layer::kDone;
    if (port == kGtpUserPort && has_gtp_header()) return Layer::kGtp;
    if (port == kGenevePort && has_geneve_header()) return Layer::kGeneve;
    // Version 1, a received or transmitted packet, and Ethernet.
    if (port == kTzspPort && (load_be32(header) & ~0x10000u) == 0x01000001) return Layer::kTzsp;
    const bool is_text =
        std::all_of(header, header + 4, [](uint8_t byte) { return byte >= ' ' && byte <= '~'; });
    return is_text ? Layer::kDone : skip_unknown_header(kMaxUnknownUdpHeaderSize, Layer::kDone);
  }

  // The first two bytes are also sequence numbers of UDPTL, whose next two exceed the UDP length.
  bool has_gtp_header() const {
    const uint8_t* header = get_header();
    return header[0] >> 4 == 3 && header[1] == 0xff && load_be16(header + 2) < load_be16(header - 4);
  }

  bool has_geneve_header() const {
    const uint8_t* header = get_header();
    return header[0] >> 6 == 0 && (header[1] & 0x3f) == 0 && header[7] == 0 &&
           get_tunnel_type_layer(load_be16(header + 2)) <= Layer::kIp;
  }

  Layer decode_tzsp() {
    constexpr uint8_t kPaddingTag = 0, kEndTag = 1;
    offset_ += 4;
    while (has_bytes(2) && get_header()[0] != kEndTag)
      offset_ += get_header()[0] == kPaddingTag ? 1 : 2 + get_header()[1];
    return skip_header(1, Layer::kEthernet);
  }

  Layer decode_gtp() {
    record_header(FrameLayout::Kind::kGtp);
    const uint8_t flags = get_header()[0];
    offset_ += (flags & 7) != 0 ? 12 : 8;
    // Each extension header starts with its size and ends with the type of the next one.
    while ((flags & 4) != 0 && has_bytes(1) && get_header()[-1] != 0) {
      if (get_header()[0] == 0) return Layer::kMalformed;
      offset_ += get_header()[0] * 4;
    }
    return Layer::kIp;
  }

  Layer decode_gre() {
    if (!has_bytes(4)) return Layer::kMalformed;
    const unsigned flags = get_header()[0];
    const uint16_t type = load_be16(get_header() + 2);
    const size_t size = 4 + 4 * std::popcount(flags & 0xb0);
    const bool is_erspan_type_1 = type == 0x88be && (flags & 0x10) == 0;
    if (type == 0x6558 || is_erspan_type_1) return skip_header(size, Layer::kEthernet);
    return skip_header(size, type == 0x88be || type == 0x22eb ? Layer::kErspan : get_ether_type_layer(type));
  }

  Layer decode_erspan() {
    if (!has_bytes(12)) return Layer::kMalformed;
    const bool is_type_2 = get_header()[0] >> 4 == 1;
    return skip_header(is_type_2 ? 8 : 12 + 8 * (get_header()[11] & 1), Layer::kEthernet);
  }

  ByteView frame_;
  size_t offset_ = 0;
  size_t end_;
  DecodedPacket& packet_;
  FrameLayout* layout_;
  bool enters_first_fragment_;
  bool has_outer_length_ = false;
};

}  // namespace

[[gnu::flatten]] DecodeResult decode_frame(uint16_t link_type, ByteView frame, DecodedPacket& packet) {
  return FrameDecoder(frame, packet, nullptr, false).decode_layers(get_link_layer(link_type));
}

DecodeResult decode_frame_layout(uint16_t link_type, ByteView frame, DecodedPacket& packet,
                                 FrameLayout& layout) {
  return FrameDecoder(frame, packet, &layout, false).decode_layers(get_link_layer(link_type));
}

DecodeResult decode_first_fragment(uint16_t link_type, ByteView frame, DecodedPacket& packet) {
  return FrameDecoder(frame, packet, nullptr, true).decode_layers(get_link_layer(link_type));
}

std::optional<IcmpError> decode_icmp_error(ByteView frame, const DecodedPacket& packet) {
  const bool is_ipv4 = packet.protocol == kProtocolIcmp;
  if ((!is_ipv4 && packet.protocol != kProtocolIcmpv6) || packet.is_fragment()) return std::nullopt;
  const uint8_t type = frame[packet.transport_offset];
  const bool is_error =
      is_ipv4 ? (type >= 3 && type <= 5) || type == 11 || type == 12 : type >= 1 && type <= 4;
  constexpr uint8_t kSourceQuench = 4, kRedirect = 5;
  IcmpError error{.is_discarded = !is_ipv4 || (type != kSourceQuench && type != kRedirect)};
  if (!is_error ||
      decode_first_fragment(kLinkTypeRawIp, packet.payload, error.quoted) != DecodeResult::kDecoded) {
    return std::nullopt;
  }
  return error;
}

}  // namespace callcap
