#include "manifest/merged_leg.h"

#include "base/address.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Both ends of a hop report its attempts. The node that saw more of them counts.
void merge_attempts(const CallLeg& leg, pb::LegRecord& merged) {
  using AttemptsByHop =
      std::map<std::pair<std::string_view, std::string_view>, std::vector<const pb::Attempt*>>;
  const auto get_completeness = [](const std::vector<const pb::Attempt*>& attempts) {
    return std::tuple(attempts.size(), !attempts.empty() && attempts.back()->end() != 0,
                      !attempts.empty() && attempts.back()->bye_time() != 0);
  };
  AttemptsByHop selected;
  for (const pb::Record* record : leg.states) {
    AttemptsByHop reported;
    for (const pb::Attempt& attempt : record->leg_state().attempts()) {
      reported[{attempt.source(), attempt.destination()}].push_back(&attempt);
    }
    for (auto& [hop, attempts] : reported) {
      if (get_completeness(attempts) > get_completeness(selected[hop])) selected[hop] = std::move(attempts);
    }
  }
  std::vector<const pb::Attempt*> sorted;
  for (const auto& [hop, attempts] : selected) sorted.insert(sorted.end(), attempts.begin(), attempts.end());
  std::ranges::sort(sorted, {}, &pb::Attempt::start);
  merged.clear_attempts();
  for (const pb::Attempt* attempt : sorted) *merged.add_attempts() = *attempt;
}

void add_missing_values(const auto& values, auto& merged) {
  for (const std::string& value : values) {
    if (std::ranges::count(merged, value) == 0) *merged.Add() = value;
  }
}

// True if `state` starts with an INVITE that another node sent after it had received or sent an earlier one.
bool is_downstream(const CallLeg& leg, const pb::LegRecord& state) {
  if (state.attempts().empty()) return false;
  const auto is_first_hop = [&](const pb::Attempt& attempt) {
    return attempt.source() == state.attempts(0).source() &&
           attempt.destination() == state.attempts(0).destination();
  };
  return std::ranges::any_of(leg.states, [&](const pb::Record* record) {
    const auto& attempts = record->leg_state().attempts();
    const auto hop = std::find_if(attempts.begin(), attempts.end(), is_first_hop);
    return hop != attempts.begin() && hop != attempts.end();
  });
}

// The node nearest to the caller takes precedence. Clock errors exceed the transit time of an INVITE, so the
// order of the starts only breaks ties.
pb::LegRecord merge_states(const CallLeg& leg) {
  const auto first = std::ranges::min_element(leg.states, {}, [&](const pb::Record* record) {
    const pb::LegRecord& state = record->leg_state();
    return std::tuple(state.is_start_missed(), is_downstream(leg, state), !state.is_originated());
  });
  pb::LegRecord merged = (*first)->leg_state();
  const bool has_final_status = merged.final_status() != 0;
  RangeSet holds;
  for (const pb::Record* record : leg.states) {
    const pb::LegRecord& state = record->leg_state();
    if (merged.answered_at() == 0 &&
        (state.answered_at() != 0 || (!has_final_status && state.final_status() != 0))) {
      merged.set_answered_at(state.answered_at());
      merged.set_final_status(state.final_status());
    }
    if (merged.end() == 0) merged.set_end_reason(state.end_reason());
    merged.set_end(std::max(merged.end(), state.end()));
    if (merged.media_nodes().empty()) *merged.mutable_media_nodes() = state.media_nodes();
    if (state.media_changes_size() > merged.media_changes_size())
      *merged.mutable_media_changes() = state.media_changes();
    add_missing_values(state.other_from_numbers(), *merged.mutable_other_from_numbers());
    add_missing_values(state.other_to_numbers(), *merged.mutable_other_to_numbers());
    add_missing_values(state.user_agents(), *merged.mutable_user_agents());
    add_missing_values(state.indexed_headers(), *merged.mutable_indexed_headers());
    if (state.has_direct_candidates()) merged.set_has_direct_candidates(true);
    if (state.has_srtp_keys()) merged.set_has_srtp_keys(true);
    if (state.is_recording_session()) merged.set_is_recording_session(true);
    if (merged.replaced_party() == pb::StreamRecord::UNKNOWN)
      merged.set_replaced_party(state.replaced_party());
    merged.set_last_sdp_time(std::max(merged.last_sdp_time(), state.last_sdp_time()));
    merged.set_is_transit(merged.is_transit() || state.is_transit());
    for (const pb::TimeRange& hold : state.holds()) {
      holds.add_range({hold.start(), hold.end() == 0 ? kMaxTimestamp : hold.end()});
    }
  }
  merged.clear_holds();
  for (const TimeRange& hold : holds.get_ranges()) {
    *merged.add_holds() =
        to_proto(TimeRange{hold.start, hold.end == kMaxTimestamp ? merged.end() : hold.end});
  }
  merge_attempts(leg, merged);
  return merged;
}

// True if the node that published `state` sent the first INVITE of the leg, and did not receive it again.
bool is_caller_state(const pb::LegRecord& state, const pb::LegRecord& merged) {
  return state.is_originated() && !state.attempts().empty() && !merged.attempts().empty() &&
         std::ranges::all_of(state.attempts(), [&](const pb::Attempt& attempt) {
           return decode_endpoint(attempt.source()).address ==
                  decode_endpoint(merged.attempts(0).source()).address;
         });
}

// For a root leg that only a relay reported.
void copy_outcome(const Call& call, pb::LegRecord& root) {
  const auto child = std::ranges::find_if(call.legs, [](const CallLeg& leg) { return !leg.states.empty(); });
  if (child == call.legs.end()) return;
  root.set_from_number(child->states.front()->leg_state().from_number());
  root.set_to_number(child->states.front()->leg_state().to_number());
  for (const CallLeg& leg : call.legs) {
    if (leg.states.empty() || root.answered_at() != 0) continue;
    const pb::LegRecord state = merge_states(leg);
    root.set_answered_at(state.answered_at());
    root.set_final_status(state.final_status());
  }
}

// True if the SIP of `node` ended right after `answer_time`, as that of a fork that answered too late does.
bool has_left_at_answer(const Call& call, const std::string& node, Timestamp answer_time) {
  Timestamp end = 0;
  for (const CallLeg& leg : call.legs) {
    for (const pb::Record* record : leg.states) {
      if (record->node() == node)
        end = std::max(end, record->leg_state().end() == 0 ? kMaxTimestamp : record->leg_state().end());
    }
  }
  return end != 0 && end < answer_time + kSecond;
}

}  // namespace

pb::ManifestLeg merge_leg(const Call& call, const CallLeg& leg) {
  pb::ManifestLeg result;
  *result.mutable_id() = to_proto(leg.id);
  pb::LegRecord& state = *result.mutable_state();
  if (!leg.states.empty()) state = merge_states(leg);
  if (leg.states.empty() && !leg.parent) copy_outcome(call, state);
  state.set_call_id(leg.call_id);
  auto& media_nodes = *state.mutable_media_nodes();
  media_nodes.erase(std::remove_if(media_nodes.begin(), media_nodes.end(),
                                   [&](const std::string& node) {
                                     return has_left_at_answer(call, node, state.answered_at());
                                   }),
                    media_nodes.end());
  state.set_start(leg.start);

  std::set<std::string> nodes, relay_nodes;
  for (const pb::Record* record : leg.records) {
    if (record->leg_state().is_from_relay() || record->expectation().is_from_relay())
      relay_nodes.insert(record->node());
    if (record->link().relation() == pb::LinkRecord::PARENT &&
        state.replaced_party() == pb::StreamRecord::UNKNOWN)
      state.set_replaced_party(record->link().replaced_party());
    if (record->has_leg_state() || record->has_fragment() || record->has_shed()) nodes.insert(record->node());
    // A node that sees no SIP publishes its refusal without numbers.
    if (record->has_shed() && leg.states.empty() && state.from_number().empty() &&
        state.to_number().empty()) {
      state.set_from_number(record->shed().from_number());
      state.set_to_number(record->shed().to_number());
    }
  }
  result.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  result.mutable_relay_nodes()->Assign(relay_nodes.begin(), relay_nodes.end());
  for (const pb::Record* record : leg.states) {
    if (is_caller_state(record->leg_state(), state)) result.set_originating_node(record->node());
    if (record->leg_state().may_have_unlinked_child() ||
        (!leg.parent && record->leg_state().may_have_unlinked_parent()))
      result.add_possible_b2bua_nodes(record->node());
  }
  if (leg.parent) {
    *result.mutable_parent() = to_proto(*leg.parent);
    result.set_parent_call_id(std::ranges::find(call.legs, *leg.parent, &CallLeg::id)->call_id);
    result.set_evidence(leg.parent_evidence);
  }
  return result;
}

}  // namespace callcap
