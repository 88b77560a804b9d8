#include "signaling/leg_history.h"

#include "records/timeouts.h"
#include "signaling/dialogs.h"
#include "signaling/sip_address_moves.h"

namespace callcap::signaling {
namespace {

using enum SipMethod;

// Returns an element of LegRecord.transaction_keys, or 0 if the method of `message` has none.
uint64_t get_transaction_key(const TrackerState& state, const SipMessage& message, const Hop& hop) {
  if (message.method != kInvite && message.method != kAck && message.method != kCancel &&
      message.method != kBye)
    return 0;
  const Endpoint& client = (message.is_request() ? hop.source : hop.destination).endpoint;
  const Endpoint& server = (message.is_request() ? hop.destination : hop.source).endpoint;
  // An ACK has the CSeq of its INVITE, and some user agents repeat that of a re-INVITE. Each dialog of a
  // forked call has its own sequence numbers.
  uint64_t sequence_hash = 0;
  if (message.method == kBye) {
    sequence_hash =
        state.make_key(client.address, server, message.sequence_number, message.to_tag, message.from_tag);
  } else if (message.method == kInvite && (message.is_initial_invite() || !message.is_request())) {
    sequence_hash = state.make_key(client.address, server, message.sequence_number, false);
  }
  return make_transaction_key(sequence_hash, dialog::get_branch_key(state.options.hash_key, message));
}

// Beyond the limit, the values of the setup and the latest values remain.
void add_identifier(auto& values, auto value) {
  if (value == 0 || std::ranges::count(values, value) != 0) return;
  if (values.size() == kMaxIdentifierCount) values.erase(values.begin() + kMaxIdentifierCount / 2);
  values.push_back(value);
}

Instance make_instance(const TrackerState& state, const Leg& leg) {
  const bool is_in_dialog =
      leg.first_tag_hash != 0 || (leg.get_end_reason() == EndReason::kBye && leg.get_attempts().empty());
  const bool is_end_unknown = leg.is_start_missed && leg.get_end_reason() == EndReason::kNoResponse;
  Instance instance{
      .from_number = leg.from_number,
      .to_number = leg.to_number,
      .has_invite = !leg.is_start_missed,
      .has_open_side = leg.has_open_side(),
      .start = leg.start,
      .answer_time = leg.get_answer_time() == 0 && is_in_dialog ? leg.start : leg.get_answer_time(),
      .end = is_end_unknown ? 0 : leg.get_end(),
      .subscription_end = leg.subscription_end,
      .last_time = leg.last_signaling_time,
      .tag_hashes = leg.callee_tag_hashes,
      .transaction_keys = leg.transaction_keys};
  for (const Attempt& attempt : leg.get_attempts()) {
    instance.attempts.push_back({attempt.source_host, attempt.destination_host, attempt.start, attempt.end,
                                 attempt.status < 200 ? 0u : attempt.status, attempt.bye_time != 0});
  }
  if (!leg.get_attempts().empty() || leg.get_end_reason() == EndReason::kBye) return instance;
  // The first message stands for the missed INVITE. A retry follows the ACK of a failure at once.
  const FirstMessage& first = leg.first_message;
  if (is_in_dialog) {
    instance.attempts.push_back({first.client_host, first.server_host, leg.start, leg.start, 200});
  } else if (first.is_ack && state.now > leg.start + kForkWindow) {
    instance.answer_time = leg.start;
  }
  return instance;
}

}  // namespace

bool may_belong_to_setup(const SipMessage& message) {
  return message.method == kInvite
             ? !message.is_request()
             : message.method == kCancel || message.method == kPrack || message.method == kAck;
}

Timestamp get_loss_end(const TrackerState& state, const Leg& leg) {
  if (has_address_left(state, leg)) return state.now;
  return std::max({state.signaling_loss_end, state.options.state_start, leg.first_message.loss_end});
}

FirstMessage make_first_message(const TrackerState& state, const Leg& leg, const SipEvent& event) {
  const SipMessage& message = event.message;
  const bool is_from_caller = event.requester == DialogRole::kCaller;
  const Hop hop = message.is_request() ? event.hop : event.hop.get_reverse();
  return {.loss_end = get_loss_end(state, leg),
          .caller_tag_hash =
              static_cast<uint32_t>(state.make_token_key(is_from_caller ? message.from_tag : message.to_tag)),
          .client_host = hop.source.host,
          .server_host = hop.destination.host,
          .sequence_number = message.sequence_number,
          .is_ack = message.method == kAck,
          .is_from_callee = !is_from_caller};
}

void record_callee_tag(Leg& leg, uint64_t tag_hash) {
  add_identifier(leg.callee_tag_hashes, static_cast<uint32_t>(tag_hash));
}

void record_identifiers(TrackerState& state, Leg& leg, const SipEvent& event) {
  const SipMessage& message = event.message;
  record_callee_tag(leg, event.tag_hash);
  const bool may_lack_request =
      leg.is_start_missed ||
      leg.start < std::max(state.signaling_loss_end, state.options.state_start) + kTransactionTimeout;
  if ((!message.is_request() || message.method == kAck) && !may_lack_request) return;
  const uint64_t key = get_transaction_key(state, message, event.hop);
  // The response to a re-INVITE looks like that to an initial INVITE.
  if (std::ranges::count(leg.transaction_keys, static_cast<uint32_t>(key)) == 0)
    add_identifier(leg.transaction_keys, key);
  const bool is_accepted = message.status / 100 == 2 && (message.method == kInvite || message.method == kBye);
  if (leg.is_start_missed && is_accepted && !std::exchange(leg.has_accepted_request, true))
    state.mark_changed(leg);
}

void publish_identifiers(const TrackerState& state, const Leg& leg, pb::LegRecord& record) {
  record.set_is_instance(leg.has_sip);
  record.set_may_include_other_call(leg.may_include_other_call);
  record.set_first_tag_hash(leg.first_tag_hash);
  record.mutable_dialog_tag_hashes()->Assign(leg.callee_tag_hashes.begin(), leg.callee_tag_hashes.end());
  record.mutable_transaction_keys()->Assign(leg.transaction_keys.begin(), leg.transaction_keys.end());
  // A loss can be reported just after the packets that follow it. A later one has not hidden an INVITE.
  const Timestamp loss_end =
      std::max(leg.first_message.loss_end,
               state.signaling_loss_end > leg.start + kSecond ? 0 : state.signaling_loss_end);
  if (leg.is_start_missed || leg.start < loss_end + kInactivityTimeout)
    record.set_signaling_loss_end(loss_end);
  if (!leg.is_start_missed || !leg.has_sip) return;
  record.mutable_first_message()->set_caller_tag_hash(leg.first_message.caller_tag_hash);
  record.set_has_accepted_request(leg.has_accepted_request);
}

ReuseEvidence compare_message(const TrackerState& state, const Leg& leg, const SipMessage& message,
                              const Hop& hop) {
  const bool is_from_caller = message.from_tag.substr(0, kMaxNameSize) == leg.from_tag;
  Instance later{
      .from_number = get_sip_user(is_from_caller ? message.from : message.to).substr(0, kMaxNameSize),
      .to_number = get_sip_user(is_from_caller ? message.to : message.from).substr(0, kMaxNameSize),
      .has_invite = message.is_initial_invite(),
      .may_be_from_b2bua = message.second_via.empty() || is_encrypted_via(message.second_via) ||
                           hop.is_hep_copy || (leg.is_start_missed && leg.get_attempts().empty()),
      .start = state.now,
      .loss_end = get_loss_end(state, leg)};
  if (later.has_invite) {
    later.attempts.push_back({hop.source.host, hop.destination.host, hop.send_time.get_nominal_time()});
  } else if (message.method == kCancel || (message.method == kInvite && !message.is_request())) {
    later.attempts.push_back({.start = state.now});
  }
  if (const std::string_view tag = is_from_caller ? message.to_tag : message.from_tag; !tag.empty())
    later.tag_hashes.push_back(state.make_token_key(tag));
  if (const uint64_t key = get_transaction_key(state, message, hop)) later.transaction_keys.push_back(key);
  Instance earlier = make_instance(state, leg);
  // A stateful hop matches by the top Via, whatever the message has below it.
  if (std::ranges::count(leg.get_attempts(), get_transaction(state, message), &Attempt::transaction) != 0)
    earlier.transaction_keys.insert(earlier.transaction_keys.end(), later.transaction_keys.begin(),
                                    later.transaction_keys.end());
  return collect_reuse_evidence({&earlier, 1}, later);
}

}  // namespace callcap::signaling
