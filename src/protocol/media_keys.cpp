#include "protocol/media_keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "protocol/text.h"

namespace callcap {
namespace {

// Returns a key without a size for an unknown suite.
SrtpKey make_suite_key(std::string_view suite) {
  // Only the drafts of RFC 8269 have names for SDP.
  if (suite == "AEAD_ARIA_128_GCM") return {16, 16};
  if (suite == "AEAD_ARIA_256_GCM") return {32, 16};
  if (suite == "SEED_128_CCM_80") return {16, 10};
  if (suite == "SEED_128_GCM_96") return {16, 12};
  if (suite == "AEAD_AES_128_GCM") return {16, 16};
  if (suite == "AEAD_AES_256_GCM") return {32, 16};
  if (suite == "AEAD_AES_128_GCM_8") return {16, 8};
  if (suite == "AEAD_AES_256_GCM_8") return {32, 8};
  const uint8_t tag_size = suite.ends_with("_HMAC_SHA1_80") ? 10 : suite.ends_with("_HMAC_SHA1_32") ? 4 : 0;
  if (tag_size == 0 && !suite.ends_with("_NULL_AUTH")) return {};
  const auto has_prefix = [&](std::initializer_list<std::string_view> prefixes) {
    return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return suite.starts_with(prefix); });
  };
  if (has_prefix({"AES_CM_128", "F8_128", "NULL_", "ARIA_128_CTR", "SEED_CTR_128"})) return {16, tag_size};
  if (has_prefix({"AES_192_CM", "AES_CM_192", "ARIA_192_CTR"})) return {24, tag_size};
  if (has_prefix({"AES_256_CM", "AES_CM_256", "ARIA_256_CTR"})) return {32, tag_size};
  return {};
}

// The session parameters follow the keys (RFC 4568, section 6.3).
bool has_session_parameter(std::string_view parameters, std::string_view name) {
  while (!parameters.empty()) {
    if (text::equals_ignoring_case(text::take_word(parameters), name)) return true;
  }
  return false;
}

SdesKey make_empty_key(std::string_view suite, std::string_view session_parameters) {
  SdesKey sdes{make_suite_key(suite)};
  if (suite.starts_with("ARIA_") || suite.starts_with("AEAD_ARIA_")) sdes.variant = SrtpVariant::kAria;
  if (suite.starts_with("SEED_CTR")) sdes.variant = SrtpVariant::kSeed;
  if (suite.starts_with("SEED_128")) {
    sdes.variant = suite.starts_with("SEED_128_CCM") ? SrtpVariant::kSeedCcm : SrtpVariant::kSeedGcm;
    return sdes;
  }
  if (sdes.key.is_gcm()) return sdes;
  if (suite.starts_with("F8_")) sdes.variant = SrtpVariant::kF8;
  if (suite.starts_with("NULL_") || has_session_parameter(session_parameters, "UNENCRYPTED_SRTP"))
    sdes.variant = SrtpVariant::kUnencrypted;
  if (has_session_parameter(session_parameters, "UNAUTHENTICATED_SRTP")) sdes.key.tag_size = 0;
  return sdes;
}

// `parameters` is "inline:<key and salt>[|<lifetime>][|<MKI>:<size>]". Returns false if `sdes` is unusable.
bool parse_key_parameters(std::string_view parameters, SdesKey& sdes) {
  constexpr size_t kMaxMkiSize = 128;
  SrtpKey& key = sdes.key;
  text::take_until(parameters, ':');
  std::string encoded(text::take_until(parameters, '|'));
  std::erase(encoded, '\\');
  std::string bytes;
  if (key.cipher_key_size == 0 || !absl::Base64Unescape(encoded, &bytes)) return false;
  // RFC 5669 does not say whether the master salt of its AEAD suites is as short as their session salt.
  const size_t salt_size = bytes.size() - key.cipher_key_size;
  if (salt_size != key.get_salt_size() && (salt_size != 12 || sdes.variant < SrtpVariant::kSeedCcm))
    return false;
  std::ranges::copy(bytes, key.key_and_salt.begin());
  parameters.remove_prefix(parameters.find('|') + 1);
  const uint32_t mki = text::parse_number<uint32_t>(text::take_until(parameters, ':')).value_or(0);
  const uint8_t mki_size = text::parse_number<uint8_t>(parameters).value_or(0);
  (mki_size <= key.mki.size() ? key.mki_size : sdes.long_mki_size) = mki_size;
  for (size_t index = 0; index < key.mki_size; ++index) key.mki[key.mki_size - 1 - index] = mki >> 8 * index;
  return mki_size <= kMaxMkiSize;
}

}  // namespace

std::vector<SdesKey> find_sdes_keys(std::string_view text) {
  constexpr std::string_view kAttribute = "a=crypto:";
  constexpr size_t kMaxLineSize = 1024;
  std::vector<SdesKey> keys;
  while (!text.empty()) {
    const void* start = memmem(text.data(), text.size(), kAttribute.data(), kAttribute.size());
    if (!start) break;
    text = {static_cast<const char*>(start) + kAttribute.size(), text.end()};
    std::string_view line = text.substr(0, kMaxLineSize);
    line = line.substr(0, std::min({line.find_first_of("\r\n\""), line.find("\\r"), line.find("\\n")}));
    text::take_word(line);
    const std::string suite = absl::AsciiStrToUpper(std::string(text::take_word(line)));
    for (std::string_view parameters = text::take_word(line); !parameters.empty();) {
      SdesKey sdes = make_empty_key(suite, line);
      if (!parse_key_parameters(text::take_until(parameters, ';'), sdes)) continue;
      keys.push_back(sdes);
      if (sdes.key.cipher_key_size == 24 && sdes.variant == SrtpVariant::kStandard && sdes.is_authenticated())
        keys.push_back({sdes.key, SrtpVariant::kLibsrtpAes192, sdes.long_mki_size});
    }
  }
  return keys;
}

std::vector<SrtpKey> find_srtp_keys(std::string_view text) {
  std::vector<SrtpKey> keys;
  for (const SdesKey& sdes : find_sdes_keys(text)) {
    if (sdes == SdesKey{sdes.key} && sdes.is_authenticated()) keys.push_back(sdes.key);
  }
  return keys;
}

}  // namespace callcap
