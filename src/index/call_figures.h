#pragma once

#include <functional>

#include "base/time.h"
#include "proto/call_queries.pb.h"
#include "proto/call_record.pb.h"

// What a call adds to the statistics.
namespace callcap {

// The indexes of Figures.sums. They are stored, so new ones go last.
enum class Sum : uint8_t {
  kAttemptCount,  // In Dimension::kCalls, the calls.
  kAnsweredCount,
  kDurationMilliseconds,
  kAlertedCount,
  kPostDialMilliseconds,
  kRatedCount,
  kMosTenths,
  kPoorAudioCount,
  kShedCount,  // Only in Dimension::kCalls.
};

// A call counts in the interval of its start. For monitoring it also counts in that of its end, because a
// recent interval of starts lacks its long calls, and so most of its answers.
enum class Dimension : uint8_t { kCalls, kPeers, kNodes, kPeersByEnd, kNodesByEnd };

inline bool is_by_end(Dimension dimension) { return dimension > Dimension::kNodes; }
inline Timestamp get_rollup_time(const pb::CallRecordVersion& version, Dimension dimension) {
  return is_by_end(dimension) ? version.content().end() : version.start();
}

inline constexpr uint32_t kFirstFindingCode = 1000;
// It is stored, so it depends only on `kind`.
uint32_t get_finding_code(std::string_view kind);

// A MOS below this counts in Sum::kPoorAudioCount.
inline constexpr uint32_t kMinFairMosTenths = 35;

struct RollupKey {
  Timestamp start = 0;
  std::string name;
  bool is_outbound = false;

  auto operator<=>(const RollupKey&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const RollupKey& key) {
    return State::combine(std::move(state), key.start, key.name, key.is_outbound);
  }
};
using Rollups = std::map<RollupKey, pb::Figures>;

int64_t get_sum(const pb::Figures& figures, Sum sum);
// Adds `factor` times `figures`. The result is canonical, so it is empty if all its sums are 0.
void add_figures(const pb::Figures& figures, int factor, pb::Figures& total);

// Returns the figures of one call, with a start of 0.
Rollups list_call_figures(const pb::CallRecord& record, Dimension dimension);

}  // namespace callcap
