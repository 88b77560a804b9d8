#pragma once

#include "base/address.h"
#include "base/hash.h"

// A hop key identifies the packets from one IP address to another, as either their sender or their receiver
// sees them.
namespace callcap {

inline uint32_t make_hop_key(const IpAddress& source, const IpAddress& destination, bool is_sender) {
  return static_cast<uint32_t>(hash_bytes(destination.bytes, hash_bytes(source.bytes))) << 1 | is_sender;
}

inline bool is_sender_hop_key(uint32_t key) { return key & 1; }
inline uint32_t get_peer_hop_key(uint32_t key) { return key ^ 1; }

}  // namespace callcap
