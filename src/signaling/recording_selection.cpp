#include "signaling/recording_selection.h"

#include "base/number_matching.h"
#include "base/subscriber_identity.h"
#include "records/conversions.h"
#include "signaling/call_identity.h"
#include "signaling/call_members.h"
#include "signaling/dialogs.h"
#include "signaling/pause_commands.h"

namespace callcap::signaling {
namespace {

using Kind = RecordingSelector::Kind;

constexpr size_t kMaxSelectorCount = 256;
// Calls that reuse a LegId exceed it. The oldest entries are then removed.
constexpr size_t kMaxConfirmationCount = 128;

// Returns true if `target` has changed.
bool merge_confirmation(std::vector<ResponseConfirmation>& target, const ResponseConfirmation& source) {
  if (const auto known = std::ranges::find(target, source.key, &ResponseConfirmation::key);
      known != target.end())
    return source.is_confirmed && !std::exchange(known->is_confirmed, true);
  if (target.size() < kMaxConfirmationCount) {
    target.push_back(source);
    return true;
  }
  ResponseConfirmation& oldest = *std::ranges::min_element(target, {}, &ResponseConfirmation::time);
  if (source.time <= oldest.time) return false;
  oldest = source;
  return true;
}

// Returns true if `target` has changed.
bool merge_selection(RecordingSelection& target, const RecordingSelection& source) {
  const size_t previous_count = target.selectors.size();
  for (RecordingSelector selector : source.selectors) {
    const auto is_known = [&] {
      return std::ranges::any_of(target.selectors,
                                 std::bind_front(&RecordingSelector::is_same_fact, &selector));
    };
    if (is_known()) continue;
    if (target.selectors.size() >= kMaxSelectorCount) selector = {.time = selector.time};
    if (!is_known()) target.selectors.push_back(std::move(selector));
  }
  bool is_changed = source.is_confirmed && !std::exchange(target.is_confirmed, true);
  for (const ResponseConfirmation& confirmation : source.confirmations)
    is_changed |= merge_confirmation(target.confirmations, confirmation);
  for (const CallMember& member : source.members) is_changed |= merge_member(target.members, member);
  is_changed |= source.root_start < target.root_start;
  target.root_start = std::min(target.root_start, source.root_start);
  return is_changed || target.selectors.size() != previous_count;
}

void write_selectors(const std::vector<RecordingSelector>& selectors, pb::SignalingItem& item) {
  for (const RecordingSelector& selector : selectors) {
    pb::SignalingItem::Selector& message = *item.add_selectors();
    message.set_kind(static_cast<uint32_t>(selector.kind));
    message.set_value(selector.value);
    message.set_key(selector.key);
    message.set_time(selector.time);
    message.set_stale_since(selector.stale_since);
    message.set_is_uncertain(selector.is_uncertain);
  }
}

std::vector<RecordingSelector> read_selectors(const pb::SignalingItem& item) {
  std::vector<RecordingSelector> selectors;
  for (const pb::SignalingItem::Selector& message : item.selectors()) {
    const auto kind = static_cast<Kind>(std::min(message.kind(), static_cast<uint32_t>(Kind::kIncomplete)));
    selectors.push_back({kind, message.value(), message.key(),
                         std::clamp<Timestamp>(message.time(), 0, kMaxTimestamp), message.stale_since(),
                         message.is_uncertain()});
  }
  return selectors;
}

void add_selection(TrackerState& state, Leg& first, const RecordingSelection& selection, NodeId source) {
  if (selection.is_empty()) return;
  absl::InlinedVector<Leg*, 4> selected_legs;
  announce_to_call(state, first, source, [&](Leg& leg) {
    const bool had_selectors = leg.selection.has_selectors();
    if (!merge_selection(leg.selection, selection)) return false;
    if (!had_selectors && leg.selection.has_selectors()) selected_legs.push_back(&leg);
    return true;
  });
  const bool is_pausable = may_be_pausable(state, first.selection);
  for (const CallMember& member : first.selection.members) {
    if (member.is_open() && (is_pausable || member.can_transfer))
      state.output.member_nodes.push_back(member.node);
  }
  for (Leg* leg : selected_legs) update_call_members(state, *leg);
}

// A member relies on this node's watermark, so new selectors must not depend on a node between the two.
void add_own_selection(TrackerState& state, Leg& leg, const RecordingSelection& selection) {
  const size_t previous_count = leg.selection.selectors.size();
  add_selection(state, leg, selection, kNoNode);
  if (leg.selection.selectors.size() == previous_count) return;
  std::map<std::string, pb::SignalingItem> items;
  for (const CallMember& member : leg.selection.members) {
    if (member.node != state.options.node) *items[member.node].add_member_legs() = to_proto(member.leg);
  }
  for (auto& [node, item] : items) {
    write_selectors(leg.selection.selectors, item);
    item.set_is_media_running(true);  // As in broadcast_peer_item.
    send_peer_item(state, state.get_node_id(node), item);
  }
}

void select_by_invite(const SelectorFilter& filter, const Leg& leg, const SipEvent& event,
                      const auto& add_selector) {
  const auto add_number = [&](std::string_view party) {
    const std::string number = make_subscriber_number(remove_number_suffix(party));
    const bool is_international = number.starts_with('+');
    add_selector({Kind::kNumber, number.substr(is_international), is_international});
  };
  for (const std::string_view party : {event.message.from, event.message.to}) add_number(get_sip_user(party));
  std::ranges::for_each(leg.other_from_numbers, add_number);
  std::ranges::for_each(leg.other_to_numbers, add_number);
  for (const HopEnd* end : {&event.hop.source, &event.hop.destination})
    add_selector({Kind::kPeer, std::string(as_text(end->endpoint.address.bytes))});
  if (filter.has_header_rules || filter.stale_since != 0)
    visit_header_keys(event.message,
                      [&](uint64_t key) { add_selector({.kind = Kind::kHeader, .key = key}); });
}

// A relay knows a response only by the callee's tag in a command of its controller.
uint64_t make_relay_key(const TrackerState& state, uint64_t tag_hash) { return state.make_key(tag_hash); }

// False if this node may have missed an INVITE of `leg`.
bool has_all_invites(const TrackerState& state, const Leg& leg) {
  return !leg.is_start_missed && state.signaling_loss_end < leg.start;
}

// True if this node has read all INVITEs of `leg` that it could have had until `time`.
bool has_read_invites(const TrackerState& state, const Leg& leg, Timestamp time) {
  return leg.has_sip ? has_all_invites(state, leg)
                     : state.signaling_loss_end + kTransactionTimeout < time && state.now + kSecond > time;
}

void add_confirmations(const TrackerState& state, const Leg& leg, const SipEvent& event,
                       std::vector<ResponseConfirmation>& confirmations) {
  const SipMessage& message = event.message;
  if (message.is_request() || message.method != SipMethod::kInvite) return;
  const uint64_t transaction = get_transaction(state, message);
  if (std::ranges::count(leg.get_attempts(), transaction, &Attempt::transaction) == 0) return;
  const uint64_t key = state.make_key(message.call_id, transaction, event.tag_hash);
  const HopEnd& sender = event.hop.source;
  if (sender.is_other_node() && event.hop.destination.node == kThisNode) {
    const bool is_encrypted = event.hop.is_hep_copy || is_encrypted_via(message.top_via);
    confirmations.push_back(
        {key, state.now, false, is_encrypted ? state.make_key(state.node_names[sender.node]) : 0});
  }
  if (!has_all_invites(state, leg)) return;
  if (sender.node == kThisNode) confirmations.push_back({key, state.now, true});
  // This node may control a relay on an interface that it does not capture.
  if (event.hop.is_received_locally() && !event.description.media.empty())
    confirmations.push_back({make_relay_key(state, event.tag_hash), state.now, true});
}

}  // namespace

void select_by_message(TrackerState& state, Leg& leg, const SipEvent& event) {
  const SelectorFilter& filter = state.selector_filter;
  if (filter.keys.empty() && filter.stale_since == 0) return;
  RecordingSelection selection;
  const auto add_selector = [&](RecordingSelector selector) {
    if (!filter.may_match(selector)) return;
    selector.time = state.now;
    selector.stale_since = filter.stale_since;
    selection.selectors.push_back(std::move(selector));
  };
  if (event.message.is_initial_invite()) {
    select_by_invite(filter, leg, event, add_selector);
    selection.is_confirmed = filter.needs_confirmation() && !event.hop.source.is_other_node() &&
                             leg.is_entry && leg.parents.empty();
  }
  std::ranges::move(find_commands(state, leg, event), std::back_inserter(selection.selectors));
  if (event.hop.hep_sender_key != 0) leg.hep_sender_key = event.hop.hep_sender_key;
  if (filter.needs_confirmation()) add_confirmations(state, leg, event, selection.confirmations);
  add_own_selection(state, leg, selection);
}

void select_by_digit(TrackerState& state, Leg& leg, const RtpDigit& digit) {
  add_own_selection(state, leg, {.selectors = find_commands(state, leg, digit)});
}

void update_call_members(TrackerState& state, Leg& leg) {
  add_selection(state, leg, {.members = list_member_changes(state, leg)}, kNoNode);
}

void select_by_relay_command(TrackerState& state, Leg& leg, const Hop& hop, uint64_t tag_hash) {
  const bool is_sender = hop.source.node == kThisNode;
  if (!state.selector_filter.needs_confirmation() || tag_hash == 0 ||
      !(is_sender ? has_all_invites(state, leg) : hop.source.is_other_node()))
    return;
  add_selection(state, leg, {.confirmations = {{make_relay_key(state, tag_hash), state.now, is_sender}}},
                kNoNode);
}

void select_by_indirect_hop(TrackerState& state, Leg& leg, NodeId node, uint64_t tag_hash) {
  if (state.selector_filter.needs_confirmation()) {
    const uint64_t node_key = state.make_key(state.node_names[node]);
    const uint64_t key = state.make_key(leg.id.call_id_hash, node_key, tag_hash);
    add_selection(state, leg, {.confirmations = {{key, state.now, false, node_key}}}, kNoNode);
  }
  if (!leg.selection.is_empty()) add_leg_peer(state, leg, node);
}

void share_selection(TrackerState& state, Leg& child, Leg& parent) {
  RecordingSelection inherited = parent.selection;
  // No node confirms a call that began before the first rule.
  if (state.selector_filter.needs_confirmation() && !inherited.is_confirmed && !parent.is_start_missed)
    inherited.root_start = std::min(inherited.root_start, parent.call_start);
  add_own_selection(state, child, inherited);
  add_own_selection(state, parent, RecordingSelection(child.selection));
}

void copy_selectors(TrackerState& state, const Leg& source, Leg& target) {
  add_own_selection(state, target, {.selectors = source.selection.selectors});
}

void write_selection(const Leg& leg, pb::SignalingItem& item) {
  item.set_is_selection_confirmed(leg.selection.is_confirmed);
  if (leg.selection.root_start != kMaxTimestamp) item.set_root_start(leg.selection.root_start);
  write_selectors(leg.selection.selectors, item);
  for (const CallMember& member : leg.selection.members) write_member(member, *item.add_members());
  for (const ResponseConfirmation& confirmation : leg.selection.confirmations) {
    pb::SignalingItem::Confirmation& message = *item.add_confirmations();
    message.set_key(confirmation.key);
    message.set_time(confirmation.time);
    message.set_is_confirmed(confirmation.is_confirmed);
    message.set_node_key(confirmation.node_key);
  }
}

bool apply_peer_selection(TrackerState& state, Leg& leg, NodeId sender, const pb::SignalingItem& item) {
  RecordingSelection selection{.selectors = read_selectors(item),
                               .is_confirmed = item.is_selection_confirmed(),
                               .root_start = item.has_root_start() ? item.root_start() : kMaxTimestamp};
  std::ranges::transform(item.members(), std::back_inserter(selection.members), read_member);
  RecordingSelection own;
  for (const pb::SignalingItem::Confirmation& message : item.confirmations()) {
    selection.confirmations.push_back(
        {message.key(), message.time(), message.is_confirmed(), message.node_key()});
    if (message.node_key() == state.make_key(state.options.node) &&
        has_read_invites(state, leg, message.time()))
      own.confirmations.push_back({message.key(), message.time(), true});
  }
  add_selection(state, leg, selection, sender);
  add_selection(state, leg, own, kNoNode);
  return !merge_selection(selection, leg.selection);
}

void apply_member_item(TrackerState& state, const pb::SignalingItem& item) {
  const RecordingSelection selection{.selectors = read_selectors(item)};
  for (const pb::LegId& id : item.member_legs()) {
    if (Leg* leg = state.legs.find_leg(from_proto(id))) add_selection(state, *leg, selection, kNoNode);
  }
}

}  // namespace callcap::signaling
