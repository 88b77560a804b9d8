#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace callcap {

enum class PacketOutcome : uint8_t {
  kStored,     // In an emitted fragment.
  kWithheld,   // Kept without an owner, and inside a gap of each candidate.
  kShed,       // Of a shed call.
  kDiscarded,  // Of no known call, or beyond a limit. A call that claims it later gets a gap.
  kParsed,     // Taken by the signaling tracker, whose output is entered as further packets.
  kUnrelated,  // Neither signaling nor possible media.
  kCount,
};

// Checks that each packet of a slice has exactly one outcome. See docs/design/accounting.md.
class PacketLedger {
 public:
  struct Imbalance {
    int64_t slice = 0;
    uint64_t packet_count = 0;  // The difference between the packets and their outcomes.
    std::string description;
  };

  // These have no effect on a closed slice.
  void add_packets(int64_t slice, uint64_t count);
  void add_outcome(int64_t slice, PacketOutcome outcome, uint64_t count = 1);

  // Closes the slices before `end_slice`, and returns those whose counts differ.
  std::vector<Imbalance> close_slices(int64_t end_slice);

 private:
  struct Counts {
    uint64_t packet_count = 0;
    std::array<uint64_t, static_cast<size_t>(PacketOutcome::kCount)> outcome_counts{};
  };

  std::map<int64_t, Counts> slices_;
  int64_t first_open_slice_ = 0;
};

}  // namespace callcap
