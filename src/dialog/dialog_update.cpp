#include "dialog/dialog_state.h"
#include "dialog/spiral.h"

namespace callcap::dialog {
namespace {

using enum SipMethod;

// A B2BUA that forwards the BYE of one side of a dialog does so within this time.
constexpr Duration kSideTimeout = 2 * kSecond;

bool has_record_route(const SipMessage& message) { return !message.route_headers.empty(); }

// 408 and 481 end the dialog as a 2xx does (RFC 3261, section 15.1.1).
bool is_bye_rejection(uint16_t status) { return status >= 300 && status != 408 && status != 481; }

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

}  // namespace

// Applies one message.
class DialogState::Update {
 public:
  Update(DialogState& state, const DialogEvent& event, DialogChange& change)
      : state_(state), event_(event), change_(change) {}

  void apply_message() {
    const bool may_match_attempt =
        message_.method == kInvite || message_.method == kCancel || message_.method == kAck;
    Attempt* attempt =
        may_match_attempt && event_.requester == DialogRole::kCaller ? find_attempt() : nullptr;
    // Only the ACK of a failure has the Via branch of its INVITE.
    if (message_.method == kAck && !attempt && state_.lacks_final_response(event_) && open_dialog() &&
        state_.answered_at_ == 0)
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
    return state_.dialogs_.empty() ||
           (!event_.has_started_in_dialog && std::ranges::all_of(state_.dialogs_, &Dialog::may_be_early));
  }

  Attempt* find_attempt() {
    Attempt* best = nullptr;
    int best_score = -1;
    for (Attempt& attempt : state_.attempts_) {
      if (attempt.transaction != event_.transaction) continue;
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
    change_.exceeds_limit |= count >= limit;
    return count < limit;
  }

  // A B2BUA that keeps the Call-ID and From tag can end one side of its leg long before the other.
  void record_bye_time() {
    for (Attempt& attempt : state_.attempts_) {
      if (attempt.answer_tag_hash != event_.tag_hash || attempt.source_host != hop_.source.host ||
          attempt.destination_host != hop_.destination.host)
        continue;
      attempt.is_bye_accepted |= message_.status / 100 == 2;
      if (attempt.bye_time != 0 || !message_.is_request()) continue;
      attempt.bye_time = event_.time;
      change_.changes_record = true;
    }
  }

  Attempt* start_attempt() {
    if (!is_within_limit(state_.attempts_.size(), kMaxAttemptCount)) return nullptr;
    // The outcome of the attempts now decides whether these dialogs are established.
    std::erase_if(state_.dialogs_, std::mem_fn(&Dialog::may_be_early));
    change_.forwards_invite =
        std::ranges::count(state_.attempts_, hop_.source.host, &Attempt::destination_host) != 0;
    resume_sides();
    Attempt& attempt = state_.attempts_.emplace_back(Attempt{event_.transaction, hop_.source.endpoint,
                                                             hop_.destination.endpoint, hop_.source.host,
                                                             hop_.destination.host, event_.time});
    attempt.has_request = message_.is_request();
    attempt.sequence_number = message_.sequence_number;
    if (message_.is_request() && !message_.contact.empty())
      attempt.contact_hash = hash_values(event_.hash_key, get_sip_uri(message_.contact));
    attempt.branch_key = get_branch_key(event_.hash_key, message_);
    attempt.side = select_side(std::span(state_.attempts_).first(state_.attempts_.size() - 1), attempt);
    // The index joins the instance on the attempt's other node by its transaction.
    change_.changes_record = true;
    start_timeout(attempt);
    if (message_.is_request()) apply_sdp(add_negotiation({.origin = get_origin(attempt)}));
    return &attempt;
  }

  // For an INVITE that follows a response to it.
  void apply_late_offer(const Attempt& attempt) {
    for (Negotiation& fork : state_.negotiations_) {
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
    const auto attempt = std::ranges::find_if(state_.attempts_,
                                              [&](const Attempt& other) { return is_pending_on_hop(other); });
    if (attempt == state_.attempts_.end()) return;
    const uint64_t origin = get_origin(*attempt);
    const uint64_t tag_hash = ~event_.tag_hash;
    const auto known = std::ranges::find_if(state_.negotiations_, [&](const Negotiation& other) {
      return other.origin == origin && other.tag_hash == tag_hash;
    });
    Negotiation* session =
        known == state_.negotiations_.end() ? add_negotiation({.origin = origin}) : &*known;
    if (!session) return;
    session->tag_hash = tag_hash;
    session->add_answer(message_.is_request() ? event_.requester : get_opposite(event_.requester),
                        event_.early_session.media);
  }

  void start_timeout(Attempt& attempt) const {
    if (attempt.is_pending() && attempt.deadline == 0) attempt.deadline = event_.time + kTransactionTimeout;
  }

  void apply_response(Attempt& attempt) {
    if (attempt.is_repeated && message_.status > 100 && message_.status < 300) resume_attempt(attempt);
    const bool is_success = message_.status / 100 == 2;
    if (is_success ? open_dialog()
                   : attempt.is_pending() && message_.status < 200 && !event_.description.media.empty()) {
      const bool has_offer =
          std::ranges::count(state_.negotiations_, get_origin(attempt), &Negotiation::origin) != 0;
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
    if (message_.status / 10 == 18 && attempt.alerting_time == 0) attempt.alerting_time = event_.time;
    if (message_.status < 200) return;

    state_.end_attempt(attempt, event_.time);
    attempt.end_delay = event_.copy_delay;
    (is_success ? attempt.answer_tag_hash : attempt.rejection_tag_hash) = event_.tag_hash;
    // A host that has sent its final response gives up the attempts that it made. A B2BUA can answer first.
    for (Attempt& other : state_.attempts_) {
      if (other.source_host == attempt.destination_host && other.start > attempt.start &&
          !(is_success && other.side != attempt.side))
        start_timeout(other);
    }
    if (state_.answered_at_ != 0 ||
        (state_.final_status_ != 0 && attempt.source_host != state_.attempts_.front().source_host))
      return;
    state_.final_status_ = message_.status;
    state_.end_reason_ = message_.status == 487 ? EndReason::kCancelled : EndReason::kRejected;
  }

  void apply_answer() {
    if (state_.answered_at_ == 0) {
      mark_answered(message_.status);
      if ((event_.is_transit || change_.forwards_invite) && !message_.second_via.empty() &&
          !has_record_route(message_))
        state_.acknowledgement_ = Acknowledgement::kBypassing;
    }
    // The callee repeats its answer until the ACK arrives.
    if (state_.acknowledgement_ == Acknowledgement::kBypassing &&
        event_.time > state_.answered_at_ + kTransactionTimeout / 4)
      state_.acknowledgement_ = Acknowledgement::kAwaited;
  }

  void mark_answered(uint16_t status) {
    state_.answered_at_ = event_.time;
    state_.final_status_ = status;
    change_.changes_record = true;
  }

  Dialog* find_dialog() {
    const auto dialog = std::ranges::find(state_.dialogs_, event_.tag_hash, &Dialog::tag_hash);
    return dialog == state_.dialogs_.end() ? nullptr : &*dialog;
  }

  // Returns false if the dialog is terminated.
  bool open_dialog() {
    if (const Dialog* dialog = find_dialog()) return !dialog->is_terminated;
    if (!is_within_limit(state_.dialogs_.size(), kMaxDialogCount)) return false;
    state_.dialogs_.push_back({event_.tag_hash});
    return true;
  }

  // A caller may ignore the 2xx of a second fork, whose dialog then lasts until its ACK timeout.
  void acknowledge_dialog() {
    for (Attempt& attempt : state_.attempts_) {
      attempt.has_ack |= message_.method == kAck &&
                         (attempt.answer_tag_hash == event_.tag_hash ||
                          (attempt.is_pending() && state_.lacks_final_response(event_))) &&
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
    if (std::exchange(state_.conversation_end_, time) != time) change_.changes_record = true;
  }

  bool has_open_dialog(bool is_acknowledged) const {
    return std::ranges::any_of(state_.dialogs_, [&](const Dialog& dialog) {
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
    for (const Attempt& attempt : state_.attempts_) {
      const int score =
          (attempt.source_host == hop_.source.host) + (attempt.destination_host == hop_.destination.host);
      if (!has_dialog(attempt) || score < best_score) continue;
      best = &attempt;
      best_score = score;
    }
    return hop_.source.host == hop_.destination.host ? nullptr : best;
  }

  void start_side_timeout(uint8_t side) {
    for (Attempt& attempt : state_.attempts_) {
      if (has_dialog(attempt) && attempt.side == side) attempt.deadline = event_.time + kSideTimeout;
    }
  }

  void resume_sides() {
    for (Attempt& attempt : state_.attempts_) {
      if (!attempt.is_pending()) attempt.deadline = 0;
    }
    for (Dialog& dialog : state_.dialogs_) dialog.is_dormant = false;
  }

  // Returns true if the BYE ends only one side of a B2BUA that has the dialog's tags on another too.
  bool terminate_side() {
    const Attempt* own = find_dialog_attempt();
    if (!own) return false;
    // Without an ACK, the other side's later messages may have another Call-ID or route.
    const auto other = std::ranges::find_if(state_.attempts_, [&](const Attempt& attempt) {
      return has_dialog(attempt) && attempt.side != own->side && !attempt.is_side_terminated &&
             attempt.has_ack;
    });
    if (other == state_.attempts_.end()) return false;
    const auto is_next_attempt = [&](const Attempt& attempt) {
      return attempt.is_pending() && attempt.start > state_.answered_at_;
    };
    if (!own->is_side_terminated) {
      change_.changes_record = true;
      if (std::ranges::none_of(state_.attempts_, is_next_attempt)) start_side_timeout(other->side);
    }
    for (Attempt& attempt : state_.attempts_) {
      if (!has_dialog(attempt) || attempt.side != own->side) continue;
      attempt.is_side_terminated = true;
      std::erase_if(state_.negotiations_, [&, origin = get_origin(attempt)](const Negotiation& negotiation) {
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
    for (Attempt& attempt : state_.attempts_) {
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
    for (Attempt& attempt : state_.attempts_) {
      const bool is_upstream = own && attempt.side < own->side;
      // A proxy has no dialog of its own. Its answer to the caller can be in a HEP copy that is late.
      const bool is_own_dialog = attempt.destination_host == hop_.source.host &&
                                 attempt.destination_host != hop_.destination.host &&
                                 (!own || own->side != attempt.side);
      if (is_first_bye && (is_own_dialog || (is_upstream && attempt.side == 0)) && attempt.is_pending() &&
          attempt.deadline == 0 && attempt.has_request && state_.answered_at_ != 0 &&
          event_.loss_end < attempt.start) {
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
    if (state_.has_pending_attempt() || event_.time < state_.answered_at_ + kTransactionTimeout) {
      for (Attempt& attempt : state_.attempts_) state_.retain_offer(attempt);
    }
    find_dialog()->is_terminated = true;
    find_dialog()->may_be_early = false;
    if (std::exchange(find_dialog()->is_dormant, false)) state_.end_ = 0;
    if (find_dialog()->is_acknowledged && !has_open_dialog(/*is_acknowledged=*/true) &&
        has_open_dialog(/*is_acknowledged=*/false))
      set_conversation_end(event_.time);
    std::erase_if(state_.negotiations_,
                  [&](const Negotiation& negotiation) { return negotiation.tag_hash == event_.tag_hash; });
    // A leg that this node joined at its ACK has counted as ended since then.
    if (state_.end_reason_ == EndReason::kNoResponse && event_.is_start_missed) state_.end_ = 0;
    state_.end_reason_ = EndReason::kBye;
    // Only the caller may end an early dialog, and other forks then go on.
    const auto has_no_early_dialog = [&](const Attempt& attempt) {
      return is_pending_on_hop(attempt) && (attempt.has_ack || attempt.status <= 100);
    };
    const bool may_lack_answer =
        event_.requester == DialogRole::kCallee ||
        (state_.lacks_final_response(event_) && std::ranges::any_of(state_.attempts_, has_no_early_dialog)) ||
        event_.may_have_missed_answer;
    if (state_.answered_at_ == 0 && state_.has_pending_attempt() && may_lack_answer) mark_answered(200);
    time_out_attempts(/*is_first_bye=*/true);
  }

  void apply_dialog_message() {
    // These messages show that the dialog was answered, even if the answer was not captured.
    const bool is_early = state_.has_pending_attempt();
    const bool implies_answer =
        message_.method == kInvite ||
        (state_.attempts_.empty() && (message_.method == kRefer || message_.method == kInfo ||
                                      message_.method == kUpdate || !event_.description.media.empty()));
    const bool is_opened = implies_answer && state_.dialogs_.empty() && open_dialog();
    if (is_opened && is_early) mark_answered(200);
    Dialog* dialog = find_dialog();
    if (dialog) dialog->may_be_early = (is_opened || dialog->may_be_early) && message_.method != kInvite;
    const bool is_resumed =
        dialog && dialog->is_bye_rejected && message_.is_request() && !event_.description.media.empty();
    if (is_resumed) dialog->is_terminated = dialog->is_bye_rejected = false;
    if (!update_side(is_resumed)) return;
    if (dialog ? dialog->is_terminated : !is_early) return;
    if (dialog && message_.is_request() && message_.method != kPrack &&
        std::exchange(state_.acknowledgement_, Acknowledgement::kReceived) == Acknowledgement::kTimedOut)
      change_.changes_record = true;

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
    for (const Attempt& attempt : state_.attempts_) {
      if (is_pending_on_hop(attempt)) negotiation = find_fork(get_origin(attempt));
    }
    if (negotiation &&
        (!negotiation->add_candidates(event_.requester, fragment.media) || fragment.exceeds_limit))
      change_.exceeds_limit = true;
  }

  // Returns the negotiation of the dialog on the most similar hop, or null.
  Negotiation* find_negotiation() {
    Negotiation* best = nullptr;
    int best_score = 0;
    for (Negotiation& negotiation : state_.negotiations_) {
      if (negotiation.is_control || negotiation.tag_hash != event_.tag_hash) continue;
      const int score = score_hop(negotiation.parties[0].signaling, negotiation.parties[1].signaling);
      if (score > best_score) best = &negotiation;
      best_score = std::max(best_score, score);
    }
    return best ? &select_spiral_pass(state_, *best, event_) : nullptr;
  }

  // Each fork starts from the offer in the INVITE.
  Negotiation* find_fork(uint64_t origin) {
    Negotiation fork{.origin = origin};
    const Negotiation* first = nullptr;
    for (Negotiation& negotiation : state_.negotiations_) {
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
    if (!is_within_limit(state_.negotiations_.size(), kMaxDialogCount)) return nullptr;
    negotiation.tag_hash = event_.tag_hash;
    negotiation.is_tapped = hop_.is_tapped;
    negotiation.parties[0].signaling = hop_.source.endpoint;
    negotiation.parties[1].signaling = hop_.destination.endpoint;
    return &state_.negotiations_.emplace_back(std::move(negotiation));
  }

  void apply_sdp(Negotiation* negotiation) {
    if (negotiation)
      negotiation->add_sip_message(message_, event_.transaction, event_.requester, event_.description.media);
  }

  DialogState& state_;
  const DialogEvent& event_;
  DialogChange& change_;
  const SipMessage& message_ = event_.message;
  const DialogEvent::Hop& hop_ = event_.hop;
};

DialogChange DialogState::apply_event(const DialogEvent& event) {
  DialogChange change;
  record_request(event);
  update_missing_messages(event, change);
  Update(*this, event, change).apply_message();
  return change;
}

}  // namespace callcap::dialog
