#pragma once

#include <array>

#include "base/address.h"
#include "base/time.h"

namespace callcap {

// SIP over TLS that was sent between two hosts in `range`, and was not decrypted at that time.
struct DecryptionFailure {
  enum class Cause : uint8_t {
    kMissingKey,
    kLateKey,
    kUnsupported,
    kLostSegment,       // The receiver got bytes of a connection with a key that the capture lacks.
    kIncompleteRecord,  // Other bytes that are in no whole record.
  };
  static constexpr size_t kCauseCount = 5;

  Cause cause = Cause::kMissingKey;
  std::array<IpAddress, 2> hosts{};  // Ascending.
  TimeRange range;

  void serialize(auto& archive) { archive(cause, hosts, range); }
};

struct DecryptionFailureText {
  std::string_view name;
  std::string_view description;
};

// By DecryptionFailure::Cause.
inline constexpr std::array<DecryptionFailureText, DecryptionFailure::kCauseCount> kDecryptionFailureTexts = {
    {
        {"missing_key", "no key log has a key that decrypts a TLS connection"},
        {"late_key", "the key of a TLS connection came after its records, so messages have a later time"},
        {"unsupported", "a TLS connection has an unsupported cipher suite or compressed WebSocket messages"},
        {"lost_segment", "the capture lacks a segment of a TLS connection"},
        {"incomplete_record", "a record of a TLS connection is incomplete"},
    }};

}  // namespace callcap
