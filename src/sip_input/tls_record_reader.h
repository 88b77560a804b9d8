#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/expiring_map.h"
#include "protocol/frame.h"

namespace callcap {

// Smaller plain text is a keep-alive, an alert or the end of a message.
inline constexpr uint32_t kMinSipMessageSize = 150;

// Finds the records in the TCP segments of TLS connections, without reassembly.
class TlsRecordReader {
 public:
  using PlainTextSizes = absl::InlinedVector<uint32_t, 2>;

  explicit TlsRecordReader(uint64_t hash_key) : hash_key_(hash_key) {}

  // Returns nothing unless `packet`, which was decoded from `frame`, is of a TLS connection. Otherwise it
  // returns an upper bound on the plain text of each record that starts in it and can hold SIP. Each record
  // counts once.
  std::optional<PlainTextSizes> add_segment(ByteView frame, const DecodedPacket& packet, Timestamp now);

  // Forgets the direction of the connection of `packet`.
  void remove_flow(const DecodedPacket& packet);

  void serialize(auto& archive) { archive(flows_); }

 private:
  // One direction of a connection.
  struct Flow {
    uint32_t next_record_position = 0;    // A TCP sequence number.
    uint16_t handshake_record_count = 0;  // The next records that can be of a TLS 1.3 handshake.
    uint16_t is_client = 0;
  };

  // `record` starts with a header. Returns false if it is no application data.
  static bool update_handshake(Flow& flow, ByteView record);

  uint64_t hash_key_;
  // The lifetime exceeds the longest interval between two retransmissions.
  ExpiringMap<Flow> flows_{128 * kSecond, 200'000};
};

}  // namespace callcap
