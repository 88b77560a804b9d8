#include "signaling/missing_copies.h"

namespace callcap::signaling {
namespace {

using enum SipMethod;

void add_key(std::vector<uint32_t>& keys, uint32_t key) {
  if (std::ranges::count(keys, key) != 0) return;
  if (keys.size() == kMaxMessageKeyCount) keys.erase(keys.begin());
  keys.push_back(key);
}

// A proxy can change the CSeq, but keeps the Via of the previous hop.
uint32_t make_message_key(const TrackerState& state, std::string_view via, SipMethod method, bool is_request,
                          bool is_sent) {
  return static_cast<uint32_t>(
      state.make_key(find_sip_parameter(via, "branch"), method, is_request, is_sent));
}

}  // namespace

bool has_forwarded_invite(const TrackerState& state, std::span<const uint32_t> missing_forwarded_keys,
                          const SipMessage& invite) {
  return std::ranges::count(
             missing_forwarded_keys,
             make_message_key(state, invite.top_via, kInvite, /*is_request=*/true, /*is_sent=*/false)) != 0;
}

void record_copy_evidence(const TrackerState& state, Leg& leg, const SipEvent& event) {
  const SipMessage& message = event.message;
  const Hop& hop = event.hop;
  CopyEvidence& evidence = leg.copy_evidence;
  const auto make_key = [&](std::string_view via, bool is_request, bool is_sent) {
    return make_message_key(state, via, message.method, is_request, is_sent);
  };
  // The ACK of a 2xx has a branch of its own.
  const auto make_invite_response_key = [&](bool is_sent) {
    return static_cast<uint32_t>(state.make_key(event.requester, message.sequence_number, is_sent));
  };
  const auto add_captured_key = [&](uint32_t key) {
    add_key(evidence.captured_keys, key);
    std::erase(evidence.missing_keys, key);
    std::erase(evidence.missing_forwarded_keys, key);
  };
  const auto expect_message = [&](std::vector<uint32_t>& missing_keys, uint32_t key) {
    if (std::ranges::count(evidence.captured_keys, key) == 0) add_key(missing_keys, key);
  };
  const bool is_success = message.status / 100 == 2;
  if (message.method == kBye && hop.source.node == kThisNode) {
    evidence.has_sent_bye |= message.is_request();
    evidence.has_accepted_bye |= is_success;
  }
  if (is_encrypted_via(message.second_via) && message.method != kCancel) {
    if (message.is_request() && hop.source.node == kThisNode)
      expect_message(evidence.missing_forwarded_keys,
                     make_key(message.second_via, /*is_request=*/true, /*is_sent=*/false));
    if (is_success && hop.destination.node == kThisNode)
      expect_message(evidence.missing_forwarded_keys,
                     make_key(message.second_via, /*is_request=*/false, /*is_sent=*/true));
  }
  if (!is_encrypted_via(message.top_via)) return;

  for (const bool is_sent : {false, true}) {
    if (message.status / 100 == 1 || !(is_sent ? hop.is_sent_locally() : hop.is_received_locally())) continue;
    add_captured_key(make_key(message.top_via, message.is_request(), is_sent));
    if (message.method == kInvite && !message.is_request())
      add_captured_key(make_invite_response_key(is_sent));
  }
  if (!hop.is_hep_copy) return;
  evidence.has_copy = true;
  evidence.has_encrypted_answer |= message.method == kInvite && is_success && !hop.is_tapped;
  const bool is_received = !hop.is_sent_locally();
  if (!message.is_request()) {
    expect_message(evidence.missing_keys, make_key(message.top_via, /*is_request=*/true, is_received));
  } else if (message.method == kAck) {
    expect_message(evidence.missing_keys, make_invite_response_key(is_received));
  }
}

bool lacks_copies(const Leg& leg) {
  const CopyEvidence& evidence = leg.copy_evidence;
  if (!evidence.has_copy || leg.is_start_missed) return false;
  if (!evidence.missing_keys.empty()) return true;
  const auto has_sent_attempt = [&](uint16_t min_status, uint16_t max_status) {
    return std::ranges::any_of(leg.get_attempts(), [&](const Attempt& attempt) {
      return attempt.source_host == kThisNode && attempt.status >= min_status && attempt.status <= max_status;
    });
  };
  // A node that changes the Call-ID has the other side of a message in another leg.
  if (!has_sent_attempt(0, UINT16_MAX) ||
      std::ranges::count(leg.get_attempts(), kThisNode, &Attempt::destination_host) == 0)
    return false;
  const bool lacks_answer =
      leg.get_answer_time() != 0 && has_sent_attempt(100, 199) && !has_sent_attempt(200, 299);
  const bool lacks_bye = has_sent_attempt(200, 299) && evidence.has_encrypted_answer &&
                         evidence.has_accepted_bye && !evidence.has_sent_bye;
  return lacks_answer || lacks_bye || !evidence.missing_forwarded_keys.empty();
}

}  // namespace callcap::signaling
