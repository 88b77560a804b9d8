#include "sip_input/packet_history.h"

#include "protocol/key_hash.h"

namespace callcap {

void PacketHistory::add_packet(const LegId& leg, const CapturedPacket& captured, Timestamp now) {
  DecodedPacket packet;
  if (decode_first_fragment(captured.link_type, captured.frame, packet) != DecodeResult::kDecoded) return;
  unindexed_.push_back({make_keys(packet), now, leg});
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
  const auto is_quoted = [&](size_t size) {
    return size <= quoted.payload.size() || (quoted.missing_size == 0 && !quoted.payload.empty());
  };
  Candidates* candidates =
      index_.find_value(make_keys(quoted)[std::ranges::count_if(kPrefixSizes, is_quoted) - 1]);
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

// The first key covers only what every ICMP error quotes, and each later one continues the previous hash.
PacketHistory::Keys PacketHistory::make_keys(const DecodedPacket& packet) const {
  // A seeded XXH3 of a longer input first derives a secret, which takes as long as the input.
  constexpr size_t kMaxPieceSize = 240;
  struct {
    Endpoint source;
    Endpoint destination;
    uint32_t ip_id;
    uint32_t size;
  } const header{packet.source, packet.destination, packet.ip_id,
                 static_cast<uint32_t>(packet.payload.size() + packet.missing_size)};
  Keys keys{hash_values(hash_key_, header)};
  std::string_view payload = as_text(packet.payload);
  for (size_t index = 1; index < keys.size(); ++index) {
    const std::string_view part = payload.substr(0, kPrefixSizes[index] - kPrefixSizes[index - 1]);
    payload.remove_prefix(part.size());
    const size_t piece_size = std::min(part.size(), kMaxPieceSize);
    keys[index] = hash_values(keys[index - 1], part.substr(0, piece_size), part.substr(piece_size));
  }
  return keys;
}

}  // namespace callcap
