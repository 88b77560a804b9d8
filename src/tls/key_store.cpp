#include "tls/key_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include "protocol/text.h"

namespace callcap::tls {
namespace {

constexpr size_t kSha256Size = 32;
constexpr size_t kSha384Size = 48;

// Removes the first word of `line`, and returns its bytes, or none if it is not hexadecimal.
std::string take_hex_field(std::string_view& line) {
  const std::string_view word = text::take_word(line);
  if (word.size() % 2 != 0 || !std::ranges::all_of(word, absl::ascii_isxdigit)) return {};
  return absl::HexStringToBytes({word.data(), word.size()});
}

}  // namespace

std::vector<TrafficKey> SessionSecrets::derive_keys(const Session& captured, bool is_client) const {
  const uint16_t suite_id = session.suite_id != 0 ? session.suite_id : captured.suite_id;
  const Random& server_random =
      session.server_random != Random{} ? session.server_random : captured.server_random;
  const Secret& secret = traffic_secrets[is_client];
  std::vector<TrafficKey> keys;
  // Each further suite would slow down the search for the keys of a connection.
  constexpr std::array<uint16_t, 3> kCommonSuiteIds = {0x1301, 0x1302, 0x1303};
  for (const uint16_t id :
       suite_id != 0 ? std::span(&suite_id, 1) : std::span<const uint16_t>(kCommonSuiteIds)) {
    const CipherSuite* suite = find_cipher_suite(id);
    if (!suite) continue;
    if (is_tls13_suite(id) && std::ssize(secret) == EVP_MD_get_size(suite->derivation_digest))
      keys.push_back(TrafficKey::from_traffic_secret(*suite, secret));
    if (!master_secret.empty() && server_random != Random{}) {
      keys.push_back(TrafficKey::from_master_secret(*suite, master_secret, session.client_random,
                                                    server_random, is_client));
    }
  }
  return keys;
}

void KeyStore::add_lines(std::string_view text) {
  while (!text.empty()) add_line(text::take_line(text));
}

void KeyStore::add_line(std::string_view line) {
  const std::string_view label = text::take_word(line);
  const bool is_master = label == "CLIENT_RANDOM";
  const bool is_client = label == "CLIENT_TRAFFIC_SECRET_0";
  if (!is_master && !is_client && label != "SERVER_TRAFFIC_SECRET_0") return;
  const std::string client_random = take_hex_field(line);
  const std::string secret = take_hex_field(line);
  const std::string server_random = take_hex_field(line);
  const std::string suite_id = take_hex_field(line);
  if (client_random.size() != sizeof(Random) ||
      (secret.size() != kSha384Size && (is_master || secret.size() != kSha256Size)))
    return;

  const auto random = load_unaligned<Random>(as_bytes(client_random).data());
  SessionSecrets*& entry = index_[random];
  if (!entry) entry = &sessions_.emplace_back(SessionSecrets{.session = {.client_random = random}});
  (is_master ? entry->master_secret : entry->traffic_secrets[is_client]).assign(secret.begin(), secret.end());
  if (server_random.size() == sizeof(Random) && suite_id.size() == sizeof(uint16_t))
    entry->session = {random, load_unaligned<Random>(as_bytes(server_random).data()),
                      load_be16(as_bytes(suite_id).data())};
  for (; sessions_.size() > max_session_count_; sessions_.pop_front(), ++removed_count_) {
    const Random& oldest = sessions_.front().session.client_random;
    if (retained_.contains(oldest)) {
      index_[oldest] = &sessions_.emplace_back(sessions_.front());
    } else {
      index_.erase(oldest);
    }
  }
}

const SessionSecrets* KeyStore::find_secrets(const Random& client_random) const {
  const auto entry = index_.find(client_random);
  return entry == index_.end() ? nullptr : entry->second;
}

}  // namespace callcap::tls
