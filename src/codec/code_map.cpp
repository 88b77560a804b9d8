#include "codec/code_map.h"

namespace callcap::codec {
namespace {

constexpr uint8_t kSignBit = 0x80;
constexpr uint8_t kMuLawNegativeZero = 0x7f;

// Both laws have the same sign bit, which a relay changes only in a zero. Takes bytes or vectors of them.
auto changes_sign(auto source, auto target) {
  return (((source ^ target) & kSignBit) != 0) & (source != kMuLawNegativeZero);
}

}  // namespace

CodeMap::CodeMap(bool is_g711) : is_g711_(is_g711) {
  for (size_t code = 0; code < kCodeCount; ++code) entries_[code] = is_g711 ? kUnknown : code;
}

bool CodeMap::may_match(const uint8_t* source, ByteView target) const {
  using Chunk = Vector<uint8_t, 16>;
  if (!is_g711_ || target.size() < 2 * sizeof(Chunk)) return true;
  const auto compare_chunk = [&](size_t offset) {
    return changes_sign(load_unaligned<Chunk>(source + offset), load_unaligned<Chunk>(&target[offset]));
  };
  return __builtin_reduce_or(compare_chunk(0) | compare_chunk(sizeof(Chunk))) == 0;
}

bool CodeMap::match_bytes(const uint8_t* source, ByteView target, bool may_learn) {
  if (!is_g711_) return std::equal(target.begin(), target.end(), source);
  std::array<uint8_t, kCodeCount> learned_codes;
  size_t learned_count = 0;
  for (size_t index = 0; index < target.size(); ++index) {
    const uint8_t code = source[index];
    if (entries_[code] == target[index]) [[likely]]
      continue;
    if (!may_learn || entries_[code] != kUnknown || changes_sign(code, target[index])) {
      while (learned_count > 0) entries_[learned_codes[--learned_count]] = kUnknown;
      return false;
    }
    entries_[code] = target[index];
    learned_codes[learned_count++] = code;
  }
  return true;
}

void CodeMap::store_values(CopyGroup& group) const {
  uint32_t value = UINT32_MAX;
  for (size_t index = 0; index < kCodeCount; ++index) {
    const uint16_t entry = entries_[index ^ group.source_mask];
    // A difference of one takes the fewest bits.
    group.values[index] = value = entry == kUnknown ? value + 1 : entry ^ group.target_mask;
  }
}

}  // namespace callcap::codec
