#include "sniffer/rice_coder.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "codec/simd.h"

namespace callcap {
namespace {

constexpr size_t kGroupSize = 32;
constexpr size_t kMaxGroupCount = 30;  // 120 ms of G.711.
// With more planes, a payload would not shrink.
constexpr unsigned kMaxPlaneCount = 5;
// The bits of four unary codes. Eight codes and seven pending bits then fit in a word.
constexpr unsigned kMaxQuartetSize = 28;
static_assert(kRiceOutputMargin >=
              16 + kMaxGroupCount * kGroupSize * (kMaxPlaneCount + kMaxQuartetSize / 4 - 8) / 8);

using Group = codec::Vector<uint8_t, kGroupSize>;
using SignedGroup = codec::Vector<int8_t, kGroupSize>;
using Quartets = codec::Vector<uint32_t, kGroupSize / 4>;
using Octets = codec::Vector<uint64_t, kGroupSize / 8>;
using BitPlane = bool __attribute__((ext_vector_type(kGroupSize)));

// The first byte of an encoded payload.
enum Mode : uint8_t {
  kIsDifference = 1,
  kIsALaw = 2,
  kIsConstant = 4,
  kPlaneCountShift = 3,
};

constexpr uint8_t get_law_mask(uint8_t mode) { return mode & kIsALaw ? 0x55 : 0x7f; }

// One byte for each sample of a group. A function without AVX cannot pass a vector of this size.
struct Lanes {
  Group values;

  CALLCAP_ALWAYS_INLINE static Lanes load_lanes(const uint8_t* bytes) { return load_unaligned<Lanes>(bytes); }

  // Converts codes to ranks, which are ordered like the amplitudes, or ranks to codes.
  CALLCAP_ALWAYS_INLINE Lanes convert_ranks(uint8_t mode) const {
    return {values ^ (Group(SignedGroup(values) < 0) & 0x7f) ^ get_law_mask(mode)};
  }
  CALLCAP_ALWAYS_INLINE uint32_t compute_sum() const {
    return __builtin_reduce_add(__builtin_convertvector(values, codec::Vector<uint32_t, kGroupSize>));
  }
};

struct Samples {
  Lanes current;
  Lanes previous;

  CALLCAP_ALWAYS_INLINE Lanes compute_residuals(uint8_t mode) const {
    const auto predictor_mask = static_cast<uint8_t>(-(mode & kIsDifference));
    const Group value =
        current.convert_ranks(mode).values - (previous.convert_ranks(mode).values & predictor_mask);
    return {(value + value) ^ Group(SignedGroup(value) < 0)};
  }

  // Returns the law and the predictor that give the least residuals.
  CALLCAP_ALWAYS_INLINE uint8_t choose_mode() const {
    uint32_t best = UINT32_MAX;
#pragma unroll
    for (uint8_t mode = 0; mode < 4; ++mode)
      best = std::min(best, compute_residuals(mode).compute_sum() << 2 | (mode ^ kIsDifference));
    return (best & 3) ^ kIsDifference;
  }
};

// The predecessor of the first sample is that sample.
CALLCAP_ALWAYS_INLINE Samples load_first_samples(const uint8_t* bytes) {
  const Group codes = Lanes::load_lanes(bytes).values;
  return {{codes},
          {__builtin_shufflevector(codes, codes, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16,
                                   17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30)}};
}

// Writes each residual without its `plane_count` low bits, as that many zeros and a one. Returns the end of
// the output, or null if four codes exceed kMaxQuartetSize.
CALLCAP_ALWAYS_INLINE uint8_t* write_quotients(std::span<const Lanes> residuals, unsigned plane_count,
                                               uint8_t* output) {
  const uint32_t quotient_mask = (0xffU >> plane_count) * 0x01010101;
  // Through memory, because extracting a lane takes more operations than a load.
  std::array<Octets, kMaxGroupCount> codes;
  std::array<Octets, kMaxGroupCount> sizes;
  Quartets max_size{};
  for (size_t index = 0; index < residuals.size(); ++index) {
    const auto quotients = Group(Quartets(residuals[index].values) >> plane_count & quotient_mask);
    Quartets ends = Quartets(__builtin_elementwise_min(quotients, Group{} + 31)) + 0x01010100;
    ends += ends << 8;
    ends += ends << 16;
    const Quartets size = (ends >> 24) + 1;
    max_size = __builtin_elementwise_max(max_size, size);
    const Quartets one = Quartets{} + 1;
    const auto halves = Octets(one << (ends & 31) | one << (ends >> 8 & 31) | one << (ends >> 16 & 31) |
                               one << (ends >> 24 & 31));
    const Octets low_size = Octets(size) & 31;
    codes[index] = (halves & UINT32_MAX) | halves >> 32 << low_size;
    sizes[index] = low_size + (Octets(size) >> 32);
  }
  if (__builtin_reduce_max(max_size) > kMaxQuartetSize) return nullptr;

  uint64_t bits = 0;
  uint64_t bit_count = 0;
  for (size_t index = 0; index < residuals.size(); ++index) {
    const auto* group_codes = reinterpret_cast<const uint8_t*>(&codes[index]);
    const auto* group_sizes = reinterpret_cast<const uint8_t*>(&sizes[index]);
#pragma unroll
    for (size_t offset = 0; offset < kGroupSize; offset += sizeof(bits)) {
      bits |= load_unaligned<uint64_t>(group_codes + offset) << bit_count;
      bit_count += load_unaligned<uint64_t>(group_sizes + offset);
      store_unaligned(output, bits);
      output += bit_count / 8;
      bits >>= bit_count & 56;
      bit_count %= 8;
    }
  }
  store_unaligned(output, bits);
  return output + (bit_count != 0);
}

// Writes kMaxPlaneCount planes of each group, and overwrites those beyond `plane_count`, to avoid a branch.
CALLCAP_ALWAYS_INLINE uint8_t* write_planes(std::span<const Lanes> residuals, unsigned plane_count,
                                            uint8_t* output) {
  for (const Lanes& group : residuals) {
#pragma unroll
    for (unsigned plane = 0; plane < kMaxPlaneCount; ++plane) {
      const BitPlane bits = __builtin_convertvector((group.values & uint8_t(1 << plane)) != 0, BitPlane);
      store_unaligned(output + plane * sizeof(uint32_t), __builtin_bit_cast(uint32_t, bits));
    }
    output += plane_count * sizeof(uint32_t);
  }
  return output;
}

// `codes` are 1 to kMaxGroupCount groups. Returns the size of the result, or 0 if it is too large.
CALLCAP_MULTIVERSIONED size_t encode_groups(ByteView codes, uint8_t* output, RiceHistory& history) {
  const Samples first = load_first_samples(codes.data());
  if (history.mode == RiceHistory::kNoMode) history.mode = first.choose_mode();
  const uint8_t mode = history.mode;
  std::array<Lanes, kMaxGroupCount> storage;
  const std::span residuals(storage.data(), codes.size() / kGroupSize);
  residuals[0] = first.compute_residuals(mode);
  uint32_t sum = residuals[0].compute_sum();
  for (size_t index = 1; index < residuals.size(); ++index) {
    const uint8_t* bytes = &codes[index * kGroupSize];
    residuals[index] =
        Samples{Lanes::load_lanes(bytes), Lanes::load_lanes(bytes - 1)}.compute_residuals(mode);
    sum += residuals[index].compute_sum();
  }
  output[0] = mode | kIsConstant;
  output[1] = codes[0];
  uint8_t* const body = output + 1 + (mode & kIsDifference);
  if (sum == 0) {
    history = {};
    return body - output;
  }
  // The quotients are to have a mean of 1 to 2.
  unsigned plane_count = 0;
#pragma unroll
  for (unsigned plane = 0; plane <= kMaxPlaneCount; ++plane)
    plane_count += sum + sum / 16 >= 2 * codes.size() << plane;
  for (; plane_count <= kMaxPlaneCount; ++plane_count) {
    output[0] = mode | plane_count << kPlaneCountShift;
    if (const uint8_t* end =
            write_quotients(residuals, plane_count, write_planes(residuals, plane_count, body)))
      return end - output;
  }
  history = {};
  return 0;
}

CALLCAP_ALWAYS_INLINE void read_quotients(ByteReader& reader, MutableByteView quotients) {
  const ByteView input = reader.get_remaining();
  size_t position = 0;
  for (size_t offset = 0; offset < quotients.size() && position <= 8 * input.size(); offset += 8) {
    uint64_t bits = 0;
    if (const ByteView rest = input.subspan(position / 8); rest.size() >= sizeof(bits)) {
      bits = load_unaligned<uint64_t>(rest.data());
    } else {
      std::copy_n(rest.data(), rest.size(), reinterpret_cast<uint8_t*>(&bits));
    }
    bits >>= position % 8;
    int start = 0;
#pragma unroll
    for (size_t index = 0; index < 8; ++index, bits &= bits - 1) {
      const int end = std::countr_zero(bits);
      quotients[offset + index] = end - std::exchange(start, end + 1);
    }
    position += start;
  }
  reader.read_bytes((position + 7) / 8);
}

CALLCAP_MULTIVERSIONED void decode_groups(ByteReader& reader, MutableByteView codes) {
  const auto mode = reader.read_fixed<uint8_t>();
  const unsigned plane_count = mode >> kPlaneCountShift;
  if (plane_count > kMaxPlaneCount) return reader.set_failed();
  const uint8_t first_code = mode & kIsDifference ? reader.read_fixed<uint8_t>() : 0;
  const uint8_t* planes = reader.read_bytes(codes.size() / 8 * plane_count).data();
  if (mode & kIsConstant) {
    std::ranges::fill(codes, 0);
  } else {
    read_quotients(reader, codes);
  }
  if (reader.has_failed()) return;
  uint8_t rank = Lanes{Group{} + first_code}.convert_ranks(mode).values[0];
  for (size_t offset = 0; offset < codes.size(); offset += kGroupSize) {
    uint8_t* const bytes = &codes[offset];
    Group group = Lanes::load_lanes(bytes).values << static_cast<uint8_t>(plane_count);
    for (unsigned plane = 0; plane < plane_count; ++plane, planes += sizeof(uint32_t)) {
      const auto bits = __builtin_bit_cast(BitPlane, load_unaligned<uint32_t>(planes));
      group |= Group(__builtin_convertvector(bits, Group) != 0) & static_cast<uint8_t>(1 << plane);
    }
    store_unaligned(bytes, Lanes{group >> 1 ^ -(group & 1)});
    if (mode & kIsDifference) {
#pragma unroll
      for (size_t index = 0; index < kGroupSize; ++index) bytes[index] = rank += bytes[index];
    }
    store_unaligned(bytes, Lanes::load_lanes(bytes).convert_ranks(mode));
  }
}

}  // namespace

size_t encode_rice_payload(ByteView payload, uint8_t* output, RiceHistory& history) {
  const size_t group_count = payload.size() / kGroupSize;
  if (group_count == 0 || group_count > kMaxGroupCount) return 0;
  const size_t coded_size = group_count * kGroupSize;
  const size_t size = encode_groups(payload.first(coded_size), output, history);
  if (size == 0 || size >= coded_size) return 0;
  return std::copy(payload.data() + coded_size, payload.data() + payload.size(), output + size) - output;
}

void decode_rice_payload(ByteReader& reader, MutableByteView payload) {
  const size_t coded_size = payload.size() / kGroupSize * kGroupSize;
  decode_groups(reader, payload.first(coded_size));
  const ByteView remainder = reader.read_bytes(payload.size() - coded_size);
  std::copy_n(remainder.data(), remainder.size(), payload.data() + coded_size);
}

}  // namespace callcap
