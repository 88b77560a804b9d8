#pragma once

#include <functional>
#include <map>
#include <set>

#include "store/chunk_copies.h"
#include "store/segment_catalog.h"

// The inputs of an audit's decisions. No I/O.
namespace callcap {

struct AuditedSegment {
  SegmentEntry entry;
  ChunkReports reports;
  CopyReports copy_reports;
};

// What an auditor knows about the cluster.
struct AuditFacts {
  std::shared_ptr<const ClusterView> view;
  Timestamp time = 0;  // At or before the reports.
  Duration retention = 0;
  bool is_standalone = false;
  std::map<std::string, Timestamp, std::less<>> unreachable_since;
  std::function<bool(std::string_view)> is_in_maintenance = [](std::string_view) { return false; };
  std::function<bool(std::string_view)> is_suspected = [](std::string_view) { return false; };
  // Open segments to which no stripe can be added, so that their size is recovered before the write deadline.
  std::set<uint64_t> interrupted_segment_ids;

  bool is_active_holder(std::string_view name) const {
    const pb::NodeInfo* node = view->find_node(name);
    return node && is_active_store(*node);
  }
  // True for a node that is decommissioned or lacks the store role, and false for one that the view lacks.
  bool is_removed_holder(std::string_view name) const {
    return view->find_node(name) && !is_active_holder(name);
  }
  bool has_removed_holder(const pb::Segment& segment) const {
    return std::ranges::any_of(segment.holders(),
                               [this](const auto& name) { return is_removed_holder(name); });
  }
  bool are_all_stores_reachable() const {
    return std::ranges::all_of(unreachable_since,
                               [this](const auto& entry) { return is_removed_holder(entry.first); });
  }
};

}  // namespace callcap
