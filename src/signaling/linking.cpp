#include "signaling/linking.h"

#include "protocol/text.h"
#include "records/conversions.h"
#include "records/links.h"
#include "signaling/call_identity.h"
#include "signaling/early_refusal.h"
#include "signaling/late_reuse.h"
#include "signaling/leg_lifetime.h"
#include "signaling/leg_records.h"
#include "signaling/link_gaps.h"
#include "signaling/media_linking.h"
#include "signaling/outside_b2bua.h"
#include "signaling/parent_search.h"
#include "signaling/previous_calls.h"
#include "signaling/question_hashes.h"
#include "signaling/questions.h"

namespace callcap::signaling {
namespace {

using enum LinkRule;

void relate_legs(TrackerState& state, const Leg& leg, const Leg& other, std::string_view evidence) {
  if (leg.ancestry.root != other.ancestry.root)
    publish_link(state, leg, other, pb::LinkRecord::RELATED, evidence);
}

// Finds the leg of "<Call-ID>;from-tag=...;to-tag=...", if that dialog is in progress or its leg was at
// `time`.
Leg* find_named_dialog(const TrackerState& state, const DialogHashes& named, Timestamp time) {
  Leg* leg = state.legs.find_leg(named.from_id);
  if (!leg || !leg->has_sip) leg = state.legs.find_leg(named.to_id);
  if (!leg || !leg->has_sip || (!leg->is_active() && leg->get_end() <= time)) return nullptr;
  const auto is_named = [&](const Dialog& dialog) {
    return (!dialog.is_terminated || !leg->is_active()) &&
           (dialog.tag_hash == named.from_tag_key || dialog.tag_hash == named.to_tag_key);
  };
  return leg->get_dialogs().empty() || std::ranges::any_of(leg->get_dialogs(), is_named) ? leg : nullptr;
}

Leg* find_named_dialog(const TrackerState& state, std::string_view value, Timestamp time = kMaxTimestamp) {
  return value.empty() ? nullptr : find_named_dialog(state, hash_dialog(state, value), time);
}

uint64_t make_transfer_key(const TrackerState& state, HostId transferee, std::string_view target) {
  return state.make_key("transfer", transferee, get_number_suffix(get_sip_user(target)));
}

void await_late_parent(TrackerState& state, Leg& leg, const InviteKeys& keys) {
  for (const LinkKey& key : keys.parent_keys) {
    if (key.rule == kRelaySession || key.rule > kFromTag) continue;
    leg.unmatched_keys.push_back(key);
    state.legs.get_link_index().add_key(leg, make_orphan_key(key.key));
  }
  state.statistics.input.expected_copy_count += names_unknown_parent(leg);
}

// `leg` becomes the root, because the status and the findings of a call are those of its root.
void link_failed_leg(TrackerState& state, Leg& failed, Leg& leg, LinkRule rule) {
  link_legs(state, failed, leg, get_rule_name(rule));
  // A leg in Leg::children counts as the outgoing side of its parent.
  std::erase(leg.children, failed.id);
}

void link_sent_leg(TrackerState& state, Leg& leg, const SipEvent& event, const InviteKeys& keys) {
  const ParentChoice choice = choose_parent(state, leg, keys.parent_keys, event);
  if (choice.parent && is_failed_first_leg(*choice.parent, event.hop.source.host)) {
    leg.failed_leg_key = choice.key.key;
    state.legs.get_link_index().add_key(leg, choice.key.key);
    return link_failed_leg(state, *choice.parent, leg, choice.key.rule);
  }
  if (choice.parent) {
    // A node that reads a backlog may know a link that a relay inferred later.
    if (leg.parents.empty()) {
      state.admission.set_leg_counted(leg, false);
      leg.ancestry = {leg.id};
    }
    return link_to_parent(state, leg, *choice.parent, choice.key);
  }
  if (!leg.parents.empty() || find_named_dialog(state, keys.replaced_dialog)) return;
  if (!choice.related.empty()) defer_link(state, leg, choice.key, choice.related);
  report_unexamined_parents(state, leg, choice.unexamined_legs);
}

// The HEP copy of a received INVITE, which is in `event`, can follow the INVITEs that it caused.
void link_earlier_children(TrackerState& state, Leg& leg, const SipEvent& event) {
  const Timestamp send_time = event.hop.send_time.get_nominal_time();
  std::map<LegId, Leg*> children;
  for (const uint64_t key : extract_invite_keys(state, event).own_keys) {
    for (const LegIndex* index : {&state.legs.get_link_index(), &state.legs.get_expired_link_index()}) {
      for (Leg* child : index->find_legs(make_orphan_key(key))) children[child->id] = child;
    }
  }
  for (const auto& [id, child] : children) {
    if (child->ancestry.depth > 0 || id == leg.ancestry.root || child->get_attempts().empty() ||
        child->start + kOrderingMargin < std::min(event.hop.send_time.earliest, state.now - kAssumedHepDelay))
      continue;
    const bool follows_invite = child->start > send_time - kOrderingMargin;
    // A fast clock hides the delay of the copy.
    const auto is_strong_key = [&](const LinkKey& key) {
      return state.legs.get_link_index().has_key(leg, key.key) &&
             may_link_without_times(state, *child, leg, key);
    };
    // The child's gap is in the previous call with the LegId, and a wrong clock can keep it from this one.
    if (std::ranges::count(child->parent_candidates.legs, leg.id) != 0 && !leg.previous_calls.empty())
      publish_candidate_gap(state, leg, *child, child->parent_candidates.key.rule);
    if (!follows_invite && !child->parent_candidates.legs.empty() &&
        child->parent_candidates.key.rule < kNumber)
      continue;
    if (!follows_invite && !child->is_active()) {
      const auto key = std::ranges::find_if(child->unmatched_keys, is_strong_key);
      // The parent of `child` is among its children if it adopted that leg as a relay session.
      if (key == child->unmatched_keys.end() || !child->children.empty()) continue;
      if (!is_only_use_of_call_id(state, leg, *key, child->start - kTransactionTimeout)) {
        key->is_time_uncertain = true;
        defer_link(state, *child, *key, {&leg});
        continue;
      }
    }
    const Attempt& invite = child->get_attempts().front();
    const SipEvent sent{
        event.message,
        state.resolve_hop(invite.source, invite.destination,
                          invite.source_host == kThisNode ? Direction::kEgress : Direction::kUnknown)};
    link_sent_leg(state, *child, sent, {.parent_keys = child->unmatched_keys});
    if (child->parents != std::vector{leg.id}) continue;
    withdraw_candidate_gaps(state, *child);
    check_copy_against_effect(state, leg, event.hop, child->start);
    backdate_start(leg, std::max(std::min(send_time, child->start), child->start - kOrderingMargin),
                   /*is_confirmed=*/true);
  }
}

// `leg` replaces a dialog whose setup this node may have missed. The gap is void if another node links it.
void report_unknown_dialog(TrackerState& state, const Leg& leg) {
  const Timestamp complete_since = std::max(state.signaling_loss_end, state.options.state_start);
  if (complete_since == 0 || complete_since + kAnsweredLegTimeout < state.now) return;
  publish_gap(state, leg, {complete_since - kAnsweredLegTimeout, state.now + 1}, kUnlinkedLegReason,
              "the leg replaces a dialog that may have begun while this node missed signaling");
}

// The to-tag is that of the party that receives the header (RFC 3891, section 3).
uint8_t get_replaced_party(const TrackerState& state, const Leg& replaced, const DialogHashes& dialog) {
  return dialog.to_tag_key == state.make_token_key(replaced.from_tag) ? pb::StreamRecord::CALLEE
                                                                      : pb::StreamRecord::CALLER;
}

// The index links `leg` even if no node with the dialog gets the question. Either party can be its caller.
void publish_replaces_header(TrackerState& state, const Leg& leg, const DialogHashes& dialog) {
  for (const auto& [id, callee_tag_key, party] :
       {std::tuple(dialog.from_id, dialog.to_tag_key, pb::StreamRecord::CALLER),
        std::tuple(dialog.to_id, dialog.from_tag_key, pb::StreamRecord::CALLEE)}) {
    if (id == leg.id) continue;
    for (const auto& [row, other, evidence] :
         {std::tuple(leg.id, id, kReplacingLegEvidence), std::tuple(id, leg.id, kReplacedDialogEvidence)}) {
      pb::LinkRecord& link = publish_internal_link(state, row, other, evidence);
      link.set_callee_tag_hash(static_cast<uint32_t>(callee_tag_key));
      link.set_replaced_party(party);
    }
  }
}

// The replaced dialog can pass other nodes than `leg`, as behind proxies that share the load.
void announce_replacing_leg(TrackerState& state, const Leg& leg, std::string_view dialog,
                            Timestamp send_time) {
  pb::SignalingItem item = make_peer_item(state, leg);
  item.set_allocated_replacing_leg(item.release_leg());
  item.set_replaced_dialog(std::string(dialog.substr(0, 2 * kMaxCallIdSize)));
  item.set_replacement_time(send_time);
  const DialogHashes hashes = hash_dialog(state, dialog);
  send_question(state, std::move(item), {hashes.from_id.call_id_hash}, state.now);
  publish_replaces_header(state, leg, hashes);
}

bool has_credentials(const SipMessage& message) {
  std::string_view headers = message.headers;
  while (const std::optional<SipHeader> header = take_sip_header(headers)) {
    if (header->has_name("authorization") || header->has_name("proxy-authorization")) return true;
  }
  return false;
}

// True if the response to `attempt` asked its client for the INVITE in `event` (RFC 3261, section 8.1.3).
bool is_requested_retry(const Attempt& attempt, const SipEvent& event) {
  const Hop& hop = event.hop;
  const bool is_challenge = attempt.status == 401 || attempt.status == 407;
  const bool is_requested = attempt.status / 100 == 3 || ((is_challenge || attempt.status == 422) &&
                                                          attempt.destination_host == hop.destination.host);
  if (!is_requested || attempt.source_host != hop.source.host) return false;
  const Duration window =
      is_challenge && has_credentials(event.message) ? kTransactionTimeout : kForwardingWindow;
  return hop.send_time.get_nominal_time() <= attempt.end - attempt.end_delay + window;
}

// Some clients keep the Call-ID in a retry, but not the From tag.
void link_retry(TrackerState& state, Leg& leg, const SipEvent& event) {
  std::vector<Leg*> legs = state.legs.get_alias_index().find_legs(leg.id.call_id_hash);
  std::erase_if(legs, [&](const Leg* other) {
    const auto last_attempt = std::ranges::find(other->get_attempts().rbegin(), other->get_attempts().rend(),
                                                event.hop.source.host, &Attempt::source_host);
    return other == &leg || other->has_retry || other->get_answer_time() != 0 ||
           !has_same_numbers(leg, *other) || last_attempt == other->get_attempts().rend() ||
           !is_requested_retry(*last_attempt, event);
  });
  if (legs.size() != 1) return;
  legs[0]->has_retry = true;
  if (legs[0]->parents.empty()) return link_failed_leg(state, *legs[0], leg, kCallId);
  Leg* parent = state.legs.find_leg(legs[0]->parents[0]);
  // Before its HEP copy arrived, the outgoing leg adopted it as a relay session. The index reverses that
  // link.
  if (parent && parent->is_originated && !legs[0]->is_originated && legs[0]->is_started_by_copy)
    return publish_link(state, *legs[0], leg, pb::LinkRecord::PARENT, get_rule_name(kCallId));
  if (parent && parent->start <= legs[0]->start) link_legs(state, leg, *parent, get_rule_name(kCallId));
}

void add_parentless_leg(TrackerState& state, Leg& leg, const SipEvent& event, const InviteKeys& keys) {
  await_late_parent(state, leg, keys);
  LegIndex& index = state.legs.get_link_index();
  index.add_key(leg, kParentlessKey);
  // A host that originates a call gives its further legs the same value.
  for (const LinkKey& key : keys.parent_keys) {
    if (key.is_unique) index.add_key(leg, key.key);
  }
  report_parentless_leg(state, leg, event.hop);
}

// No sniffer may find the parent, as after its removal or a long partition.
void publish_named_parents(TrackerState& state, const Leg& leg, const InviteKeys& keys) {
  for (const LinkKey& key : keys.parent_keys) {
    if (key.call_id_hash != 0 && key.call_id_hash != leg.id.call_id_hash && !key.is_placeholder)
      publish_internal_link(state, leg.id, {key.call_id_hash}, kNamedParentEvidence);
  }
}

void link_new_leg(TrackerState& state, Leg& leg, const SipEvent& event, const InviteKeys& keys) {
  // The call that it continues decides the admission, also if only another node knows that call.
  leg.is_refusable &= keys.replaced_dialog.empty();
  leg.is_recording_session = keys.is_recording_session;
  for (const LinkKey& key : keys.parent_keys) {
    if (key.rule == kParentHeader || key.rule == kFromTag || is_header_value(key.rule))
      state.link_history.add_use(key.key,
                                 {leg.id, state.now, state.make_key(get_number_suffix(leg.from_number))});
  }
  if (event.hop.is_sent_locally()) {
    link_sent_leg(state, leg, event, keys);
    report_skipped_offer(state, leg);
  }
  link_retry(state, leg, event);
  const Timestamp send_time = event.hop.send_time.get_nominal_time();
  if (Leg* replaced = find_named_dialog(state, keys.replaced_dialog, send_time)) {
    leg.replaced_party = get_replaced_party(state, *replaced, hash_dialog(state, keys.replaced_dialog));
    // A later hop can report the link before this node reads the INVITE, and then fail to publish it.
    if (leg.parents.empty() && leg.ancestry.depth > 0 && leg.ancestry.root == replaced->ancestry.root)
      publish_link(state, leg, *replaced, pb::LinkRecord::PARENT, kReplacesEvidence);
    link_legs(state, leg, *replaced, kReplacesEvidence);
    relate_legs(state, leg, *replaced, kReplacesEvidence);
  } else if (!keys.replaced_dialog.empty()) {
    report_unknown_dialog(state, leg);
    if (leg.ancestry.depth == 0) announce_replacing_leg(state, leg, keys.replaced_dialog, send_time);
  }
  if (event.hop.is_sent_locally() && leg.parents.empty()) add_parentless_leg(state, leg, event, keys);
  if (keys.replaced_dialog.empty()) link_returned_leg(state, leg, event, keys);
  if (leg.ancestry.depth == 0 && leg.admission != Admission::kShed && !event.hop.source.is_other_node())
    publish_named_parents(state, leg, keys);
  if (const Leg* joined = find_named_dialog(state, keys.related_dialog))
    relate_legs(state, leg, *joined, "conference");
  for (const Leg* referrer : state.legs.get_link_index().find_legs(
           make_transfer_key(state, event.hop.source.host, event.message.to))) {
    relate_legs(state, leg, *referrer, kTransferEvidence);
  }
}

std::string decode_percent_escapes(std::string_view input) {
  std::string result;
  for (size_t index = 0; index < input.size(); ++index) {
    uint8_t byte = input[index];
    if (byte == '%' && index + 2 < input.size()) {
      std::from_chars(&input[index + 1], &input[index + 2] + 1, byte, 16);
      index += 2;
    }
    result.push_back(static_cast<char>(byte));
  }
  return result;
}

void link_by_refer(TrackerState& state, Leg& leg, const SipEvent& event) {
  std::string_view headers = event.message.headers;
  while (const std::optional<SipHeader> header = take_sip_header(headers)) {
    if (!header->has_name("refer-to", 'r')) continue;
    state.legs.get_link_index().add_key(leg,
                                        make_transfer_key(state, event.hop.destination.host, header->value));
    // A transferee can replace the dialog of a REFER that names no other.
    std::vector<LegId> replaced_ids = {leg.id};
    std::string_view uri_headers = get_sip_uri(header->value);
    for (text::take_until(uri_headers, '?'); !uri_headers.empty();) {
      std::string_view value = text::take_until(uri_headers, '&');
      if (!text::equals_ignoring_case(text::take_until(value, '='), "replaces")) continue;
      const DialogHashes named = hash_dialog(state, decode_percent_escapes(value));
      if (const Leg* other = find_named_dialog(state, named, kMaxTimestamp))
        relate_legs(state, leg, *other, kTransferEvidence);
      replaced_ids = {named.from_id, named.to_id};
    }
    if (leg.admission == Admission::kShed) return;
    for (const LegId& id : replaced_ids) publish_internal_link(state, id, leg.id, kReferEvidence);
    return;
  }
}

// Another controller can get an address that the relay has freed without a command from this node.
void revoke_received_addresses(TrackerState& state, const Leg& leg, const SipEvent& event) {
  for (const SdpMedia& media : event.description.media) {
    const uint64_t key = make_relay_key(state, media.rtp);
    for (Leg* other : state.legs.get_link_index().find_legs(key)) {
      if (other->has_sip && other->ancestry.root != leg.ancestry.root)
        state.legs.get_link_index().remove_key(*other, key);
    }
  }
}

// `leg` has an address of `session`, which an earlier attempt has adopted. A late HEP copy may yet show that
// the session's Call-ID is that of the parent of both.
void await_session_invite(TrackerState& state, Leg& leg, const Leg& session, bool is_current) {
  const Leg* first = session.parents.empty() ? nullptr : state.legs.find_leg(session.parents[0]);
  if (!first || first == &leg || !leg.parents.empty() || !holds_relay_addresses(state, session)) return;
  if (!is_current && !has_same_caller_or_callee(*first, leg)) return;
  const LinkKey key{
      .rule = kParentHeader, .key = state.make_key(kCallId, session.call_id), .is_from_relay = true};
  if (!state.legs.get_link_index().has_key(leg, make_orphan_key(key.key)))
    await_late_parent(state, leg, {.parent_keys = {key}});
}

// The index takes the offer of a failover for another session, unless that has a link of its own.
void link_session(TrackerState& state, Leg& session, Leg& leg) {
  if (session.parents.empty()) return link_legs(state, session, leg, get_rule_name(kRelaySession));
  if (session.ancestry.root == leg.ancestry.root && leg.start == state.now &&
      session.session_start > session.ancestry.link_time)
    publish_link(state, session, leg, pb::LinkRecord::PARENT, get_rule_name(kRelaySession));
}

// Adopts a control session that does not use the Call-ID, such as one of MGCP.
void link_control_sessions(TrackerState& state, Leg& leg, const SipEvent& event) {
  // The addresses in a late copy are from the leg's own session, and another call may have them by now.
  if (event.hop.is_hep_copy && leg.relay_sdp_time != 0) return;
  for (const SdpMedia& media : event.description.media) {
    const uint64_t key = make_relay_key(state, media.rtp);
    if (state.legs.get_link_index().has_key(leg, key)) continue;
    for (Leg* session : state.legs.get_link_index().find_legs(key)) {
      const bool is_current = holds_relay_addresses(state, *session) &&
                              session->last_signaling_time + kRelayReplyWindow > leg.start;
      if (!session->has_sip && is_current) link_session(state, *session, leg);
      if (!session->has_sip && event.message.is_initial_invite())
        await_session_invite(state, leg, *session, is_current);
    }
  }
}

// True if `binding` has both addresses, and `leg` has its port either from a session or from a peer's SIP.
bool is_unreported_answer(const Leg& leg, const Binding& binding) {
  if (leg.has_sip || binding.is_tcp || binding.local.port == 0 || binding.peer.port == 0) return false;
  if (!binding.sender.empty()) return leg.start == 0;
  return !leg.has_outside_controller && std::ranges::none_of(leg.local_bindings, [&](const Binding& other) {
    return !other.sender.empty() && other.local == binding.local;
  });
}

uint64_t make_answer_key(const TrackerState& state, const Binding& binding, bool is_session) {
  return state.make_key(is_session, binding.peer_role, binding.local, binding.peer);
}

// Returns the only leg of the other kind that has an open binding like `binding` of `leg`, or null.
Leg* find_leg_with_answer(TrackerState& state, const Leg& leg, const Binding& binding) {
  const bool is_session = binding.sender.empty();
  std::vector<Leg*> others =
      state.legs.get_link_index().find_legs(make_answer_key(state, binding, !is_session));
  std::erase_if(others, [&](const Leg* other) {
    return std::ranges::none_of(other->local_bindings, [&](const Binding& answer) {
      return answer.local == binding.local && answer.peer == binding.peer &&
             answer.sender.empty() != is_session &&
             std::abs(answer.range.start - binding.range.start) < kOrderingMargin &&
             is_unreported_answer(*other, answer);
    });
  });
  return others.size() == 1 && others[0]->id.call_id_hash != leg.id.call_id_hash ? others[0] : nullptr;
}

void retry_child_links(TrackerState& state, const Leg& parent);

void retry_link(TrackerState& state, Leg& leg) {
  link_ended_partners(state, leg);
  if (Leg* parent = leg.parents.empty() ? resolve_parent(state, leg) : nullptr) {
    link_to_parent(state, leg, *parent, leg.parent_candidates.key);
    withdraw_candidate_gaps(state, leg);
    retry_child_links(state, *parent);
  }
  if (leg.parents.empty()) return discard_outlived_candidates(state, leg);
  withdraw_candidate_gaps(state, leg);
  if (state.legs.get_link_index().has_key(leg, kParentlessKey))
    state.legs.get_link_index().remove_key(leg, kParentlessKey);
}

void retry_child_links(TrackerState& state, const Leg& parent) {
  for (const LegId& id : parent.unproved_children) {
    if (Leg* child = state.legs.find_leg(id)) retry_link(state, *child);
  }
}

}  // namespace

void link_legs(TrackerState& state, Leg& child, Leg& parent, std::string_view evidence) {
  if (child.ancestry.depth > 0 || !child.parents.empty() || parent.ancestry.root == child.id) return;
  inherit_identity(state, child, parent);
  const size_t first_index = state.output.records.size();
  publish_link(state, child, parent, pb::LinkRecord::PARENT, evidence);
  // The next call with the LegId can prove to have begun at any time after the parent's last HEP copy.
  if (!parent.is_started_by_copy) return;
  for (pb::Record& record : std::span(state.output.records).subspan(first_index))
    record.set_time(std::min(record.time(), std::max(parent.last_signaling_time, child.start)));
}

void link_to_parent(TrackerState& state, Leg& leg, Leg& parent, const LinkKey& key) {
  link_legs(state, leg, parent, get_rule_name(key.is_from_relay ? kRelaySession : key.rule));
  if (!std::exchange(parent.is_transit, true)) state.mark_changed(parent);
  for (Leg* linked : {&leg, &parent}) withdraw_disproved_gaps(state, *linked);
}

void link_by_invite(TrackerState& state, Leg& leg, const SipEvent& event) {
  const bool is_received_locally = event.hop.is_received_locally();
  const bool is_first = std::ranges::none_of(leg.get_attempts(), &Attempt::has_request);
  if (!is_first && !is_received_locally) return;
  const InviteKeys keys = extract_invite_keys(state, event);
  for (const uint64_t key : keys.own_keys) state.legs.get_link_index().prefetch_key(key);
  if (is_first) link_new_leg(state, leg, event, keys);
  leg.sdp_origin_hash = state.make_key(event.description.origin);
  if (!is_received_locally)
    return state.legs.get_link_index().add_key(leg, state.make_key(kCallId, event.message.call_id));
  if (!event.hop.is_sent_locally()) revoke_received_addresses(state, leg, event);
  leg.link_keys.reserve(std::bit_ceil(keys.own_keys.size() + 3));
  for (const uint64_t key : keys.own_keys) state.legs.get_link_index().add_key(leg, key);
  add_possible_parent(state, leg, event.hop);
}

void add_answer_binding(TrackerState& state, Leg& leg, const Binding& binding) {
  const bool is_reported_session =
      binding.sender.empty() &&
      !std::ranges::all_of(leg.local_bindings, &std::string::empty, &Binding::sender);
  if (is_reported_session || !is_unreported_answer(leg, binding)) return;
  state.legs.get_link_index().add_key(leg, make_answer_key(state, binding, binding.sender.empty()));
  if (find_leg_with_answer(state, leg, binding))
    state.legs.schedule_timer(leg, state.now + kForwardingWindow);
}

// If a B2BUA's sniffer is down, its relay still has the session of one leg, and the next hop reports the same
// answer for the other. Two calls that follow each other on the ports look alike, until the end of the first
// or the SIP of the second is reported.
void link_by_bindings(TrackerState& state, Leg& leg) {
  for (const Binding& binding : leg.local_bindings) {
    if (!is_unreported_answer(leg, binding) ||
        !state.legs.get_link_index().has_key(leg, make_answer_key(state, binding, binding.sender.empty())))
      continue;
    Leg* other = find_leg_with_answer(state, leg, binding);
    if (!other) continue;
    if (const Timestamp due_time = binding.range.start + kForwardingWindow; state.now < due_time)
      return state.legs.schedule_timer(leg, due_time);
    const bool is_child = binding.sender.empty() == (binding.peer_role == DialogRole::kCaller);
    link_legs(state, is_child ? leg : *other, is_child ? *other : leg, get_rule_name(kRelaySession));
  }
}

void link_replacing_leg(TrackerState& state, NodeId sender, const pb::SignalingItem& item) {
  const DialogHashes dialog = read_dialog_hashes(state, item);
  Leg* replaced = find_named_dialog(state, dialog, item.replacement_time() - kOrderingMargin);
  const LegId id = from_proto(item.replacing_leg());
  // A later call can have the LegId of the dialog.
  if (!replaced || replaced->call_start > item.time() || replaced->id == id) return;
  Leg* leg = state.open_leg(id);
  if (!leg || leg->has_sip) return;
  leg->last_signaling_time = state.now;
  apply_peer_identity(state, *leg, sender, item);
  link_legs(state, *leg, *replaced, kReplacesEvidence);
  pb::SignalingItem reply = make_peer_item(state, *leg);
  reply.set_replaced_party(get_replaced_party(state, *replaced, dialog));
  send_peer_item(state, sender, reply);
  commit_leg(state, *leg);
}

void retry_links(TrackerState& state, Leg& leg) {
  retry_link(state, leg);
  retry_child_links(state, leg);
}

void link_by_dialog(TrackerState& state, Leg& leg, const SipEvent& event) {
  if (!leg.is_active()) return;
  if (event.hop.is_hep_copy && event.hop.is_received_locally() && event.message.is_initial_invite())
    link_earlier_children(state, leg, event);
  if (event.message.is_request() && event.message.method == SipMethod::kRefer)
    link_by_refer(state, leg, event);
  if (event.description.media.empty()) return;
  if (event.hop.is_sent_locally()) link_control_sessions(state, leg, event);
  if (!event.message.is_request() && event.hop.is_received_locally() && awaits_answer_of_caller(leg))
    state.legs.get_link_index().add_key(leg, make_offer_key(state, event.description));
  link_direct_media(state, leg, event);
}

void add_relay_addresses(TrackerState& state, Leg& leg, const std::vector<SdpMedia>& media) {
  for (const SdpMedia& section : media) {
    if (section.rtp.port == 0 || section.rtp.address.is_unspecified()) continue;
    const uint64_t key = make_relay_key(state, section.rtp);
    leg.relay_allocation_time = state.now;
    // The relay has taken the address from any earlier session.
    for (Leg* previous : state.legs.get_link_index().find_legs(key))
      state.legs.get_link_index().remove_key(*previous, key);
    state.legs.get_link_index().add_key(leg, key);
    std::erase_if(leg.relay_address_keys, [&](uint64_t other) {
      return other == key || !state.legs.get_link_index().has_key(leg, other);
    });
    leg.relay_address_keys.push_back(key);
  }
}

void release_relay_addresses(TrackerState& state, Leg& leg) {
  leg.relay_allocation_time = 0;
  for (const uint64_t key : std::exchange(leg.relay_address_keys, {})) {
    if (state.legs.get_link_index().has_key(leg, key)) state.legs.get_link_index().remove_key(leg, key);
  }
}

}  // namespace callcap::signaling
