#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "split/capture_format.h"

namespace callcap {
namespace {

constexpr uint32_t kMicrosecondMagic = 0xa1b2c3d4;
constexpr uint32_t kNanosecondMagic = 0xa1b23c4d;
constexpr size_t kFileHeaderSize = 24;
constexpr size_t kRecordHeaderSize = 16;

enum RecordField : uint8_t { kSeconds, kFraction, kSize, kOriginalSize };

struct Encoding {
  FileByteOrder order;
  bool has_nanoseconds = false;
};

std::optional<Encoding> identify_encoding(uint32_t magic) {
  for (const bool is_big_endian : {false, true}) {
    const uint32_t value = is_big_endian ? __builtin_bswap32(magic) : magic;
    if (value == kMicrosecondMagic || value == kNanosecondMagic)
      return Encoding{{is_big_endian}, value == kNanosecondMagic};
  }
  return std::nullopt;
}

// The format has no checksum, so damage inside a packet shows only in the next header. A packet is therefore
// accepted only with a valid header or the end of the file after it: it could hold bytes of another call.
class PcapFormat final : public CaptureFormat {
 public:
  Status parse_records(ByteView& input, std::vector<Observation>& packets) override {
    while (input.size() >= kRecordHeaderSize) {
      if (!is_record_header(input.data())) {
        if (!is_file_header(input.data())) return make_header_error(input.data());
        if (input.size() < kFileHeaderSize) break;
        parse_file_header(input);
        continue;
      }
      const size_t size = get_record_size(input);
      if (input.size() < size + kRecordHeaderSize) break;
      if (!is_record_header(&input[size]) && !is_file_header(&input[size]))
        return make_header_error(&input[size]);
      parse_record(input, packets);
    }
    return absl::OkStatus();
  }

  void parse_last_record(ByteView& input, std::vector<Observation>& packets) override {
    if (input.size() >= kRecordHeaderSize && is_record_header(input.data()) &&
        input.size() >= get_record_size(input))
      parse_record(input, packets);
  }

 private:
  static bool is_file_header(const uint8_t* header) {
    return identify_encoding(load_unaligned<uint32_t>(header)).has_value();
  }

  uint32_t load_field(const uint8_t* header, size_t index) const {
    return encoding_.order.load_32(header + 4 * index);
  }
  size_t get_record_size(ByteView input) const { return kRecordHeaderSize + load_field(input.data(), kSize); }
  uint32_t get_microseconds(const uint8_t* header) const {
    const uint32_t fraction = load_field(header, kFraction);
    return encoding_.has_nanoseconds ? fraction / 1000 : fraction;
  }

  bool is_record_header(const uint8_t* header) const {
    const uint32_t size = std::max(load_field(header, kSize), load_field(header, kOriginalSize));
    return !is_file_header(header) && get_microseconds(header) <= kSecond && size <= kMaxCaptureRecordSize &&
           (size != 0 || load_field(header, kSeconds) != 0);
  }

  Status make_header_error(const uint8_t* header) const {
    if (const uint32_t size = load_field(header, kSize); size > kMaxCaptureRecordSize) {
      return absl::DataLossError(
          fmt::format("packet size {} exceeds the limit of {} bytes", size, kMaxCaptureRecordSize));
    }
    return absl::DataLossError("a record header has an invalid timestamp or size");
  }

  // Concatenated files have several headers.
  void parse_file_header(ByteView& input) {
    encoding_ = *identify_encoding(load_unaligned<uint32_t>(input.data()));
    // The upper half of the link type field describes frame check sequences.
    const auto link_type = static_cast<uint16_t>(encoding_.order.load_32(&input[20]));
    interface_index_ =
        std::ranges::find(interfaces_, link_type, &CaptureInterface::link_type) - interfaces_.begin();
    if (interface_index_ == interfaces_.size())
      interfaces_.push_back({fmt::format("if{}", interface_index_), link_type});
    input = input.subspan(kFileHeaderSize);
  }

  void parse_record(ByteView& input, std::vector<Observation>& packets) const {
    const uint8_t* header = input.data();
    const uint32_t size = load_field(header, kSize);
    Observation& packet = packets.emplace_back();
    packet.time = load_field(header, kSeconds) * kSecond + get_microseconds(header);
    packet.frame = input.subspan(kRecordHeaderSize, size);
    packet.truncated_size = std::max(load_field(header, kOriginalSize), size) - size;
    packet.interface_index = interface_index_;
    input = input.subspan(kRecordHeaderSize + size);
  }

  Encoding encoding_;
  uint16_t interface_index_ = 0;
};

}  // namespace

std::unique_ptr<CaptureFormat> make_pcap_format(uint32_t magic) {
  return identify_encoding(magic) ? std::make_unique<PcapFormat>() : nullptr;
}

}  // namespace callcap
