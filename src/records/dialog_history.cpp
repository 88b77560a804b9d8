#include "records/dialog_history.h"

#include <algorithm>

#include "records/timeouts.h"

namespace callcap {
namespace {

// The facts by which a leg whose start was missed compares with a previous call.
class CallComparison {
 public:
  CallComparison(const DialogHistory& previous, const pb::LegRecord& state, std::string_view node)
      : previous_(previous),
        state_(state),
        message_(state.first_message()),
        reference_time_(previous.end != 0           ? previous.end
                        : previous.answer_time != 0 ? previous.answer_time + kForkWindow
                                                    : previous.last_time),
        age_(state.start() - state.start_delay_milliseconds() * kMillisecond - reference_time_),
        is_late_(age_ > kTailDuration),
        has_loss_(state.signaling_loss_end() > reference_time_),
        has_seen_outcome_(previous.outcome_nodes.contains(node)),
        has_known_branch_(previous.has_branch(message_.transaction_key())),
        has_known_tag_(previous.has_tag(state.first_tag_hash()) ||
                       previous.has_tag(message_.caller_tag_hash()) ||
                       std::ranges::any_of(state.dialog_tag_hashes(),
                                           [&](uint32_t hash) { return previous.has_tag(hash); })),
        has_reused_sequence_(!message_.is_ack() && previous.has_reused_sequence(message_.transaction_key())) {
  }

  bool is_other_call() const {
    if (reference_time_ == 0 || age_ <= 0) return false;
    // Each dialog of a forked call has its own sequence numbers.
    const bool may_be_other_fork =
        has_known_tag_ && !may_belong_to_setup() && previous_.end == 0 && previous_.tag_hashes.size() > 1;
    if (has_reused_sequence_ && has_loss_ && !may_be_other_fork) return true;
    return previous_.answer_time != 0 ? follows_answered_call() : follows_unanswered_call();
  }

 private:
  bool may_belong_to_setup() const { return state_.first_tag_hash() == 0; }

  // The loss can have hidden a retry, whose dialog then has other identifiers.
  bool follows_unanswered_call() const {
    const Duration timeout = has_seen_outcome_       ? kTailDuration
                             : may_belong_to_setup() ? kRingingTimeout + kTailDuration
                                                     : kInactivityTimeout;
    return has_loss_ && age_ > timeout && !previous_.transaction_keys.empty() && !has_known_branch_ &&
           !has_known_tag_;
  }

  bool follows_answered_call() const {
    const bool has_other_tag = !has_known_tag_ && !state_.dialog_tag_hashes().empty();
    // A node that missed the setup can get the retransmissions of a failed attempt that no other node knows.
    const bool has_dialog = state_.answered_at() != 0 || !may_belong_to_setup();
    if (!is_late_ && !has_seen_outcome_ && !(has_other_tag && has_dialog)) return false;
    // No dialog that has ended gives an answer.
    const bool may_lack_invite = has_loss_ || (previous_.end != 0 && is_late_ && state_.answered_at() != 0);
    if (!may_lack_invite) return false;
    if (has_known_branch_ && has_other_tag) return is_late_;
    if (!has_known_branch_ && !has_known_tag_)
      return !previous_.tag_hashes.empty() || (previous_.end != 0 && is_late_);
    // A device can have constant identifiers. A single late message is no call, but a setup that continues
    // is.
    return previous_.end != 0 && ((message_.is_invite_accepted() && !has_known_branch_) ||
                                  (is_late_ && may_belong_to_setup() && message_.is_continued()));
  }

  const DialogHistory& previous_;
  const pb::LegRecord& state_;
  const pb::FirstMessage& message_;
  Timestamp reference_time_;  // The INVITE of a later call follows it.
  Duration age_;              // From `reference_time_` to the first message.
  bool is_late_;              // Too late for a retransmission.
  bool has_loss_;
  bool has_seen_outcome_;
  bool has_known_branch_;
  bool has_known_tag_;
  bool has_reused_sequence_;
};

}  // namespace

bool DialogHistory::has_branch(uint64_t key) const {
  return std::ranges::any_of(transaction_keys, [&](uint64_t known) { return have_same_branch(known, key); });
}

bool DialogHistory::has_reused_sequence(uint64_t key) const {
  const auto known = transaction_keys.lower_bound(key >> 32 << 32);
  return key != 0 && known != transaction_keys.end() && *known >> 32 == key >> 32 && !has_branch(key);
}

void DialogHistory::add_history(const DialogHistory& other) {
  last_time = std::max(last_time, other.last_time);
  answer_time = std::max(answer_time, other.answer_time);
  end = std::max(end, other.end);
  tag_hashes.insert(other.tag_hashes.begin(), other.tag_hashes.end());
  transaction_keys.insert(other.transaction_keys.begin(), other.transaction_keys.end());
  outcome_nodes.insert(other.outcome_nodes.begin(), other.outcome_nodes.end());
}

Timestamp find_dialog_start(const pb::LegRecord& state) {
  const bool has_dialog =
      state.first_tag_hash() != 0 || (state.end_reason() == "bye" && state.attempts().empty());
  return state.answered_at() == 0 && has_dialog ? state.start() : state.answered_at();
}

bool is_other_call(const DialogHistory& previous, const pb::LegRecord& state, std::string_view node) {
  if (state.has_first_message()) return CallComparison(previous, state, node).is_other_call();
  // A record of an earlier release.
  return previous.answer_time != 0 && previous.end != 0 && state.start() > previous.end + kTailDuration &&
         !previous.has_tag(state.first_tag_hash()) &&
         (state.answered_at() != 0 || state.signaling_loss_end() > previous.end);
}

bool applies_to_node(const pb::DeletionRecord& deletion, std::string_view node) {
  return deletion.has_only_node() ? deletion.only_node() == node
                                  : std::ranges::count(deletion.excluded_nodes(), node) == 0;
}

DialogHistory read_dialog_history(const pb::DeletionRecord& deletion) {
  return {.last_time = deletion.last_state_time(),
          .answer_time = deletion.answer_time() != 0 ? deletion.answer_time() : deletion.dialog_end(),
          .end = std::max(deletion.dialog_end(), deletion.unanswered_end()),
          .tag_hashes = {deletion.dialog_tag_hashes().begin(), deletion.dialog_tag_hashes().end()},
          .transaction_keys = {deletion.transaction_keys().begin(), deletion.transaction_keys().end()},
          .outcome_nodes = {deletion.outcome_nodes().begin(), deletion.outcome_nodes().end()}};
}

void write_dialog_history(const DialogHistory& history, pb::DeletionRecord& deletion) {
  deletion.set_last_state_time(history.last_time);
  deletion.set_answer_time(history.answer_time);
  history.answer_time != 0 ? deletion.set_dialog_end(history.end) : deletion.set_unanswered_end(history.end);
  deletion.mutable_dialog_tag_hashes()->Assign(history.tag_hashes.begin(), history.tag_hashes.end());
  deletion.mutable_transaction_keys()->Assign(history.transaction_keys.begin(),
                                              history.transaction_keys.end());
  deletion.mutable_outcome_nodes()->Assign(history.outcome_nodes.begin(), history.outcome_nodes.end());
}

}  // namespace callcap
