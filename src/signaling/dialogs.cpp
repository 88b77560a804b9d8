#include "signaling/dialogs.h"

#include "protocol/media_keys.h"
#include "signaling/encrypted_dialog.h"
#include "signaling/missing_messages.h"
#include "signaling/sip_address_moves.h"
#include "signaling/spiral.h"

namespace callcap::signaling {
namespace {

using enum SipMethod;

// A B2BUA that forwards the BYE of one side of a dialog does so within this time.
constexpr Duration kSideTimeout = 2 * kSecond;

bool has_record_route(const SipMessage& message) {
  std::string_view headers = message.headers;
  while (const std::optional<SipHeader> header = take_sip_header(headers)) {
    if (header->has_name("record-route")) return true;
  }
  return false;
}

// Returns the Via of the user agent that sent the request, which proxies pass on.
std::string_view find_last_via(const SipMessage& message) {
  std::string_view via = message.top_via;
  std::string_view headers = message.second_via.empty() ? "" : message.headers;
  while (std::optional<SipHeader> header = take_sip_header(headers)) {
    while (header->has_name("via", 'v') && !header->value.empty()) via = take_sip_value(header->value);
  }
  return via;
}

// 408 and 481 end the dialog as a 2xx does (RFC 3261, section 15.1.1).
bool is_bye_rejection(uint16_t status) { return status >= 300 && status != 408 && status != 481; }

void update_hold(TrackerState& state, Leg& leg) {
  bool is_on_hold = false;
  bool is_silence_expected = false;
  for (const Negotiation& negotiation : leg.negotiations) {
    if (negotiation.is_control || !negotiation.is_complete() ||
        !(negotiation.is_confirmed || leg.dialogs.empty()))
      continue;
    is_on_hold |= negotiation.is_on_hold();
    is_silence_expected |= !negotiation.has_two_way_media() && !negotiation.has_two_way_media("image");
  }
  if (std::exchange(leg.is_silence_expected, is_silence_expected) != is_silence_expected)
    state.mark_changed(leg);
  if (is_on_hold == leg.is_on_hold()) return;
  if (is_on_hold && leg.holds.size() < kMaxHoldCount) leg.holds.push_back({state.now});
  leg.holds.back().end = is_on_hold ? 0 : state.now;
  state.mark_changed(leg);
}

// Keeps the offer of `attempt` for a 2xx that follows the removal of its negotiations.
void retain_offer(const Leg& leg, Attempt& attempt) {
  const auto negotiation = std::ranges::find(leg.negotiations, get_origin(attempt), &Negotiation::origin);
  if (negotiation == leg.negotiations.end() || attempt.is_repeated) return;
  const Negotiation::Party& caller = negotiation->parties[0];
  attempt.repeated_offer = caller.offered_media.empty() ? caller.media : caller.offered_media;
}

// Returns Attempt::side for `attempt`, which follows `earlier`. A proxy passes on the Via of a user agent,
// and a B2BUA replaces both that and the Contact.
uint8_t select_side(std::span<const Attempt> earlier, const Attempt& attempt) {
  if (earlier.empty()) return 0;
  const Attempt* cause = &earlier.front();
  for (const Attempt& other : earlier) {
    if (other.branch_key == attempt.branch_key) return other.side;
    if (other.destination_host == attempt.source_host) cause = &other;
  }
  if (attempt.source_host == earlier.front().source_host && cause == &earlier.front()) return 0;
  const bool has_new_contact =
      attempt.contact_hash != 0 && cause->contact_hash != 0 && attempt.contact_hash != cause->contact_hash;
  return has_new_contact ? earlier.size() : cause->side;
}

void end_attempt(TrackerState& state, Leg& leg, Attempt& attempt) {
  attempt.end = state.now;
  attempt.deadline = 0;
  std::erase_if(leg.negotiations, [origin = get_origin(attempt)](const Negotiation& negotiation) {
    return negotiation.origin == origin && !negotiation.is_confirmed;
  });
}

// Makes the dialog of the answered `attempt` dormant, because its B2BUA has not forwarded the other side's
// BYE.
void time_out_side(const TrackerState& state, Leg& leg, Attempt& attempt) {
  attempt.deadline = 0;
  const auto dialog = std::ranges::find(leg.dialogs, attempt.answer_tag_hash, &Dialog::tag_hash);
  if (dialog == leg.dialogs.end() || dialog->is_terminated || std::exchange(dialog->is_dormant, true)) return;
  leg.end_reason = EndReason::kBye;
  for (Attempt& fork : leg.attempts) {
    if (fork.is_pending() && fork.deadline == 0) fork.deadline = state.now + kTransactionTimeout;
  }
}

// Applies one message to its leg.
class DialogUpdate {
 public:
  DialogUpdate(TrackerState& state, Leg& leg, const SipEvent& event)
      : state_(state),
        leg_(leg),
        event_(event),
        message_(event.message),
        hop_(event.get_forward_hop()),
        transaction_(get_transaction(state, message_)) {}

  void apply_message() {
    const bool may_match_attempt =
        message_.method == kInvite || message_.method == kCancel || message_.method == kAck;
    Attempt* attempt =
        may_match_attempt && event_.requester == DialogRole::kCaller ? find_attempt() : nullptr;
    // Only the ACK of a failure has the Via branch of its INVITE.
    if (message_.method == kAck && !attempt && lacks_final_response(leg_, event_) && open_dialog() &&
        leg_.answered_at == 0)
      mark_answered(200);
    acknowledge_dialog();
    if (message_.is_initial_invite()) {
      if (!attempt || attempt->destination != hop_.destination.endpoint ||
          attempt->source_host != hop_.source.host) {
        start_attempt();
      } else if (!std::exchange(attempt->has_request, true)) {
        apply_late_offer(*attempt);
      } else if (attempt->status >= 300) {
        attempt->is_repeated = true;
        attempt->repeated_offer = event_.description.media;
      }
    } else if (message_.method == kCancel) {
      if (attempt) start_timeout(*attempt);
    } else if (message_.method == kInvite && !message_.is_request() && (attempt || may_be_in_setup())) {
      if (!attempt) attempt = start_attempt();
      if (attempt) apply_response(*attempt);
    } else if (message_.method == kBye) {
      record_bye_time();
      terminate_dialog();
      if (Dialog* dialog = find_dialog(); dialog && message_.status >= 200)
        dialog->is_bye_rejected = is_bye_rejection(message_.status);
    } else if (event_.tag_hash != 0 && !(attempt && attempt->status >= 300)) {
      apply_dialog_message();
    }
    if (message_.method == kInfo && message_.is_request()) apply_ice_fragment();
    if (!event_.early_session.media.empty()) apply_early_session();
  }

 private:
  bool may_be_in_setup() const {
    return leg_.dialogs.empty() ||
           (leg_.first_tag_hash == 0 && std::ranges::all_of(leg_.dialogs, &Dialog::may_be_early));
  }

  Attempt* find_attempt() {
    Attempt* best = nullptr;
    int best_score = -1;
    for (Attempt& attempt : leg_.attempts) {
      if (attempt.transaction != transaction_) continue;
      const int score = score_hop(attempt.source, attempt.destination);
      if (score > best_score) best = &attempt;
      best_score = std::max(best_score, score);
    }
    return best;
  }

  // Ports change with the TCP connection, and addresses when a proxy leaves the route.
  int score_hop(const Endpoint& caller, const Endpoint& callee) const {
    const auto score_end = [](const Endpoint& known, const Endpoint& seen) {
      return known.address != seen.address ? 0 : known.port == seen.port ? 4 : 3;
    };
    return score_end(caller, hop_.source.endpoint) + score_end(callee, hop_.destination.endpoint);
  }

  bool is_within_limit(size_t count, size_t limit) {
    if (count >= limit) state_.open_gap(leg_, OpenGap::Kind::kLimitExceeded, state_.now);
    return count < limit;
  }

  // A B2BUA that keeps the Call-ID and From tag can end one side of its leg long before the other.
  void record_bye_time() {
    for (Attempt& attempt : leg_.attempts) {
      if (attempt.answer_tag_hash != event_.tag_hash || attempt.bye_time != 0 || !message_.is_request() ||
          attempt.source_host != hop_.source.host || attempt.destination_host != hop_.destination.host)
        continue;
      attempt.bye_time = state_.now;
      state_.mark_changed(leg_);
    }
  }

  Attempt* start_attempt() {
    if (!is_within_limit(leg_.attempts.size(), kMaxAttemptCount)) return nullptr;
    // The outcome of the attempts now decides whether these dialogs are established.
    std::erase_if(leg_.dialogs, std::mem_fn(&Dialog::may_be_early));
    if (!leg_.is_transit &&
        std::ranges::count(leg_.attempts, hop_.source.host, &Attempt::destination_host) != 0) {
      leg_.is_transit = true;
      state_.mark_changed(leg_);
    }
    resume_sides();
    Attempt& attempt =
        leg_.attempts.emplace_back(Attempt{transaction_, hop_.source.endpoint, hop_.destination.endpoint,
                                           hop_.source.host, hop_.destination.host, state_.now});
    attempt.has_request = message_.is_request();
    attempt.sequence_number = message_.sequence_number;
    if (message_.is_request() && !message_.contact.empty())
      attempt.contact_hash = state_.make_key(get_sip_uri(message_.contact));
    attempt.branch_key = get_branch_key(state_, message_);
    attempt.side = select_side(std::span(leg_.attempts).first(leg_.attempts.size() - 1), attempt);
    // The index joins the instance on the attempt's other node by its transaction.
    state_.mark_changed(leg_);
    start_timeout(attempt);
    if (message_.is_request()) apply_sdp(add_negotiation({.origin = get_origin(attempt)}));
    return &attempt;
  }

  // For an INVITE that follows a response to it.
  void apply_late_offer(const Attempt& attempt) {
    for (Negotiation& fork : leg_.negotiations) {
      if (fork.origin == get_origin(attempt) && fork.parties[0].media.empty())
        fork.parties[0].media = event_.description.media;
    }
    if (attempt.is_pending()) apply_sdp(add_negotiation({.origin = get_origin(attempt)}));
  }

  // A server that rejected an INVITE without keeping state may accept its retransmission.
  void resume_attempt(Attempt& attempt) {
    attempt.is_repeated = false;
    attempt.status = 0;
    attempt.end = 0;
    if (Negotiation* fork = find_fork(get_origin(attempt)))
      fork->add_offer(DialogRole::kCaller, std::exchange(attempt.repeated_offer, {}));
  }

  bool is_pending_on_hop(const Attempt& attempt) const {
    return attempt.is_pending() && attempt.source_host == hop_.source.host &&
           attempt.destination_host == hop_.destination.host;
  }

  // An early session is a negotiation of its own, which ends with its attempt.
  void apply_early_session() {
    const auto attempt =
        std::ranges::find_if(leg_.attempts, [&](const Attempt& other) { return is_pending_on_hop(other); });
    if (attempt == leg_.attempts.end()) return;
    const uint64_t origin = get_origin(*attempt);
    const uint64_t tag_hash = ~event_.tag_hash;
    const auto known = std::ranges::find_if(leg_.negotiations, [&](const Negotiation& other) {
      return other.origin == origin && other.tag_hash == tag_hash;
    });
    Negotiation* session = known == leg_.negotiations.end() ? add_negotiation({.origin = origin}) : &*known;
    if (!session) return;
    session->tag_hash = tag_hash;
    session->add_answer(message_.is_request() ? event_.requester : get_opposite(event_.requester),
                        event_.early_session.media);
  }

  void start_timeout(Attempt& attempt) const {
    if (attempt.is_pending() && attempt.deadline == 0) attempt.deadline = state_.now + kTransactionTimeout;
  }

  void apply_response(Attempt& attempt) {
    if (attempt.is_repeated && message_.status > 100 && message_.status < 300) resume_attempt(attempt);
    const bool is_success = message_.status / 100 == 2;
    if (is_success ? open_dialog()
                   : attempt.is_pending() && message_.status < 200 && !event_.description.media.empty()) {
      const bool has_offer =
          std::ranges::count(leg_.negotiations, get_origin(attempt), &Negotiation::origin) != 0;
      Negotiation* negotiation = find_fork(get_origin(attempt));
      if (negotiation && !has_offer && !attempt.repeated_offer.empty())
        negotiation->add_offer(DialogRole::kCaller, attempt.repeated_offer);
      if (negotiation && !negotiation->is_confirmed) {
        negotiation->parties[0].pending_invite_number = message_.sequence_number;
        negotiation->is_confirmed = is_success;
      }
      apply_sdp(negotiation);
    }
    if (is_success) apply_answer();
    if (attempt.status >= 200) return;
    if (std::exchange(attempt.status, message_.status) == 0) attempt.deadline = 0;
    if (message_.status < 200) return;

    end_attempt(state_, leg_, attempt);
    attempt.end_delay = event_.hop.send_time.get_nominal_delay();
    (is_success ? attempt.answer_tag_hash : attempt.rejection_tag_hash) = event_.tag_hash;
    // A host that has sent its final response gives up the attempts that it made. A B2BUA can answer first.
    for (Attempt& other : leg_.attempts) {
      if (other.source_host == attempt.destination_host && other.start > attempt.start &&
          !(is_success && other.side != attempt.side))
        start_timeout(other);
    }
    if (leg_.answered_at != 0 ||
        (leg_.final_status != 0 && attempt.source_host != leg_.attempts.front().source_host))
      return;
    leg_.final_status = message_.status;
    leg_.end_reason = message_.status == 487 ? EndReason::kCancelled : EndReason::kRejected;
  }

  void apply_answer() {
    if (leg_.answered_at == 0) {
      mark_answered(message_.status);
      if (leg_.is_transit && !message_.second_via.empty() && !has_record_route(message_))
        leg_.acknowledgement = Acknowledgement::kBypassing;
    }
    // The callee repeats its answer until the ACK arrives.
    if (leg_.acknowledgement == Acknowledgement::kBypassing &&
        state_.now > leg_.answered_at + kTransactionTimeout / 4)
      leg_.acknowledgement = Acknowledgement::kAwaited;
  }

  void mark_answered(uint16_t status) {
    leg_.answered_at = state_.now;
    leg_.final_status = status;
    state_.mark_changed(leg_);
  }

  Dialog* find_dialog() {
    const auto dialog = std::ranges::find(leg_.dialogs, event_.tag_hash, &Dialog::tag_hash);
    return dialog == leg_.dialogs.end() ? nullptr : &*dialog;
  }

  // Returns false if the dialog is terminated.
  bool open_dialog() {
    if (const Dialog* dialog = find_dialog()) return !dialog->is_terminated;
    if (!is_within_limit(leg_.dialogs.size(), kMaxDialogCount)) return false;
    leg_.dialogs.push_back({event_.tag_hash});
    return true;
  }

  // A caller may ignore the 2xx of a second fork, whose dialog then lasts until its ACK timeout.
  void acknowledge_dialog() {
    for (Attempt& attempt : leg_.attempts) {
      attempt.has_ack |= message_.method == kAck &&
                         (attempt.answer_tag_hash == event_.tag_hash ||
                          (attempt.is_pending() && lacks_final_response(leg_, event_))) &&
                         attempt.source_host == hop_.source.host &&
                         attempt.destination_host == hop_.destination.host;
    }
    const bool is_accepted_by_caller = event_.requester == DialogRole::kCaller
                                           ? message_.is_request() && message_.method != kPrack
                                           : message_.status / 100 == 2;
    Dialog* dialog = is_accepted_by_caller ? find_dialog() : nullptr;
    if (dialog && (!std::exchange(dialog->is_acknowledged, true) || !dialog->is_terminated))
      set_conversation_end(0);
  }

  void set_conversation_end(Timestamp time) {
    if (std::exchange(leg_.conversation_end, time) != time) state_.mark_changed(leg_);
  }

  bool has_open_dialog(bool is_acknowledged) const {
    return std::ranges::any_of(leg_.dialogs, [&](const Dialog& dialog) {
      return !dialog.is_terminated && dialog.is_acknowledged == is_acknowledged;
    });
  }

  bool has_dialog(const Attempt& attempt) const {
    return event_.tag_hash != 0 && attempt.answer_tag_hash == event_.tag_hash;
  }

  // Returns the attempt that established the dialog on this hop, or null. A proxy can have left the route.
  const Attempt* find_dialog_attempt() const {
    const Attempt* best = nullptr;
    int best_score = 1;
    for (const Attempt& attempt : leg_.attempts) {
      const int score =
          (attempt.source_host == hop_.source.host) + (attempt.destination_host == hop_.destination.host);
      if (!has_dialog(attempt) || score < best_score) continue;
      best = &attempt;
      best_score = score;
    }
    return hop_.source.host == hop_.destination.host ? nullptr : best;
  }

  void start_side_timeout(uint8_t side) {
    for (Attempt& attempt : leg_.attempts) {
      if (has_dialog(attempt) && attempt.side == side) attempt.deadline = state_.now + kSideTimeout;
    }
  }

  void resume_sides() {
    for (Attempt& attempt : leg_.attempts) {
      if (!attempt.is_pending()) attempt.deadline = 0;
    }
    for (Dialog& dialog : leg_.dialogs) dialog.is_dormant = false;
  }

  // Returns true if the BYE ends only one side of a B2BUA that has the dialog's tags on another too.
  bool terminate_side() {
    const Attempt* own = find_dialog_attempt();
    if (!own) return false;
    // Without an ACK, the other side's later messages may have another Call-ID or route.
    const auto other = std::ranges::find_if(leg_.attempts, [&](const Attempt& attempt) {
      return has_dialog(attempt) && attempt.side != own->side && !attempt.is_side_terminated &&
             attempt.has_ack;
    });
    if (other == leg_.attempts.end()) return false;
    const auto is_next_attempt = [&](const Attempt& attempt) {
      return attempt.is_pending() && attempt.start > leg_.answered_at;
    };
    if (!own->is_side_terminated) {
      state_.mark_changed(leg_);
      if (std::ranges::none_of(leg_.attempts, is_next_attempt)) start_side_timeout(other->side);
    }
    for (Attempt& attempt : leg_.attempts) {
      if (!has_dialog(attempt) || attempt.side != own->side) continue;
      attempt.is_side_terminated = true;
      std::erase_if(leg_.negotiations, [&, origin = get_origin(attempt)](const Negotiation& negotiation) {
        return negotiation.origin == origin && negotiation.tag_hash == event_.tag_hash;
      });
    }
    return true;
  }

  // Applies a message inside the dialog, other than a BYE, to its side. Returns false if that has ended.
  bool update_side(bool is_resumed) {
    const Attempt* own = find_dialog_attempt();
    if (!own) return true;
    bool has_terminated_side = false;
    for (Attempt& attempt : leg_.attempts) {
      if (is_resumed && attempt.side == own->side) attempt.is_side_terminated = false;
      has_terminated_side |= has_dialog(attempt) && attempt.is_side_terminated;
    }
    if (own->is_side_terminated || !has_terminated_side) return !own->is_side_terminated;
    if (message_.is_request() && message_.method != kAck) resume_sides();
    if (message_.status == 408 || message_.status == 481) start_side_timeout(own->side);
    return true;
  }

  // A server can connect its unanswered caller to an announcement, end that dialog, and then call the callee.
  void time_out_attempts(bool is_first_bye) {
    const Attempt* own = find_dialog_attempt();
    for (Attempt& attempt : leg_.attempts) {
      const bool is_upstream = own && attempt.side < own->side;
      const bool is_own_dialog =
          attempt.destination_host == hop_.source.host && attempt.destination_host != hop_.destination.host;
      if (is_first_bye && (is_own_dialog || (is_upstream && attempt.side == 0)) && attempt.is_pending() &&
          attempt.deadline == 0 && attempt.has_request && leg_.answered_at != 0 &&
          state_.signaling_loss_end < attempt.start) {
        attempt.outlasts_dialogs = true;
      } else if (is_first_bye || (attempt.outlasts_dialogs && !is_upstream &&
                                  attempt.destination_host == hop_.destination.host)) {
        attempt.outlasts_dialogs = false;
        start_timeout(attempt);
      }
    }
  }

  void terminate_dialog() {
    if (!open_dialog()) return time_out_attempts(/*is_first_bye=*/false);
    if (terminate_side()) return;
    // Another fork can still answer.
    if (leg_.has_pending_attempt() || state_.now < leg_.answered_at + kTransactionTimeout) {
      for (Attempt& attempt : leg_.attempts) retain_offer(leg_, attempt);
    }
    find_dialog()->is_terminated = true;
    find_dialog()->may_be_early = false;
    if (std::exchange(find_dialog()->is_dormant, false)) leg_.end = 0;
    if (find_dialog()->is_acknowledged && !has_open_dialog(/*is_acknowledged=*/true) &&
        has_open_dialog(/*is_acknowledged=*/false))
      set_conversation_end(state_.now);
    std::erase_if(leg_.negotiations,
                  [&](const Negotiation& negotiation) { return negotiation.tag_hash == event_.tag_hash; });
    // A leg that this node joined at its ACK has counted as ended since then.
    if (leg_.end_reason == EndReason::kNoResponse && leg_.is_start_missed) leg_.end = 0;
    leg_.end_reason = EndReason::kBye;
    // Only the caller may end an early dialog, and other forks then go on.
    const auto has_no_early_dialog = [&](const Attempt& attempt) {
      return is_pending_on_hop(attempt) && (attempt.has_ack || attempt.status <= 100);
    };
    const bool may_lack_answer =
        event_.requester == DialogRole::kCallee ||
        (lacks_final_response(leg_, event_) && std::ranges::any_of(leg_.attempts, has_no_early_dialog)) ||
        leg_.start < state_.signaling_loss_end || (leg_.answered_at == 0 && has_address_moved(state_, leg_));
    if (leg_.answered_at == 0 && leg_.has_pending_attempt() && may_lack_answer) mark_answered(200);
    time_out_attempts(/*is_first_bye=*/true);
  }

  void apply_dialog_message() {
    // These messages show that the dialog was answered, even if the answer was not captured.
    const bool is_early = leg_.has_pending_attempt();
    const bool implies_answer =
        message_.method == kInvite ||
        (leg_.attempts.empty() && (message_.method == kRefer || message_.method == kInfo ||
                                   message_.method == kUpdate || !event_.description.media.empty()));
    const bool is_opened = implies_answer && leg_.dialogs.empty() && open_dialog();
    if (is_opened && is_early) mark_answered(200);
    Dialog* dialog = find_dialog();
    if (dialog) dialog->may_be_early = (is_opened || dialog->may_be_early) && message_.method != kInvite;
    const bool is_resumed =
        dialog && dialog->is_bye_rejected && message_.is_request() && !event_.description.media.empty();
    if (is_resumed) dialog->is_terminated = dialog->is_bye_rejected = false;
    if (!update_side(is_resumed)) return;
    if (dialog ? dialog->is_terminated : !is_early) return;
    if (dialog && message_.is_request() && message_.method != kPrack &&
        std::exchange(leg_.acknowledgement, Acknowledgement::kReceived) == Acknowledgement::kTimedOut)
      state_.mark_changed(leg_);

    Negotiation* best = find_negotiation();
    if (!best && !event_.description.media.empty())
      best = add_negotiation({.is_confirmed = dialog != nullptr});
    apply_sdp(best);
  }

  // The candidates of a callee can precede its answer.
  void apply_ice_fragment() {
    const SessionDescription fragment = parse_sdp(find_ice_fragment(message_));
    if (fragment.media.empty()) return;
    Negotiation* negotiation = find_negotiation();
    for (const Attempt& attempt : leg_.attempts) {
      if (is_pending_on_hop(attempt)) negotiation = find_fork(get_origin(attempt));
    }
    if (negotiation &&
        (!negotiation->add_candidates(event_.requester, fragment.media) || fragment.exceeds_limit))
      state_.open_gap(leg_, OpenGap::Kind::kLimitExceeded, state_.now);
  }

  // Returns the negotiation of the dialog on the most similar hop, or null.
  Negotiation* find_negotiation() {
    Negotiation* best = nullptr;
    int best_score = 0;
    for (Negotiation& negotiation : leg_.negotiations) {
      if (negotiation.is_control || negotiation.tag_hash != event_.tag_hash) continue;
      const int score = score_hop(negotiation.parties[0].signaling, negotiation.parties[1].signaling);
      if (score > best_score) best = &negotiation;
      best_score = std::max(best_score, score);
    }
    return best ? &select_spiral_pass(leg_, *best, event_, transaction_) : nullptr;
  }

  // Each fork starts from the offer in the INVITE.
  Negotiation* find_fork(uint64_t origin) {
    Negotiation fork{.origin = origin};
    const Negotiation* first = nullptr;
    for (Negotiation& negotiation : leg_.negotiations) {
      if (negotiation.origin != origin) continue;
      if (negotiation.tag_hash == event_.tag_hash) return &negotiation;
      if (!first) first = &negotiation;
    }
    if (first) {
      const Negotiation::Party& caller = first->parties[0];
      fork.parties[0] = {.media = caller.media,
                         .offered_media = caller.offered_media,
                         .ice_fragments = caller.ice_fragments};
    }
    return add_negotiation(std::move(fork));
  }

  Negotiation* add_negotiation(Negotiation negotiation) {
    if (!is_within_limit(leg_.negotiations.size(), kMaxDialogCount)) return nullptr;
    negotiation.tag_hash = event_.tag_hash;
    negotiation.is_tapped = hop_.is_tapped;
    negotiation.parties[0].signaling = hop_.source.endpoint;
    negotiation.parties[1].signaling = hop_.destination.endpoint;
    return &leg_.negotiations.emplace_back(std::move(negotiation));
  }

  void apply_sdp(Negotiation* negotiation) {
    if (negotiation)
      negotiation->add_sip_message(message_, transaction_, event_.requester, event_.description.media);
  }

  TrackerState& state_;
  Leg& leg_;
  const SipEvent& event_;
  const SipMessage& message_;
  Hop hop_;
  uint64_t transaction_;
};

}  // namespace

uint64_t get_origin(const Attempt& attempt) {
  // A stateless hop or a NAT keeps the Via branch, so the addresses count too.
  return hash_values(attempt.transaction, attempt.source.address, attempt.destination);
}

uint64_t get_transaction(const TrackerState& state, const SipMessage& message) {
  return state.make_key(find_sip_parameter(message.top_via, "branch"), message.sequence_number);
}

uint32_t get_branch_key(const TrackerState& state, const SipMessage& message) {
  return state.make_key(find_sip_parameter(find_last_via(message), "branch"), message.sequence_number);
}

void update_end(TrackerState& state, Leg& leg) {
  const auto continues_leg = [&](const Attempt& attempt) {
    return attempt.is_pending() && (leg.answered_at == 0 || attempt.outlasts_dialogs);
  };
  const auto is_open = [](const Dialog& dialog) { return !dialog.is_terminated && !dialog.is_dormant; };
  const bool is_in_progress = std::ranges::any_of(leg.dialogs, is_open) ||
                              std::ranges::any_of(leg.attempts, continues_leg) ||
                              awaits_relay_delete(state, leg);
  if (is_in_progress != (leg.end == 0)) {
    leg.end = is_in_progress ? 0 : leg.last_signaling_time;
    state.mark_changed(leg);
  }
  if (!is_in_progress && !leg.has_open_side()) leg.negotiations = std::vector<Negotiation>();
  update_hold(state, leg);
}

void update_dialogs(TrackerState& state, Leg& leg, const SipEvent& event) {
  leg.has_srtp_keys |= !find_sdes_keys(event.message.body).empty();
  detect_missing_messages(state, leg, event);
  DialogUpdate(state, leg, event).apply_message();
  update_end(state, leg);
}

void expire_attempts(TrackerState& state, Leg& leg) {
  if (leg.get_ack_deadline() <= state.now) {
    leg.acknowledgement = Acknowledgement::kTimedOut;
    state.mark_changed(leg);
  }
  for (Attempt& attempt : leg.attempts) {
    if (attempt.deadline == 0 || attempt.deadline > state.now) continue;
    if (attempt.is_pending()) {
      retain_offer(leg, attempt);
      end_attempt(state, leg, attempt);
    } else {
      time_out_side(state, leg, attempt);
    }
    update_end(state, leg);
  }
}

}  // namespace callcap::signaling
