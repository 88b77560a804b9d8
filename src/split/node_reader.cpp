#include "split/node_reader.h"

#include <netpacket/packet.h>

#include <algorithm>

#include "base/range_algebra.h"
#include "protocol/frame.h"

namespace callcap {
namespace {

constexpr uint16_t kLinkTypeCookedV1 = 113;
constexpr uint16_t kLinkTypeCookedV2 = 276;
constexpr size_t kTypicalHeaderSize = 64;

Direction find_link_direction(uint16_t link_type, ByteView frame,
                              const std::optional<MacAddress>& own_address) {
  if (frame.size() < 2 * sizeof(MacAddress)) return Direction::kUnknown;
  if (link_type == kLinkTypeCookedV1 || link_type == kLinkTypeCookedV2) {
    const uint8_t packet_type = frame[link_type == kLinkTypeCookedV1 ? 1 : 10];
    if (packet_type == PACKET_OUTGOING) return Direction::kEgress;
    if (packet_type != PACKET_OTHERHOST) return Direction::kIngress;
  } else if (link_type == kLinkTypeEthernet && own_address) {
    if (load_unaligned<MacAddress>(frame.data()) == *own_address) return Direction::kIngress;
    if (load_unaligned<MacAddress>(frame.data() + sizeof(MacAddress)) == *own_address)
      return Direction::kEgress;
  }
  return Direction::kUnknown;
}

Direction find_network_direction(uint16_t link_type, ByteView frame,
                                 const std::vector<IpAddress>& own_addresses) {
  DecodedPacket packet;
  if (decode_frame(link_type, frame, packet) != DecodeResult::kDecoded) return Direction::kUnknown;
  const auto is_own = [&](const Endpoint& endpoint) {
    return std::ranges::count(own_addresses, endpoint.address) > 0;
  };
  if (is_own(packet.destination)) return Direction::kIngress;
  return is_own(packet.source) ? Direction::kEgress : Direction::kUnknown;
}

// Within one microsecond, a forwarded packet is received before it is sent.
bool is_earlier(const Observation& left, const Observation& right) {
  return std::tie(left.time, left.direction) < std::tie(right.time, right.direction);
}

// Unlike std::merge, accepts inputs whose equal times are in file order.
void merge_packets(std::span<const Observation> left, std::span<const Observation> right,
                   std::vector<Observation>& output) {
  output.clear();
  auto next_left = left.begin();
  auto next_right = right.begin();
  while (next_left != left.end() && next_right != right.end()) {
    output.push_back(is_earlier(*next_right, *next_left) ? *next_right++ : *next_left++);
  }
  output.insert(output.end(), next_left, left.end());
  output.insert(output.end(), next_right, right.end());
}

}  // namespace

NodeReader::NodeReader(const InputNode& node, Duration clock_offset)
    : node_(node), clock_offset_(clock_offset) {
  for (const InputFile& file : node.files) {
    if (StatusOr<CaptureFile> opened = CaptureFile::open_file(file.path); opened.ok()) {
      sources_.push_back({&file, OrderedReader(*std::move(opened), -clock_offset)});
    } else {
      open_errors_.push_back(add_context(opened.status(), file.path.string()));
    }
  }
  for (const Source& source : sources_) {
    const std::string& name = source.file->interface_name;
    // The last of an interface's numbered files may have been opened just before the capture stopped.
    const bool is_last = source.file == &node.files.back() || (source.file + 1)->interface_name != name;
    if (!is_last && source.reader.get_next_time() == kMaxTimestamp && source.reader.get_error().ok())
      open_errors_.push_back(absl::OutOfRangeError(source.file->path.string() + ": the file has no packet"));
  }
  if (get_next_time() == kMaxTimestamp && !node.addresses.empty() && get_errors().empty())
    open_errors_.push_back(absl::OutOfRangeError(node.name + ": no file has a packet"));
}

void NodeReader::read_packets(Timestamp until, const Consumer& consumer) {
  while (!sources_.empty()) {
    OrderedReader& earliest = std::ranges::min_element(sources_, {}, [](const Source& source) {
                                return source.reader.get_horizon();
                              })->reader;
    const Timestamp horizon = std::min(until, earliest.get_horizon());
    if (const std::span<const Observation> packets = take_merged_packets(horizon); !packets.empty())
      consumer(packets);
    if (horizon == until) return;
    earliest.read_ahead();
  }
}

std::span<const Observation> NodeReader::take_merged_packets(Timestamp until) {
  std::span<const Observation> merged;
  for (Source& source : sources_) {
    const std::span<Observation> packets = source.reader.take_packets(until);
    label_packets(source, packets);
    if (!packets.empty())
      source.packet_range =
          enclose_ranges(source.packet_range, {packets.front().time, packets.back().time + 1});
    if (merged.empty()) {
      merged = packets;
    } else if (!packets.empty()) {
      std::swap(merge_buffers_[0], merge_buffers_[1]);
      merge_packets(merged, packets, merge_buffers_[0]);
      merged = merge_buffers_[0];
    }
  }
  return merged;
}

void NodeReader::label_packets(Source& source, std::span<Observation> packets) {
  const std::vector<CaptureInterface>& file_interfaces = source.reader.get_file().get_interfaces();
  while (source.interface_indexes.size() < file_interfaces.size()) {
    CaptureInterface interface = file_interfaces[source.interface_indexes.size()];
    if (const std::string& name = source.file->interface_name; !name.empty()) {
      interface.name = interface.name == file_interfaces[0].name ? name : name + "-" + interface.name;
    }
    source.interface_indexes.push_back(std::ranges::find(interfaces_, interface) - interfaces_.begin());
    if (source.interface_indexes.back() == interfaces_.size()) interfaces_.push_back(std::move(interface));
  }
  for (Observation& packet : packets) {
    // The reorder window of a busy capture is larger than the CPU's cache.
    prefetch_memory(packet.frame.data(), std::min(packet.frame.size(), kTypicalHeaderSize));
    packet.interface_index = source.interface_indexes[packet.interface_index];
    const uint16_t link_type = interfaces_[packet.interface_index].link_type;
    if (packet.direction == Direction::kUnknown)
      packet.direction = find_link_direction(link_type, packet.frame, source.file->mac_address);
    if (packet.direction == Direction::kUnknown && !node_.addresses.empty()) {
      packet.direction = find_network_direction(link_type, packet.frame, node_.addresses);
    }
  }
}

Timestamp NodeReader::get_next_time() const {
  Timestamp time = kMaxTimestamp;
  for (const Source& source : sources_) time = std::min(time, source.reader.get_next_time());
  return time;
}

std::vector<Status> NodeReader::get_errors() const {
  std::vector<Status> errors = open_errors_;
  for (const Source& source : sources_) {
    if (!source.reader.get_error().ok())
      errors.push_back(add_context(source.reader.get_error(), source.file->path.string()));
  }
  return errors;
}

std::vector<InputLoss> NodeReader::list_losses() const {
  std::vector<InputLoss> losses;
  if (!open_errors_.empty()) losses.push_back({node_.name, {0, kMaxTimestamp}, "damaged_input"});
  for (const Source& source : sources_) {
    if (!source.reader.get_error().ok())
      losses.push_back({node_.name, {source.reader.get_unread_time(), kMaxTimestamp}, "damaged_input"});
    for (const auto [start, end] : source.reader.get_file().get_drop_ranges())
      losses.push_back({node_.name,
                        {std::max<Timestamp>(0, start - clock_offset_), end - clock_offset_},
                        "capture_overflow"});
  }
  return losses;
}

std::vector<std::pair<IpAddress, TimeRange>> NodeReader::list_address_ranges() const {
  std::vector<std::pair<IpAddress, TimeRange>> ranges;
  for (const Source& source : sources_) {
    if (source.packet_range.is_empty()) continue;
    for (const IpAddress& address : source.file->addresses) ranges.emplace_back(address, source.packet_range);
  }
  return ranges;
}

uint64_t NodeReader::get_read_size() const {
  uint64_t size = 0;
  for (const Source& source : sources_) size += source.reader.get_file().get_read_size();
  return size;
}

uint64_t NodeReader::get_dropped_packet_count() const {
  uint64_t count = 0;
  for (const Source& source : sources_) count += source.reader.get_file().get_dropped_packet_count();
  return count;
}

uint64_t NodeReader::get_retimed_packet_count() const {
  uint64_t count = 0;
  for (const Source& source : sources_) count += source.reader.get_retimed_packet_count();
  return count;
}

}  // namespace callcap
