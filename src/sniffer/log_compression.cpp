#include "sniffer/log_compression.h"

#include <algorithm>
#include <utility>

#include "slicing/log_format.h"
#include "slicing/prefetch.h"
#include "sniffer/rice_coder.h"

namespace callcap {
namespace {

// Returns the end of the copy. With libstdc++ 12, std::ranges::copy would copy byte by byte.
uint8_t* copy_bytes(ByteView bytes, uint8_t* output) {
  return std::copy_n(bytes.data(), bytes.size(), output);
}

struct [[gnu::packed]] RtpEntry {
  uint32_t word;
  uint16_t time_delta;
  uint16_t ip_id;
  uint16_t ip_checksum;
  uint16_t udp_checksum;
  uint16_t size_or_distance;

  size_t get_prefix_size() const { return word & log_format::kExplicitPrefixFlag ? sizeof(uint64_t) : 0; }
  size_t get_payload_size() const { return word & log_format::kCopyFlag ? 0 : size_or_distance; }
  size_t get_size() const { return sizeof(RtpEntry) + get_prefix_size() + get_payload_size(); }
};

// Follows the tag in place of an RtpEntry whose values fit.
struct [[gnu::packed]] ShortFields {
  uint16_t track;
  uint8_t time_delta;
  uint8_t size_or_distance;
  uint8_t ip_id_delta;  // The low byte.
};

// The first byte of an item.
enum Tag : uint8_t {
  kEntryTypeMask = 3,
  kIsLiteral = 4,
  kHasShortFields = 8,
  kHasIpChecksum = 16,
  kIsRiceCoded = 32,
  kHasUdpChecksum = 64,
  kHasLargeIpIdDelta = 128,
};

// Exceeds the bytes that compressing one entry may write beyond the entry's size.
constexpr size_t kMaxItemOverhead = kRiceOutputMargin + 16;

// The fields of each track's previous item with ShortFields.
class TrackHistory {
 public:
  struct Fields {
    uint16_t ip_id = 0;
    uint16_t ip_sum = 0;        // Of the identification and the checksum. It rarely changes.
    uint16_t udp_checksum = 0;  // Constant with checksum offload.
    RiceHistory rice;           // For the encoder only.
  };

  Fields& get_fields(uint16_t track) {
    if (track >= fields_.size()) [[unlikely]]
      add_tracks(track);
    return fields_[track];
  }

 private:
  [[gnu::noinline]] void add_tracks(uint16_t track) { fields_.resize(2 * size_t{track} + 1); }

  std::vector<Fields> fields_;
};

// `body` is the prefix and the payload of `entry`. Returns the end of the output.
uint8_t* write_rtp_item(const RtpEntry& entry, const uint8_t* body, TrackHistory& history, uint8_t* output) {
  uint8_t* const tag_address = output++;
  uint8_t tag = 0;
  RiceHistory no_history;
  RiceHistory* rice_history = &no_history;
  if ((entry.word >> 24 | entry.time_delta >> 8 | entry.size_or_distance >> 8) == 0) {
    const auto track = static_cast<uint16_t>(entry.word >> 8);
    const auto ip_sum = static_cast<uint16_t>(entry.ip_id + entry.ip_checksum);
    TrackHistory::Fields& fields = history.get_fields(track);
    const TrackHistory::Fields previous =
        std::exchange(fields, {entry.ip_id, ip_sum, entry.udp_checksum, fields.rice});
    rice_history = &fields.rice;
    const auto ip_id_delta = static_cast<uint16_t>(entry.ip_id - previous.ip_id);
    store_unaligned(
        output, ShortFields{track, static_cast<uint8_t>(entry.time_delta),
                            static_cast<uint8_t>(entry.size_or_distance), static_cast<uint8_t>(ip_id_delta)});
    output += sizeof(ShortFields);
    tag = (entry.word & kEntryTypeMask) | kHasShortFields;
    const auto write_field = [&]<typename T>(T value, T predicted, Tag flag) {
      store_unaligned(output, value);
      output += (value != predicted) * sizeof(T);
      tag |= (value != predicted) * flag;
    };
    write_field(static_cast<uint8_t>(ip_id_delta >> 8), uint8_t{0}, kHasLargeIpIdDelta);
    write_field(ip_sum, previous.ip_sum, kHasIpChecksum);
    write_field(uint16_t{entry.udp_checksum}, previous.udp_checksum, kHasUdpChecksum);
  } else {
    store_unaligned(std::exchange(output, output + sizeof(entry)), entry);
  }
  if (entry.get_prefix_size() != 0) output = std::copy_n(body, sizeof(uint64_t), output);
  const ByteView payload(body + entry.get_prefix_size(), entry.get_payload_size());
  if (const size_t size = encode_rice_payload(payload, output, *rice_history)) {
    *tag_address = tag | kIsRiceCoded;
    return output + size;
  }
  *tag_address = tag;
  return copy_bytes(payload, output);
}

RtpEntry read_rtp_fields(ByteReader& reader, uint8_t tag, TrackHistory& history) {
  if (!(tag & kHasShortFields)) return reader.read_fixed<RtpEntry>();
  const auto fields = reader.read_fixed<ShortFields>();
  auto& [ip_id, ip_sum, udp_checksum, rice] = history.get_fields(fields.track);
  ip_id += fields.ip_id_delta + (tag & kHasLargeIpIdDelta ? reader.read_fixed<uint8_t>() << 8 : 0);
  if (tag & kHasIpChecksum) ip_sum = reader.read_fixed<uint16_t>();
  if (tag & kHasUdpChecksum) udp_checksum = reader.read_fixed<uint16_t>();
  return {uint32_t{fields.track} << 8 | (tag & kEntryTypeMask),
          fields.time_delta,
          ip_id,
          static_cast<uint16_t>(ip_sum - ip_id),
          udp_checksum,
          fields.size_or_distance};
}

// Returns the size of the first entry of `input`, or all of its size unless that is a complete entry without
// RTP.
size_t get_literal_size(ByteView input) {
  ByteReader reader(input);
  switch (reader.read_fixed<uint32_t>() & 0xff) {
    case log_format::kVerbatimPacket:
      reader.read_fixed<uint16_t>();
      [[fallthrough]];
    case log_format::kControl:
      reader.read_bytes(reader.read_fixed<uint32_t>());
      break;
    case log_format::kTrack:
      reader.read_bytes(sizeof(log_format::TrackDefinition));
      reader.read_bytes(reader.read_fixed<uint8_t>());
      break;
    case log_format::kTime:
      reader.read_fixed<Timestamp>();
      break;
    default:
      reader.set_failed();
  }
  return input.size() - reader.get_remaining().size();
}

// Returns the end of the output, or null if it may exceed `limit`.
uint8_t* compress_piece(ByteView input, TrackHistory& history, uint8_t* output, const uint8_t* limit) {
  while (!input.empty()) {
    prefetch_packet(input.data(), kSequentialPrefetchDistance);
    const bool has_rtp_type = input[0] <= kEntryTypeMask && input.size() >= sizeof(RtpEntry);
    const RtpEntry entry = has_rtp_type ? load_unaligned<RtpEntry>(input.data()) : RtpEntry{};
    const bool is_rtp = has_rtp_type && entry.get_size() <= input.size();
    const size_t size = is_rtp ? entry.get_size() : std::min<size_t>(get_literal_size(input), UINT32_MAX);
    if (size + kMaxItemOverhead > static_cast<size_t>(limit - output)) return nullptr;
    if (is_rtp) {
      output = write_rtp_item(entry, input.data() + sizeof(entry), history, output);
    } else {
      *output++ = kIsLiteral;
      store_unaligned<uint32_t>(output, size);
      output = std::copy_n(input.data(), size, output + sizeof(uint32_t));
    }
    input = input.subspan(size);
  }
  return output;
}

}  // namespace

std::optional<size_t> compress_log_batch(std::span<const SharedBytes> pieces, MutableByteView output) {
  TrackHistory history;
  uint8_t* cursor = output.data();
  for (const SharedBytes& piece : pieces) {
    cursor = compress_piece(piece.get_view(), history, cursor, output.data() + output.size());
    if (!cursor) return std::nullopt;
  }
  return cursor - output.data();
}

bool decompress_log_batch(ByteView input, MutableByteView output) {
  TrackHistory history;
  ByteReader reader(input);
  while (!reader.get_remaining().empty()) {
    const auto tag = reader.read_fixed<uint8_t>();
    if (tag & kIsLiteral) {
      const ByteView literal = reader.read_bytes(reader.read_fixed<uint32_t>());
      if (literal.size() > output.size()) return false;
      copy_bytes(literal, output.data());
      output = output.subspan(literal.size());
      continue;
    }
    const RtpEntry entry = read_rtp_fields(reader, tag, history);
    if (entry.get_size() > output.size()) return false;
    store_unaligned(output.data(), entry);
    uint8_t* const payload =
        copy_bytes(reader.read_bytes(entry.get_prefix_size()), output.data() + sizeof(entry));
    if (tag & kIsRiceCoded) {
      decode_rice_payload(reader, {payload, entry.get_payload_size()});
    } else {
      copy_bytes(reader.read_bytes(entry.get_payload_size()), payload);
    }
    output = output.subspan(entry.get_size());
  }
  return !reader.has_failed() && output.empty();
}

}  // namespace callcap
