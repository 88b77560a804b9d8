#include "sniffer/log_compression.h"

#include <algorithm>
#include <bit>
#include <utility>

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include "codec/simd.h"
#include "fragment/byte_stream.h"
#include "slicing/log_format.h"
#include "slicing/prefetch.h"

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
  uint16_t ip_id;
  uint16_t udp_checksum;
};

// The first byte of an item.
enum Tag : uint8_t {
  kEntryTypeMask = 3,
  kIsLiteral = 4,
  kHasShortFields = 8,
  kHasIpChecksum = 16,
  kHasBitPlanes = 32,
};

constexpr size_t kGroupSize = 32;
// Exceeds the bytes that compressing one entry may write beyond the entry's size.
constexpr size_t kMaxItemOverhead = 64 + UINT16_MAX / kGroupSize / 2;

using Group = codec::Vector<uint8_t, kGroupSize>;
using BitPlane = bool __attribute__((ext_vector_type(kGroupSize)));

// The sign of G.711 comes first. The high bits of its magnitude, which are constant in quiet audio, come
// last.
constexpr std::array<uint8_t, 8> kPlaneBits = {0x80, 1, 2, 4, 8, 0x10, 0x20, 0x40};

// The sum of the IP identification and the IP checksum, which rarely changes within a track.
class IpSums {
 public:
  uint16_t& get_sum(uint16_t track) { return sums_[track % kSlotCount]; }

 private:
  static constexpr size_t kSlotCount = 1 << 14;

  std::vector<uint16_t> sums_ = std::vector<uint16_t>(kSlotCount);
};

// Writes all planes of the kGroupSize bytes at `input`, each XORed with `reference`. Returns their number
// without the trailing planes of zeros.
using GroupTransposer = size_t(const uint8_t* input, uint8_t reference, uint8_t* output);

CALLCAP_ALWAYS_INLINE size_t transpose_group(const uint8_t* input, uint8_t reference, uint8_t* output) {
  Group group;
  std::memcpy(&group, input, kGroupSize);
  group ^= reference;
  size_t plane_count = 0;
#pragma unroll
  for (size_t plane = 0; plane < kPlaneBits.size(); ++plane) {
    const auto bits =
        __builtin_bit_cast(uint32_t, __builtin_convertvector((group & kPlaneBits[plane]) != 0, BitPlane));
    store_unaligned(output + plane * sizeof(bits), bits);
    plane_count = bits != 0 ? plane + 1 : plane_count;
  }
  return plane_count;
}

#ifdef __x86_64__
#define CALLCAP_TARGET_GFNI __attribute__((target("avx512vl,avx512bw,avx512dq,avx512vbmi,gfni,bmi2,lzcnt")))

// GF2P8AFFINEQB transposes each 8-by-8 bit matrix, whose rows it reads in descending order.
CALLCAP_TARGET_GFNI inline size_t transpose_group_with_gfni(const uint8_t* input, uint8_t reference,
                                                            uint8_t* output) {
  Group group;
  std::memcpy(&group, input, kGroupSize);
  group ^= reference;
  const Group rows =
      __builtin_shufflevector(group, group, 7, 6, 5, 4, 3, 2, 1, 0, 15, 14, 13, 12, 11, 10, 9, 8, 23, 22, 21,
                              20, 19, 18, 17, 16, 31, 30, 29, 28, 27, 26, 25, 24);
  const Group columns =
      _mm256_gf2p8affine_epi64_epi8(_mm256_set1_epi64x(std::bit_cast<int64_t>(kPlaneBits)), rows, 0);
  const __m256i planes =
      __builtin_shufflevector(columns, columns, 0, 8, 16, 24, 1, 9, 17, 25, 2, 10, 18, 26, 3, 11, 19, 27, 4,
                              12, 20, 28, 5, 13, 21, 29, 6, 14, 22, 30, 7, 15, 23, 31);
  std::memcpy(output, &planes, kGroupSize);
  return std::bit_width<uint32_t>(_mm256_test_epi32_mask(planes, planes));
}
#endif

// Returns the end of the output.
template <GroupTransposer kTransposeGroup>
CALLCAP_ALWAYS_INLINE uint8_t* write_bit_planes(ByteView payload, uint8_t* output) {
  const size_t group_count = payload.size() / kGroupSize;
  const uint8_t reference = *output++ = payload[0];
  uint8_t* const plane_counts = std::exchange(output, output + (group_count + 1) / 2);
  uint8_t count_pair = 0;
  for (size_t index = 0; index < group_count; ++index) {
    const size_t plane_count = kTransposeGroup(&payload[index * kGroupSize], reference, output);
    output += plane_count * sizeof(uint32_t);
    plane_counts[index / 2] = count_pair = index % 2 == 0 ? plane_count : count_pair | plane_count << 4;
  }
  return copy_bytes(payload.subspan(group_count * kGroupSize), output);
}

CALLCAP_ALWAYS_INLINE void read_bit_planes(ByteReader& reader, MutableByteView payload) {
  const size_t group_count = payload.size() / kGroupSize;
  const auto reference = reader.read_fixed<uint8_t>();
  const ByteView plane_counts = reader.read_bytes((group_count + 1) / 2);
  if (reader.has_failed()) return;
  for (size_t index = 0; index < group_count; ++index) {
    const size_t plane_count = plane_counts[index / 2] >> index % 2 * 4 & 15;
    if (plane_count > kPlaneBits.size()) return reader.set_failed();
    Group group = Group{} + reference;
    for (size_t plane = 0; plane < plane_count; ++plane) {
      const auto bits = __builtin_bit_cast(BitPlane, reader.read_fixed<uint32_t>());
      group ^= __builtin_bit_cast(Group, __builtin_convertvector(bits, Group) != 0) & kPlaneBits[plane];
    }
    std::memcpy(&payload[index * kGroupSize], &group, kGroupSize);
  }
  copy_bytes(reader.read_bytes(payload.size() % kGroupSize), payload.data() + group_count * kGroupSize);
}

// `body` is the prefix and the payload of `entry`. Returns the end of the output.
template <GroupTransposer kTransposeGroup>
CALLCAP_ALWAYS_INLINE uint8_t* write_rtp_item(const RtpEntry& entry, const uint8_t* body, IpSums& sums,
                                              uint8_t* output) {
  uint8_t* const tag_address = output++;
  uint8_t tag = 0;
  if ((entry.word >> 24 | entry.time_delta >> 8 | entry.size_or_distance >> 8) == 0) {
    const ShortFields fields{static_cast<uint16_t>(entry.word >> 8), static_cast<uint8_t>(entry.time_delta),
                             static_cast<uint8_t>(entry.size_or_distance), entry.ip_id, entry.udp_checksum};
    const auto sum = static_cast<uint16_t>(entry.ip_id + entry.ip_checksum);
    const bool has_checksum = std::exchange(sums.get_sum(fields.track), sum) != sum;
    tag = (entry.word & kEntryTypeMask) | kHasShortFields | (has_checksum ? kHasIpChecksum : 0);
    store_unaligned(output, fields);
    store_unaligned<uint16_t>(output + sizeof(fields), uint16_t{entry.ip_checksum});
    output += sizeof(fields) + has_checksum * sizeof(uint16_t);
  } else {
    store_unaligned(std::exchange(output, output + sizeof(entry)), entry);
  }
  if (entry.get_prefix_size() != 0) output = std::copy_n(body, sizeof(uint64_t), output);
  const ByteView payload(body + entry.get_prefix_size(), entry.get_payload_size());
  if (payload.size() >= kGroupSize) {
    if (uint8_t* const end = write_bit_planes<kTransposeGroup>(payload, output);
        end < output + payload.size()) {
      *tag_address = tag | kHasBitPlanes;
      return end;
    }
  }
  *tag_address = tag;
  return copy_bytes(payload, output);
}

CALLCAP_ALWAYS_INLINE RtpEntry read_rtp_fields(ByteReader& reader, uint8_t tag, IpSums& sums) {
  if (!(tag & kHasShortFields)) return reader.read_fixed<RtpEntry>();
  const auto fields = reader.read_fixed<ShortFields>();
  uint16_t& sum = sums.get_sum(fields.track);
  if (tag & kHasIpChecksum) sum = fields.ip_id + reader.read_fixed<uint16_t>();
  return {uint32_t{fields.track} << 8 | (tag & kEntryTypeMask),
          fields.time_delta,
          fields.ip_id,
          static_cast<uint16_t>(sum - fields.ip_id),
          fields.udp_checksum,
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
template <GroupTransposer kTransposeGroup>
CALLCAP_ALWAYS_INLINE uint8_t* write_items(ByteView input, IpSums& sums, uint8_t* output,
                                           const uint8_t* limit) {
  while (!input.empty()) {
    prefetch_packet(input.data(), kSequentialPrefetchDistance);
    const bool has_rtp_type = input[0] <= kEntryTypeMask && input.size() >= sizeof(RtpEntry);
    const RtpEntry entry = has_rtp_type ? load_unaligned<RtpEntry>(input.data()) : RtpEntry{};
    const bool is_rtp = has_rtp_type && entry.get_size() <= input.size();
    const size_t size = is_rtp ? entry.get_size() : std::min<size_t>(get_literal_size(input), UINT32_MAX);
    if (size + kMaxItemOverhead > static_cast<size_t>(limit - output)) return nullptr;
    if (is_rtp) {
      output = write_rtp_item<kTransposeGroup>(entry, input.data() + sizeof(entry), sums, output);
    } else {
      *output++ = kIsLiteral;
      store_unaligned<uint32_t>(output, size);
      output = std::copy_n(input.data(), size, output + sizeof(uint32_t));
    }
    input = input.subspan(size);
  }
  return output;
}

CALLCAP_MULTIVERSIONED uint8_t* write_items_without_gfni(ByteView input, IpSums& sums, uint8_t* output,
                                                         const uint8_t* limit) {
  return write_items<transpose_group>(input, sums, output, limit);
}

#ifdef __x86_64__
CALLCAP_TARGET_GFNI uint8_t* write_items_with_gfni(ByteView input, IpSums& sums, uint8_t* output,
                                                   const uint8_t* limit) {
  return write_items<transpose_group_with_gfni>(input, sums, output, limit);
}
#endif

// As write_items.
uint8_t* compress_piece(ByteView input, IpSums& sums, uint8_t* output, const uint8_t* limit) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("gfni") && __builtin_cpu_supports("avx512vbmi"))
    return write_items_with_gfni(input, sums, output, limit);
#endif
  return write_items_without_gfni(input, sums, output, limit);
}

CALLCAP_MULTIVERSIONED bool decompress_items(ByteView input, MutableByteView output) {
  IpSums sums;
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
    const RtpEntry entry = read_rtp_fields(reader, tag, sums);
    if (entry.get_size() > output.size()) return false;
    store_unaligned(output.data(), entry);
    uint8_t* const payload =
        copy_bytes(reader.read_bytes(entry.get_prefix_size()), output.data() + sizeof(entry));
    if (tag & kHasBitPlanes) {
      read_bit_planes(reader, {payload, entry.get_payload_size()});
    } else {
      copy_bytes(reader.read_bytes(entry.get_payload_size()), payload);
    }
    output = output.subspan(entry.get_size());
  }
  return !reader.has_failed() && output.empty();
}

}  // namespace

std::optional<size_t> compress_log_batch(std::span<const SharedBytes> pieces, MutableByteView output) {
  IpSums sums;
  uint8_t* cursor = output.data();
  for (const SharedBytes& piece : pieces) {
    cursor = compress_piece(piece.get_view(), sums, cursor, output.data() + output.size());
    if (!cursor) return std::nullopt;
  }
  return cursor - output.data();
}

bool decompress_log_batch(ByteView input, MutableByteView output) { return decompress_items(input, output); }

}  // namespace callcap
