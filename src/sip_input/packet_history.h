#pragma once

#include <deque>

#include "base/leg_id.h"
#include "protocol/captured_packet.h"
#include "protocol/expiring_map.h"
#include "protocol/frame.h"

namespace callcap {

// The legs of recent signaling packets, for the ICMP errors that quote too little to show a Call-ID.
class PacketHistory {
 public:
  // A router reports an unreachable host after 3 seconds of address resolution.
  static constexpr Duration kLifetime = 4 * kSecond;

  explicit PacketHistory(uint64_t hash_key) : hash_key_(hash_key) {}

  void add_packet(const LegId& leg, const CapturedPacket& captured, Timestamp now);
  struct Match {
    // The legs of the matching packets. If `is_ambiguous`, only those that no earlier Match had.
    std::vector<LegId> legs;
    bool is_ambiguous = false;
  };
  Match match_quote(const DecodedPacket& quoted, Timestamp now);

  void serialize(auto& archive) { archive(unindexed_, index_); }

 private:
  static constexpr size_t kCapacity = 1'000'000;

  // A quote is compared by the longest of these payload prefixes that it holds. The extensions of RFC 4884
  // can follow 128 bytes of the IP packet.
  static constexpr std::array<size_t, 3> kPrefixSizes = {0, 64, 448};

  using Keys = std::array<uint64_t, kPrefixSizes.size()>;

  struct Entry {
    Keys keys{};
    Timestamp time = 0;
    LegId leg;
  };
  struct Candidates {
    std::vector<Entry> entries;  // In order of time, without those of ambiguous matches.
    Timestamp ambiguity_end = 0;

    void serialize(auto& archive) { archive(entries, ambiguity_end); }
  };

  Keys make_keys(const DecodedPacket& packet) const;

  uint64_t hash_key_;
  std::deque<Entry> unindexed_;  // Such errors are rare, so only a lookup updates the index.
  ExpiringMap<Candidates> index_{kLifetime, kPrefixSizes.size() * kCapacity};
};

}  // namespace callcap
