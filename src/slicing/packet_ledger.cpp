#include "slicing/packet_ledger.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace callcap {

void PacketLedger::add_packets(int64_t slice, uint64_t count) {
  if (slice >= first_open_slice_) slices_[slice].packet_count += count;
}

void PacketLedger::add_outcome(int64_t slice, PacketOutcome outcome, uint64_t count) {
  if (slice >= first_open_slice_) slices_[slice].outcome_counts[static_cast<size_t>(outcome)] += count;
}

std::vector<PacketLedger::Imbalance> PacketLedger::close_slices(int64_t end_slice) {
  first_open_slice_ = std::max(first_open_slice_, end_slice);
  std::vector<Imbalance> imbalances;
  for (; !slices_.empty() && slices_.begin()->first < end_slice; slices_.erase(slices_.begin())) {
    const auto& [slice, counts] = *slices_.begin();
    const uint64_t outcome_count = std::reduce(counts.outcome_counts.begin(), counts.outcome_counts.end());
    if (outcome_count == counts.packet_count) continue;
    const auto& [stored, withheld, shed, discarded, parsed, unrelated] = counts.outcome_counts;
    const auto [smaller, larger] = std::minmax(outcome_count, counts.packet_count);
    imbalances.push_back(
        {slice, larger - smaller,
         fmt::format("{} packets, of which {} are stored, {} withheld, {} shed, {} discarded, {} parsed and "
                     "{} unrelated",
                     counts.packet_count, stored, withheld, shed, discarded, parsed, unrelated)});
  }
  return imbalances;
}

}  // namespace callcap
