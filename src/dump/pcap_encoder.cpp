#include "dump/capture_encoder.h"
#include "dump/media_payload.h"
#include "protocol/frame_layout.h"

namespace callcap {
namespace {

constexpr uint32_t kMagic = 0xa1b2c3d4;
constexpr uint32_t kVersion = 2 | 4 << 16;
constexpr uint32_t kSnapLength = 262144;

// A frame without an IP packet keeps its own header, under an experimental EtherType.
void convert_to_ethernet(uint16_t link_type, Bytes& frame) {
  constexpr size_t kEthernetHeaderSize = 14;
  uint16_t ether_type = 0x88b5;
  DecodedPacket packet;
  FrameLayout layout;
  decode_frame_layout(link_type, frame, packet, layout);
  for (const auto& [kind, offset] : layout.headers) {
    if (kind != FrameLayout::Kind::kIpv4 && kind != FrameLayout::Kind::kIpv6) continue;
    ether_type = kind == FrameLayout::Kind::kIpv4 ? 0x0800 : 0x86dd;
    frame.erase(frame.begin(), frame.begin() + offset);
    break;
  }
  frame.insert(frame.begin(), kEthernetHeaderSize, 0);
  store_be16(&frame[kEthernetHeaderSize - sizeof(ether_type)], ether_type);
}

class PcapEncoder final : public CaptureEncoder {
 public:
  explicit PcapEncoder(DumpBuffer& output) : output_(output) {
    output_.append_value(std::array<uint32_t, 6>{kMagic, kVersion, 0, 0, kSnapLength, kLinkTypeEthernet});
  }

  void add_interface(std::string_view /*name*/, uint16_t /*link_type*/) override {}
  void add_comment(std::string_view /*comment*/) override {}

  void add_packet(const MergedPacket& packet, uint32_t /*interface_id*/) override {
    frame_.resize(get_frame_size(packet.track, packet.record));
    write_merged_frame(packet, frame_.data());
    if (packet.track.interface.link_type != kLinkTypeEthernet)
      convert_to_ethernet(packet.track.interface.link_type, frame_);
    frame_.resize(frame_.size() - std::min<size_t>(frame_.size(), packet.omitted_size));
    const auto size = static_cast<uint32_t>(frame_.size());
    output_.append_value(std::array{static_cast<uint32_t>(packet.time / kSecond),
                                    static_cast<uint32_t>(packet.time % kSecond), size,
                                    size + packet.omitted_size + packet.track.truncated_size});
    std::ranges::copy(frame_, output_.append_uninitialized(size));
  }

 private:
  DumpBuffer& output_;
  Bytes frame_;
};

}  // namespace

std::unique_ptr<CaptureEncoder> make_pcap_encoder(DumpBuffer& output) {
  return std::make_unique<PcapEncoder>(output);
}

}  // namespace callcap
