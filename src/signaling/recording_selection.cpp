#include "signaling/recording_selection.h"

#include "base/number_matching.h"
#include "base/subscriber_identity.h"
#include "protocol/dtmf.h"
#include "protocol/text.h"
#include "signaling/call_identity.h"
#include "signaling/dialogs.h"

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
  return is_changed || target.selectors.size() != previous_count;
}

void add_selection(TrackerState& state, Leg& first, const RecordingSelection& selection, NodeId source) {
  if (selection.is_empty()) return;
  announce_to_call(state, first, source, [&](Leg& leg) { return merge_selection(leg.selection, selection); });
}

// Calls `visitor` with the key of each header, and with that of each of its values without parameters.
void visit_header_keys(const SipMessage& message, const auto& visitor) {
  std::string_view headers = message.headers;
  while (const std::optional<SipHeader> header = take_sip_header(headers)) {
    if (!is_selectable_header(header->name)) continue;
    const std::string_view whole_value = text::trim_space(header->value);
    visitor(make_header_key(header->name, whole_value));
    for (std::string_view values = whole_value; !values.empty();) {
      const std::string_view value = text::trim_space(remove_sip_parameters(take_sip_value(values)));
      if (value != whole_value) visitor(make_header_key(header->name, value));
    }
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

void select_commands(const TrackerState& state, Leg& leg, const SipMessage& message,
                     const auto& add_selector) {
  const SelectorFilter& filter = state.selector_filter;
  // Equal for the retransmissions of a message, and on every hop of a proxy.
  const auto make_message_id = [&] {
    return state.make_key(message.call_id, message.from_tag, message.sequence_number, message.status);
  };
  const auto add_command = [&](uint64_t key) {
    add_selector({Kind::kCommand, std::to_string(make_message_id()), key});
  };
  if (!filter.command_keys.empty()) {
    visit_header_keys(message, [&](uint64_t key) {
      if (std::ranges::binary_search(filter.command_keys, key)) add_command(key);
    });
  }
  if (filter.dtmf_commands.empty() || !message.is_request() || message.method != SipMethod::kInfo ||
      std::exchange(leg.last_info_id, make_message_id()) == leg.last_info_id)
    return;
  uint32_t duration_ms = 0;
  for (const char digit : parse_info_body(message, duration_ms)) {
    for (const std::string& command : match_dtmf_digit(leg.command_digits, digit, filter.dtmf_commands))
      add_command(make_dtmf_key(command));
  }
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

// Returns RecordingEvidence::selectors_known_until for the packets from `time` on.
Timestamp find_unconfirmed_response(const Leg& leg, Timestamp time) {
  const Timestamp call_start = leg.get_packet_identity().call_start;
  Timestamp earliest_time = kMaxTimestamp;
  for (const ResponseConfirmation& confirmation : leg.selection.confirmations) {
    const bool is_of_previous_call = confirmation.time + kOrderingMargin < call_start && call_start <= time;
    if (!confirmation.is_confirmed && !is_of_previous_call)
      earliest_time = std::min(earliest_time, confirmation.time);
  }
  return earliest_time;
}

}  // namespace

void select_by_message(TrackerState& state, Leg& leg, const SipEvent& event) {
  const SelectorFilter& filter = state.selector_filter;
  if (filter.keys.empty() && filter.stale_since == 0) return;
  RecordingSelection selection;
  const auto add_selector = [&](RecordingSelector selector) {
    if (selector.kind != Kind::kCommand && !filter.may_match(selector)) return;
    selector.time = state.now;
    selector.stale_since = filter.stale_since;
    selection.selectors.push_back(std::move(selector));
  };
  if (event.message.is_initial_invite()) {
    select_by_invite(filter, leg, event, add_selector);
    selection.is_confirmed = filter.needs_confirmation() && !event.hop.source.is_other_node() &&
                             leg.is_entry && leg.parents.empty();
  }
  select_commands(state, leg, event.message, add_selector);
  if (filter.needs_confirmation()) add_confirmations(state, leg, event, selection.confirmations);
  add_selection(state, leg, selection, kNoNode);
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
  add_selection(state, child, RecordingSelection(parent.selection), kNoNode);
  add_selection(state, parent, RecordingSelection(child.selection), kNoNode);
}

void write_selection(const Leg& leg, pb::SignalingItem& item) {
  item.set_is_selection_confirmed(leg.selection.is_confirmed);
  for (const RecordingSelector& selector : leg.selection.selectors) {
    pb::SignalingItem::Selector& message = *item.add_selectors();
    message.set_kind(static_cast<uint32_t>(selector.kind));
    message.set_value(selector.value);
    message.set_key(selector.key);
    message.set_time(selector.time);
    message.set_stale_since(selector.stale_since);
  }
  for (const ResponseConfirmation& confirmation : leg.selection.confirmations) {
    pb::SignalingItem::Confirmation& message = *item.add_confirmations();
    message.set_key(confirmation.key);
    message.set_time(confirmation.time);
    message.set_is_confirmed(confirmation.is_confirmed);
    message.set_node_key(confirmation.node_key);
  }
}

bool apply_peer_selection(TrackerState& state, Leg& leg, NodeId sender, const pb::SignalingItem& item) {
  RecordingSelection selection{.is_confirmed = item.is_selection_confirmed()};
  for (const pb::SignalingItem::Selector& message : item.selectors()) {
    const auto kind = static_cast<Kind>(std::min(message.kind(), static_cast<uint32_t>(Kind::kIncomplete)));
    selection.selectors.push_back(
        {kind, message.value(), message.key(), message.time(), message.stale_since()});
  }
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

std::shared_ptr<const RecordingEvidence> make_recording_evidence(
    const TrackerState& state, const LegId& id, Timestamp time,
    const std::function<Timestamp(const std::string&)>& get_watermark) {
  const Leg* leg = state.legs.find_leg(id);
  const Timestamp known_until = leg ? find_unconfirmed_response(*leg, time) : 0;
  const bool is_doubtful = state.selector_filter.needs_confirmation() &&
                           (known_until != kMaxTimestamp || !leg->selection.is_confirmed);
  if (!is_doubtful && (!leg || leg->selection.selectors.empty())) return nullptr;
  if (!leg) return std::make_shared<RecordingEvidence>(RecordingEvidence{.call_start = {0, state.now}});
  const auto evidence = std::make_shared<RecordingEvidence>(
      RecordingEvidence{.selectors = leg->selection.selectors,
                        .is_confirmed = leg->selection.is_confirmed,
                        .selectors_known_until = known_until,
                        .is_encrypted = leg->has_encrypted_media,
                        .call_start = {leg->is_start_missed ? 0 : leg->call_start, leg->call_start},
                        .commands_known_until = leg->has_sip ? state.now : 0});
  for (const LegPeer& peer : leg->peers) {
    evidence->commands_known_until =
        std::max(evidence->commands_known_until, get_watermark(state.node_names[peer.node]));
  }
  return evidence;
}

}  // namespace callcap::signaling
