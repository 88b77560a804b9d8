#include "index/logged_catalog.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "index/change_marker.h"
#include "runtime/aes_gcm.h"

namespace callcap {
namespace {

constexpr std::string_view kLoggedKeyPrefixes[] = {kActionKeyPrefix, kErasurePlanKeyPrefix, kRuleKeyPrefix,
                                                   kReleasedCallKeyPrefix, kAuditKeyPrefix};
// The version and the nonce precede the ciphertext.
constexpr size_t kVersionSize = sizeof(uint64_t);
constexpr size_t kHeaderSize = kVersionSize + sizeof(AesGcm::Nonce);

bool has_prefix(std::string_view row_key, std::string_view prefix) {
  return !row_key.empty() && get_table(row_key) == Table::kCatalog && row_key.substr(1).starts_with(prefix);
}

bool is_logged_key(std::string_view row_key) {
  return std::ranges::any_of(kLoggedKeyPrefixes, std::bind_front(has_prefix, row_key));
}

template <size_t Size>
std::array<uint8_t, Size> derive_bytes(uint64_t hash_key, std::string_view label) {
  const std::string key = encode_key_integer(hash_key);
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  CALLCAP_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), as_bytes(label).data(), label.size(),
                     digest.data(), nullptr));
  std::array<uint8_t, Size> bytes{};
  std::copy_n(digest.begin(), Size, bytes.begin());
  return bytes;
}

AesGcm make_cipher(uint64_t hash_key) { return AesGcm(derive_bytes<AesGcm::kKeySize>(hash_key, "log key")); }

}  // namespace

void append_catalog_log_entries(RowView row, uint64_t hash_key, Timestamp logged_at,
                                std::vector<pb::DeletionLogEntry>& entries) {
  if (!is_logged_key(row.key)) return;
  for (const std::string_view value : split_values(row.values)) {
    const auto parsed = parse_message<pb::CatalogValue>(value);
    if (has_prefix(row.key, kAuditKeyPrefix) && !parsed.erases_earlier_values()) continue;
    const std::string version = encode_key_integer(parsed.version());
    const auto nonce = derive_bytes<sizeof(AesGcm::Nonce)>(
        hash_key, fmt::format("log nonce {} {}{}", row.key.size(), row.key, value));
    Bytes ciphertext(value.size() + AesGcm::kTagSize);
    make_cipher(hash_key).encrypt_message(nonce, as_bytes(std::string(row.key) + version),
                                          std::array{as_bytes(value)}, ciphertext.data());
    pb::DeletionLogEntry& entry = entries.emplace_back();
    entry.set_key(std::string(row.key));
    entry.set_kept_blocks(fmt::format("{}{}{}", version, as_text(nonce), as_text(ciphertext)));
    entry.set_logged_at(logged_at);
  }
}

std::optional<uint64_t> find_logged_version(const pb::DeletionLogEntry& entry) {
  if (entry.kept_blocks().size() < kHeaderSize + AesGcm::kTagSize || !is_logged_key(entry.key()))
    return std::nullopt;
  return decode_key_integer(entry.kept_blocks(), 0);
}

bool erases_logged_number(const pb::DeletionLogEntry& entry) {
  return has_prefix(entry.key(), kActionKeyPrefix) || has_prefix(entry.key(), kAuditKeyPrefix);
}

std::optional<pb::Row> decrypt_catalog_row(const pb::DeletionLogEntry& entry, uint64_t hash_key) {
  const std::optional<uint64_t> version = find_logged_version(entry);
  if (!version) return std::nullopt;
  const ByteView content = as_bytes(entry.kept_blocks());
  Bytes value(content.size() - kHeaderSize - AesGcm::kTagSize);
  if (!make_cipher(hash_key).decrypt_message(load_unaligned<AesGcm::Nonce>(content.data() + kVersionSize),
                                             as_bytes(entry.key() + encode_key_integer(*version)),
                                             content.subspan(kHeaderSize), value.data()))
    return std::nullopt;
  pb::Row row = make_row(entry.key(), "");
  append_value(*row.mutable_values(), as_text(value));
  return row;
}

bool is_catalog_row_expired(const pb::Row& row, Timestamp time) {
  return parse_message<pb::CatalogValue>(split_values(row.values()).front()).expires_at() <= time;
}

std::vector<pb::Row> make_marker_rows(std::string_view key) {
  std::vector<pb::Row> rows;
  for (const auto& [prefix, name] : {std::pair<const char*, const char*>(kActionKeyPrefix, kActionMarkerName),
                                     {kRuleKeyPrefix, kRuleMarkerName}}) {
    if (!has_prefix(key, prefix)) continue;
    for (CatalogEntry& marker : make_change_markers(name, /*time=*/1))
      rows.push_back(make_catalog_row(std::move(marker)));
  }
  return rows;
}

}  // namespace callcap
