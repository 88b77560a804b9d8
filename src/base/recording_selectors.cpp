#include "base/recording_selectors.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "base/hash.h"
#include "base/number_matching.h"

namespace callcap {
namespace {

enum Seed : uint8_t { kNumberSeed = 1, kHeaderSeed, kDtmfSeed };

uint64_t hash_lower_case(std::string_view text, uint64_t seed) {
  return hash_text(absl::AsciiStrToLower({text.data(), text.size()}), seed);
}

}  // namespace

uint64_t make_number_key(std::string_view normalized_number) {
  const std::string_view digits = get_subscriber_digits(normalized_number);
  return hash_text(digits.empty() ? normalized_number : digits, kNumberSeed);
}

uint64_t make_peer_key(const IpPrefix& prefix) {
  auto bytes = prefix.address.bytes;
  for (uint32_t bit = prefix.bit_count; bit < 8 * bytes.size(); ++bit) bytes[bit / 8] &= ~(0x80 >> bit % 8);
  return hash_bytes(bytes, prefix.bit_count << 8);
}

uint64_t make_header_key(std::string_view name, std::string_view value) {
  return hash_lower_case(value, hash_lower_case(name, kHeaderSeed));
}

uint64_t make_dtmf_key(std::string_view digits) { return hash_text(digits, kDtmfSeed); }

std::vector<uint64_t> list_selector_keys(const RecordingSelector& selector,
                                         const std::vector<uint32_t>& peer_bit_counts) {
  using enum RecordingSelector::Kind;
  if (selector.kind == kNumber) return {make_number_key(selector.value)};
  if (selector.kind == kHeader) return {selector.key};
  std::vector<uint64_t> keys;
  if (selector.kind != kPeer || selector.value.size() != sizeof(IpAddress)) return keys;
  for (const uint32_t bit_count : peer_bit_counts)
    keys.push_back(make_peer_key({load_unaligned<IpAddress>(as_bytes(selector.value).data()), bit_count}));
  return keys;
}

bool is_selectable_header(std::string_view name) {
  constexpr const char* kNames[] = {"via",
                                    "v",
                                    "call-id",
                                    "i",
                                    "from",
                                    "f",
                                    "to",
                                    "t",
                                    "contact",
                                    "m",
                                    "content-length",
                                    "l",
                                    "route",
                                    "record-route",
                                    "content-type",
                                    "c",
                                    "max-forwards",
                                    "cseq"};
  return std::ranges::none_of(
      kNames, [&](const char* other) { return absl::EqualsIgnoreCase({name.data(), name.size()}, other); });
}

bool SelectorFilter::may_match(const RecordingSelector& selector) const {
  if (selector.kind == RecordingSelector::Kind::kIncomplete) return needs_confirmation();
  return stale_since != 0 ||
         std::ranges::any_of(list_selector_keys(selector, peer_bit_counts),
                             [this](uint64_t key) { return std::ranges::binary_search(keys, key); });
}

std::vector<std::string> match_dtmf_digit(std::string& digits, char digit,
                                          const std::vector<std::string>& sequences) {
  digits += digit;
  std::vector<std::string> matches;
  std::ranges::copy_if(sequences, std::back_inserter(matches),
                       [&](const std::string& sequence) { return digits.ends_with(sequence); });
  const auto is_started = [&](const std::string& sequence) {
    return sequence.size() > digits.size() && sequence.starts_with(digits);
  };
  while (!digits.empty() && std::ranges::none_of(sequences, is_started)) digits.erase(0, 1);
  return matches;
}

}  // namespace callcap
