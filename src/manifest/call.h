#pragma once

#include <optional>
#include <set>
#include <span>

#include "manifest/coverage.h"

namespace callcap {

// One use of a LegId. A LegId that was reused gives several legs, with disjoint scopes.
struct CallLeg {
  LegId id;
  Timestamp start = 0;
  TimeRange scope = {0, kMaxTimestamp};    // The leg has the records whose get_scope_time is in this range.
  std::vector<const pb::Record*> records;  // In a canonical order, without duplicates.
  std::vector<const pb::Record*> states;   // Each node's latest LegRecord, in order of LegRecord.start.
  std::string call_id;
  std::optional<LegId> parent;
  std::string parent_evidence;
};

// A tree of legs. It points into the records that it was assembled from.
struct Call {
  std::vector<CallLeg> legs;  // The root first, and then by start.

  const CallLeg& get_root() const { return legs.front(); }
  // The earliest start of a leg.
  Timestamp get_start() const;
  ShardMask get_shards() const;
  // The nodes that reported the call or that another node expects to hold packets of it.
  // A resolved gap is no report.
  std::set<std::string> get_nodes() const;
  std::vector<const pb::Record*> get_records(pb::Record::FactCase fact) const;
  // The keys of the gaps whose packets were later added to this call, or attributed to other calls.
  std::set<uint64_t> find_resolved_gap_keys() const;
  bool is_answered() const;
  // The earliest ShedRecord, except those of legs that joined the call after it was answered. Null if none.
  const pb::Record* find_refusal() const;
  // True if no node saw the first INVITE of the root leg.
  bool is_start_missed() const;
};

// The time that decides which use of a LegId has `record`.
Timestamp get_scope_time(const pb::Record& record);

// Groups `records` into calls, in order of start. The result does not depend on order or duplicates.
std::vector<Call> assemble_calls(std::vector<const pb::Record*> records);

}  // namespace callcap
