#include "protocol/amr.h"

#include <array>

namespace callcap {
namespace {

constexpr int kInvalid = -1;
// By frame type (3GPP TS 26.101 and TS 26.201).
constexpr std::array<int, 16> kNarrowbandBitCounts = {
    95, 103, 118, 134, 148, 159, 204, 244, 39, kInvalid, kInvalid, kInvalid, kInvalid, kInvalid, kInvalid, 0};
constexpr std::array<int, 16> kWidebandBitCounts = {
    132, 177, 253, 285, 317, 365, 397, 461, 477, 40, kInvalid, kInvalid, kInvalid, kInvalid, 0, 0};
// Bounds the audio of one packet to 2 s. A frame without data takes only 6 bits.
constexpr size_t kMaxFrameCount = 100;

// Reads zeros beyond the end.
class BitReader {
 public:
  explicit BitReader(ByteView bytes) : bytes_(bytes) {}

  uint8_t read_bits(int count) {
    const size_t index = position_ / 8;
    const unsigned word = (index < bytes_.size() ? bytes_[index] << 8 : 0) |
                          (index + 1 < bytes_.size() ? bytes_[index + 1] : 0);
    const unsigned value = (word << position_ % 8 & 0xffff) >> (16 - count);
    position_ += count;
    return value;
  }
  uint8_t read_padding() { return read_bits(static_cast<int>(round_up(position_, 8) - position_)); }
  bool is_in_last_byte() const { return round_up(position_, 8) == 8 * bytes_.size(); }

 private:
  ByteView bytes_;
  size_t position_ = 0;
};

}  // namespace

std::vector<Bytes> parse_amr_payload(ByteView payload, AmrFormat format, bool is_wideband) {
  const std::array<int, 16>& bit_counts = is_wideband ? kWidebandBitCounts : kNarrowbandBitCounts;
  const auto get_bit_count = [&](const Bytes& frame) { return bit_counts[frame[0] >> 3]; };
  const bool is_aligned = format != AmrFormat::kBandwidthEfficient;
  BitReader reader(payload);
  reader.read_bits(4);  // The mode request.
  if (is_aligned && reader.read_padding() != 0) return {};
  std::vector<Bytes> frames;
  for (bool has_next_frame = true; has_next_frame;) {
    has_next_frame = reader.read_bits(1);
    // The frame type and the quality flag.
    frames.push_back({static_cast<uint8_t>(reader.read_bits(5) << 2)});
    if (is_aligned) reader.read_padding();
    if (get_bit_count(frames.back()) == kInvalid || frames.size() > kMaxFrameCount) return {};
  }
  for (const Bytes& frame : frames) {
    if (format == AmrFormat::kOctetAlignedWithCrc && get_bit_count(frame) > 0) reader.read_bits(8);
  }
  for (Bytes& frame : frames) {
    for (int remaining_count = get_bit_count(frame); remaining_count > 0; remaining_count -= 8) {
      const int count = std::min(remaining_count, 8);
      frame.push_back(reader.read_bits(count) << (8 - count));
    }
    if (is_aligned) reader.read_padding();
  }
  return reader.is_in_last_byte() ? frames : std::vector<Bytes>();
}

}  // namespace callcap
