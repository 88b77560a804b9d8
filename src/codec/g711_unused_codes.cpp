#include "codec/g711_unused_codes.h"

#include <algorithm>

#include "codec/simd.h"
#include "fragment/byte_stream.h"

namespace callcap::codec {
namespace {

constexpr size_t kRunSize = 1 + sizeof(uint32_t);
// Fewer samples often lack a code by chance.
constexpr size_t kMinRunSampleCount = 4000;
// Conversion and gain leave a hole among these codes. Larger magnitudes are often unused by chance.
constexpr uint32_t kIndicativeCodes = kUnusedNegativeZero | 0x3f;

// Bit masks of the magnitudes below 32 that occur with each sign.
struct UsedCodes {
  std::array<uint32_t, kLaneCount> positive;
  std::array<uint32_t, kLaneCount> negative;
};

// Returns the unused codes that have a used code just above them.
CALLCAP_ALWAYS_INLINE uint32_t find_holes(uint32_t positive, uint32_t negative) {
  return (~(positive | negative) & (positive & negative) >> 1 & kUnusedMagnitudeMask) |
         (positive & ~negative) << std::countr_zero(kUnusedNegativeZero);
}

// Returns false, usually after a part of the rows, if no neighbouring lanes lack the same indicative code.
CALLCAP_MULTIVERSIONED bool collect_used_codes(ByteView ranks, UsedCodes& used) {
  using Masks = Vector<uint32_t, kLaneCount>;
  constexpr size_t kStride = 7 * kLaneCount;
  Masks positive{};
  Masks negative{};
  for (size_t start = 0; start < kStride; start += kLaneCount) {
    for (size_t offset = start; offset < ranks.size(); offset += kStride) {
      const auto row =
          __builtin_convertvector(load_unaligned<Vector<int8_t, kLaneCount>>(&ranks[offset]), Masks);
      positive |= row < 32 ? (Masks{} + 1) << (row & 31) : Masks{};
      negative |= ~row < 32 ? (Masks{} + 1) << (~row & 31) : Masks{};
    }
    std::memcpy(&used.positive, &positive, sizeof(positive));
    std::memcpy(&used.negative, &negative, sizeof(negative));
    uint32_t holes = 0;
    for (size_t lane = 1; lane < kLaneCount; ++lane)
      holes |= find_holes(used.positive[lane - 1] | used.positive[lane],
                          used.negative[lane - 1] | used.negative[lane]);
    if ((holes & kIndicativeCodes) == 0) return false;
  }
  return true;
}

// A section holds several streams, each in a run of lanes. A run ends where one of its indicative holes is
// used. Adds the holes of each run that are in `candidates` to `unused_codes`.
void add_runs(const UsedCodes& used, size_t row_count, uint32_t candidates, UnusedCodes& unused_codes) {
  for (size_t start = 0; start < kLaneCount;) {
    uint32_t positive = used.positive[start];
    uint32_t negative = used.negative[start];
    const uint32_t holes = find_holes(positive, negative) & kIndicativeCodes & candidates;
    size_t end = start + 1;
    for (; holes != 0 && end < kLaneCount; ++end) {
      if ((find_holes(positive | used.positive[end], negative | used.negative[end]) & holes) != holes) break;
      positive |= used.positive[end];
      negative |= used.negative[end];
    }
    if (holes == 0 || (end - start) * row_count < kMinRunSampleCount) {
      ++start;
      continue;
    }
    for (; start < end; ++start) unused_codes[start] |= find_holes(positive, negative) & candidates;
  }
}

}  // namespace

UnusedCodes find_unused_codes(ByteView ranks) {
  UnusedCodes unused_codes{};
  UsedCodes used;
  if (!collect_used_codes(ranks, used)) return unused_codes;
  for (const uint32_t candidates : {kUnusedMagnitudeMask, kUnusedNegativeZero})
    add_runs(used, ranks.size() / kLaneCount, candidates, unused_codes);
  return unused_codes;
}

void append_unused_codes(const UnusedCodes& unused_codes, Bytes& encoded) {
  ByteWriter writer(encoded);
  uint8_t run_count = 0;
  for (size_t start = 0, end = 0; start < kLaneCount; start = end) {
    while (end < kLaneCount && unused_codes[end] == unused_codes[start]) ++end;
    if (unused_codes[start] == 0) continue;
    writer.write_fixed(static_cast<uint8_t>(start * kLaneCount + end - 1));
    writer.write_fixed(unused_codes[start]);
    ++run_count;
  }
  writer.write_fixed(run_count);
}

std::optional<UnusedCodes> pop_unused_codes(ByteView& encoded) {
  if (encoded.empty() || encoded.back() * kRunSize >= encoded.size()) return std::nullopt;
  const ByteView runs = encoded.last(encoded.back() * kRunSize + 1);
  encoded = encoded.first(encoded.size() - runs.size());
  UnusedCodes unused_codes{};
  for (size_t offset = 0; offset + kRunSize < runs.size(); offset += kRunSize) {
    for (size_t lane = runs[offset] / kLaneCount; lane <= runs[offset] % kLaneCount; ++lane)
      unused_codes[lane] = load_unaligned<uint32_t>(&runs[offset + 1]);
  }
  return unused_codes;
}

}  // namespace callcap::codec
