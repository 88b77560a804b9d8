#pragma once

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

// Scanning of ASCII protocol text. Results point into the input.
namespace callcap::text {

inline bool is_space(char character) {
  return character == ' ' || character == '\t' || character == '\r' || character == '\n';
}
inline bool is_graphic(char character) { return character > ' ' && character < 0x7f; }
inline char to_lower(char character) {
  return character >= 'A' && character <= 'Z' ? character + ('a' - 'A') : character;
}

inline std::string make_lower_case(std::string_view input) {
  std::string result(input);
  std::ranges::transform(result, result.begin(), to_lower);
  return result;
}

inline bool is_printable(std::string_view input) {
  return std::ranges::all_of(input,
                             [](char character) { return is_graphic(character) || is_space(character); });
}

inline std::string_view trim_space(std::string_view input) {
  while (!input.empty() && is_space(input.front())) input.remove_prefix(1);
  while (!input.empty() && is_space(input.back())) input.remove_suffix(1);
  return input;
}

inline bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return left.size() == right.size() && std::ranges::equal(left, right, {}, to_lower, to_lower);
}
inline bool starts_with_ignoring_case(std::string_view input, std::string_view prefix) {
  return equals_ignoring_case(input.substr(0, prefix.size()), prefix);
}

// Returns the index of the first of `characters`, or the size of `input`. On short text it is faster than a
// call of memchr.
[[gnu::always_inline]] inline size_t find_character(std::string_view input,
                                                    std::same_as<char> auto... characters) {
  constexpr size_t kBlockSize = 16;
  using Block = char __attribute__((ext_vector_type(kBlockSize)));
  using Matches = bool __attribute__((ext_vector_type(kBlockSize)));
  if (input.size() < kBlockSize) {
    size_t index = 0;
    while (index < input.size() && ((input[index] != characters) && ...)) ++index;
    return index;
  }
  const size_t last_offset = input.size() - kBlockSize;
  for (size_t offset = 0;; offset = std::min(offset + kBlockSize, last_offset)) {
    Block block;
    std::memcpy(&block, input.data() + offset, kBlockSize);
    const auto mask =
        __builtin_bit_cast(uint16_t, __builtin_convertvector(((block == characters) | ...), Matches));
    if (mask != 0) return offset + std::countr_zero(mask);
    if (offset == last_offset) return input.size();
  }
}

// Removes the text through the first `separator`, or all of it, from `input`, and returns it without the
// separator.
inline std::string_view take_until(std::string_view& input, char separator) {
  const std::string_view result = input.substr(0, find_character(input, separator));
  input.remove_prefix(std::min(result.size() + 1, input.size()));
  return result;
}
inline std::string_view take_line(std::string_view& input) { return trim_space(take_until(input, '\n')); }
inline std::string_view take_word(std::string_view& input) {
  input = trim_space(input);
  return take_until(input, ' ');
}

// Parses the leading decimal digits. Returns nothing if there are none or they overflow T.
template <typename T>
std::optional<T> parse_number(std::string_view input) {
  T value = 0;
  const bool is_valid = std::from_chars(input.data(), input.data() + input.size(), value).ec == std::errc();
  return is_valid ? std::optional(value) : std::nullopt;
}

}  // namespace callcap::text
