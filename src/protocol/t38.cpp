#include "protocol/t38.h"

#include <algorithm>
#include <utility>

namespace callcap {
namespace {

std::optional<ByteView> take_bytes(ByteView& input, size_t size) {
  if (size > input.size()) return std::nullopt;
  return std::exchange(input, input.subspan(size)).first(size);
}

// A length determinant of the packed encoding rules (ITU-T X.691), below 16,384.
std::optional<size_t> take_length(ByteView& input) {
  if (input.empty() || input[0] >= 0xc0) return std::nullopt;
  const std::optional<ByteView> bytes = take_bytes(input, input[0] < 0x80 ? 1 : 2);
  if (!bytes) return std::nullopt;
  return bytes->size() == 1 ? bytes->front() : load_be16(bytes->data()) & 0x3fff;
}

std::optional<ByteView> take_open_type(ByteView& input) {
  const std::optional<size_t> size = take_length(input);
  return size ? take_bytes(input, *size) : std::nullopt;
}

}  // namespace

std::optional<UdptlPacket> parse_udptl_packet(ByteView payload) {
  const std::optional<ByteView> sequence_number = take_bytes(payload, 2);
  const std::optional<ByteView> primary = take_open_type(payload);
  const std::optional<ByteView> recovery_type = take_bytes(payload, 1);
  if (!sequence_number || !primary || primary->empty() || !recovery_type) return std::nullopt;
  UdptlPacket packet{load_be16(sequence_number->data()), {*primary}};
  const bool has_forward_error_correction = recovery_type->front() == 0x80;
  if (has_forward_error_correction) return packet;
  const std::optional<size_t> count = take_length(payload);
  if (recovery_type->front() != 0 || !count) return std::nullopt;
  while (packet.ifp_packets.size() <= *count) {
    const std::optional<ByteView> secondary = take_open_type(payload);
    if (!secondary) return std::nullopt;
    packet.ifp_packets.push_back(*secondary);
  }
  return packet;
}

// A field starts with a bit for the presence of data. Its type follows in 3 bits in version 0, and after an
// extension bit in later versions. Type 0 continues a frame in both, and the values for a wrong checksum do
// not collide with those for a right one.
std::vector<FaxSignal> T30Decoder::add_packet(ByteView ifp_packet) {
  constexpr uint8_t kDataWithFields = 0xc0, kModemMask = 0x3e, kHasData = 0x80, kTypeMask = 0x78;
  constexpr uint8_t kWrongChecksumTypes[] = {0x30, 0x50, 0x18, 0x28};
  constexpr size_t kFrameStartSize = 4;
  const std::optional<ByteView> type = take_bytes(ifp_packet, 1);
  const bool has_fields = type && (type->front() & kDataWithFields) == kDataWithFields;
  const bool is_image_data = has_fields && (type->front() & kModemMask) != 0;
  // An indicator of the modem's training precedes each page.
  const bool was_in_image_data = std::exchange(is_in_image_data_, is_image_data);
  if (!has_fields) return {};
  if (is_image_data) return was_in_image_data ? std::vector<FaxSignal>() : std::vector{FaxSignal::kImageData};

  std::vector<FaxSignal> signals;
  const auto end_frame = [&](uint8_t field_type) {
    const std::optional<FaxSignal> signal = parse_frame();
    if (signal && std::ranges::count(kWrongChecksumTypes, field_type) == 0) signals.push_back(*signal);
    discard_frame();
  };
  if (!take_length(ifp_packet)) return signals;
  while (const std::optional<ByteView> header = take_bytes(ifp_packet, 1)) {
    uint8_t field = header->front();
    // In version 0, a field without data shares its byte with the next one.
    if ((field & kHasData) == 0 && (field & 0x08) != 0 && ifp_packet.size() > 2) {
      end_frame(field & 0x70);
      field <<= 4;
    }
    if ((field & kHasData) != 0) {
      const std::optional<ByteView> length = take_bytes(ifp_packet, 2);
      const std::optional<ByteView> data =
          length ? take_bytes(ifp_packet, load_be16(length->data()) + 1) : std::nullopt;
      if (!data) break;
      const ByteView start = data->first(std::min(data->size(), kFrameStartSize - frame_start_.size()));
      frame_start_.insert(frame_start_.end(), start.begin(), start.end());
    }
    if ((field & kTypeMask) != 0) end_frame(field & kTypeMask);
  }
  return signals;
}

std::optional<FaxSignal> T30Decoder::parse_frame() const {
  constexpr uint8_t kAddress = 0xff, kFinalFrame = 0xc8, kWithoutXBit = 0x7f, kPps = 0x7d, kEor = 0x73,
                    kPriBit = 0x08;
  if (frame_start_.size() < 3 || frame_start_[0] != kAddress || frame_start_[1] != kFinalFrame)
    return std::nullopt;
  uint8_t code = frame_start_[2] & kWithoutXBit;
  if (code == kPps || code == kEor) {
    if (frame_start_.size() < 4) return std::nullopt;
    if (frame_start_[3] == 0) return FaxSignal::kPartialPage;
    code = frame_start_[3] & kWithoutXBit;
  }
  for (const FaxSignal signal : {FaxSignal::kEom, FaxSignal::kMps, FaxSignal::kEop}) {
    if ((code & ~kPriBit) == static_cast<uint8_t>(signal)) return signal;
  }
  return static_cast<FaxSignal>(code);
}

}  // namespace callcap
