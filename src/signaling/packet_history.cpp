#include "signaling/packet_history.h"

#include "protocol/key_hash.h"

namespace callcap::signaling {

void PacketHistory::add_packet(const LegId& leg, const CapturedPacket& captured, Timestamp now) {
  DecodedPacket packet;
  if (decode_first_fragment(captured.link_type, captured.frame, packet) != DecodeResult::kDecoded) return;
  unindexed_.push_back({make_key(packet), now, leg});
  while (unindexed_.size() > kCapacity || unindexed_.front().time + kLifetime <= now) unindexed_.pop_front();
  index_.expire_values(now);
}

std::optional<LegId> PacketHistory::find_leg(const DecodedPacket& quoted, Timestamp now) {
  for (const Entry& entry : unindexed_) {
    Owner& owner = index_.refresh_value(entry.key, entry.time);
    owner = {entry.leg, owner.is_ambiguous || (owner.leg != LegId{} && owner.leg != entry.leg)};
  }
  unindexed_.clear();
  index_.expire_values(now);
  const Owner* owner = index_.find_value(make_key(quoted));
  return owner && !owner->is_ambiguous ? std::optional(owner->leg) : std::nullopt;
}

// Covers only what every ICMP error quotes.
uint64_t PacketHistory::make_key(const DecodedPacket& packet) const {
  return hash_values(hash_key_, std::array{packet.source, packet.destination},
                     std::array<size_t, 2>{packet.ip_id, packet.payload.size() + packet.missing_size});
}

}  // namespace callcap::signaling
