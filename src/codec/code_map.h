#pragma once

#include "codec/derivations.h"

namespace callcap::codec {

// A function from the bytes of one stream to those of another. An entry never changes once it is learned.
class CodeMap {
 public:
  // A map for G.711 starts empty. Any other is the identity.
  explicit CodeMap(bool is_g711);

  // Returns true if the map, with the entries that this call adds, turns the bytes at `source` into exactly
  // `target`. Otherwise the map is unchanged.
  bool match_bytes(const uint8_t* source, ByteView target, bool may_learn);
  // A fast test of the first bytes, which is true whenever match_bytes is.
  bool may_match(const uint8_t* source, ByteView target) const;
  // Sets `group.values` for the masks of `group`.
  void store_values(CopyGroup& group) const;

 private:
  static constexpr uint16_t kUnknown = 0x100;

  bool is_g711_;
  std::array<uint16_t, kCodeCount> entries_;
};

}  // namespace callcap::codec
