#include "signaling/inherited_dialogs.h"

#include "records/conversions.h"
#include "records/gap_reason.h"
#include "signaling/bindings.h"
#include "signaling/call_identity.h"
#include "signaling/dialogs.h"
#include "signaling/leg_history.h"
#include "signaling/leg_lifetime.h"

namespace callcap::signaling {
namespace {

using enum SipMethod;

bool has_media_address(const Negotiation& negotiation, const SessionDescription& description) {
  const auto is_in_description = [&](const SdpMedia& media) {
    return media.rtp.port != 0 && std::ranges::count(description.media, media.rtp, &SdpMedia::rtp) != 0;
  };
  return std::ranges::any_of(negotiation.parties, [&](const Negotiation::Party& party) {
    return std::ranges::any_of(party.media, is_in_description);
  });
}

void mark_inherited(TrackerState& state, Binding& binding) {
  if (!std::exchange(binding.is_inherited, true)) state.output.bindings.push_back(binding);
}

// Publishes the state of `previous` again, which tells the index that the two instances overlap.
void publish_activity(TrackerState& state, const LegId& id, PreviousCall& previous,
                      const SipMessage& message) {
  pb::LegRecord& record = *state.add_record(id, state.now).mutable_leg_state();
  record.ParseFromString(previous.open_state);
  record.clear_is_unacknowledged();
  const bool is_outcome = message.method == kInvite && message.status >= 200 && record.answered_at() == 0;
  if (is_outcome) record.set_final_status(message.status);
  if (is_outcome && message.status < 300) {
    record.set_answered_at(state.now);
  } else if (is_outcome || message.method == kBye) {
    record.set_end(state.now);
    record.set_end_reason(message.method == kBye ? "bye" : message.status == 487 ? "cancelled" : "rejected");
  }
  previous.open_state = record.end() == 0 ? record.SerializeAsString() : "";
}

// Only the latest instance follows offers and answers.
void report_unbound_media(TrackerState& state, const LegId& id, const PreviousCall& previous) {
  pb::GapRecord& gap = *state.add_record(id, previous.range.start).mutable_gap();
  *gap.mutable_range() = to_proto(TimeRange{previous.range.end, state.now + 1});
  gap.set_reason(get_gap_reason_name(GapReason::kAmbiguous));
  gap.set_message("the call negotiated media while a later call had its Call-ID and From tag");
  gap.set_affects_all_nodes(true);
}

// Gives `leg` the dialog with `tag_hash`, and the other open ones of `previous`.
void adopt_dialogs(TrackerState& state, Leg& leg, PreviousCall& previous, uint64_t tag_hash) {
  const auto adopt_dialog = [&](uint64_t hash) {
    std::erase_if(previous.keys, [&](uint32_t key) { return key == static_cast<uint32_t>(hash); });
    leg.adopt_dialog(hash);
    record_callee_tag(leg, hash);
  };
  adopt_dialog(tag_hash);
  for (Negotiation& negotiation : std::exchange(leg.inherited_negotiations, {})) {
    adopt_dialog(negotiation.tag_hash);
    leg.add_negotiation(std::move(negotiation));
  }
  leg.may_include_other_call = true;
  previous.open_state.clear();
  previous.caller_host = kNoNode;
  update_end(state, leg);
  state.mark_changed(leg);
}

}  // namespace

LegBindings take_inherited_bindings(TrackerState& state, Leg& leg) {
  leg.remove_negotiations([&](const Negotiation& negotiation) {
    return leg.get_end() != 0 || negotiation.is_control || !negotiation.is_confirmed ||
           !negotiation.is_complete();
  });
  if (!leg.get_negotiations().empty()) leg.inherited_negotiations = leg.take_negotiations();
  update_bindings(state, leg);
  if (leg.inherited_negotiations.empty()) return {};
  LegBindings inherited{.derived_bindings = std::exchange(leg.derived_bindings, {}),
                        .media_formats = leg.media_formats,
                        .inherited_negotiations = std::exchange(leg.inherited_negotiations, {})};
  // Those of other senders may be of the next call already.
  std::erase_if(leg.local_bindings, [&](const Binding& binding) {
    if (!binding.sender.empty()) return false;
    mark_inherited(state, inherited.local_bindings.emplace_back(binding));
    return true;
  });
  pb::SignalingItem item;
  *item.mutable_leg() = to_proto(leg.id);
  item.set_time(state.now);
  item.set_starts_instance(true);
  for (const LegPeer& peer : leg.peers) send_peer_item(state, peer.node, item);
  return inherited;
}

void inherit_peer_bindings(TrackerState& state, Leg& leg, Timestamp call_start) {
  if (leg.has_sip || call_start < leg.call_start + kOrderingMargin) return;
  flush_leg(state, leg);
  for (Binding& binding : leg.local_bindings) {
    if (binding.range.start + kOrderingMargin < call_start) mark_inherited(state, binding);
  }
  // The next call needs receipts of its own.
  std::erase_if(leg.expectations,
                [](const Expectation& expectation) { return expectation.node == kThisNode; });
  reset_identity(state, leg,
                 leg.start + kOrderingMargin < call_start ? call_start : std::min(call_start, leg.start));
}

bool end_replaced_media(Leg& leg, const SipEvent& event) {
  const auto is_replaced = [&](const Negotiation& negotiation) {
    return (event.tag_hash != 0 && negotiation.tag_hash == event.tag_hash) ||
           has_media_address(negotiation, event.description);
  };
  if (std::ranges::none_of(leg.inherited_negotiations, is_replaced)) return false;
  leg.inherited_negotiations.clear();
  return true;
}

bool continue_previous_call(TrackerState& state, Leg& leg, PreviousCall& previous, const SipMessage& message,
                            const Hop& hop) {
  const std::string_view tag =
      message.from_tag.substr(0, kMaxNameSize) == leg.from_tag ? message.to_tag : message.from_tag;
  const uint64_t tag_hash = state.make_token_key(tag);
  // A message of a known transaction can be a retransmission.
  const bool is_new =
      message.method != kAck &&
      std::ranges::count(previous.keys, static_cast<uint32_t>(get_transaction(state, message))) == 0;
  // A party that has ended the dialog rejects the requests of one that has missed the BYE.
  const bool is_continued = is_new && previous.caller_host == hop.source.host && leg.has_sip &&
                            &previous == &leg.previous_calls.back() &&
                            (message.is_request() || message.status / 100 == 2);
  const bool is_outcome = message.method == kInvite && message.status >= 200 && !previous.is_answered;
  if (!previous.open_state.empty() && !is_continued &&
      (is_outcome || (is_new && !find_sdp_bodies(message).session.empty())))
    report_unbound_media(state, leg.id, previous);
  if (!previous.open_state.empty() && (is_continued || is_outcome || (is_new && message.is_request())))
    publish_activity(state, leg.id, previous, message);
  previous.is_answered |= is_outcome && message.status < 300;
  if (is_continued) {
    adopt_dialogs(state, leg, previous, tag_hash);
  } else if (message.method == kBye &&
             std::erase_if(leg.inherited_negotiations, [&](const Negotiation& negotiation) {
               return negotiation.tag_hash == tag_hash;
             }) != 0) {
    update_bindings(state, leg);
    commit_leg(state, leg);
  }
  return is_continued;
}

}  // namespace callcap::signaling
