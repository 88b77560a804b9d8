#pragma once

#include "base/range_set.h"
#include "index/call_figures.h"
#include "manifest/manifest_id.h"

namespace callcap {

struct ExportQuery {
  TimeRange start_range = {0, kMaxTimestamp};
  std::string cursor;
  // If false, the export ends once it has all calls that were sealed when it began.
  bool follows = false;
  size_t page_size = 0;  // A page can be somewhat larger, or empty.
};

struct ExportedCall {
  ManifestId id;
  pb::CallRecord record;
  std::string cursor;  // Continues after this call.
};

struct ExportPage {
  std::vector<ExportedCall> calls;
  std::string cursor;
  bool has_more = false;  // If false, the next page would be empty for now.
};

struct StatisticsQuery {
  Dimension dimension = Dimension::kPeers;
  TimeRange range;
  Duration interval = 0;           // Intervals start at its multiples.
  std::vector<std::string> names;  // If not empty, only these peers or nodes.
};

struct Statistics {
  Rollups rollups;
  Rollups totals;  // Of Dimension::kCalls.
  std::set<Timestamp> unsealed_intervals;
  RangeSet lost_times;
  Timestamp first_recorded_time = 0;
};

}  // namespace callcap
