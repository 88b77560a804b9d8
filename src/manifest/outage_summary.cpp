#include "manifest/outage_summary.h"

#include "manifest/possible_gaps.h"
#include "manifest/timeouts.h"
#include "records/unanswered_queries.h"

namespace callcap {
namespace {

// For a window that the nodes may still be publishing.
constexpr Duration kMaxAgeForRecentWindow = 2 * kSecond;
// The reader's view may have lacked a new sniffer.
constexpr Duration kMaxAge = 10 * kMinute;

}  // namespace

OutageSummary::OutageSummary(const CoverageTable& table, uint32_t timeline, TimeRange range, Timestamp time)
    : timeline_(timeline), range_{range.start, std::min(range.end, time)}, time_(time) {
  for (const auto& [node, history] : table) {
    const CallCoverage coverage(table, node, kMaxTimestamp, kAllShards);
    const Timestamp due_time =
        std::max(time + kMaxAgeForRecentWindow - kMaxPublishLag, coverage.get_published_until());
    RangeSet ranges = coverage.get_captured_ranges()
                          .get_complement({range.start, std::min(range.end, due_time)})
                          .get_intersection(history.membership);
    ranges.add_ranges(find_unanswered_times(history));
    if (!ranges.is_empty()) outages_[node] = std::move(ranges);
  }
}

bool OutageSummary::covers_window(uint32_t timeline, TimeRange window, Timestamp now) const {
  if (timeline != timeline_ || window.start < range_.start || now < time_ || now > time_ + kMaxAge)
    return false;
  return window.end + kMaxUnansweredPacketAge + kMaxPublishLag <= range_.end ||
         now <= range_.end + kMaxAgeForRecentWindow;
}

std::set<std::string> OutageSummary::list_nodes_with_outages(TimeRange window) const {
  std::set<std::string> nodes;
  for (const auto& [node, ranges] : outages_) {
    if (!ranges.get_intersection(window).is_empty()) nodes.insert(node);
  }
  return nodes;
}

}  // namespace callcap
