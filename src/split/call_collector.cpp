#include "split/call_collector.h"

#include "manifest/call_end.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"
#include "records/gap_reason.h"
#include "records/links.h"

namespace callcap {
namespace {

bool is_group_finished(const CallGroup& group, const CoverageTable& coverage, Timestamp position) {
  // The first HEP copy of the input can be late.
  const auto awaits_copies = [](const pb::Record& record) {
    return has_reason(record.gap(), GapReason::kEncrypted);
  };
  if (position < group.last_activity + kRingingTimeout && std::ranges::any_of(group.records, awaits_copies))
    return false;
  std::vector<const pb::Record*> records;
  for (const pb::Record& record : group.records) {
    // Only the SIP state can prove an end.
    if (record.has_leg_state() || record.has_link()) records.push_back(&record);
  }
  const std::vector<Call> calls = assemble_calls(std::move(records));
  if (position > group.last_activity + kInactivityTimeout + kTailDuration) {
    // The BYE of a call whose media is not captured can follow at any time.
    return std::ranges::none_of(calls, [&](const Call& call) {
      return call.is_answered() && !find_call_end(call, coverage).is_observed();
    });
  }
  return !calls.empty() && std::ranges::all_of(calls, [&](const Call& call) {
    const CallEnd end = find_call_end(call, coverage);
    const auto awaits_message = [&](const CallLeg& leg) {
      return std::ranges::any_of(leg.states, [&](const pb::Record* record) {
        return position < record->leg_state().subscription_end() + kTailDuration ||
               record->leg_state().has_open_side();
      });
    };
    if (std::ranges::any_of(call.legs, awaits_message)) return false;
    // A call that timed out can resume, and a written dump has no later revision.
    return end.is_observed() && end.time + kTailDuration <= position;
  });
}

}  // namespace

void CallCollector::add_record(pb::Record record, Timestamp now) {
  GroupIterator group = get_group(from_proto(record.leg()));
  if (record.has_link() && may_join_legs(record.link())) {
    group = merge_groups(group, get_group(from_proto(record.link().other())));
  }
  group->records.push_back(std::move(record));
  group->last_activity = now;
  group->next_check = now + kTailDuration;
}

void CallCollector::add_fragment(pb::Record record, const SpilledFragment& fragment, Timestamp now) {
  get_group(from_proto(record.leg()))->fragments.emplace(record.fragment().slice(), fragment);
  add_record(std::move(record), now);
}

std::list<CallGroup> CallCollector::take_finished_groups(const CoverageTable& coverage, Timestamp position) {
  std::list<CallGroup> finished;
  for (auto next = groups_.begin(); next != groups_.end();) {
    const GroupIterator group = next++;
    if (position < group->next_check) continue;
    group->next_check = position + std::min(position - group->last_activity, kHour);
    if (!is_group_finished(*group, coverage, position)) continue;
    for (const LegId& leg : group->legs) groups_by_leg_.erase(leg);
    finished.splice(finished.end(), groups_, group);
  }
  return finished;
}

std::list<CallGroup> CallCollector::take_all_groups() {
  groups_by_leg_.clear();
  return std::exchange(groups_, {});
}

CallCollector::GroupIterator CallCollector::get_group(const LegId& leg) {
  const auto [entry, is_new] = groups_by_leg_.try_emplace(leg);
  if (is_new) entry->second = groups_.insert(groups_.end(), {.legs = {leg}});
  return entry->second;
}

CallCollector::GroupIterator CallCollector::merge_groups(GroupIterator first, GroupIterator second) {
  if (first == second) return first;
  if (first->records.size() < second->records.size()) std::swap(first, second);
  for (const LegId& leg : second->legs) {
    first->legs.push_back(leg);
    groups_by_leg_[leg] = first;
  }
  std::ranges::move(second->records, std::back_inserter(first->records));
  first->fragments.merge(second->fragments);
  groups_.erase(second);
  return first;
}

}  // namespace callcap
