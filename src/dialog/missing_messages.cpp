// A capture can lack packets without reporting a loss, as on an oversubscribed mirror port. A response
// implies its request, and a message inside a dialog the final response to its INVITE. Either can have had
// SDP.

#include "dialog/dialog_state.h"

namespace callcap::dialog {
namespace {

using enum SipMethod;

// Identifies the final response to an INVITE on the hop of `event`. The ACK of a 2xx has another Via branch.
uint32_t make_response_key(const DialogEvent& event, DialogRole requester, uint32_t sequence_number) {
  const DialogEvent::Hop& hop = event.hop;
  return hash_values(hop.source.host, hop.destination.host, requester, sequence_number);
}

// Returns the last attempt on the hop of `event`, unless one has been answered or has had its CSeq rejected.
const Attempt* find_unanswered_attempt(const DialogState& state, const DialogEvent& event) {
  const DialogEvent::Hop& hop = event.hop;
  const Attempt* unanswered = nullptr;
  int64_t rejected_number = -1;
  for (const Attempt& attempt : state.get_attempts()) {
    if (attempt.source_host != hop.source.host || attempt.destination_host != hop.destination.host) continue;
    if (attempt.status / 100 == 2) return nullptr;
    if (attempt.status >= 300) {
      rejected_number = attempt.sequence_number;
    } else {
      unanswered = &attempt;
    }
  }
  // A proxy can send a collector duplicates of both directions.
  const auto has_response = [&](const Attempt& other) {
    return other.transaction == unanswered->transaction && other.status >= 200;
  };
  if (unanswered && std::ranges::any_of(state.get_attempts(), has_response)) return nullptr;
  // The ACK of one fork's rejection says nothing about another.
  const bool is_rejected =
      unanswered && event.message.method == kAck &&
      std::ranges::count(state.get_attempts(), event.tag_hash, &Attempt::rejection_tag_hash) != 0;
  return unanswered && !is_rejected && rejected_number <= unanswered->sequence_number ? unanswered : nullptr;
}

// Some devices do not copy the Via branch to a response.
bool has_request(const DialogState& state, const DialogEvent& event) {
  const auto is_request = [&](const Attempt& attempt) {
    const bool has_same_sequence =
        event.requester == DialogRole::kCaller && attempt.sequence_number == event.message.sequence_number &&
        attempt.source_host == event.hop.source.host && attempt.destination == event.hop.destination.endpoint;
    return attempt.has_request && (attempt.transaction == event.transaction || has_same_sequence);
  };
  return std::ranges::any_of(state.get_attempts(), is_request) ||
         std::ranges::count(state.get_requests(), static_cast<uint32_t>(event.transaction),
                            &DialogRequest::transaction) != 0;
}

// True if the re-INVITE that the ACK `event` acknowledges is pending on its hop.
bool lacks_reinvite_response(const DialogState& state, const DialogEvent& event) {
  const DialogEvent::Hop& hop = event.hop;
  return std::ranges::any_of(state.get_negotiations(), [&](const Negotiation& negotiation) {
    return !negotiation.is_control && negotiation.is_confirmed && negotiation.tag_hash == event.tag_hash &&
           negotiation.parties[0].signaling == hop.source.endpoint &&
           negotiation.parties[1].signaling == hop.destination.endpoint &&
           negotiation.get_party(event.requester).pending_invite_number == event.message.sequence_number;
  });
}

// Returns the key of a message that `event` implies and `state` lacks.
std::optional<uint32_t> find_missing_key(const DialogState& state, const DialogEvent& event) {
  const SipMessage& message = event.message;
  const bool follows_offer =
      message.method == kInvite || (message.method == kUpdate && !event.description.media.empty());
  if (follows_offer && !message.is_request()) {
    return message.status >= 300 || has_request(state, event) ? std::nullopt
                                                              : std::optional<uint32_t>(event.transaction);
  }
  if (event.tag_hash == 0 || (message.method != kAck && message.method != kBye)) return std::nullopt;
  const Attempt* attempt = find_unanswered_attempt(state, event);
  if (attempt && (message.method == kBye || message.sequence_number >= attempt->sequence_number))
    return make_response_key(event, DialogRole::kCaller, attempt->sequence_number);
  const DialogEvent::Hop& hop = event.hop;
  const bool lacks_invite =
      std::ranges::none_of(state.get_dialogs(), &Dialog::is_adopted) &&
      (hop.destination.host == kLocalHost) != (hop.source.host == kLocalHost) &&
      std::ranges::count(
          state.get_attempts(), kLocalHost,
          hop.source.host == kLocalHost ? &Attempt::source_host : &Attempt::destination_host) == 0;
  if (lacks_invite) return make_response_key(event, event.requester, message.sequence_number);
  if (message.method == kAck && lacks_reinvite_response(state, event))
    return make_response_key(event, event.requester, message.sequence_number);
  return std::nullopt;
}

}  // namespace

void DialogState::update_missing_messages(const DialogEvent& event, DialogChange& change) {
  const SipMessage& message = event.message;
  std::vector<uint32_t>& keys = missing_message_keys_;
  // Two taps can reorder the messages of a transaction, and a caller can end an early dialog.
  if (!keys.empty() && (message.is_request() || (message.method == kInvite && message.status >= 200))) {
    const uint32_t key = message.is_request()
                             ? event.transaction
                             : make_response_key(event, event.requester, message.sequence_number);
    if (message.method != kAck && message.method != kCancel && std::erase(keys, key) != 0)
      change.changes_record = true;
  }
  const std::optional<uint32_t> key =
      event.expects_all_messages ? find_missing_key(*this, event) : std::nullopt;
  if (!key) return;
  if (std::ranges::count(keys, *key) == 0 && keys.size() < kMaxMissingMessageCount) keys.push_back(*key);
  change.implies_missing_message = change.changes_record = true;
}

// True if a message on the hop of `event` has shown that the final response to its last attempt is missing.
bool DialogState::lacks_final_response(const DialogEvent& event) const {
  const Attempt* attempt = missing_message_keys_.empty() ? nullptr : find_unanswered_attempt(*this, event);
  return attempt &&
         std::ranges::count(missing_message_keys_,
                            make_response_key(event, DialogRole::kCaller, attempt->sequence_number)) != 0;
}

}  // namespace callcap::dialog
