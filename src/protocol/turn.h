#pragma once

#include <optional>

#include "protocol/expiring_map.h"
#include "protocol/frame.h"

// TURN (RFC 8656), as seen between a client and its server.
namespace callcap {

// Returns the media packet in a ChannelData message, Send indication or Data indication, or else `payload`.
ByteView unwrap_turn_media(ByteView payload);

bool has_turn_media(const DecodedPacket& packet);

struct TurnAllocation {
  Endpoint client;
  Endpoint server;
  bool is_tcp = false;

  void serialize(auto& archive) { archive(client, server, is_tcp); }
};

// The allocations that a capture shows, by relayed address.
class TurnAllocations {
 public:
  static constexpr size_t kMaxAllocationCount = 100'000;

  // `hash_key` seeds the keys of the table.
  explicit TurnAllocations(uint64_t hash_key) : hash_key_(hash_key) {}

  // Does nothing unless `packet` starts with an Allocate success response.
  void add_packet(const DecodedPacket& packet, Timestamp now);
  // The result is valid until the next call of add_packet.
  const TurnAllocation* find_allocation(const Endpoint& relayed, Timestamp now);

  void serialize(auto& archive) { archive(allocations_); }

 private:
  uint64_t hash_key_;
  ExpiringMap<TurnAllocation> allocations_{4 * kHour, kMaxAllocationCount};
};

}  // namespace callcap
