#include "manifest/leg_splitting.h"

#include <algorithm>

#include "call_model/session.h"
#include "manifest/legacy_reuse.h"
#include "manifest/node_scopes.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Timer F of RFC 3261.
constexpr Duration kMaxRequestDelay = 32 * kSecond;
// From an offer to the INVITE with its result.
constexpr Duration kMaxOfferLead = kSecond;
constexpr size_t kMaxConcurrentCallCount = 1024;

// Decides whether the first of `later_starts` belongs to another call than the shed one with `refusals`.
// The end of a shed call is not published, but each node starts a call only once.
bool is_reuse_after_refusal(std::span<const LegStart> refusals, std::span<const LegStart> later_starts) {
  if (refusals.empty()) return false;
  const Timestamp time = later_starts.front().time;
  const Duration interval = time - refusals.back().time;
  if (interval <= 2 * kScopeMargin) return false;
  for (const LegStart& start : later_starts) {
    if (start.time >= time + std::min(interval, kTailDuration)) break;
    if (!start.record->leg_state().is_start_missed() &&
        std::ranges::count(refusals, start.node, &LegStart::node))
      return true;
  }
  return interval > kRingingTimeout;
}

// True if the last state of `leg` is a relay session without SIP that its node has shed as part of a call
// which includes `next`. That call's HEP copies arrived after its next session began.
bool is_in_shed_overlap(const CallLeg& leg, const LegStart& next, RecordSpan records) {
  if (leg.states.empty() || !leg.states.back()->leg_state().attempts().empty()) return false;
  const pb::Record& session = *leg.states.back();
  return std::ranges::any_of(records, [&](const pb::Record* record) {
    const pb::ShedRecord& refusal = record->shed();
    return refusal.invite_time() >= next.time && refusal.invite_time() > record->time() &&
           refusal.invite_node() == session.node() && record->time() == session.leg_state().start();
  });
}

// A node also publishes a LegRecord for a relay session whose SIP no node can see.
bool has_sip(const pb::LegRecord& state) {
  return state.is_instance() || !state.from_tag().empty() || !state.attempts().empty();
}

// Returns the instance of the first of `starts`, and those that other nodes started with its transaction.
std::vector<Instance> list_first_instances(std::span<const LegStart> starts) {
  std::vector<Instance> instances;
  std::set<std::string_view> nodes;
  for (const LegStart& start : starts) {
    if (start.time > starts.front().time + kForkWindow) break;
    if (!start.record->leg_state().is_instance() || !nodes.insert(start.node).second) continue;
    Instance instance = read_instance(*start.record, start.is_reversed);
    if (instances.empty() || have_common_transaction(instances.front(), instance))
      instances.push_back(std::move(instance));
  }
  return instances;
}

// Returns the index of the call in `calls` that has identifiers of the first of `later`, and which an
// intervening call on other nodes has not ended.
std::optional<size_t> find_concurrent_call(std::span<const std::vector<Instance>> calls,
                                           std::span<const Instance> later) {
  for (size_t index = calls.size();
       index-- > calls.size() - std::min(calls.size(), kMaxConcurrentCallCount);) {
    const auto has_identifier = [&](const Instance& instance) {
      return have_common_transaction(instance, later.front()) || have_common_dialog(instance, later.front());
    };
    if (std::ranges::any_of(calls[index], has_identifier)) {
      return index + 1 < calls.size() && decide_reuse(calls[index], later) == Reuse::kSameCall
                 ? std::optional(index)
                 : std::nullopt;
    }
    if (std::ranges::count(calls[index], later.front().node, &Instance::node) != 0) break;
  }
  return std::nullopt;
}

// Returns the parent to which a node linked the instance that it began at `start`.
std::optional<LegId> find_parent(RecordSpan records, Timestamp start) {
  const auto link = std::ranges::find_if(records, [&](const pb::Record* record) {
    return record->time() == start && record->has_link() &&
           record->link().relation() == pb::LinkRecord::PARENT;
  });
  return link == records.end() ? std::nullopt : std::optional(from_proto((*link)->link().other()));
}

// What the children of a call without an end show about the next instance, whose INVITE was missed.
struct ChildEvidence {
  bool spans_loss = false;  // The B2BUA had a dialog for the call from before the loss until that instance.
  // Otherwise, of the first child that may have followed the missed INVITE. The earlier call was over by
  // then.
  Timestamp next_link_time = kMaxTimestamp;
};

ChildEvidence inspect_children(const CallLeg& leg, const ChildSpans& child_spans, const LegStart& next) {
  const auto has_ended = [](const pb::Record* record) {
    return record->leg_state().end() != 0 && record->leg_state().end_reason() != "no_response";
  };
  ChildEvidence evidence;
  if (std::ranges::any_of(leg.states, has_ended)) return evidence;
  const DialogHistory history = leg.find_history();
  const Timestamp loss_end = next.record->leg_state().signaling_loss_end();
  const bool is_loss_reported = loss_end > leg.start;
  for (auto [entry, last] = child_spans.equal_range(leg.id); entry != last; ++entry) {
    const TimeRange& span = entry->second;
    if (span.start < leg.scope.start) continue;
    const bool reaches_next = span.end > std::max(span.start, next.time - kForkWindow);
    const bool may_follow_loss =
        span.start >= (is_loss_reported ? loss_end : std::max(leg.start, history.answer_time) + kForkWindow);
    if (!may_follow_loss) {
      evidence.spans_loss |= reaches_next && span.start < history.last_time + kForkWindow;
    } else if (span.start < next.time && history.answer_time == 0 && (is_loss_reported || reaches_next)) {
      evidence.next_link_time = std::min(evidence.next_link_time, span.start);
    }
  }
  return evidence;
}

// A request of `earlier` that follows, or is delayed beyond, the setup of `later` is taken for one of
// `later`, also by its receiver.
void mark_repeated_dialog(CallLeg& earlier, CallLeg& later) {
  const auto repeats_dialog = [&](const pb::Record* record) {
    const Instance instance = read_instance(*record);
    return record->leg_state().is_instance() && instance.answer_time != 0 &&
           std::ranges::any_of(earlier.states, [&](const pb::Record* other) {
             const Instance previous = read_instance(*other);
             return previous.answer_time != 0 && have_common_dialog(previous, instance) &&
                    instance.answer_time <
                        previous.last_time + (previous.end == 0 ? kInactivityTimeout : kMaxRequestDelay);
           });
  };
  if (std::ranges::any_of(later.states, repeats_dialog)) earlier.shares_dialog = later.shares_dialog = true;
}

// Notes that `earlier` and `later` may be parts of one call.
void mark_undecided(CallLeg& earlier, CallLeg& later) {
  later.undecided_start = earlier.start;
  earlier.has_undecided_successor = true;
  // A call that is open or has failed has a gap already if an outage can hide its continuation.
  const auto needs_gap = [&](const pb::Record* record) {
    return later.start < record->time() + kRetryWindow || record->leg_state().end_reason() == "bye";
  };
  if (std::ranges::any_of(earlier.states, needs_gap))
    earlier.undecided_start = earlier.undecided_start.value_or(earlier.start);
}

Timestamp find_scope_end(const CallLeg& leg, const LegStart& next) {
  const Duration delay = next.record->leg_state().start_delay_milliseconds() * kMillisecond;
  Timestamp last_activity = leg.start;
  for (const pb::Record* record : leg.states) {
    // The node that reports a delay has compared it with the end that it saw, which can be as late.
    Timestamp end = delay != 0 && record->node() == next.node ? 0 : record->leg_state().end();
    if (next.record->leg_state().is_instance() && end > next.time) end = 0;
    last_activity = std::max({last_activity, record->leg_state().start(), end});
  }
  const Timestamp next_start =
      std::min(next.time, std::max(next.time - delay, last_activity + 2 * kScopeMargin));
  return next_start - std::clamp<Duration>((next_start - last_activity) / 2, 0, kScopeMargin);
}

// Where a relay session divides the records of a leg.
struct Boundary {
  Reuse reuse = Reuse::kSameCall;
  Timestamp time = 0;
  Duration margin = kScopeMargin;  // The later scope begins this long before `time`.
};

// Returns the latest time in `range` at which a controller linked a session of the leg with `records` to a
// SIP leg, or 0.
Timestamp find_session_link_time(RecordSpan records, const TimeRange& range) {
  Timestamp time = 0;
  for (const pb::Record* record : records) {
    if (record->has_link() && record->link().relation() == pb::LinkRecord::PARENT &&
        record->link().evidence() == "relay_session" && range.contains(record->time()))
      time = std::max(time, record->time());
  }
  return time;
}

// `sessions` precede that in `record`. `records` are all those of the LegId.
Boundary find_session_boundary(const CallLeg& leg, const pb::Record& record, RecordSpan sessions,
                               RecordSpan records, bool has_link) {
  SessionStart session{record.time(), record.expectation().first_tag_hash()};
  // The controller and the relay can both report a session.
  for (const pb::Record* other : sessions) {
    if (!leg.scope.contains(other->time()) || other->time() >= record.time() - kMaxFailoverDelay) continue;
    session.previous_start = other->time();
    session.repeats_tag = session.tag_hash != 0 && other->expectation().first_tag_hash() == session.tag_hash;
  }
  // The controller's sessions and links have one clock.
  const bool is_of_controller = record.node() == record.expectation().expected_node();
  const Timestamp earliest_time = session.time - (is_of_controller ? 0 : kScopeMargin);
  const Timestamp link_time =
      leg.states.empty() ? find_session_link_time(records, {leg.scope.start, earliest_time}) : 0;
  if (link_time != 0 && (session.previous_start != 0 || is_of_controller)) {
    session.follows_link = true;
    session.has_link = find_session_link_time(records, {earliest_time, session.time + kMaxOfferLead}) != 0;
  }
  std::vector<Instance> instances;
  for (const pb::Record* state : leg.states) instances.push_back(read_instance(*state));
  session.has_other_leg = has_link && std::ranges::any_of(leg.states, [](const pb::Record* state) {
                            return !state->leg_state().is_transit() && !state->leg_state().is_start_missed();
                          });
  const Reuse reuse = decide_reuse(instances, session);
  if (reuse != Reuse::kSameCall || leg.states.empty())
    return {reuse, record.time(), std::min(kScopeMargin, (record.time() - link_time) / 2)};
  // The call's SIP can also begin after its first session, which is then that of an earlier call.
  const pb::LegRecord& first = leg.states.front()->leg_state();
  const Timestamp start = first.start() - first.start_delay_milliseconds() * kMillisecond;
  const bool has_invite = !first.is_start_missed();
  const Timestamp replaced_start = session.tag_hash == 0 ? session.previous_start : 0;
  const Timestamp unseen_time = has_invite && record.time() < start ? record.time() : replaced_start;
  const bool is_unseen = unseen_time != 0 && start > unseen_time + (has_invite ? kMaxOfferLead : kForkWindow);
  return {is_unseen ? Reuse::kUndecided : Reuse::kSameCall,
          has_invite ? start : std::min(start, record.time())};
}

// The nodes of a shed call publish none of its further SIP, so that cannot explain the session of a failover.
bool follows_shed_invite(const CallLeg& leg, const pb::Record& session, RecordSpan records) {
  return std::ranges::any_of(records, [&](const pb::Record* record) {
    const Timestamp time = record->shed().invite_time();
    return time != 0 && leg.scope.contains(time) && time <= session.time() &&
           session.time() < time + kRetryWindow;
  });
}

// Ends the scope of `leg` at `margin` before `start`, and returns the remainder with its states.
CallLeg take_later_call(CallLeg& leg, Timestamp start, Duration margin) {
  const Timestamp boundary = start - margin;
  CallLeg next{.id = leg.id, .start = start, .scope = {boundary, std::exchange(leg.scope.end, boundary)}};
  const auto first = std::ranges::find_if(
      leg.states, [&](const pb::Record* record) { return record->leg_state().start() >= boundary; });
  next.states.assign(first, leg.states.end());
  leg.states.erase(first, leg.states.end());
  if (!next.states.empty()) {
    next.start = next.states.front()->leg_state().start();
    next.call_id = leg.call_id;
  }
  return next;
}

}  // namespace

DialogHistory CallLeg::find_history(Timestamp time) const {
  DialogHistory history;
  bool has_bye = false;
  bool is_open = false;
  for (const pb::Record* record : states) {
    const pb::LegRecord& state = record->leg_state();
    if (state.start() >= time) break;
    // A late message after the BYE can leave a state that never ends.
    const bool is_after_bye = has_bye && state.is_start_missed() && state.start() > history.end;
    const Timestamp answer_time = find_dialog_start(state);
    if (answer_time != 0 || state.end() != 0) history.outcome_nodes.insert(record->node());
    history.tag_hashes.insert(state.dialog_tag_hashes().begin(), state.dialog_tag_hashes().end());
    history.transaction_keys.insert(state.transaction_keys().begin(), state.transaction_keys().end());
    history.last_time = std::max(history.last_time, record->time());
    if (history.answer_time == 0) history.answer_time = answer_time;
    if (state.end() != 0) history.end = std::max({history.end, state.end(), state.subscription_end()});
    is_open |= state.end() == 0 && !is_after_bye;
    has_bye |= answer_time != 0 && state.end_reason() == "bye";
  }
  if (is_open || (history.answer_time != 0 && !has_bye)) history.end = 0;
  return history;
}

void split_legs(RecordSpan records, const ReversedStarts& reversed_starts, const ChildSpans& child_spans,
                std::vector<CallLeg>& legs) {
  const size_t first_index = legs.size();
  const LegId id = from_proto(records.front()->leg());
  legs.push_back({.id = id, .start = records.front()->time()});
  const std::vector<LegStart> starts = list_leg_starts(records, reversed_starts);
  std::vector<std::vector<Instance>> instances_by_leg(1);
  std::vector<LegStart> refusals;  // Of the last leg, as are `reversed_states`.
  std::vector<const pb::Record*> reversed_states;
  std::set<Timestamp> missed_boundaries;  // The starts of the scopes of the legs without an INVITE.
  for (auto start = starts.begin(); start != starts.end(); ++start) {
    const pb::Record* record = start->record;
    const pb::LegRecord& state = record->leg_state();
    const std::span later_starts(start, starts.end());
    const std::vector<Instance>& instances = instances_by_leg.back();
    const bool compares_instances = state.is_instance() && !instances.empty();
    const std::vector<Instance> later =
        compares_instances ? list_first_instances(later_starts) : std::vector<Instance>();
    if (const auto index = compares_instances && !start->is_reversed
                               ? find_concurrent_call(instances_by_leg, later)
                               : std::nullopt) {
      instances_by_leg[*index].push_back(later.front());
      legs[first_index + *index].states.push_back(record);
      continue;
    }
    Reuse reuse = compares_instances ? decide_reuse(instances, later)
                                     : decide_for_earlier_release(legs.back(), reversed_states, later_starts);
    const auto is_unproven = [&](const Instance& instance) {
      return may_be_concurrent_call(collect_reuse_evidence(instances, instance));
    };
    if (compares_instances && reuse == Reuse::kSameCall && std::ranges::all_of(later, is_unproven)) {
      const std::optional<LegId> parent = find_parent(records, start->time);
      const std::optional<LegId> earlier_parent = find_parent(records, legs.back().start);
      if (parent && earlier_parent && parent != earlier_parent) reuse = Reuse::kUndecided;
      legs.back().may_include_other_call |= reuse == Reuse::kSameCall;
    }
    const auto has_ended = [&](const pb::Record* session) {
      return session->leg_state().end() != 0 && session->leg_state().end() < start->time - kMaxFailoverDelay;
    };
    // The earlier states are those of relay sessions without SIP.
    if (reuse == Reuse::kSameCall && state.is_instance() && instances.empty() &&
        !legs.back().states.empty() && std::ranges::all_of(legs.back().states, has_ended))
      reuse = Reuse::kUndecided;
    if (!state.is_start_missed() && is_reuse_after_refusal(refusals, later_starts)) reuse = Reuse::kOtherCall;
    const ChildEvidence children = reuse == Reuse::kUndecided && state.is_start_missed()
                                       ? inspect_children(legs.back(), child_spans, *start)
                                       : ChildEvidence{};
    if (children.spans_loss) reuse = Reuse::kSameCall;
    if (reuse != Reuse::kSameCall && !is_in_shed_overlap(legs.back(), *start, records)) {
      const Timestamp boundary =
          std::min(find_scope_end(legs.back(), *start),
                   std::max(children.next_link_time - kScopeMargin, legs.back().start + 1));
      legs.back().scope.end = boundary;
      legs.push_back({.id = id, .start = start->time, .scope = {boundary, kMaxTimestamp}});
      if (reuse == Reuse::kUndecided) mark_undecided(legs.end()[-2], legs.back());
      refusals.clear();
      instances_by_leg.emplace_back();
      reversed_states.clear();
      if (state.is_start_missed()) missed_boundaries.insert(boundary);
    }
    if (has_sip(state)) instances_by_leg.back().push_back(read_instance(*record, start->is_reversed));
    if (start->is_reversed) {
      reversed_states.push_back(record);
      continue;
    }
    if (record->has_shed()) {
      refusals.push_back(*start);
      continue;
    }
    CallLeg& leg = legs.back();
    if (leg.states.empty()) leg.start = state.start();
    leg.states.push_back(record);
    leg.call_id = state.call_id();
  }
  const auto find_leg = [&](const pb::Record* record) {
    return legs.begin() + first_index +
           find_scope_index(std::span(legs).subspan(first_index), record->time());
  };
  const auto precedes_missed_start = [&](const CallLeg& leg) {
    return missed_boundaries.contains(leg.scope.end);
  };
  std::vector<const pb::Record*> sessions;
  std::set<Timestamp> session_boundaries;
  const bool has_link = std::ranges::any_of(records, [](const pb::Record* record) {
    return record->has_link() && record->link().relation() != pb::LinkRecord::RELATED;
  });
  for (const pb::Record* record : records) {
    if (record->expectation().call_id().empty()) continue;
    const auto leg = find_leg(record);
    const pb::ExpectationRecord& session = record->expectation();
    Boundary boundary;
    if (session.is_instance()) {
      boundary = find_session_boundary(*leg, *record, sessions, records, has_link);
      if (boundary.reuse == Reuse::kUndecided && follows_shed_invite(*leg, *record, records))
        boundary.reuse = Reuse::kSameCall;
    } else if (const auto start =
                   find_start_of_session_call(*leg, *record, sessions, precedes_missed_start(*leg))) {
      boundary = {Reuse::kOtherCall, *start};
    }
    if (boundary.reuse != Reuse::kSameCall) {
      CallLeg next = take_later_call(*leg, boundary.time, boundary.margin);
      if (session.starts_session() || session.is_instance()) session_boundaries.insert(next.scope.start);
      if (leg->start >= next.scope.start) leg->start = std::max(leg->scope.start, records.front()->time());
      if (boundary.reuse == Reuse::kUndecided) mark_undecided(*leg, next);
      legs.insert(leg + 1, std::move(next));
    }
    sessions.push_back(record);
  }
  // The latest session before a missed INVITE is that of its call.
  for (size_t index = first_index; index + 1 < legs.size(); ++index) {
    CallLeg& next = legs[index + 1];
    if (!legs[index].states.empty() || !session_boundaries.contains(legs[index].scope.start) ||
        !precedes_missed_start(legs[index]) || std::ranges::any_of(sessions, [&](const pb::Record* session) {
          return session->expectation().is_instance() && session->time() >= next.scope.start &&
                 session->time() < next.start;
        }))
      continue;
    next.scope.start = legs[index].scope.start;
    if (legs[index].undecided_start) next.undecided_start = legs[index].undecided_start;
    legs.erase(legs.begin() + index);
  }
  for (size_t index = first_index; index + 1 < legs.size(); ++index)
    mark_repeated_dialog(legs[index], legs[index + 1]);
  assign_records(records, std::span(legs).subspan(first_index));
  for (CallLeg& leg : std::span(legs).subspan(first_index)) {
    // A shed leg has no LegRecord, and a gap can precede its start.
    const auto refusal = std::ranges::find_if(leg.records, &pb::Record::has_shed);
    if (leg.states.empty() && refusal != leg.records.end()) leg.start = (*refusal)->time();
    for (auto record = leg.records.begin(); record != leg.records.end() && leg.call_id.empty(); ++record)
      leg.call_id = (*record)->has_shed() ? (*record)->shed().call_id() : (*record)->expectation().call_id();
  }
}

}  // namespace callcap
