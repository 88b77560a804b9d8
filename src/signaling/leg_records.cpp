#include "signaling/leg_records.h"

#include <fmt/core.h>

#include "records/conversions.h"
#include "records/gap_reason.h"
#include "records/links.h"
#include "records/receipts.h"
#include "signaling/encrypted_dialog.h"
#include "signaling/leg_history.h"
#include "signaling/link_gaps.h"
#include "signaling/missing_copies.h"
#include "signaling/questions.h"

namespace callcap::signaling {
namespace {

const char* get_end_reason_name(EndReason reason) {
  static constexpr const char* kNames[] = {"bye", "cancelled", "rejected", "no_response", "relay_delete"};
  return kNames[static_cast<size_t>(reason)];
}

bool is_relay_node(const Leg& leg) {
  return leg.is_relayed_locally && (!leg.has_sip || (leg.is_transit && !leg.is_originated));
}

bool is_unacknowledged_fork(const Leg& leg, const Attempt& attempt) {
  const auto is_acknowledged_sibling = [&](const Attempt& other) {
    const auto dialog = std::ranges::find(leg.get_dialogs(), other.answer_tag_hash, &Dialog::tag_hash);
    return other.source_host == attempt.source_host && dialog != leg.get_dialogs().end() &&
           dialog->is_acknowledged;
  };
  return attempt.answer_tag_hash != 0 && !is_acknowledged_sibling(attempt) &&
         std::ranges::any_of(leg.get_attempts(), is_acknowledged_sibling);
}

void write_state(const TrackerState& state, const Leg& leg, pb::LegRecord& record) {
  record.set_call_id(escape_invalid_utf8(leg.call_id));
  record.set_from_tag(escape_invalid_utf8(leg.from_tag));
  record.set_from_number(escape_invalid_utf8(leg.from_number));
  record.set_to_number(escape_invalid_utf8(leg.to_number));
  record.set_start(leg.start);
  record.set_start_delay_milliseconds(leg.start_delay / kMillisecond);
  record.set_answered_at(leg.get_answer_time());
  record.set_end(leg.get_end());
  if (leg.get_end() != 0) record.set_end_reason(get_end_reason_name(leg.get_end_reason()));
  if (leg.get_end() != 0 || leg.get_answer_time() != 0) record.set_final_status(leg.get_final_status());
  set_encrypted_outcome(leg, record);
  record.set_has_open_side(leg.has_open_side());
  record.set_is_on_hold(leg.is_silence_expected());
  record.set_has_srtp_keys(leg.has_srtp_keys);
  record.set_is_recording_session(leg.is_recording_session);
  record.set_replaced_party(static_cast<pb::StreamRecord::Party>(leg.replaced_party));
  record.set_subscription_end(leg.subscription_end);
  record.set_last_sdp_time(leg.last_sdp_time);
  for (const std::string& number : leg.other_from_numbers)
    record.add_other_from_numbers(escape_invalid_utf8(number));
  for (const std::string& number : leg.other_to_numbers)
    record.add_other_to_numbers(escape_invalid_utf8(number));
  for (const std::string& user_agent : leg.user_agents)
    record.add_user_agents(escape_invalid_utf8(user_agent));
  for (const std::string& header : leg.indexed_headers)
    record.add_indexed_headers(escape_invalid_utf8(header));
  record.set_is_unacknowledged(leg.get_acknowledgement() == Acknowledgement::kTimedOut);
  record.set_has_missed_invite(leg.has_missed_invite);
  record.set_is_transit(leg.is_transit);
  record.set_is_start_missed(leg.is_start_missed);
  publish_identifiers(state, leg, record);
  record.set_is_originated(leg.is_originated);
  set_link_doubts(state, leg, record);
  record.set_is_from_relay(is_relay_node(leg));
  record.set_conversation_end(leg.get_conversation_end());
  for (const Attempt& attempt : leg.get_attempts()) {
    pb::Attempt& entry = *record.add_attempts();
    entry.set_source(encode_endpoint(attempt.source));
    entry.set_destination(encode_endpoint(attempt.destination));
    entry.set_start(attempt.start);
    entry.set_end(attempt.end);
    if (attempt.alerting_time != 0)
      entry.set_alerting_delay(std::max<Duration>(1, attempt.alerting_time - attempt.start));
    if (attempt.status >= 200) entry.set_final_status(attempt.status);
    if (leg.get_end() == 0 || leg.has_open_side() || attempt.bye_time < leg.get_end())
      entry.set_bye_time(attempt.bye_time);
    if (is_unacknowledged_fork(leg, attempt)) record.add_unacknowledged_forks(entry.destination());
  }
  for (const TimeRange& hold : leg.get_holds()) *record.add_holds() = to_proto(hold);
  for (const auto& [time, is_direct] : leg.media_changes.get_changes()) {
    pb::LegRecord::MediaChange& change = *record.add_media_changes();
    change.set_time(time);
    change.set_is_direct(is_direct);
  }
  record.set_has_direct_media(leg.has_direct_media);
  record.set_has_direct_candidates(leg.has_direct_candidates);
  for (const NodeId node : leg.media_nodes) record.add_media_nodes(state.node_names[node]);
}

pb::ShedRecord& add_shed_record(TrackerState& state, const Leg& leg, Timestamp time) {
  pb::Record& record = state.add_record(leg.id, time);
  record.set_node(state.node_names[leg.refusing_node]);
  pb::ShedRecord& shed = *record.mutable_shed();
  shed.set_call_id(escape_invalid_utf8(leg.call_id));
  shed.set_reason(leg.refusal_reason);
  return shed;
}

void publish_refusal(TrackerState& state, const Leg& leg, Timestamp time) {
  // The index takes the time of a refusal for the start of its leg, however late a peer delivered it.
  if (leg.id == leg.ancestry.root) time = std::min(time, leg.call_start + kTransactionTimeout);
  pb::ShedRecord& shed = add_shed_record(state, leg, time);
  shed.set_from_number(escape_invalid_utf8(leg.from_number));
  shed.set_to_number(escape_invalid_utf8(leg.to_number));
  if (!leg.has_sip || leg.is_start_missed) return;
  shed.set_invite_node(state.node_names[kThisNode]);
  shed.set_invite_time(leg.start);
}

void publish_expectations(TrackerState& state, Leg& leg) {
  for (Expectation& expectation : leg.expectations) {
    const Timestamp time = std::exchange(expectation.unpublished_time, 0);
    if (time == 0 || leg.admission == Admission::kShed) continue;
    // The time of a record selects the use of its LegId, and a move can follow the end of this one.
    pb::Record& record =
        state.add_record(leg.id, expectation.sees_sip ? std::min(time, leg.last_signaling_time) : time);
    if (expectation.node == kThisNode) {
      set_receipt(record, expectation.binding_key);
      continue;
    }
    pb::ExpectationRecord& fact = *record.mutable_expectation();
    fact.set_expected_node(state.node_names[expectation.node]);
    fact.mutable_range()->set_start(time);
    fact.set_binding_key(expectation.binding_key);
    for (const NodeId node : expectation.alternatives) fact.add_alternative_nodes(state.node_names[node]);
    fact.set_sees_sip(expectation.sees_sip);
    if (!expectation.sees_sip || leg.has_sip) continue;
    fact.set_call_id(escape_invalid_utf8(leg.call_id));
    fact.set_is_from_relay(is_relay_node(leg));
    fact.set_first_tag_hash(leg.first_tag_hash);
    fact.set_starts_session(expectation.start == leg.start && leg.is_started_by_offer);
    fact.set_is_instance(fact.starts_session());
    fact.set_lacks_offer(leg.is_start_missed && state.signaling_loss_end + kEndedLegTimeout < leg.start);
    if (leg.is_start_missed && !fact.lacks_offer()) fact.set_lacks_offer_since(state.signaling_loss_end);
  }
}

pb::GapRecord& add_gap_record(TrackerState& state, const Leg& leg, const TimeRange& range,
                              std::string_view reason, std::string_view message) {
  pb::GapRecord& gap = *state.add_record(leg.id, std::max(leg.start, range.start)).mutable_gap();
  *gap.mutable_range() = to_proto(range);
  gap.set_reason(std::string(reason));
  gap.set_message(std::string(message));
  return gap;
}

struct GapDescription {
  GapReason reason;
  const char* message;
  bool affects_all_nodes = false;
};

GapDescription describe_gap(OpenGap::Kind kind) {
  switch (kind) {
    case OpenGap::Kind::kEncryptedIncomingHop:
      return {GapReason::kEncrypted,
              "the SIP from the caller's side uses TLS or compression and has no HEP copy"};
    case OpenGap::Kind::kEncryptedOutgoingHop:
      return {GapReason::kEncrypted,
              "the SIP to the callee's side uses TLS or compression and has no HEP copy"};
    case OpenGap::Kind::kEncryptedAttempt:
      return {GapReason::kEncrypted, "an attempt to reach the callee uses TLS and has no HEP copy"};
    case OpenGap::Kind::kEncryptedSession:
      return {GapReason::kEncrypted, "the SIP of the relay session is in neither plain text nor a HEP copy"};
    case OpenGap::Kind::kMissingCopy:
      return {GapReason::kEncrypted, "some SIP messages of a TLS hop have no HEP copy"};
    case OpenGap::Kind::kMissingMessage:
      return {GapReason::kIncompleteMessage,
              "a SIP message that others imply was not captured, which may hide media", true};
    case OpenGap::Kind::kUnannouncedPort:
      return {GapReason::kAmbiguous,
              "the caller's NAT exchanged media with a port that is in no captured SDP"};
    case OpenGap::Kind::kLateCopy:
      return {GapReason::kLateCopy,
              "a HEP copy is late or its sender's clock is wrong, which may hide media or a leg", true};
    case OpenGap::Kind::kGatewayControl:
      return {GapReason::kUndecodedTraffic, "H.248 messages during the setup may control this call", true};
    case OpenGap::Kind::kLimitExceeded:
      return {GapReason::kLimitExceeded, "the leg has too many attempts, dialogs or media addresses", true};
    case OpenGap::Kind::kExpiredTransaction:
      return {GapReason::kLimitExceeded, "too many control commands await a reply"};
    case OpenGap::Kind::kUnreadableSdp:
      return {GapReason::kUnreadableSdp,
              "an SDP body is truncated, compressed, one of several or has no IP address, "
              "which may hide media",
              true};
    case OpenGap::Kind::kUnknownAddress:
      return {GapReason::kUnknownAddress,
              "a node announces a media address that no node owns: set its advertised-address or interface "
              "option",
              true};
    case OpenGap::Kind::kReleasedAddress:
      return {GapReason::kUnknownAddress, "a media address left its node, and no running sniffer reports it",
              true};
    case OpenGap::Kind::kMulticast:
      return {GapReason::kUnknownAddress,
              "the media address is a multicast group, which any node and call may use", true};
    case OpenGap::Kind::kUnsupportedTransport:
      return {GapReason::kUnsupportedTransport,
              "a media section uses TLS, SCTP, or a protocol over TCP other than RTP, MRCPv2 and MSRP"};
    case OpenGap::Kind::kTurn:
      return {GapReason::kUndecodedTraffic, "media of the call may be between a TURN client and its server"};
    case OpenGap::Kind::kUnlinkedChild:
      return {GapReason::kAmbiguous,
              "a leg is not linked, and this call is one of many that can be its parent: have the B2BUA send "
              "X-CID, or name a unique header in the option link-header",
              true};
    case OpenGap::Kind::kChildShed:
      return {GapReason::kShed, "a leg that joined the established call was shed", true};
  }
  __builtin_unreachable();
}

// True if the hop that seemed to be encrypted has appeared in plain text.
bool is_disproved(const TrackerState& state, const Leg& leg, OpenGap::Kind kind) {
  if (kind == OpenGap::Kind::kMissingCopy) return !lacks_copies(leg);
  if (kind == OpenGap::Kind::kMissingMessage) return !leg.lacks_messages();
  if (kind == OpenGap::Kind::kEncryptedSession)
    return leg.has_sip || !leg.parents.empty() || !leg.children.empty();
  const auto has_child = [&](const auto& predicate) {
    return std::ranges::any_of(leg.children,
                               [&](const LegId& id) { return predicate(state.legs.find_leg(id)); });
  };
  // A relay session was adopted before its own SIP appeared.
  const auto is_incoming_leg = [](const Leg* child) {
    return child && std::ranges::count(child->get_attempts(), kThisNode, &Attempt::destination_host) != 0;
  };
  const auto is_outgoing_leg = [](const Leg* child) {
    return !child || child->has_sip || child->relay_sdp_time == 0;
  };
  if (kind == OpenGap::Kind::kUnlinkedChild)
    return has_child([](const Leg* child) { return !child || child->has_sip; });
  if (kind == OpenGap::Kind::kEncryptedIncomingHop)
    return std::ranges::count(leg.get_attempts(), kThisNode, &Attempt::destination_host) != 0 ||
           !leg.parents.empty() || has_child(is_incoming_leg);
  // After a failed attempt in plain text, the one that is answered may use TLS.
  const auto explains_outcome = [&](const Attempt& attempt) {
    return attempt.source_host == kThisNode && (leg.get_answer_time() == 0 || attempt.status / 100 == 2);
  };
  return kind == OpenGap::Kind::kEncryptedOutgoingHop &&
         (std::ranges::any_of(leg.get_attempts(), explains_outcome) || has_child(is_outgoing_leg));
}

void publish_open_gap(TrackerState& state, const Leg& leg, OpenGap& gap) {
  if (is_disproved(state, leg, gap.kind)) return;
  if (gap.can_be_disproved() && gap.key == 0)
    gap.key = state.make_key(state.options.node, leg.id, gap.kind, state.now);
  // The copies that would disprove the gap can stall for any time.
  const bool awaits_copies = gap.can_be_disproved() && !state.hep_coverage.empty();
  const Duration tail = has_unknown_end(leg) || awaits_copies ? kAnsweredLegTimeout : kTransactionTimeout;
  const Timestamp end = leg.has_sip || !awaits_copies ? leg.get_end() : leg.encrypted_dialog.delete_time;
  const TimeRange range = {gap.start, end == 0 ? state.now : end + tail};
  const GapDescription description = describe_gap(gap.kind);
  pb::GapRecord& record =
      add_gap_record(state, leg, range, get_gap_reason_name(description.reason), description.message);
  record.set_affects_all_nodes(description.affects_all_nodes);
  record.set_key(gap.key);
  record.set_is_open(leg.get_end() == 0);
  state.output.records.back().set_node(state.node_names[gap.node]);
}

}  // namespace

std::string serialize_leg_state(const TrackerState& state, const Leg& leg) {
  pb::LegRecord record;
  write_state(state, leg, record);
  return record.SerializeAsString();
}

void publish_leg(TrackerState& state, Leg& leg) {
  if (leg.unpublished_change_time != 0) update_encrypted_dialog(state, leg);
  leg.publication_deadline = 0;
  publish_expectations(state, leg);
  const Timestamp time = std::exchange(leg.unpublished_change_time, 0);
  if (time == 0) return;
  if (leg.admission == Admission::kShed) {
    // A refusal is sent before it is logged, so its node can restart without it, and admit the call.
    if (leg.has_sip || leg.refusing_node == kThisNode || !leg.parents.empty() || !leg.children.empty())
      publish_refusal(state, leg, std::max(time, leg.call_start));
    return;
  }
  if (leg.has_sip || leg.encrypted_dialog.is_outcome_unknown ||
      (leg.has_outside_controller && leg.parents.empty()))
    write_state(state, leg, *state.add_record(leg.id, time).mutable_leg_state());
  withdraw_disproved_gaps(state, leg);
  for (OpenGap& gap : leg.gaps) publish_open_gap(state, leg, gap);
}

void publish_earlier_refusal(TrackerState& state, const Leg& leg, Timestamp start, Timestamp invite_time) {
  pb::ShedRecord& shed = add_shed_record(state, leg, start);
  shed.set_invite_time(invite_time);
  if (invite_time != 0) shed.set_invite_node(state.options.node);
}

void publish_link(TrackerState& state, const Leg& leg, const Leg& other, pb::LinkRecord::Relation relation,
                  std::string_view evidence) {
  // The legs of a shed call are one call too. A leg that is shed alone stays out of its parent's call.
  const bool is_shed = leg.admission == Admission::kShed;
  if (is_shed != (other.admission == Admission::kShed) || (is_shed && relation != pb::LinkRecord::PARENT))
    return;
  const auto add_link = [&](const Leg& row, const Leg& target, pb::LinkRecord::Relation target_relation) {
    pb::LinkRecord& link = *state.add_record(row.id, state.now).mutable_link();
    link.set_relation(target_relation);
    *link.mutable_other() = to_proto(target.id);
    link.set_other_call_id(escape_invalid_utf8(target.call_id));
    link.set_evidence(std::string(evidence));
  };
  add_link(leg, other, relation);
  add_link(other, leg, relation == pb::LinkRecord::PARENT ? pb::LinkRecord::CHILD : relation);
}

void publish_reversed_id(TrackerState& state, const Leg& leg, const LegId& reversed_id) {
  publish_internal_link(state, leg.id, reversed_id, kReversedTagsEvidence);
  publish_internal_link(state, reversed_id, leg.id, kReversedTagsEvidence);
}

pb::LinkRecord& publish_internal_link(TrackerState& state, const LegId& row, const LegId& other,
                                      const char* evidence) {
  pb::LinkRecord& link = *state.add_record(row, state.now).mutable_link();
  link.set_relation(pb::LinkRecord::RELATED);
  *link.mutable_other() = to_proto(other);
  link.set_evidence(evidence);
  return link;
}

void publish_gap(TrackerState& state, const Leg& leg, const TimeRange& range, std::string_view reason,
                 std::string_view message, std::optional<LegId> holder) {
  if (leg.admission == Admission::kShed) return;
  pb::GapRecord& gap = add_gap_record(state, leg, range, reason, message);
  if (holder) *gap.mutable_holder() = to_proto(*holder);
}

void withdraw_gap(TrackerState& state, const LegId& leg, Timestamp time, uint64_t key) {
  pb::GapRecord& gap = *state.add_record(leg, time).mutable_gap();
  gap.set_key(key);
  gap.set_is_resolved(true);
}

bool has_open_gap(const TrackerState& state, const Leg& leg, OpenGap::Kind kind) {
  return std::ranges::count(leg.gaps, kind, &OpenGap::kind) != 0 && !is_disproved(state, leg, kind);
}

void withdraw_disproved_gaps(TrackerState& state, Leg& leg) {
  for (OpenGap& gap : leg.gaps) {
    if (gap.key == 0 || !is_disproved(state, leg, gap.kind)) continue;
    withdraw_gap(state, leg.id, leg.start, std::exchange(gap.key, 0));
    if (leg.encrypted_dialog.is_outcome_unknown && leg.has_sip) state.mark_changed(leg);
  }
}

void publish_turn_event(TrackerState& state, const Leg& leg, const std::string& node, const Endpoint& local,
                        const Endpoint& relayed) {
  if (leg.admission == Admission::kShed) return;
  pb::Record& record = state.add_record(leg.id, leg.start);
  record.set_node(node);
  pb::EventRecord& event = *record.mutable_event();
  event.set_kind(get_gap_reason_name(GapReason::kUndecodedTraffic));
  *event.mutable_range() = to_proto(TimeRange{leg.start - leg.start_delay, leg.start + 1});
  event.set_source(encode_endpoint(local));
  event.set_destination(encode_endpoint(relayed));
}

void publish_event(TrackerState& state, const Leg& leg, const Hop& hop, std::string_view kind,
                   std::string_view message) {
  if (leg.admission == Admission::kShed) return;
  pb::EventRecord& event = *state.add_record(leg.id, state.now).mutable_event();
  event.set_kind(std::string(kind));
  event.set_message(escape_invalid_utf8(message.substr(0, kMaxNameSize)));
  *event.mutable_range() = to_proto(TimeRange{state.now, state.now + 1});
  event.set_source(encode_endpoint(hop.source.endpoint));
  event.set_destination(encode_endpoint(hop.destination.endpoint));
}

}  // namespace callcap::signaling
