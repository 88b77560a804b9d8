#pragma once

#include <optional>
#include <set>
#include <span>

#include "manifest/coverage.h"
#include "records/dialog_history.h"

namespace callcap {

// A record can precede the start of its leg by the clock error between two nodes.
inline constexpr Duration kScopeMargin = 100 * kMillisecond;

// The nodes on which a leg overlaps another use of its LegId. See node_scopes.h.
struct NodeScopeExceptions {
  std::map<std::string, Timestamp> scope_ends;  // The leg has their records beyond its scope, until then.
  std::set<std::string> excluded_nodes;         // An earlier leg has their records in its scope.
};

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
  // Set if this use of the LegId may be one call with the previous or the next one: the start of that call.
  std::optional<Timestamp> undecided_start;
  bool has_undecided_successor = false;
  bool may_continue_deleted_call = false;
  bool may_include_other_call = false;  // As in LegRecord, for the join of its states.
  bool shares_dialog = false;  // An adjacent call has both tags, so a late request can be in the wrong one.
  NodeScopeExceptions exceptions;

  // True if no node saw the first INVITE.
  bool is_start_missed() const;
  // Of the states that start before `time`.
  DialogHistory find_history(Timestamp time = kMaxTimestamp) const;
};

enum class NodeSelection {
  kProven,
  kPossible,  // Also the nodes that only withheld packets of which the call is a candidate.
};

// A tree of legs. It points into the records that it was assembled from.
struct Call {
  std::vector<CallLeg> legs;  // The root first, and then by start.
  bool has_deleted_leg = false;
  bool has_early_seal = false;  // See EarlySeals::has_seal.
  // If not 0, the legs are the remainder of a deleted call, whose tombstones erase records up to this time.
  Timestamp deletion_end = 0;
  Timestamp deletion_link_time = 0;  // Of the last link that joins the legs to a deleted call.
  ShardMask unreported_leg_shards =
      0;  // Of the legs that links name, but that have no LegRecord in the call.

  const CallLeg& get_root() const { return legs.front(); }
  // The earliest start of a leg.
  Timestamp get_start() const;
  // Spans the times of all records, and so the start in every id that the call has had.
  TimeRange find_record_range() const;
  ShardMask get_shards() const;
  // The nodes that reported the call or that another node expects to hold packets of it.
  // A resolved gap is no report. Nor is an ambiguous one long after all other records: a call without a BYE
  // stays a candidate for the later calls on its ports.
  std::set<std::string> get_nodes(NodeSelection selection = NodeSelection::kPossible) const;
  std::vector<const pb::Record*> get_records(pb::Record::FactCase fact) const;
  // The keys of the gaps whose packets were later added to this call, or attributed to other calls.
  std::set<uint64_t> find_resolved_gap_keys() const;
  bool is_answered() const { return find_answer_time() != 0; }
  // The latest time at which a node saw a leg answered, or 0.
  Timestamp find_answer_time() const;
  // Returns the root, or the leg that replaced its parent in a transfer, to whose dialog `leg` belongs.
  const CallLeg& find_dialog_root(const CallLeg& leg) const;
  // The earliest ShedRecord, except those of legs that joined the call after it was answered. Null if none.
  const pb::Record* find_refusal() const;
  // True if the call is `not_captured` unless it has a final seal. After any seal, a refusal only gives a
  // gap.
  bool is_refused() const { return !has_early_seal && find_refusal(); }
  // False if `leg` is the only use of its LegId in the call.
  bool has_other_use(const CallLeg& leg) const;
  // True if no node saw the first INVITE of the root leg.
  bool is_start_missed() const;
};

// True if `leg`, which is linked to `original`, is the same dialog. A node that joins a dialog at a request
// of the callee knows it by the callee's tag.
bool is_alias(const CallLeg& leg, const CallLeg& original);

// True if `record` is in the row of a withheld stream, and so in no call.
inline bool is_stream_record(const pb::Record& record) {
  return record.has_withheld() || record.has_withheld_owners();
}

// The time that decides which use of a LegId has `record`.
Timestamp get_scope_time(const pb::Record& record);

// The time of the message that caused the LegRecord `record`.
Timestamp get_signaling_time(const pb::Record& record);

using RecordsByLeg = std::map<LegId, std::vector<const pb::Record*>>;
RecordsByLeg group_by_leg(std::span<const pb::Record* const> records);

// Groups `records` into calls, in order of start. The result does not depend on order or duplicates.
// Calls that started before `removal_horizon` may have lost some of their records to expiry.
std::vector<Call> assemble_calls(std::vector<const pb::Record*> records, Timestamp removal_horizon = 0);

}  // namespace callcap
