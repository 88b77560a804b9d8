#pragma once

#include <memory>

#include "manifest/coverage.h"

namespace callcap {

// The times at which each sniffer may lack packets, from one read of all coverage. Coverage only grows, so a
// later lookup need not read that of a node which had captured the whole time of its call.
class OutageSummary {
 public:
  // `table` was read at `time`, and has the coverage of all sniffers in `range` and `timeline`.
  OutageSummary(const CoverageTable& table, uint32_t timeline, TimeRange range, Timestamp time);

  // True if a read at `now` would show no further outage in `window`, apart from those of the last seconds.
  bool covers_window(uint32_t timeline, TimeRange window, Timestamp now) const;
  std::set<std::string> list_nodes_with_outages(TimeRange window) const;

 private:
  uint32_t timeline_;
  TimeRange range_;
  Timestamp time_;
  std::map<std::string, RangeSet> outages_;
};

// The newest is last.
using OutageSummaries = std::vector<std::shared_ptr<const OutageSummary>>;

}  // namespace callcap
