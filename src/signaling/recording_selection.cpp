#include "signaling/recording_selection.h"

#include "base/number_matching.h"
#include "protocol/dtmf.h"
#include "protocol/text.h"
#include "signaling/call_identity.h"

namespace callcap::signaling {
namespace {

using Kind = RecordingSelector::Kind;

constexpr size_t kMaxSelectorCount = 256;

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
  const bool is_newly_confirmed = source.is_confirmed && !std::exchange(target.is_confirmed, true);
  return is_newly_confirmed || target.selectors.size() != previous_count;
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
  const auto add_number = [&](std::string_view number) {
    add_selector({Kind::kNumber, normalize_number(remove_number_suffix(number))});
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
  add_selection(state, leg, selection, kNoNode);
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
}

bool apply_peer_selection(TrackerState& state, Leg& leg, NodeId sender, const pb::SignalingItem& item) {
  RecordingSelection selection{.is_confirmed = item.is_selection_confirmed()};
  for (const pb::SignalingItem::Selector& message : item.selectors()) {
    const auto kind = static_cast<Kind>(std::min(message.kind(), static_cast<uint32_t>(Kind::kIncomplete)));
    selection.selectors.push_back(
        {kind, message.value(), message.key(), message.time(), message.stale_since()});
  }
  add_selection(state, leg, selection, sender);
  return selection.is_confirmed == leg.selection.is_confirmed &&
         selection.selectors.size() == leg.selection.selectors.size();
}

std::shared_ptr<const RecordingEvidence> make_recording_evidence(
    const TrackerState& state, const LegId& id,
    const std::function<Timestamp(const std::string&)>& get_watermark) {
  const Leg* leg = state.legs.find_leg(id);
  const bool is_doubtful =
      state.selector_filter.needs_confirmation() && !(leg && leg->selection.is_confirmed);
  if (!is_doubtful && (!leg || leg->selection.selectors.empty())) return nullptr;
  if (!leg) return std::make_shared<RecordingEvidence>(RecordingEvidence{.call_start = {0, state.now}});
  const auto evidence = std::make_shared<RecordingEvidence>(
      RecordingEvidence{.selectors = leg->selection.selectors,
                        .is_confirmed = leg->selection.is_confirmed,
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
