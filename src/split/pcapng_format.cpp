#include <fmt/format.h>

#include <algorithm>

#include "base/range_algebra.h"
#include "dump/pcapng_constants.h"
#include "split/capture_format.h"

namespace callcap {
namespace {

constexpr uint32_t kInterfaceStatisticsBlock = 5;
constexpr size_t kBlockFramingSize = 12;

constexpr uint16_t kPacketDropsOption = 4;
constexpr uint16_t kInterfaceDropsOption = 5;
constexpr uint16_t kSystemDropsOption = 7;

constexpr size_t kMaxInterfaceCount = 4096;
// The year 2106, where classic pcap ends too.
constexpr Timestamp kMaxPacketTime = (int64_t{1} << 32) * kSecond;

struct SectionInterface {
  uint16_t index = 0;
  uint32_t snapshot_length = 0;
  __int128 ticks_per_second = kSecond;
  int64_t offset_seconds = 0;
  uint64_t dropped_packet_count = 0;
  Timestamp last_packet_time = 0;
  Timestamp counted_until = 0;  // `dropped_packet_count` includes every drop before this time.

  Timestamp convert_time(uint64_t ticks) const {
    __int128 time = ticks;
    if (ticks_per_second == 1000 * kSecond) {
      time = ticks / 1000;
    } else if (ticks_per_second != kSecond) {
      time = time * kSecond / ticks_per_second;
    }
    return std::clamp<__int128>(time + __int128{offset_seconds} * kSecond, 0, kMaxPacketTime);
  }
};

Status make_short_block_error(const char* block_name) {
  return absl::DataLossError(fmt::format("{} block is shorter than its content", block_name));
}

class PcapngFormat final : public CaptureFormat {
 public:
  Status parse_records(ByteView& input, std::vector<Observation>& packets) override {
    while (input.size() >= kBlockFramingSize) {
      const uint32_t type = order_.load_32(&input[0]);
      if (type == pcapng::kSectionHeaderBlock)
        order_.is_big_endian = load_be32(&input[8]) == pcapng::kByteOrderMagic;
      const uint32_t size = order_.load_32(&input[4]);
      if (size < kBlockFramingSize || size % 4 != 0 || size > kMaxCaptureRecordSize) {
        return absl::DataLossError(
            fmt::format("block size {} is not a multiple of 4 from 12 to {}", size, kMaxCaptureRecordSize));
      }
      if (input.size() < size) break;
      if (order_.load_32(&input[size - 4]) != size)
        return absl::DataLossError("the two size fields of a block differ");
      RETURN_IF_ERROR(parse_block(type, input.subspan(8, size - kBlockFramingSize), packets));
      input = input.subspan(size);
    }
    return absl::OkStatus();
  }

 private:
  Status parse_block(uint32_t type, ByteView body, std::vector<Observation>& packets) {
    switch (type) {
      case pcapng::kSectionHeaderBlock:
        return parse_section_header(body);
      case pcapng::kInterfaceDescriptionBlock:
        return parse_interface(body);
      case pcapng::kObsoletePacketBlock:
      case pcapng::kEnhancedPacketBlock:
        return parse_packet(type, body, packets);
      case pcapng::kSimplePacketBlock:
        return parse_simple_packet(body, packets);
      case kInterfaceStatisticsBlock:
        parse_statistics(body);
        return absl::OkStatus();
      default:
        return absl::OkStatus();
    }
  }

  Status parse_section_header(ByteView body) {
    if (body.size() < 16) return make_short_block_error("section header");
    if (order_.load_32(&body[0]) != pcapng::kByteOrderMagic)
      return absl::DataLossError("section header has no byte-order magic");
    if (const uint16_t version = order_.load_16(&body[4]); version != 1) {
      return absl::UnimplementedError(fmt::format("pcapng major version {} is not supported", version));
    }
    section_interfaces_.clear();
    section_start_ = last_time_;
    return absl::OkStatus();
  }

  Status parse_interface(ByteView body) {
    if (body.size() < 8) return make_short_block_error("interface description");
    if (interfaces_.size() == kMaxInterfaceCount) {
      return absl::ResourceExhaustedError(fmt::format("more than {} interfaces", kMaxInterfaceCount));
    }
    const ByteView options = body.subspan(8);
    SectionInterface interface{
        .index = add_interface(as_text(find_option(options, pcapng::kInterfaceNameOption)),
                               order_.load_16(&body[0])),
        .snapshot_length = order_.load_32(&body[4]),
        .last_packet_time = section_start_,
        .counted_until = section_start_};
    if (const ByteView resolution = find_option(options, pcapng::kTimeResolutionOption);
        resolution.size() == 1) {
      const int base = resolution[0] & 0x80 ? 2 : 10;
      interface.ticks_per_second = 1;
      for (int exponent = resolution[0] & 0x7f; exponent > 0; --exponent) {
        interface.ticks_per_second *= base;
        if (interface.ticks_per_second > UINT64_MAX)
          return absl::DataLossError(fmt::format("if_tsresol {} is too fine", resolution[0]));
      }
    }
    if (const ByteView offset = find_option(options, pcapng::kTimeOffsetOption); offset.size() == 8)
      interface.offset_seconds = order_.load_64(offset.data());
    section_interfaces_.push_back(interface);
    return absl::OkStatus();
  }

  // Equal names denote one interface in different sections, but different interfaces within a section.
  uint16_t add_interface(std::string_view name, uint16_t link_type) {
    CaptureInterface interface{std::string(name.substr(0, name.find('\0'))), link_type};
    // Names reach protobuf strings, JSON and terminals.
    std::ranges::replace_if(
        interface.name, [](char character) { return character < ' ' || character > '~'; }, '_');
    if (interface.name.empty()) interface.name = fmt::format("if{}", section_interfaces_.size());
    const auto has_same_name = [&](const SectionInterface& other) {
      return interfaces_[other.index].name == interface.name;
    };
    while (std::ranges::any_of(section_interfaces_, has_same_name))
      interface.name += fmt::format("-{}", section_interfaces_.size());
    const size_t index = std::ranges::find(interfaces_, interface) - interfaces_.begin();
    if (index == interfaces_.size()) interfaces_.push_back(interface);
    return index;
  }

  Status parse_packet(uint32_t type, ByteView body, std::vector<Observation>& packets) {
    constexpr size_t kHeaderSize = 20;
    if (body.size() < kHeaderSize) return make_short_block_error("packet");
    const uint32_t size = order_.load_32(&body[12]);
    if (size > body.size() - kHeaderSize) return make_short_block_error("packet");
    const uint32_t interface_id =
        type == pcapng::kEnhancedPacketBlock ? order_.load_32(&body[0]) : order_.load_16(&body[0]);
    RETURN_IF_ERROR(check_interface_id(interface_id));
    SectionInterface& interface = section_interfaces_[interface_id];
    const ByteView options = body.subspan(kHeaderSize + round_up(size, 4));
    const ByteView flags = find_option(options, pcapng::kPacketFlagsOption);
    const uint32_t direction = flags.size() == 4 ? order_.load_32(flags.data()) & 3 : 0;
    last_time_ = interface.convert_time(uint64_t{order_.load_32(&body[4])} << 32 | order_.load_32(&body[8]));
    add_drops(interface, find_count(options, kPacketDropsOption),
              std::exchange(interface.last_packet_time, last_time_), last_time_);
    Observation& packet = packets.emplace_back();
    packet.time = last_time_;
    packet.frame = body.subspan(kHeaderSize, size);
    packet.truncated_size = std::max(order_.load_32(&body[16]), size) - size;
    packet.interface_index = interface.index;
    packet.direction = direction == 3 ? Direction::kUnknown : static_cast<Direction>(direction);
    return absl::OkStatus();
  }

  // The block has no timestamp, so the packet gets that of its predecessor.
  Status parse_simple_packet(ByteView body, std::vector<Observation>& packets) {
    if (body.size() < 4) return make_short_block_error("simple packet");
    RETURN_IF_ERROR(check_interface_id(0));
    const SectionInterface& interface = section_interfaces_[0];
    const uint32_t original_size = order_.load_32(&body[0]);
    const uint32_t size =
        interface.snapshot_length == 0 ? original_size : std::min(original_size, interface.snapshot_length);
    if (size > body.size() - 4) return make_short_block_error("simple packet");
    packets.push_back({last_time_, body.subspan(4, size), original_size - size, interface.index});
    return absl::OkStatus();
  }

  // The counts are totals since the start of the capture.
  void parse_statistics(ByteView body) {
    constexpr size_t kHeaderSize = 12;
    if (body.size() < kHeaderSize || order_.load_32(&body[0]) >= section_interfaces_.size()) return;
    SectionInterface& interface = section_interfaces_[order_.load_32(&body[0])];
    const ByteView options = body.subspan(kHeaderSize);
    const uint64_t total =
        find_count(options, kInterfaceDropsOption) + find_count(options, kSystemDropsOption);
    const Timestamp time =
        interface.convert_time(uint64_t{order_.load_32(&body[4])} << 32 | order_.load_32(&body[8]));
    add_drops(interface, total - std::min(total, interface.dropped_packet_count),
              std::exchange(interface.counted_until, interface.last_packet_time), std::max(time, last_time_));
  }

  void add_drops(SectionInterface& interface, uint64_t count, Timestamp first_time, Timestamp last_time) {
    if (count == 0) return;
    interface.dropped_packet_count += count;
    dropped_packet_count_ += count;
    const TimeRange range = {std::min(first_time, last_time), std::max(first_time, last_time) + 1};
    if (drop_ranges_.empty() || range.start > drop_ranges_.back().end + kSecond)
      drop_ranges_.push_back(range);
    drop_ranges_.back() = enclose_ranges(drop_ranges_.back(), range);
  }

  // Returns 0 if the option is absent, or if all its bits are set, which some writers use for "unknown".
  uint64_t find_count(ByteView options, uint16_t code) const {
    const ByteView value = find_option(options, code);
    const uint64_t count = value.size() == 8 ? order_.load_64(value.data()) : 0;
    return count == UINT64_MAX ? 0 : count;
  }

  Status check_interface_id(uint32_t interface_id) const {
    if (interface_id < section_interfaces_.size()) return absl::OkStatus();
    return absl::DataLossError(
        fmt::format("packet names interface {}, which the section does not describe", interface_id));
  }

  // Returns no bytes if the option is absent.
  ByteView find_option(ByteView options, uint16_t expected_code) const {
    while (options.size() >= 4) {
      const uint16_t code = order_.load_16(&options[0]);
      const size_t size = order_.load_16(&options[2]);
      if (code == pcapng::kEndOfOptions || 4 + round_up(size, 4) > options.size()) break;
      if (code == expected_code) return options.subspan(4, size);
      options = options.subspan(4 + round_up(size, 4));
    }
    return {};
  }

  FileByteOrder order_;
  std::vector<SectionInterface> section_interfaces_;
  Timestamp section_start_ = 0;
  Timestamp last_time_ = 0;
};

}  // namespace

std::unique_ptr<CaptureFormat> make_pcapng_format(uint32_t magic) {
  return magic == pcapng::kSectionHeaderBlock ? std::make_unique<PcapngFormat>() : nullptr;
}

}  // namespace callcap
