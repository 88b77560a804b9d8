#include "signaling/forwarded_outcome.h"

#include "signaling/link_keys.h"

namespace callcap::signaling {
namespace {

// Shorter than kForwardingWindow, because a message of a known call needs no routing.
constexpr Duration kOutcomeWindow = 100 * kMillisecond;

MessageTime get_start(const Leg& leg) { return {leg.start, leg.start_delay}; }

MessageTime find_answer(const Leg& leg) {
  const auto attempt =
      std::ranges::find_if(leg.attempts, [](const Attempt& entry) { return entry.status / 100 == 2; });
  return attempt == leg.attempts.end() ? MessageTime{} : MessageTime{attempt->end, attempt->end_delay};
}

bool has_failed(const Leg& leg) { return leg.answered_at == 0 && leg.termination.time != 0; }

// The client repeats its INVITE after a redirection, a challenge or a 422. A 487 only confirms a CANCEL.
bool is_rejection(uint16_t status) {
  return status >= 400 && status != 401 && status != 407 && status != 422 && status != 487;
}

// Returns the final response to the last INVITE of `leg`, if that is unanswered and has not been repeated.
MessageTime find_last_failure(const Leg& leg) {
  if (leg.answered_at != 0 || leg.attempts.empty() || leg.attempts.back().status < 300) return {};
  return {leg.attempts.back().end, leg.attempts.back().end_delay};
}

bool is_redirected(const Leg& leg) { return !leg.attempts.empty() && leg.attempts.back().status / 100 == 3; }

class OutcomeComparison {
 public:
  // `is_order_uncertain` is true if only one leg is known from HEP, whose delay counts from kOrderingMargin.
  OutcomeComparison(const TrackerState& state, const Leg& parent, bool is_order_uncertain)
      : state_(state), parent_(parent), is_order_uncertain_(is_order_uncertain) {}

  bool is_forwarded(const Leg& child, const LinkKey& key) const {
    const MessageTime answer = find_answer(parent_);
    const bool was_answered =
        answer.time != 0 && answer.time - answer.copy_delay <= child.start - child.start_delay;
    const bool is_answer_forwarded = is_followed_by(find_answer(child), answer, kOutcomeWindow);
    if (child.answered_at != 0 && !was_answered && !is_answer_forwarded) {
      const bool is_answer_prompt = is_followed_by(find_answer(child), answer, kForwardingWindow);
      // With call screening, the answer waits for the callee's confirmation.
      if (key.is_generated && is_start_forwarded(child) &&
          is_followed_by(find_answer(child), answer, kMaxRingingTime))
        return is_end_forwarded(child, is_answer_prompt ? kForwardingWindow : kOutcomeWindow);
      return is_answer_prompt && (key.is_generated || is_start_forwarded(child)) && is_end_forwarded(child);
    }
    if (is_end_forwarded(child)) return is_answer_forwarded || key.is_generated || is_start_forwarded(child);
    if (is_redirected(child) && is_redirected(parent_) &&
        is_followed_by(find_last_failure(child), find_last_failure(parent_), kOutcomeWindow))
      return key.is_generated && is_start_forwarded(child);
    // The B2BUA can answer in place of the callee, as with voicemail.
    const bool is_answer_replaced =
        has_failed(child) && is_followed_by(child.termination, answer, kOutcomeWindow);
    return (is_answer_forwarded || is_answer_replaced) && is_start_forwarded(child);
  }

  bool is_wholly_forwarded(const Leg& child) const {
    return is_start_forwarded(child) &&
           is_followed_by(find_answer(child), find_answer(parent_), kOutcomeWindow) &&
           is_end_forwarded(child);
  }

  // True if `child` is an unanswered attempt that a linked child accompanied or replaced.
  bool is_fork_of_linked_child(const Leg& child, const LinkKey& key) const {
    // `callcap split` writes the dump of an ended leg after this time.
    if (child.answered_at != 0 || (child.end != 0 && child.end + kTransactionTimeout < state_.now))
      return false;
    // A client that repeats its INVITE after a challenge or a redirection does so within kForwardingWindow.
    const bool is_abandoned =
        has_failed(child) || (child.end != 0 && child.end + kForwardingWindow < state_.now);
    const bool lacks_response =
        std::ranges::all_of(child.attempts, [](const Attempt& attempt) { return attempt.status == 0; });
    return has_sibling(child, parent_.children, [&](const Leg& sibling) {
      // A B2BUA gives up a host that does not respond, and sends the same numbers to the next.
      if (key.is_generated && lacks_response && follows_invite(child) &&
          sibling.start > child.start + kForwardingWindow &&
          make_numbers_key(state_, sibling) == make_numbers_key(state_, child))
        return true;
      if (key.is_generated && is_abandoned &&
          (std::abs(sibling.start - child.start) <= kOutcomeWindow ||
           is_followed_by(find_last_failure(child), get_start(sibling), kForwardingWindow)))
        return true;
      return is_followed_by(child.termination, get_start(sibling), kForwardingWindow) ||
             is_followed_by(find_answer(sibling), child.termination, kOutcomeWindow);
    });
  }

 private:
  // The delay of a HEP copy can be a clock error, so the times of capture count too.
  bool is_followed_by(const MessageTime& cause, const MessageTime& effect, Duration window) const {
    const TimeRange intervals = {is_order_uncertain_ ? -kOrderingMargin : 0, window};
    const Duration interval = effect.time - cause.time;
    return cause.time != 0 && effect.time != 0 &&
           (intervals.contains(interval) ||
            intervals.contains(interval - effect.copy_delay + cause.copy_delay));
  }

  // True if another leg in `ids` shares a number with `child`, which may be withheld, and satisfies
  // `predicate`.
  bool has_sibling(const Leg& child, const std::vector<LegId>& ids, const auto& predicate) const {
    return std::ranges::any_of(ids, [&](const LegId& id) {
      const Leg* leg = state_.legs.find_leg(id);
      return leg && leg != &child &&
             (get_number_suffix(leg->from_number) == get_number_suffix(child.from_number) ||
              get_number_suffix(leg->to_number) == get_number_suffix(child.to_number)) &&
             predicate(*leg);
    });
  }

  bool follows_invite(const Leg& child) const {
    return std::ranges::any_of(parent_.attempts, [&](const Attempt& attempt) {
      return is_followed_by({attempt.start, parent_.start_delay}, get_start(child), kForwardingWindow);
    });
  }

  bool is_start_forwarded(const Leg& child) const {
    return follows_invite(child) || has_sibling(child, parent_.unproved_children, [&](const Leg& sibling) {
             return sibling.answered_at == 0 && sibling.start < child.start &&
                    (follows_invite(sibling) ||
                     is_followed_by(sibling.termination, get_start(child), kForwardingWindow));
           });
  }

  bool is_end_forwarded(const Leg& child, Duration window = kOutcomeWindow) const {
    const auto is_forwarded_to = [&](const Leg& origin, const Leg& target) {
      return target.terminating_host == child.attempts.front().source_host &&
             is_followed_by(origin.termination, target.termination, window);
    };
    return is_forwarded_to(child, parent_) || is_forwarded_to(parent_, child);
  }

  const TrackerState& state_;
  const Leg& parent_;
  const bool is_order_uncertain_;
};

}  // namespace

void record_termination(const TrackerState& state, Leg& leg, const SipEvent& event) {
  using enum SipMethod;
  const SipMessage& message = event.message;
  const bool is_termination = message.is_request() ? message.method == kBye || message.method == kCancel
                                                   : message.method == kInvite &&
                                                         is_rejection(message.status) && leg.answered_at == 0;
  if (message.is_initial_invite() && leg.end != 0) leg.termination = {};
  if (!is_termination || leg.end != 0) return;
  leg.termination = {state.now, event.hop.copy_delay};
  leg.terminating_host = event.hop.source.host;
}

bool has_outlived_parent(const TrackerState& state, const Leg& child, const Leg& parent) {
  if (parent.end == 0) return false;
  if (child.end == 0) return !child.is_started_by_copy && state.now >= parent.end + kForwardingWindow;
  const Duration interval = child.end - parent.end;
  return interval >= kForwardingWindow && std::abs(interval - child.termination.copy_delay +
                                                   parent.termination.copy_delay) >= kForwardingWindow;
}

bool is_wholly_forwarded(const TrackerState& state, const Leg& child, const Leg& parent) {
  return !child.attempts.empty() &&
         OutcomeComparison(state, parent, child.is_started_by_copy != parent.is_started_by_copy)
             .is_wholly_forwarded(child);
}

bool has_forwarded_outcome(const TrackerState& state, const Leg& child, const Leg& parent,
                           const LinkKey& key) {
  if (child.attempts.empty()) return false;
  const OutcomeComparison comparison(state, parent, child.is_started_by_copy != parent.is_started_by_copy);
  return comparison.is_forwarded(child, key) || comparison.is_fork_of_linked_child(child, key);
}

}  // namespace callcap::signaling
