#pragma once

#include <type_traits>

#include "base/hash.h"

namespace callcap {

// Returns a table key for a sequence of strings and values without padding. With a secret `seed`, a sender of
// packets cannot choose values that collide.
uint64_t hash_values(uint64_t seed, const auto&... values) {
  const auto add_value = [&]<typename T>(const T& value) {
    if constexpr (std::is_convertible_v<T, std::string_view>) {
      seed = hash_text(value, seed);
    } else {
      static_assert(std::has_unique_object_representations_v<T>);
      seed = hash_bytes({reinterpret_cast<const uint8_t*>(&value), sizeof(value)}, seed);
    }
  };
  (add_value(values), ...);
  return seed;
}

}  // namespace callcap
