#include "sip_input/packet_history.h"

#include "protocol/key_hash.h"

namespace callcap {

void PacketHistory::add_packet(const LegId& leg, const CapturedPacket& captured, Timestamp now) {
  DecodedPacket packet;
  if (decode_first_fragment(captured.link_type, captured.frame, packet) != DecodeResult::kDecoded) return;
  Entry& entry = unindexed_.emplace_back(Entry{.time = now, .leg = leg});
  std::ranges::transform(kPrefixSizes, entry.keys.begin(),
                         [&](size_t size) { return make_key(packet, size); });
  while (unindexed_.size() > kCapacity || unindexed_.front().time + kLifetime <= now) unindexed_.pop_front();
  index_.expire_values(now);
}

PacketHistory::Match PacketHistory::match_quote(const DecodedPacket& quoted, Timestamp now) {
  const auto is_expired = [&](const Entry& entry) { return entry.time + kLifetime <= now; };
  for (const Entry& entry : unindexed_) {
    for (const uint64_t key : entry.keys) {
      std::vector<Entry>& entries = index_.refresh_value(key, entry.time).entries;
      if (!entries.empty() && entries.front().time + 2 * kLifetime <= now) std::erase_if(entries, is_expired);
      entries.push_back(entry);
    }
  }
  unindexed_.clear();
  index_.expire_values(now);
  size_t prefix_size = 0;
  for (const size_t size : kPrefixSizes) {
    if (size <= quoted.payload.size() || (quoted.missing_size == 0 && !quoted.payload.empty()))
      prefix_size = size;
  }
  Candidates* candidates = index_.find_value(make_key(quoted, prefix_size));
  if (!candidates) return {};
  std::erase_if(candidates->entries, is_expired);
  Match match;
  for (const Entry& entry : candidates->entries) {
    if (match.legs.empty() || match.legs.back() != entry.leg) match.legs.push_back(entry.leg);
  }
  match.is_ambiguous = match.legs.size() > 1 || now < candidates->ambiguity_end;
  if (match.legs.empty()) return match;
  if (match.is_ambiguous) candidates->ambiguity_end = candidates->entries.back().time + kLifetime;
  candidates->entries.erase(candidates->entries.begin(),
                            candidates->entries.end() - (match.is_ambiguous ? 0 : 1));
  return match;
}

// With a `prefix_size` of 0, covers only what every ICMP error quotes.
uint64_t PacketHistory::make_key(const DecodedPacket& packet, size_t prefix_size) const {
  return hash_values(
      hash_key_, std::array{packet.source, packet.destination},
      std::array<size_t, 3>{packet.ip_id, packet.payload.size() + packet.missing_size, prefix_size},
      as_text(packet.payload).substr(0, prefix_size));
}

}  // namespace callcap
