#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "tls/traffic_key.h"

namespace callcap::tls {

// What the two hello messages of a handshake show. None of it is secret, and unknown values are zero.
struct Session {
  Random client_random{};
  Random server_random{};
  uint16_t suite_id = 0;
};

// The secrets that a key log has for one client random.
struct SessionSecrets {
  Session session;
  Secret master_secret;                   // TLS 1.2.
  std::array<Secret, 2> traffic_secrets;  // TLS 1.3. The first is the server's.

  // Returns the keys that one direction can start with. `captured` supplies what the key log omits.
  std::vector<TrafficKey> derive_keys(const Session& captured, bool is_client) const;
};

// The latest secrets from key logs in the SSLKEYLOGFILE format (RFC 9850). A line may have two further fields
// in hexadecimal: the server random and the cipher suite.
class KeyStore {
 public:
  explicit KeyStore(size_t max_session_count = 500'000) : max_session_count_(max_session_count) {}

  // Ignores the lines of `text` that are malformed or have no application secret.
  void add_lines(std::string_view text);

  // The limit on the sessions never removes this one. It must exceed their number.
  void retain_session(const Random& client_random) { retained_.insert(client_random); }
  void release_sessions() { retained_.clear(); }

  // Returns null if there are none. add_lines invalidates the result.
  const SessionSecrets* find_secrets(const Random& client_random) const;
  // Oldest first.
  const std::deque<SessionSecrets>& get_sessions() const { return sessions_; }
  // The number of sessions that were removed from the start of get_sessions.
  uint64_t get_removed_count() const { return removed_count_; }

 private:
  void add_line(std::string_view line);

  size_t max_session_count_;
  std::deque<SessionSecrets> sessions_;
  uint64_t removed_count_ = 0;
  absl::flat_hash_map<Random, SessionSecrets*> index_;
  absl::flat_hash_set<Random> retained_;
};

}  // namespace callcap::tls
