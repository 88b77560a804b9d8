#include <fmt/format.h>

#include "split/capture_format.h"

namespace callcap {
namespace {

constexpr uint32_t kMicrosecondMagic = 0xa1b2c3d4;
constexpr uint32_t kNanosecondMagic = 0xa1b23c4d;
constexpr size_t kFileHeaderSize = 24;
constexpr size_t kRecordHeaderSize = 16;

class PcapFormat final : public CaptureFormat {
 public:
  PcapFormat(FileByteOrder order, bool has_nanoseconds) : order_(order), has_nanoseconds_(has_nanoseconds) {}

  Status parse_records(ByteView& input, std::vector<Observation>& packets) override {
    if (interfaces_.empty()) {
      if (input.size() < kFileHeaderSize) return absl::OkStatus();
      // The upper half of the link type field describes frame check sequences.
      interfaces_.push_back({"if0", static_cast<uint16_t>(order_.load_32(&input[20]))});
      input = input.subspan(kFileHeaderSize);
    }
    while (input.size() >= kRecordHeaderSize) {
      const uint32_t size = order_.load_32(&input[8]);
      if (size > kMaxCaptureRecordSize) {
        return absl::DataLossError(
            fmt::format("packet size {} exceeds the limit of {} bytes", size, kMaxCaptureRecordSize));
      }
      if (input.size() < kRecordHeaderSize + size) break;
      const uint32_t fraction = order_.load_32(&input[4]);
      Observation& packet = packets.emplace_back();
      packet.time = order_.load_32(&input[0]) * kSecond + (has_nanoseconds_ ? fraction / 1000 : fraction);
      packet.frame = input.subspan(kRecordHeaderSize, size);
      packet.truncated_size = std::max(order_.load_32(&input[12]), size) - size;
      input = input.subspan(kRecordHeaderSize + size);
    }
    return absl::OkStatus();
  }

 private:
  FileByteOrder order_;
  bool has_nanoseconds_;
};

}  // namespace

std::unique_ptr<CaptureFormat> make_pcap_format(uint32_t magic) {
  for (const bool is_big_endian : {false, true}) {
    const uint32_t value = is_big_endian ? __builtin_bswap32(magic) : magic;
    if (value == kMicrosecondMagic || value == kNanosecondMagic) {
      return std::make_unique<PcapFormat>(FileByteOrder{is_big_endian}, value == kNanosecondMagic);
    }
  }
  return nullptr;
}

}  // namespace callcap
