#pragma once

#include <string_view>
#include <vector>

#include "base/srtp_key.h"

namespace callcap {

// How a suite differs from AES-GCM, or from AES-CTR with HMAC-SHA1. A stored block uses only kStandard.
enum class SrtpVariant : uint8_t {
  kStandard,
  kF8,
  kUnencrypted,
  // libsrtp 2.5 derives the session keys of AES-192 with AES-256, contrary to RFC 6188.
  kLibsrtpAes192,
  kAria,  // RFC 8269.
  kSeed,  // RFC 5669, like the next two.
  kSeedCcm,
  kSeedGcm,
};

struct SdesKey {
  SrtpKey key;
  SrtpVariant variant = SrtpVariant::kStandard;
  uint8_t long_mki_size =
      0;  // Of a key identifier that does not fit into `key`. It is skipped, not compared.

  bool is_authenticated() const { return key.tag_size != 0; }
  bool operator==(const SdesKey&) const = default;
};

// Returns the keys of the "a=crypto" lines with a supported suite anywhere in `text`, which may be JSON.
std::vector<SdesKey> find_sdes_keys(std::string_view text);
// Returns those of them that a stored block can use.
std::vector<SrtpKey> find_srtp_keys(std::string_view text);

}  // namespace callcap
