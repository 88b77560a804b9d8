#include "call_model/instance.h"

#include <algorithm>

#include "base/address.h"
#include "base/hash.h"
#include "records/timeouts.h"

namespace callcap {
namespace {

using Phase = ReuseEvidence::Phase;
using Sender = ReuseEvidence::Sender;
using Numbers = ReuseEvidence::Numbers;
using Overlap = ReuseEvidence::Overlap;

// T1 in RFC 3261. No answer, ACK and BYE fit into a loss this short.
constexpr Duration kMaxHiddenRetryDelay = 500 * kMillisecond;

uint64_t hash_host(std::string_view endpoint) {
  return hash_text(encode_endpoint({decode_endpoint(endpoint).address}));
}

// A retry on another route can have another dialing prefix.
bool are_equal_numbers(std::string_view first, std::string_view second) {
  const auto get_suffix = [](std::string_view number) {
    constexpr size_t kSuffixSize = 7;
    return number.substr(number.size() - std::min(number.size(), kSuffixSize));
  };
  return get_suffix(first) == get_suffix(second);
}

// A redirection and an incomplete address (RFC 3578) ask for another callee, and 433 for another caller.
bool allows_other_callee(const Instance::Attempt& attempt) {
  return attempt.final_status / 100 == 3 || attempt.final_status == 484;
}
bool allows_other_caller(const Instance::Attempt& attempt) { return attempt.final_status == 433; }

// Status 481 is that of a re-INVITE whose request was missed.
bool can_be_retried(const Instance::Attempt& attempt) {
  return attempt.end != 0 && attempt.final_status / 100 != 2 && attempt.final_status != 481;
}

Numbers compare_numbers(const Instance& earlier, const Instance& later) {
  if (earlier.is_deleted) return Numbers::kUnknown;
  const bool has_same_caller = are_equal_numbers(earlier.from_number, later.from_number) ||
                               std::ranges::any_of(earlier.attempts, allows_other_caller);
  const bool has_same_callee = are_equal_numbers(earlier.to_number, later.to_number) ||
                               std::ranges::any_of(earlier.attempts, allows_other_callee);
  if (has_same_caller != has_same_callee) return Numbers::kOneDifferent;
  return has_same_caller ? Numbers::kEqual : Numbers::kBothDifferent;
}

// The end of an attempt without a final response is that of a timeout.
Timestamp get_last_time(const Instance& instance, const Instance::Attempt& attempt) {
  return std::min(attempt.end, instance.last_time);
}

class InstanceComparison {
 public:
  InstanceComparison(std::span<const Instance> call, const Instance& later) : call_(call), later_(later) {
    for (const Instance& instance : call) {
      if (instance.answer_time != 0 && (answer_time_ == 0 || instance.answer_time < answer_time_))
        answer_time_ = instance.answer_time;
      setup_end_ = std::max({setup_end_, instance.answer_time, instance.has_invite ? instance.start : 0});
      if (instance.attempts.empty() && instance.answer_time == 0)
        setup_end_ = std::max(setup_end_, instance.last_time);
      for (const Instance::Attempt& attempt : instance.attempts)
        setup_end_ = std::max({setup_end_, attempt.start, get_last_time(instance, attempt)});
      last_time_ = std::max(last_time_, instance.last_time);
    }
    phase_ = find_phase();
  }

  ReuseEvidence collect_evidence() const {
    return {.has_invite = later_.has_invite,
            .is_setup_over = is_setup_over(),
            .is_setup_observed = is_setup_observed(),
            .fits_fork = fits_fork(),
            .has_reused_sequence = has_reused_sequence(),
            .fits_pending_attempt = fits_pending_attempt(),
            .transaction = compare_transactions(),
            .dialog = compare_dialogs(),
            .phase = phase_,
            .sender = find_sender(),
            .numbers = find_numbers(),
            .loss = has_no_loss() ? ReuseEvidence::Loss::kNone : ReuseEvidence::Loss::kPossible,
            .overlap = find_overlap(),
            .acceptance = later_.lacks_accepted_request ? ReuseEvidence::Acceptance::kNone
                                                        : ReuseEvidence::Acceptance::kPossible};
  }

 private:
  bool is_on_same_node(const Instance& instance) const { return instance.node == later_.node; }
  bool is_open(const Instance& instance) const {
    return instance.end == 0 || instance.end > later_.start || (instance.has_open_side && !later_.has_invite);
  }

  // A node that stays open may have missed the end that another one saw, or be outside the route of the BYE.
  Phase find_phase() const {
    Timestamp end = 0;
    Timestamp last_open_time = 0;
    for (const Instance& instance : call_) {
      if (is_open(instance)) {
        last_open_time = std::max(last_open_time, instance.last_time);
      } else if (answer_time_ == 0 || instance.answer_time != 0) {
        end = std::max(end, instance.end);
        if (instance.subscription_end > later_.start && !later_.has_invite) last_open_time = kMaxTimestamp;
      }
    }
    const bool has_ended = end != 0 && end >= last_open_time;
    if (answer_time_ != 0) return has_ended ? Phase::kEnded : Phase::kAnswered;
    return has_ended ? Phase::kFailed : Phase::kSetup;
  }

  bool is_setup_over() const {
    return later_.start > setup_end_ + (phase_ == Phase::kSetup ? kRingingTimeout : kRetryWindow);
  }

  // True if a sender of `instance` calls another number after `attempt`, other than by adding digits (RFC
  // 3578). The end of `attempt` can be missing.
  bool is_redial(const Instance& instance, const Instance::Attempt& attempt) const {
    const Instance::Attempt* invite = later_.attempts.empty() ? nullptr : &later_.attempts.front();
    return invite && std::ranges::count(instance.attempts, invite->source, &Instance::Attempt::source) != 0 &&
           invite->start > attempt.start + kMaxHiddenRetryDelay &&
           compare_numbers(instance, later_) != Numbers::kEqual &&
           !(later_.to_number.starts_with(instance.to_number) &&
             are_equal_numbers(instance.from_number, later_.from_number));
  }

  // True if the sender of the later INVITE has sent `attempt` too, before the call's answer could cancel it.
  bool is_fork(const Instance& instance, const Instance::Attempt& attempt) const {
    return attempt.source == later_.attempts.front().source && !is_redial(instance, attempt) &&
           (answer_time_ == 0 || later_.start <= answer_time_ + kForkWindow);
  }

  // True if the later INVITE can be from another address of the outside server that has received `attempt`.
  bool is_return(const Instance& instance, const Instance::Attempt& attempt) const {
    return compare_numbers(instance, later_) == Numbers::kEqual &&
           attempt.destination != later_.attempts.front().destination &&
           std::ranges::count(call_, attempt.destination, &Instance::host) == 0;
  }

  bool fits_fork() const {
    return !later_.attempts.empty() && !is_setup_over() &&
           std::ranges::any_of(call_, [&](const Instance& instance) {
             return std::ranges::any_of(instance.attempts, [&](const Instance::Attempt& attempt) {
               return is_fork(instance, attempt) || is_return(instance, attempt);
             });
           });
  }

  // The time of a record can follow its last message, so only the start shows that no loss has followed.
  bool fits_pending_attempt() const {
    const auto is_pending = [&](const Instance::Attempt& attempt) {
      return attempt.final_status == 0 && later_.loss_end <= attempt.start;
    };
    return later_.attempts.empty() && std::ranges::any_of(call_, [&](const Instance& instance) {
             return compare_numbers(instance, later_) == Numbers::kEqual &&
                    (instance.attempts.empty() ? answer_time_ == 0 && later_.loss_end <= instance.start
                                               : std::ranges::any_of(instance.attempts, is_pending));
           });
  }

  bool is_setup_observed() const {
    if (!later_.has_invite) return false;
    const bool may_be_fork = fits_fork();
    return std::ranges::any_of(call_, [&](const Instance& instance) {
      const auto can_fork = [&](const Instance::Attempt& attempt) {
        return later_.loss_end <= attempt.start && !is_redial(instance, attempt) && may_be_fork &&
               (answer_time_ == 0 ? attempt.end == 0 : later_.start <= answer_time_ + kForkWindow);
      };
      // No call ends and is dialed again as soon as a retry follows a challenge or the ACK of a failure.
      const Duration max_delay = later_.loss_end <= instance.last_time ? kForkWindow : kMaxHiddenRetryDelay;
      const bool is_retry =
          answer_time_ == 0 && later_.start <= instance.last_time + max_delay &&
          compare_numbers(instance, later_) == Numbers::kEqual &&
          (may_be_fork || instance.end != 0 || instance.attempts.empty() || later_.attempts.empty());
      return is_on_same_node(instance) &&
             (is_retry || (instance.end == 0 && std::ranges::any_of(instance.attempts, can_fork)));
    });
  }

  bool has_transaction(const auto& predicate) const {
    return std::ranges::any_of(call_, [&](const Instance& instance) {
      return std::ranges::any_of(instance.transaction_keys, predicate);
    });
  }

  bool has_reused_sequence() const {
    return std::ranges::any_of(later_.transaction_keys, [&](uint64_t key) {
      return has_transaction([&](uint64_t known) { return have_same_sequence(known, key); }) &&
             !has_transaction([&](uint64_t known) { return have_same_branch(known, key); });
    });
  }

  bool has_common_tag() const {
    return std::ranges::any_of(call_,
                               [&](const Instance& other) { return have_common_dialog(other, later_); });
  }

  Identifier compare_transactions() const {
    if (std::ranges::none_of(call_,
                             [&](const Instance& other) { return have_common_transaction(other, later_); }))
      return Identifier::kUnrelated;
    // A transaction that is over gives no further To tag.
    const bool is_reused = later_.has_invite
                               ? repeats_invite()
                               : phase_ != Phase::kSetup && is_setup_over() && !later_.tag_hashes.empty() &&
                                     !has_common_tag() && later_.start > last_time_ + kTailDuration;
    return is_reused ? Identifier::kReused : Identifier::kCommon;
  }

  // True if the INVITE of `later_`, which has a known Via branch, is neither a retransmission nor a fork.
  bool repeats_invite() const {
    if (later_.attempts.empty()) return is_setup_over();
    const Instance::Attempt& invite = later_.attempts.front();
    Timestamp last_start = 0;  // On the hop of `invite`.
    for (const Instance& instance : call_) {
      if (!have_common_transaction(instance, later_)) continue;
      for (const Instance::Attempt& attempt : instance.attempts) {
        if (attempt.source != invite.source || attempt.destination != invite.destination) continue;
        if (is_on_same_node(instance) && &attempt == &instance.attempts.front() &&
            compare_numbers(instance, later_) != Numbers::kEqual)
          return true;
        last_start = std::max(last_start, attempt.start);
      }
    }
    return last_start != 0 ? invite.start > last_start + kRetryWindow : is_setup_over();
  }

  Identifier compare_dialogs() const {
    if (!has_common_tag()) return Identifier::kUnrelated;
    // An initial INVITE can have the tag of a dialog only if it is on another hop of its setup, or is a
    // re-INVITE that lacks its To tag.
    const bool is_reused =
        later_.has_invite && (phase_ == Phase::kEnded || phase_ == Phase::kFailed || is_setup_over());
    return is_reused ? Identifier::kReused : Identifier::kCommon;
  }

  // True if the later INVITE can forward `attempt`, although a proxy that hides its topology has changed the
  // Via.
  bool may_mask_via(const Instance& instance, const Instance::Attempt& attempt) const {
    const Numbers numbers = compare_numbers(instance, later_);
    return instance.end == 0 && attempt.end == 0 && later_.loss_end <= attempt.start &&
           (numbers == Numbers::kEqual ||
            (numbers == Numbers::kOneDifferent && later_.start <= attempt.start + kForkWindow));
  }

  Sender find_sender() const {
    if (!later_.has_invite || later_.attempts.empty()) return Sender::kUnrelated;
    const uint64_t sender = later_.attempts.front().source;
    Sender result = Sender::kUnrelated;
    for (const Instance& instance : call_) {
      // Another node has the transactions that it has sent for its call.
      const bool is_current = (is_open(instance) || instance.has_open_side) &&
                              !may_have_missed_end(instance) &&
                              (is_on_same_node(instance) || instance.host != sender);
      for (const Instance::Attempt& attempt : instance.attempts) {
        const bool is_forwarded =
            !is_on_same_node(instance) || later_.may_be_from_b2bua || may_mask_via(instance, attempt);
        if (is_current && is_forwarded && attempt.destination == sender && attempt.source != sender &&
            (attempt.end == 0 ? !is_setup_over() || answer_time_ != 0
                              : attempt.final_status / 100 == 2 && !attempt.has_bye))
          return Sender::kOpenAttempt;
        if (attempt.source == sender && can_be_retried(attempt) &&
            later_.start < get_last_time(instance, attempt) + kRetryWindow)
          result = Sender::kFailedAttempt;
      }
    }
    return result;
  }

  // The index knows of no loss on another node, so there the open state counts only during the setup.
  bool may_have_missed_end(const Instance& instance) const {
    if (is_on_same_node(instance))
      return later_.loss_end > instance.last_time || later_.start > instance.last_time + kInactivityTimeout;
    return (phase_ == Phase::kEnded && !instance.has_open_side) || phase_ == Phase::kFailed ||
           is_setup_over();
  }

  // A proxy can rewrite the numbers, so one instance with equal numbers is sufficient.
  Numbers find_numbers() const {
    Numbers result = Numbers::kBothDifferent;
    for (const Instance& instance : call_) result = std::min(result, compare_numbers(instance, later_));
    return result;
  }

  bool has_no_loss() const {
    const auto has_seen_last_message = [&](const Instance& instance) {
      return is_on_same_node(instance) && later_.loss_end <= std::max(instance.last_time, instance.end);
    };
    const bool has_ended = phase_ == Phase::kFailed || phase_ == Phase::kEnded;
    return has_ended ? later_.loss_end <= last_time_ : std::ranges::any_of(call_, has_seen_last_message);
  }

  Overlap find_overlap() const {
    if (last_time_ <= later_.start) return Overlap::kUnknown;
    const auto is_on_other_node = [&](const Instance& instance) {
      return !is_on_same_node(instance) && instance.last_time > later_.start;
    };
    const auto was_separated = [&](const Instance& instance) {
      return is_on_same_node(instance) && is_open(instance) && later_.loss_end <= instance.start;
    };
    return std::ranges::any_of(call_, is_on_other_node) && std::ranges::none_of(call_, was_separated)
               ? Overlap::kOnOtherNode
               : Overlap::kOnSameNode;
  }

  std::span<const Instance> call_;
  const Instance& later_;
  Timestamp answer_time_ = 0;
  Timestamp setup_end_ = 0;  // Of the latest known message of an initial INVITE transaction.
  Timestamp last_time_ = 0;
  Phase phase_ = Phase::kSetup;
};

}  // namespace

Instance read_instance(const pb::Record& record, bool is_reversed) {
  const pb::LegRecord& state = record.leg_state();
  const bool is_end_unknown = state.is_start_missed() && state.end_reason() == "no_response";
  const Timestamp answer_time = find_dialog_start(state);
  Instance instance{.node = record.node(),
                    .from_number = is_reversed ? state.to_number() : state.from_number(),
                    .to_number = is_reversed ? state.from_number() : state.to_number(),
                    .has_invite = !state.is_start_missed(),
                    .has_open_side = state.has_open_side(),
                    .lacks_accepted_request = !state.has_accepted_request(),
                    .start = state.start(),
                    .answer_time = answer_time,
                    .end = is_end_unknown ? 0 : state.end(),
                    .subscription_end = state.subscription_end(),
                    .loss_end = state.signaling_loss_end(),
                    .transaction_keys = {state.transaction_keys().begin(), state.transaction_keys().end()}};
  instance.last_time = std::max({state.start(), state.answered_at(), state.end()});
  // The time of a record can also be that of a timeout.
  if (state.end() == 0 && !state.is_unacknowledged()) instance.last_time = record.time();
  if (is_reversed) {
    instance.tag_hashes = {state.first_message().caller_tag_hash()};
    return instance;
  }
  instance.tag_hashes = {state.dialog_tag_hashes().begin(), state.dialog_tag_hashes().end()};
  for (const pb::Attempt& attempt : state.attempts()) {
    instance.attempts.push_back({hash_host(attempt.source()), hash_host(attempt.destination()),
                                 attempt.start(), attempt.end(), attempt.final_status(),
                                 attempt.bye_time() != 0});
  }
  if (!instance.attempts.empty())
    instance.host = state.is_originated() ? instance.attempts[0].source : instance.attempts[0].destination;
  return instance;
}

Instance read_instance(const DialogHistory& history) {
  return {.is_deleted = true,
          .answer_time = history.answer_time,
          .end = history.end,
          .last_time = std::max(history.last_time, history.end),
          .tag_hashes = {history.tag_hashes.begin(), history.tag_hashes.end()},
          .transaction_keys = {history.transaction_keys.begin(), history.transaction_keys.end()}};
}

ReuseEvidence collect_reuse_evidence(std::span<const Instance> call, const Instance& later) {
  return InstanceComparison(call, later).collect_evidence();
}

Reuse decide_reuse(std::span<const Instance> call, std::span<const Instance> later) {
  // Clock errors can put any hop of an INVITE first. The node nearest to the caller knows its sender.
  const auto get_rank = [&](const Instance& instance) {
    const auto is_sender = [&](const Instance& other) {
      return &other != &instance && !instance.attempts.empty() && other.host == instance.attempts[0].source;
    };
    return std::pair(!instance.has_invite, std::ranges::any_of(later, is_sender));
  };
  const Instance& first_hop = *std::ranges::min_element(later, {}, get_rank);
  Reuse result = Reuse::kUndecided;
  bool is_joined = false;
  for (const Instance& instance : later) {
    const ReuseEvidence evidence = collect_reuse_evidence(call, instance);
    const Reuse reuse = decide_reuse(evidence);
    if (evidence.transaction == Identifier::kReused && reuse != Reuse::kSameCall) return reuse;
    if (&instance == &first_hop) result = reuse;
    is_joined |=
        reuse == Reuse::kSameCall && (evidence.transaction == Identifier::kCommon || !first_hop.has_invite);
  }
  return is_joined ? Reuse::kSameCall : result;
}

bool have_common_transaction(const Instance& first, const Instance& second) {
  return std::ranges::find_first_of(first.transaction_keys, second.transaction_keys, have_same_branch) !=
         first.transaction_keys.end();
}

bool have_common_dialog(const Instance& first, const Instance& second) {
  return std::ranges::find_first_of(first.tag_hashes, second.tag_hashes) != first.tag_hashes.end();
}

}  // namespace callcap
