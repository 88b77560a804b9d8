#pragma once

#include <optional>

#include "base/status.h"
#include "runtime/aes_gcm.h"

// The TLS 1.3 record layer after the handshake (RFC 8446, sections 5.2, 5.3, 7.2 and 7.3), for the cipher
// suite TLS_AES_128_GCM_SHA256. It replaces OpenSSL's, which copies the data twice and has a slower cipher.
namespace callcap {

inline constexpr size_t kTlsHeaderSize = 5;
inline constexpr size_t kMaxTlsPlaintextSize = 1 << 14;
inline constexpr size_t kMaxTlsRecordSize = kTlsHeaderSize + kMaxTlsPlaintextSize + 256;

using TrafficSecret = std::array<uint8_t, 32>;

// Returns the size, with the header, of the record that starts `input`, or 0 if the record is incomplete.
StatusOr<size_t> get_tls_record_size(ByteView input);

// The keys and sequence number of one direction of a connection.
class TlsRecordCipher {
 public:
  // The default is below the limit of 2^24.5 records per key in section 5.5.
  explicit TlsRecordCipher(const TrafficSecret& secret, uint64_t records_per_key = 1 << 23);

  // Writes a record with the concatenated `pieces`, after a KeyUpdate record if one is due. Takes at most
  // kMaxTlsPlaintextSize bytes, and returns the size written, which is at most kMaxTlsRecordSize.
  size_t encrypt_data(std::vector<ByteView> pieces, uint8_t* output);

  // Returns the size of the application data, which may be 0. `output` must hold record.size() -
  // kTlsHeaderSize bytes, and may be the record's own bytes after the header. An alert gives an error.
  StatusOr<size_t> decrypt_record(ByteView record, uint8_t* output);

 private:
  void set_secret(const TrafficSecret& secret);
  void update_secret();
  AesGcm::Nonce take_nonce();
  size_t encrypt_record(uint8_t content_type, std::vector<ByteView> pieces, uint8_t* output);

  uint64_t records_per_key_;
  TrafficSecret secret_{};
  std::optional<AesGcm> cipher_;
  AesGcm::Nonce initialization_vector_{};
  uint64_t sequence_number_ = 0;
};

}  // namespace callcap
