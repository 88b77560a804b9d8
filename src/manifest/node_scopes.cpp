#include "manifest/node_scopes.h"

#include <algorithm>

#include "base/range_algebra.h"
#include "call_model/instance.h"
#include "fragment/fragment.h"
#include "manifest/timeouts.h"
#include "records/links.h"

namespace callcap {
namespace {

class NodeScopes {
 public:
  NodeScopes(RecordSpan records, std::span<CallLeg> legs) : legs_(legs), activities_(legs.size()) {
    for (size_t index = 0; index < legs.size(); ++index) {
      for (const pb::Record* record : legs[index].states) add_instance(index, *record);
    }
    for (const pb::Record* record : records) {
      // A shed instance has no LegRecord, and one with the callee's tag has it in another row.
      if (record->has_shed() || record->link().evidence() == kReversedTagsEvidence)
        uses_[record->node()][find_scope_index(legs, record->time())] = true;
      if (!record->has_expectation()) continue;
      const pb::ExpectationRecord& expectation = record->expectation();
      const size_t scope_index = find_scope_index(legs, record->time());
      if (!expectation.call_id().empty()) uses_[record->node()].try_emplace(scope_index, false);
      uses_[expectation.expected_node()].try_emplace(find_owner(record->node(), scope_index), false);
    }
  }

  void assign_record(const pb::Record& record) {
    const size_t scope_index = find_scope_index(legs_, get_scope_time(record));
    const size_t index = find_owner(record.node(), scope_index);
    if (!is_shared(record)) legs_[index].records.push_back(&record);
  }

  void extend_scopes() {
    for (const auto& [node, uses] : uses_) {
      find_shared_ranges(node, uses);
      for (size_t scope_index = uses.begin()->first + 1; scope_index < legs_.size(); ++scope_index) {
        const size_t index = find_owner(node, scope_index);
        if (index == scope_index) continue;
        legs_[scope_index].exceptions.excluded_nodes.emplace(node);
        legs_[index].exceptions.scope_ends[std::string(node)] = legs_[scope_index].scope.end;
      }
    }
  }

 private:
  struct Activity {
    Timestamp last_time = 0;  // Of the latest known message.
    bool is_open = false;
    std::set<std::string_view> nodes;  // Those with an instance.
  };

  void add_instance(size_t index, const pb::Record& record) {
    uses_[record.node()][index] = true;
    // Stored calls of earlier releases keep their packets.
    if (!record.leg_state().is_instance()) return;
    Activity& activity = activities_[index];
    activity.last_time = std::max(activity.last_time, read_instance(record).last_time);
    activity.is_open = (activity.is_open || activity.nodes.empty()) && record.leg_state().end() == 0;
    activity.nodes.insert(record.node());
  }

  bool has_later_message(size_t index, size_t later_index) const {
    return activities_[index].last_time > legs_[later_index].start + kScopeMargin;
  }

  bool have_common_node(size_t index, size_t other_index) const {
    const std::set<std::string_view>& nodes = activities_[index].nodes;
    return std::ranges::find_first_of(nodes, activities_[other_index].nodes) != nodes.end();
  }

  // Returns the index of the leg that has the records of `node` in the scope of the leg at `scope_index`.
  size_t find_owner(std::string_view node, size_t scope_index) const {
    const auto uses = uses_.find(node);
    if (uses == uses_.end() || uses->second.begin()->first > scope_index) return scope_index;
    const auto [index, has_instance] = *std::prev(uses->second.upper_bound(scope_index));
    const CallLeg& later = legs_[scope_index];
    const Activity& activity = activities_[index];
    // Only a call whose INVITE was captured names all its nodes.
    const bool may_continue =
        activity.is_open && later.start < activity.last_time + kInactivityTimeout &&
        (has_instance || (!later.is_start_missed() && !have_common_node(index, scope_index)));
    return may_continue || has_later_message(index, scope_index) ? index : scope_index;
  }

  // A node separates two calls only if it, or the sender of their bindings, has an instance of each.
  void find_shared_ranges(std::string_view node, const std::map<size_t, bool>& uses) {
    for (auto earlier = uses.begin(); earlier != uses.end(); ++earlier) {
      const size_t index = earlier->first;
      for (auto later = std::next(earlier); later != uses.end() && has_later_message(index, later->first);
           ++later) {
        if (have_common_node(index, later->first)) continue;
        shared_ranges_[node].add_range(
            {legs_[later->first].scope.start, activities_[index].last_time + kScopeMargin});
        for (CallLeg* leg : {&legs_[index], &legs_[later->first]})
          leg->undecided_start = leg->undecided_start.value_or(legs_[index].start);
      }
    }
  }

  bool is_shared(const pb::Record& record) const {
    const auto ranges = shared_ranges_.find(record.node());
    const Timestamp end = std::max(record.time() + 1, get_slice_start(record.fragment().slice() + 1));
    return ranges != shared_ranges_.end() &&
           (record.has_fragment() || record.has_stream() || record.has_event()) &&
           !ranges->second.get_intersection({get_scope_time(record), end}).is_empty();
  }

  std::span<CallLeg> legs_;
  std::vector<Activity> activities_;  // One for each of `legs_`.
  // By node and by the index of each leg that uses it: whether it has an instance of that leg.
  std::map<std::string_view, std::map<size_t, bool>> uses_;
  std::map<std::string_view, RangeSet> shared_ranges_;  // By node.
};

}  // namespace

size_t find_scope_index(std::span<const CallLeg> legs, Timestamp time) {
  return std::ranges::upper_bound(legs.begin(), legs.end() - 1, time, {},
                                  [](const CallLeg& leg) { return leg.scope.end; }) -
         legs.begin();
}

void assign_records(RecordSpan records, std::span<CallLeg> legs) {
  if (legs.size() == 1) return legs[0].records.assign(records.begin(), records.end());
  NodeScopes scopes(records, legs);
  scopes.extend_scopes();
  for (const pb::Record* record : records) scopes.assign_record(*record);
}

}  // namespace callcap
