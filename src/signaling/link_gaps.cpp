#include "signaling/link_gaps.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "records/links.h"
#include "signaling/leg_records.h"
#include "signaling/parent_search.h"
#include "signaling/previous_calls.h"

namespace callcap::signaling {
namespace {

constexpr std::string_view kUnprovedParentMessage =
    "a leg is not linked, because the evidence does not prove which call is its parent: have the B2BUA send "
    "X-CID, or name a unique header in the option link-header";
constexpr std::string_view kUndeclaredParentMessage =
    "the leg has no parent, although the option link-header states that the legs of a call share a header";

constexpr std::string_view kRefusedParentMessage =
    "the leg has no parent, and may continue a call that this node has shed";

// The link keys of the legs that report_unexamined_parents has handled, and of those that got a gap.
constexpr uint64_t kReportedLegKey = kParentlessKey + 1;
constexpr uint64_t kPossibleParentKey = kParentlessKey + 2;

uint64_t make_candidate_gap_key(const TrackerState& state, const Leg& child) {
  return state.make_key(state.options.node, child.id, child.start);
}

// The key of the legs that `host` has received.
uint64_t make_receiver_key(const TrackerState& state, HostId host) {
  return state.make_key("receiver", host);
}

void publish_own_gap(TrackerState& state, Leg& leg, Timestamp call_start, std::string_view message) {
  leg.has_link_gap = true;
  publish_gap(state, leg, {call_start - kSecond, state.now + 1}, kUnlinkedLegReason, message);
  if (leg.admission == Admission::kShed) return;
  pb::GapRecord& gap = *state.output.records.back().mutable_gap();
  gap.set_key(make_candidate_gap_key(state, leg));
  // The copies of the parent's messages can stall for any time.
  gap.set_is_open(!state.hep_coverage.empty());
}

// Gives a gap to `leg` if another node had its source address while a parent could ring.
void report_parent_on_previous_owner(TrackerState& state, const Leg& leg, const Hop& hop) {
  if (hop.is_tapped && (!hop.is_egress || hop.is_hep_copy)) return;
  Timestamp own_start = state.now;
  const std::vector<AddressOwner>& history = state.topology->get_history(hop.source.endpoint.address);
  for (const AddressOwner& owner : history) {
    if (owner.node == state.options.node && owner.basis == AddressOwner::Basis::kRegistered &&
        owner.range.end > state.now)
      own_start = std::min(own_start, owner.range.start);
  }
  const TimeRange earlier_times = {state.now - kMaxRingingTime, own_start};
  const auto is_previous_owner = [&](const AddressOwner& owner) {
    return owner.node != state.options.node && owner.basis == AddressOwner::Basis::kRegistered &&
           owner.range.overlaps(earlier_times);
  };
  if (!earlier_times.is_empty() && std::ranges::any_of(history, is_previous_owner)) {
    publish_gap(state, leg, {earlier_times.start, state.now + 1}, kUnlinkedLegReason,
                "the leg may continue a call that began on the previous owner of its SIP address");
  }
}

}  // namespace

void publish_candidate_gap(TrackerState& state, const Leg& candidate, const Leg& child, LinkRule rule) {
  if (candidate.admission == Admission::kShed) return;
  const size_t first_index = state.output.records.size();
  publish_gap(state, candidate, {child.start - child.start_delay, state.now + 1}, kUnlinkedLegReason,
              kUnprovedParentMessage, child.id);
  publish_link(state, child, candidate, pb::LinkRecord::RELATED, get_rule_name(rule));
  const uint64_t key = make_candidate_gap_key(state, child);
  for (pb::Record& record : std::span(state.output.records).subspan(first_index)) {
    if (record.has_gap()) record.mutable_gap()->set_key(key);
    if (record.has_link()) record.mutable_link()->set_gap_key(key);
  }
  // By now, a call whose HEP copies are late may have the LegId.
  if (candidate.is_started_by_copy) state.output.records[first_index].set_time(candidate.start);
}

void defer_link(TrackerState& state, Leg& leg, const LinkKey& key, const std::vector<Leg*>& candidates) {
  auto& [known_key, ids] = leg.parent_candidates;
  if (ids.empty() || key.rule < known_key.rule) known_key = key;
  const size_t known_count = ids.size();
  for (Leg* candidate : candidates) {
    if (std::ranges::count(ids, candidate->id) != 0 || ids.size() == kMaxChildCount) continue;
    ids.push_back(candidate->id);
    if (is_one_call(candidates)) {
      std::vector<LegId>& children = candidate->unproved_children;
      if (children.size() == kMaxUnprovedChildCount) children.erase(children.begin());
      children.push_back(leg.id);
    }
    publish_candidate_gap(state, *candidate, leg, key.rule);
  }
  if (ids.size() == known_count) return;
  // It probably joins an established call.
  if (candidates[0]->get_answer_time() != 0 && awaits_late_copies(state, leg, *candidates[0], key))
    leg.is_refusable = false;
  const Timestamp call_start = std::ranges::min(candidates, {}, &Leg::call_start)->call_start;
  publish_own_gap(state, leg, std::min(leg.start, call_start), kUnprovedParentMessage);
}

void report_unexamined_parents(TrackerState& state, Leg& child, std::vector<LegId> ids) {
  LegIndex& index = state.legs.get_link_index();
  const auto new_ids =
      std::ranges::partition(ids, [&](const LegId& id) { return index.has_entry(kReportedLegKey, id); });
  std::ranges::sort(new_ids);
  for (const LegId& id : new_ids) {
    Leg& leg = *state.legs.find_leg(id);
    index.add_key(leg, kReportedLegKey);
    if (!leg.has_sip || leg.is_originated || (leg.is_transit && leg.children.empty())) continue;
    index.add_key(leg, kPossibleParentKey);
    state.open_gap(leg, OpenGap::Kind::kUnlinkedChild, child.start - child.start_delay);
  }
  const auto is_possible_parent = [&](const LegId& id) { return index.has_entry(kPossibleParentKey, id); };
  if (!child.has_link_gap && std::ranges::any_of(ids, is_possible_parent))
    publish_own_gap(state, child, child.start, kUnprovedParentMessage);
}

void withdraw_candidate_gaps(TrackerState& state, Leg& child) {
  const std::vector<LegId> ids = std::exchange(child.parent_candidates, {}).legs;
  const uint64_t key = make_candidate_gap_key(state, child);
  bool has_other_call = false;
  for (const LegId& id : ids) {
    Leg* candidate = state.legs.find_leg(id);
    if (!candidate) continue;
    const PreviousCall* previous = find_previous_call_by_time(*candidate, child.start);
    // GapRecord.holder voids the gap in the child's own call.
    if (!previous && candidate->ancestry.root == child.ancestry.root) continue;
    withdraw_gap(state, id, previous ? previous->range.start : candidate->start, key);
    has_other_call = true;
  }
  if (has_other_call) withdraw_gap(state, child.id, child.start, key);
}

void discard_outlived_candidates(TrackerState& state, Leg& leg) {
  const auto& [key, ids] = leg.parent_candidates;
  const auto is_outlived = [&](const LegId& id) {
    const Leg* other = state.legs.find_leg(id);
    if (!other || other->get_answer_time() == 0 || other->get_answer_time() >= leg.start ||
        other->get_end() == 0)
      return false;
    if (leg.get_end() == 0)
      return !leg.is_started_by_copy && state.now >= other->get_end() + kForwardingWindow;
    return !leg.has_late_copy && leg.get_end() >= other->get_end() + kForwardingWindow;
  };
  if (ids.empty() || !is_from_tag(key.rule) || state.signaling_loss_end >= leg.start ||
      !state.options.linking.link_headers.empty() || !std::ranges::all_of(ids, is_outlived))
    return;
  leg.has_link_gap = false;
  withdraw_candidate_gaps(state, leg);
}

void report_parentless_leg(TrackerState& state, Leg& leg, const Hop& hop) {
  report_parent_on_previous_owner(state, leg, hop);
  state.link_history.update_host_activity(hop.source.host, state.now).originated_time = state.now;
  // A tapped hop can come from any caller, of which the option says nothing.
  if (!state.options.linking.link_headers.empty() && !leg.has_link_gap &&
      (!hop.is_tapped ||
       state.legs.get_link_index().count_legs(make_receiver_key(state, hop.source.host)) != 0))
    publish_own_gap(state, leg, leg.start, kUndeclaredParentMessage);
  if (!leg.has_link_gap && state.refused.may_have_children(state.now))
    publish_own_gap(state, leg, leg.start - kMaxRingingTime, kRefusedParentMessage);
}

void add_possible_parent(TrackerState& state, Leg& leg, const Hop& hop) {
  state.link_history.update_host_activity(hop.destination.host, state.now).received_time = state.now;
  LegIndex& index = state.legs.get_link_index();
  for (const uint64_t key : make_number_keys(state, leg, hop.destination.host)) index.add_key(leg, key);
  if (hop.is_tapped && !state.options.linking.link_headers.empty())
    index.add_key(leg, make_receiver_key(state, hop.destination.host));
}

void set_link_doubts(const TrackerState& state, const Leg& leg, pb::LegRecord& record) {
  const auto& attempts = leg.get_attempts();
  if (attempts.empty() || !state.options.linking.link_headers.empty()) return;
  const Timestamp received_time = state.link_history.get_host_activity(attempts[0].source_host).received_time;
  record.set_may_have_unlinked_parent(!leg.is_start_missed && received_time != 0 &&
                                      received_time + kAnsweredLegTimeout > leg.start);
  record.set_may_have_unlinked_child(std::ranges::any_of(attempts, [&](const Attempt& attempt) {
    return state.link_history.get_host_activity(attempt.destination_host).originated_time > attempt.start &&
           std::ranges::count(attempts, attempt.destination_host, &Attempt::source_host) == 0;
  }));
}

void warn_about_link_gap(TrackerState& state, Leg& leg) {
  if (!std::exchange(leg.has_link_gap, false) || leg.ancestry.depth > 0) return;
  ++state.statistics.unlinked_leg_count;
  if (!state.link_history.admit_warning(state.now)) return;
  spdlog::warn(
      "the leg {:?} on {} has no proven parent, so its call has a gap: have the B2BUA send X-CID, or name a "
      "unique header in --link-header",
      leg.call_id, state.options.node);
}

}  // namespace callcap::signaling
