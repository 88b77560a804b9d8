#include "signaling/leg_history.h"

namespace callcap::signaling {
namespace {

using enum SipMethod;

// Returns the Via of the user agent that sent the request, which proxies pass on.
std::string_view find_last_via(const SipMessage& message) {
  std::string_view via = message.top_via;
  std::string_view headers = message.second_via.empty() ? "" : message.headers;
  while (std::optional<SipHeader> header = take_sip_header(headers)) {
    while (header->has_name("via", 'v') && !header->value.empty()) via = take_sip_value(header->value);
  }
  return via;
}

Timestamp get_loss_end(const TrackerState& state) {
  return std::max(state.signaling_loss_end, state.options.state_start);
}

bool has_transaction_key(const SipMessage& message) {
  return message.method == kInvite || message.method == kAck || message.method == kCancel ||
         message.method == kBye;
}

// Beyond the limit, the values of the setup and the latest values remain.
void add_identifier(auto& values, auto value) {
  if (value == 0 || std::ranges::count(values, value) != 0) return;
  if (values.size() == kMaxIdentifierCount) values.erase(values.begin() + kMaxIdentifierCount / 2);
  values.push_back(value);
}

// A leg from the checkpoint of an earlier release has its tags only in its dialogs.
std::set<uint32_t> list_tag_hashes(const Leg& leg) {
  std::set<uint32_t> hashes(leg.callee_tag_hashes.begin(), leg.callee_tag_hashes.end());
  for (const Dialog& dialog : leg.dialogs) hashes.insert(static_cast<uint32_t>(dialog.tag_hash));
  return hashes;
}

void write_first_message(const FirstMessage& message, pb::LegRecord& record) {
  pb::FirstMessage& fact = *record.mutable_first_message();
  fact.set_transaction_key(message.transaction_key);
  fact.set_caller_tag_hash(message.caller_tag_hash);
  fact.set_is_ack(message.is_ack);
  fact.set_is_invite_accepted(message.is_invite_accepted);
}

}  // namespace

uint64_t get_transaction_key(const TrackerState& state, const SipMessage& message, const Hop& hop) {
  if (!has_transaction_key(message)) return 0;
  const Endpoint& client = (message.is_request() ? hop.source : hop.destination).endpoint;
  const Endpoint& server = (message.is_request() ? hop.destination : hop.source).endpoint;
  return make_transaction_key(
      state.make_key(client.address, server, message.sequence_number, message.method == kBye),
      state.make_key(find_sip_parameter(find_last_via(message), "branch"), message.sequence_number));
}

bool may_belong_to_setup(const SipMessage& message) {
  return message.method == kInvite
             ? !message.is_request()
             : message.method == kCancel || message.method == kPrack || message.method == kAck;
}

FirstMessage make_first_message(const TrackerState& state, const SipMessage& message, const Hop& hop,
                                bool is_from_caller) {
  // Some user agents repeat the CSeq of a re-INVITE.
  const bool is_reinvite = message.method == kInvite && message.is_request();
  return {.loss_end = get_loss_end(state),
          .transaction_key = is_reinvite ? 0 : get_transaction_key(state, message, hop),
          .caller_tag_hash =
              static_cast<uint32_t>(state.make_token_key(is_from_caller ? message.from_tag : message.to_tag)),
          .is_ack = message.method == kAck,
          .is_invite_accepted = message.method == kInvite && !message.is_request() && message.status < 300,
          .is_from_callee = !is_from_caller};
}

void record_identifiers(const TrackerState& state, Leg& leg, const SipEvent& event) {
  add_identifier(leg.callee_tag_hashes, static_cast<uint32_t>(event.tag_hash));
  const bool may_lack_request = leg.is_start_missed || leg.start < get_loss_end(state) + kTransactionTimeout;
  if ((event.message.is_request() && event.message.method != kAck) || may_lack_request)
    add_identifier(leg.transaction_keys, get_transaction_key(state, event.message, event.hop));
}

void publish_identifiers(const TrackerState& state, const Leg& leg, pb::LegRecord& record) {
  record.set_first_tag_hash(leg.first_tag_hash);
  for (const uint32_t hash : list_tag_hashes(leg)) record.add_dialog_tag_hashes(hash);
  record.mutable_transaction_keys()->Assign(leg.transaction_keys.begin(), leg.transaction_keys.end());
  record.set_follows_state_loss(leg.previous_calls.empty() &&
                                leg.start < state.options.state_start + kEndedLegTimeout);
  if (!leg.is_start_missed) return;
  // A loss can be reported just after the packets that follow it. A later one has not hidden the INVITE.
  const bool has_first_message = leg.first_message.caller_tag_hash != 0;
  const bool is_later_loss = has_first_message && get_loss_end(state) > leg.start + kSecond;
  record.set_signaling_loss_end(is_later_loss ? leg.first_message.loss_end : get_loss_end(state));
  if (!has_first_message) return;
  write_first_message(leg.first_message, record);
  record.mutable_first_message()->set_is_continued(std::ranges::any_of(
      leg.dialogs, [](const Dialog& dialog) { return dialog.is_acknowledged || dialog.is_terminated; }));
}

DialogHistory get_dialog_history(const TrackerState& state, const Leg& leg) {
  DialogHistory history{
      .last_time = leg.last_signaling_time,
      .answer_time = leg.answered_at != 0 || leg.first_tag_hash == 0 ? leg.answered_at : leg.start,
      .end = leg.end,
      .tag_hashes = list_tag_hashes(leg),
      .transaction_keys = {leg.transaction_keys.begin(), leg.transaction_keys.end()}};
  if (history.answer_time != 0 || history.end != 0) history.outcome_nodes = {state.options.node};
  return history;
}

bool may_follow_hidden_outcome(const TrackerState& state, const Leg& leg, const SipMessage& message,
                               const Hop& hop) {
  return state.signaling_loss_end > leg.last_signaling_time + kForkWindow && leg.answered_at == 0 &&
         (leg.has_pending_attempt() || (leg.final_status == 0 && leg.dialogs.empty())) &&
         !leg.transaction_keys.empty() &&
         !get_dialog_history(state, leg).has_branch(get_transaction_key(state, message, hop));
}

bool follows_missed_invite(const TrackerState& state, const Leg& leg, const SipMessage& message,
                           const Hop& hop) {
  if (state.signaling_loss_end <= leg.last_signaling_time || !leg.has_sip || message.method == kOther)
    return false;
  const bool is_from_caller = message.from_tag.substr(0, kMaxNameSize) == leg.from_tag;
  const std::string_view tag = is_from_caller ? message.to_tag : message.from_tag;
  pb::LegRecord next;
  next.set_start(state.now - hop.copy_delay);
  next.set_signaling_loss_end(state.signaling_loss_end);
  if (!tag.empty()) next.add_dialog_tag_hashes(static_cast<uint32_t>(state.make_token_key(tag)));
  if (!tag.empty() && !may_belong_to_setup(message)) next.set_first_tag_hash(next.dialog_tag_hashes(0));
  write_first_message(make_first_message(state, message, hop, is_from_caller), next);
  const DialogHistory history = get_dialog_history(state, leg);
  const bool has_other_tag = !tag.empty() && !history.has_tag(next.dialog_tag_hashes(0));
  return is_other_call(history, next, state.options.node) ||
         (has_other_tag && may_follow_hidden_outcome(state, leg, message, hop));
}

}  // namespace callcap::signaling
