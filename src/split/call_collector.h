#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "manifest/coverage.h"
#include "split/spill_file.h"

namespace callcap {

// Legs that are linked to each other. Normally one call, or several if a Call-ID and tag were reused.
struct CallGroup {
  using Fragments = std::multimap<int64_t, SpilledFragment>;  // By slice.

  std::vector<LegId> legs;
  std::vector<pb::Record> records;
  Fragments fragments;
  Timestamp last_activity = 0;
  Timestamp next_check = 0;
};

// Keeps the engines' output by call until the call is finished.
class CallCollector {
 public:
  // `now` is the read position.
  void add_record(pb::Record record, Timestamp now);
  void add_fragment(pb::Record record, const SpilledFragment& fragment, Timestamp now);

  // Removes the groups that no packet from `position` on can belong to. `coverage` must end at `position`.
  std::list<CallGroup> take_finished_groups(const CoverageTable& coverage, Timestamp position);
  std::list<CallGroup> take_all_groups();

 private:
  using GroupIterator = std::list<CallGroup>::iterator;

  GroupIterator get_group(const LegId& leg);
  GroupIterator merge_groups(GroupIterator first, GroupIterator second);

  std::list<CallGroup> groups_;
  absl::flat_hash_map<LegId, GroupIterator> groups_by_leg_;
};

}  // namespace callcap
