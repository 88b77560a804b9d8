#include "signaling/call_members.h"

#include "base/exclusion_key.h"
#include "records/conversions.h"
#include "signaling/leg_records.h"

namespace callcap::signaling {
namespace {

// Calls that reuse a LegId exceed it. The entries that ended first are then removed.
constexpr size_t kMaxMemberCount = 64;
// A running node reports the end of its legs within this time of the message that ends them.
constexpr Duration kEndReportTimeout = 2 * kSecond;

bool has_attempt(const Leg& leg, HostId Attempt::* host) {
  return std::ranges::count(leg.get_attempts(), kThisNode, host) != 0;
}

// A proxy cannot connect the call to another party.
bool is_proxy(const TrackerState& state, const Leg& leg) {
  const auto has_sip = [&](const LegId& id) {
    const Leg* child = state.legs.find_leg(id);
    return child && child->has_sip;
  };
  return has_attempt(leg, &Attempt::source_host) && has_attempt(leg, &Attempt::destination_host) &&
         std::ranges::none_of(leg.children, has_sip);
}

// True if the call may have an initial INVITE whose selectors `leg` lacks.
bool lacks_invite(const TrackerState& state, const Leg& leg) {
  using enum OpenGap::Kind;
  const auto is_open = [&](OpenGap::Kind kind) { return has_open_gap(state, leg, kind); };
  const auto may_be_excluded = [&filter = state.selector_filter](const RecordingSelector& selector) {
    if (selector.is_command()) return false;
    return filter.stale_since != 0 || selector.kind == RecordingSelector::Kind::kIncomplete ||
           std::ranges::any_of(list_selector_keys(selector, filter.peer_bit_counts), [&](uint64_t key) {
             return std::ranges::binary_search(filter.keys, make_exclusion_key(key));
           });
  };
  const auto is_selected = [&](const LegId& id) {
    const Leg* candidate = state.legs.find_leg(id);
    return candidate && std::ranges::any_of(candidate->selection.selectors, may_be_excluded);
  };
  return std::ranges::any_of(std::array{kEncryptedIncomingHop, kEncryptedOutgoingHop, kEncryptedAttempt},
                             is_open) ||
         (leg.parents.empty() && std::ranges::any_of(leg.parent_candidates.legs, is_selected));
}

CallMember make_member(const TrackerState& state, const Leg& leg, const std::string& node, bool is_media) {
  return {.node = node,
          .leg = leg.id,
          .reporter_key = state.make_key(state.options.node),
          .is_media = is_media,
          .range = {state.now, kMaxTimestamp}};
}

bool is_own_member(const TrackerState& state, const Leg& leg, const CallMember& member) {
  return member.leg == leg.id && member.reporter_key == state.make_key(state.options.node);
}

// Until the answer, each response is confirmed instead. A node that fails during an attempt therefore does
// not affect a call without commands.
void update_sip_member(const TrackerState& state, const Leg& leg, bool is_pausable,
                       std::vector<CallMember>& changes) {
  const CallMember* latest = nullptr;
  for (const CallMember& member : leg.selection.members) {
    if (!member.is_media && is_own_member(state, leg, member) &&
        (!latest || latest->range.start < member.range.start))
      latest = &member;
  }
  const bool is_answered = leg.get_answer_time() != 0;
  const bool can_transfer = !is_proxy(state, leg);
  const bool is_invite_missing = lacks_invite(state, leg);
  const bool is_in_call = leg.is_active() && (is_invite_missing || !is_answered || !leg.is_off_route);
  const bool has_left = !latest || !latest->is_open();
  const bool joins =
      has_left && is_in_call &&
      (is_invite_missing || (is_answered && can_transfer) ||
       (is_pausable && (!leg.get_dialogs().empty() || has_attempt(leg, &Attempt::source_host))));
  if (!joins && (!latest || latest->range.start < leg.start)) {
    // The entry is that of a previous call with the LegId.
    if (!has_left) changes.emplace_back(*latest).range.end = state.now;
    return;
  }
  CallMember member = joins ? make_member(state, leg, state.options.node, /*is_media=*/false) : *latest;
  member.can_transfer = can_transfer;
  member.lacks_invite = is_invite_missing;
  member.hep_sender_key = leg.hep_sender_key;
  if (!is_in_call && member.is_open()) {
    member.range.end = state.now;
    member.is_complete =
        !is_pausable && leg.hep_sender_key == 0 && state.signaling_loss_end < member.range.start;
  }
  if (!joins && member == *latest) return;
  ++member.version;
  changes.push_back(std::move(member));
}

// In a call without commands, these entries only name the receivers of a later selector.
void update_media_members(const TrackerState& state, const Leg& leg, bool is_pausable,
                          std::vector<CallMember>& changes) {
  if (!is_pausable && leg.get_answer_time() == 0) return;
  absl::InlinedVector<std::string_view, 4> nodes;
  for (const DerivedBinding& derived : leg.derived_bindings) {
    for (const Delivery& delivery : derived.deliveries) {
      const std::string& node = state.node_names[delivery.node];
      if (derived.binding.local.port == 0 || std::ranges::count(nodes, node) != 0) continue;
      nodes.push_back(node);
      const auto is_listed = [&](const CallMember& member) {
        return member.node == node && member.is_open() && (member.is_media || !is_pausable);
      };
      if (std::ranges::none_of(leg.selection.members, is_listed) && std::ranges::none_of(changes, is_listed))
        changes.push_back(make_member(state, leg, node, /*is_media=*/true));
    }
  }
  for (const CallMember& member : leg.selection.members) {
    if (is_pausable && member.is_media && member.is_open() && is_own_member(state, leg, member) &&
        std::ranges::count(nodes, member.node) == 0)
      changes.emplace_back(member).range.end = state.now;
  }
}

// Returns the end of the latest attempt from this node to `host`, which is kMaxTimestamp while one continues,
// and 0 if there is none.
Timestamp find_callee_end(const Leg& leg, HostId host) {
  Timestamp end = 0;
  for (const Attempt& attempt : leg.get_attempts()) {
    if (attempt.source_host != kThisNode || attempt.destination_host != host) continue;
    const Timestamp attempt_end = attempt.answer_tag_hash != 0 ? attempt.bye_time : attempt.end;
    end = std::max(end, attempt_end == 0 ? kMaxTimestamp : attempt_end);
  }
  return end;
}

// The call can continue without a callee that has failed. A running one that is still in the call joins
// again.
void end_former_callees(TrackerState& state, Leg& leg, std::vector<CallMember>& changes) {
  for (const CallMember& member : leg.selection.members) {
    const auto node = state.node_ids.find(member.node);
    if (!member.is_open() || node == state.node_ids.end() || node->second == kThisNode) continue;
    const Timestamp end = find_callee_end(leg, node->second);
    if (end < member.range.start || end == kMaxTimestamp) continue;
    if (state.now < end + kEndReportTimeout) {
      state.legs.schedule_timer(leg, end + kEndReportTimeout);
    } else {
      changes.emplace_back(member).range.end = end;
    }
  }
}

}  // namespace

bool merge_member(std::vector<CallMember>& members, const CallMember& member) {
  const auto known = std::ranges::find_if(members, std::bind_front(&CallMember::is_same_entry, &member));
  if (known != members.end()) {
    CallMember merged = known->version < member.version ? member : *known;
    merged.range.end = std::min(known->range.end, member.range.end);
    return std::exchange(*known, merged) != merged;
  }
  if (members.size() < kMaxMemberCount) {
    members.push_back(member);
    return true;
  }
  const auto get_rank = [](const CallMember& entry) { return std::pair(entry.range.end, entry.range.start); };
  CallMember& oldest = *std::ranges::min_element(members, {}, get_rank);
  if (get_rank(member) <= get_rank(oldest)) return false;
  oldest = member;
  return true;
}

std::vector<CallMember> list_member_changes(TrackerState& state, Leg& leg) {
  std::vector<CallMember> changes;
  if (!state.selector_filter.has_exclusions || leg.admission == Admission::kShed) return changes;
  const bool is_pausable = may_be_pausable(state, leg.selection);
  if (leg.has_sip) update_sip_member(state, leg, is_pausable, changes);
  update_media_members(state, leg, is_pausable, changes);
  end_former_callees(state, leg, changes);
  return changes;
}

bool may_be_pausable(const TrackerState& state, const RecordingSelection& selection) {
  return state.selector_filter.has_commands() && selection.has_selectors();
}

void write_member(const CallMember& member, pb::SignalingItem::Member& message) {
  message.set_node(member.node);
  *message.mutable_leg() = to_proto(member.leg);
  message.set_reporter_key(member.reporter_key);
  message.set_is_media(member.is_media);
  *message.mutable_range() = to_proto(member.range);
  message.set_version(member.version);
  message.set_can_transfer(member.can_transfer);
  message.set_lacks_invite(member.lacks_invite);
  message.set_is_complete(member.is_complete);
  message.set_hep_sender_key(member.hep_sender_key);
}

CallMember read_member(const pb::SignalingItem::Member& message) {
  return {.node = message.node(),
          .leg = from_proto(message.leg()),
          .reporter_key = message.reporter_key(),
          .is_media = message.is_media(),
          .range = intersect_ranges(from_proto(message.range()), {0, kMaxTimestamp}),
          .version = message.version(),
          .can_transfer = message.can_transfer(),
          .lacks_invite = message.lacks_invite(),
          .is_complete = message.is_complete(),
          .hep_sender_key = message.hep_sender_key()};
}

}  // namespace callcap::signaling
