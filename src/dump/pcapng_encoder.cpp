#include <algorithm>

#include "dump/capture_encoder.h"
#include "dump/media_payload.h"
#include "dump/pcapng_constants.h"

namespace callcap {
namespace {

constexpr size_t kMaxOptionSize = 65532;
constexpr size_t kPacketHeaderSize = 28;
constexpr size_t kFlagsOptionSize = 8;
constexpr size_t kBlockEndSize = 8;

class PcapngEncoder final : public CaptureEncoder {
 public:
  PcapngEncoder(std::string_view section_comment, DumpBuffer& output) : output_(output) {
    constexpr std::array<uint16_t, 2> kVersion = {1, 0};
    constexpr int64_t kUnknownSectionLength = -1;
    begin_block(pcapng::kSectionHeaderBlock);
    output_.append_value(pcapng::kByteOrderMagic);
    output_.append_value(kVersion);
    output_.append_value(kUnknownSectionLength);
    append_comment(section_comment);
    append_text_option(pcapng::kApplicationOption, "callcap");
    end_block();
  }

  void add_interface(std::string_view name, uint16_t link_type) override {
    constexpr uint32_t kUnlimitedSnapLength = 0;
    begin_block(pcapng::kInterfaceDescriptionBlock);
    output_.append_value(std::array<uint32_t, 2>{link_type, kUnlimitedSnapLength});
    append_text_option(pcapng::kInterfaceNameOption, name.substr(0, kMaxOptionSize));
    end_block();
  }

  void add_packet(const MergedPacket& packet, uint32_t interface_id) override {
    const auto size =
        static_cast<uint32_t>(get_frame_size(packet.track, packet.record)) - packet.omitted_size;
    const auto direction = static_cast<uint32_t>(packet.track.direction);
    const uint32_t length = kPacketHeaderSize + round_up(size, sizeof(uint32_t)) +
                            (direction != 0 ? kFlagsOptionSize : 0) + kBlockEndSize;
    block_start_ = output_.get_view().size();
    uint8_t* block = output_.append_uninitialized(length + packet.omitted_size);
    store_unaligned(block, std::array<uint32_t, 7>{pcapng::kEnhancedPacketBlock, length, interface_id,
                                                   static_cast<uint32_t>(packet.time >> 32),
                                                   static_cast<uint32_t>(packet.time), size,
                                                   size + packet.omitted_size + packet.track.truncated_size});
    write_merged_frame(packet, block + kPacketHeaderSize);
    store_unaligned<uint32_t>(block + kPacketHeaderSize + size, 0);  // Padding.
    uint8_t* block_end = block + length - kBlockEndSize;
    if (direction != 0) {
      store_unaligned(
          block_end - kFlagsOptionSize,
          std::array<uint32_t, 2>{pcapng::kPacketFlagsOption | sizeof(direction) << 16, direction});
    }
    store_unaligned(block_end, std::array<uint32_t, 2>{pcapng::kEndOfOptions, length});
    output_.remove_suffix(packet.omitted_size);
    if (!packet.track.comment.empty()) add_comment(packet.track.comment);
  }

  void add_comment(std::string_view comment) override {
    output_.remove_suffix(kBlockEndSize);
    append_comment(comment);
    end_block();
  }

 private:
  void begin_block(uint32_t type) {
    block_start_ = output_.get_view().size();
    output_.append_value(std::array<uint32_t, 2>{type, 0});
  }

  void end_block() {
    append_option_header(pcapng::kEndOfOptions, 0);
    const auto length = static_cast<uint32_t>(output_.get_view().size() - block_start_ + sizeof(uint32_t));
    output_.append_value(length);
    store_unaligned(&output_.get_view()[block_start_ + sizeof(uint32_t)], length);
  }

  // Returns `size` bytes to fill in, which zeros extend to a multiple of 4.
  uint8_t* append_padded(size_t size) {
    const size_t padded_size = round_up(size, sizeof(uint32_t));
    uint8_t* destination = output_.append_uninitialized(padded_size);
    if (size != 0) store_unaligned<uint32_t>(destination + padded_size - sizeof(uint32_t), 0);
    return destination;
  }

  void append_option_header(uint16_t code, size_t size) {
    output_.append_value(std::array{code, static_cast<uint16_t>(size)});
  }

  void append_text_option(uint16_t code, std::string_view text) {
    append_option_header(code, text.size());
    std::ranges::copy(text, append_padded(text.size()));
  }

  // A comment that exceeds the size of an option is divided at line ends.
  void append_comment(std::string_view comment) {
    while (!comment.empty()) {
      std::string_view part = comment.substr(0, kMaxOptionSize);
      if (const size_t line_end = part.rfind('\n'); part.size() < comment.size() && line_end != part.npos) {
        part = part.substr(0, line_end + 1);
      }
      append_text_option(pcapng::kCommentOption, part);
      comment.remove_prefix(part.size());
    }
  }

  DumpBuffer& output_;
  size_t block_start_ = 0;
};

}  // namespace

std::unique_ptr<CaptureEncoder> make_pcapng_encoder(std::string_view section_comment, DumpBuffer& output) {
  return std::make_unique<PcapngEncoder>(section_comment, output);
}

}  // namespace callcap
