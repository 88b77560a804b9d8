#include "signaling/missing_messages.h"

#include "signaling/dialogs.h"
#include "signaling/leg_history.h"

namespace callcap::signaling {
namespace {

using enum SipMethod;

// Identifies the final response to an INVITE on the hop of `event`. The ACK of a 2xx has another Via branch.
uint32_t make_response_key(const SipEvent& event, DialogRole requester, uint32_t sequence_number) {
  const Hop hop = event.get_forward_hop();
  return hash_values(hop.source.host, hop.destination.host, requester, sequence_number);
}

// Returns the last attempt on the hop of `event`, unless one has been answered or has had its CSeq rejected.
const Attempt* find_unanswered_attempt(const Leg& leg, const SipEvent& event) {
  const Hop hop = event.get_forward_hop();
  const Attempt* unanswered = nullptr;
  int64_t rejected_number = -1;
  for (const Attempt& attempt : leg.attempts) {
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
  if (unanswered && std::ranges::any_of(leg.attempts, has_response)) return nullptr;
  // The ACK of one fork's rejection says nothing about another.
  const bool is_rejected =
      unanswered && event.message.method == kAck &&
      std::ranges::count(leg.attempts, event.tag_hash, &Attempt::rejection_tag_hash) != 0;
  return unanswered && !is_rejected && rejected_number <= unanswered->sequence_number ? unanswered : nullptr;
}

bool has_request(const Leg& leg, uint64_t transaction) {
  const auto is_request = [&](const Attempt& attempt) {
    return attempt.transaction == transaction && attempt.has_request;
  };
  return std::ranges::any_of(leg.attempts, is_request) ||
         std::ranges::count(leg.requests, static_cast<uint32_t>(transaction), &DialogRequest::transaction) !=
             0;
}

// True if the re-INVITE that the ACK `event` acknowledges is pending on its hop.
bool lacks_reinvite_response(const Leg& leg, const SipEvent& event) {
  const Hop hop = event.get_forward_hop();
  return std::ranges::any_of(leg.negotiations, [&](const Negotiation& negotiation) {
    return !negotiation.is_control && negotiation.is_confirmed && negotiation.tag_hash == event.tag_hash &&
           negotiation.parties[0].signaling == hop.source.endpoint &&
           negotiation.parties[1].signaling == hop.destination.endpoint &&
           negotiation.get_party(event.requester).pending_invite_number == event.message.sequence_number;
  });
}

// Returns the key of a message that `event` implies and `leg` lacks.
std::optional<uint32_t> find_missing_key(const TrackerState& state, const Leg& leg, const SipEvent& event) {
  const SipMessage& message = event.message;
  const bool follows_offer =
      message.method == kInvite || (message.method == kUpdate && !event.description.media.empty());
  if (follows_offer && !message.is_request()) {
    const uint64_t transaction = get_transaction(state, message);
    return message.status >= 300 || has_request(leg, transaction) ? std::nullopt
                                                                  : std::optional<uint32_t>(transaction);
  }
  if (event.tag_hash == 0 || (message.method != kAck && message.method != kBye)) return std::nullopt;
  const Attempt* attempt = find_unanswered_attempt(leg, event);
  if (attempt && (message.method == kBye || message.sequence_number >= attempt->sequence_number))
    return make_response_key(event, DialogRole::kCaller, attempt->sequence_number);
  const Hop hop = event.get_forward_hop();
  const bool lacks_incoming_invite =
      hop.destination.node == kThisNode && hop.source.node != kThisNode &&
      std::ranges::count(leg.attempts, kThisNode, &Attempt::destination_host) == 0;
  if (message.method == kAck && lacks_incoming_invite && event.requester == DialogRole::kCaller)
    return make_response_key(event, event.requester, message.sequence_number);
  if (message.method == kAck && lacks_reinvite_response(leg, event))
    return make_response_key(event, event.requester, message.sequence_number);
  return std::nullopt;
}

}  // namespace

void detect_missing_messages(TrackerState& state, Leg& leg, const SipEvent& event) {
  const SipMessage& message = event.message;
  std::vector<uint32_t>& keys = leg.missing_message_keys;
  // Two taps can reorder the messages of a transaction, and a caller can end an early dialog.
  if (!keys.empty() && (message.is_request() || (message.method == kInvite && message.status >= 200))) {
    const uint32_t key = message.is_request()
                             ? get_transaction(state, message)
                             : make_response_key(event, event.requester, message.sequence_number);
    if (message.method != kAck && message.method != kCancel && std::erase(keys, key) != 0)
      state.mark_changed(leg);
  }
  // These cases have gaps of their own.
  if (leg.is_start_missed || event.hop.is_hep_copy || event.hop.has_floating_local_end() ||
      leg.admission == Admission::kShed)
    return;
  const std::optional<uint32_t> key = find_missing_key(state, leg, event);
  if (!key || get_loss_end(state, leg) > leg.start) return;
  if (std::ranges::count(keys, *key) == 0 && keys.size() < kMaxMessageKeyCount) keys.push_back(*key);
  state.open_gap(leg, OpenGap::Kind::kMissingMessage, leg.start - kForwardingWindow);
  // The gap may have been withdrawn.
  state.mark_changed(leg);
}

bool lacks_final_response(const Leg& leg, const SipEvent& event) {
  const Attempt* attempt = leg.missing_message_keys.empty() ? nullptr : find_unanswered_attempt(leg, event);
  return attempt &&
         std::ranges::count(leg.missing_message_keys,
                            make_response_key(event, DialogRole::kCaller, attempt->sequence_number)) != 0;
}

}  // namespace callcap::signaling
