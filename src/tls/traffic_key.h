#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "tls/cipher_suite.h"
#include "tls/record_format.h"

namespace callcap::tls {

using Secret = absl::InlinedVector<uint8_t, 48>;

// The key of one direction of a connection. It has no serialize function, so that no state file can hold it.
class TrafficKey {
 public:
  // For TLS 1.3.
  static TrafficKey from_traffic_secret(const CipherSuite& suite, const Secret& secret);
  // For TLS 1.2.
  static TrafficKey from_master_secret(const CipherSuite& suite, const Secret& secret,
                                       const Random& client_random, const Random& server_random,
                                       bool is_client);

  bool is_tls13() const { return !traffic_secret_.empty(); }
  // The number of KeyUpdate messages before this key.
  uint32_t get_generation() const { return generation_; }
  // Requires is_tls13().
  TrafficKey derive_next_key() const;
  // The bytes of a record without padding that are not content.
  size_t get_overhead() const;

  // Returns the content type and sets `content`, or returns nothing if `record` is not authentic.
  std::optional<uint8_t> decrypt_record(ByteView record, uint64_t sequence_number, Bytes& content) const;

  // True for GCM, whose tag determines the sequence number.
  bool can_recover_sequence_number() const { return suite_->mode == CipherSuite::Mode::kGcm; }
  // Returns the only sequence number at which `record` can be authentic, if any.
  std::optional<uint64_t> recover_sequence_number(ByteView record) const;

 private:
  using Block = std::array<uint8_t, 16>;
  struct RecordParts;

  bool is_cbc() const { return suite_->mode == CipherSuite::Mode::kCbc; }
  bool has_explicit_nonce() const {
    return !is_tls13() && suite_->mode != CipherSuite::Mode::kChaCha20Poly1305;
  }
  bool decrypt_cbc_record(ByteView record, uint64_t sequence_number, Bytes& content) const;
  // `header` is that of the record, and `data` is what its MAC covers besides.
  bool has_valid_mac(ByteView header, uint64_t sequence_number, ByteView data, ByteView mac) const;
  // `record` has at least get_overhead() bytes.
  RecordParts split_record(ByteView record, uint64_t sequence_number) const;
  // Returns true if the tag matches, and sets `plaintext` in any case.
  bool decrypt_parts(const RecordParts& parts, Bytes& plaintext) const;
  Block compute_tag(const RecordParts& parts, ByteView plaintext) const;
  Block transform_block(const Block& input, bool encrypts) const;

  const CipherSuite* suite_ = nullptr;
  uint32_t generation_ = 0;
  std::array<uint8_t, 32> key_{};
  std::array<uint8_t, 12> initialization_vector_{};
  Secret traffic_secret_;  // TLS 1.3.
  Secret mac_key_;         // CBC.
};

}  // namespace callcap::tls
