#include "dialog/dialog_state.h"

namespace callcap::dialog {

void DialogState::record_request(const DialogEvent& event) {
  if (!event.message.is_request() || event.tag_hash == 0 || event.message.method == SipMethod::kAck) return;
  const auto transaction = static_cast<uint32_t>(event.transaction);
  std::erase_if(requests_, [&](const DialogRequest& known) { return known.transaction == transaction; });
  if (requests_.size() == kMaxDialogRequestCount) requests_.erase(requests_.begin());
  requests_.push_back({event.tag_hash, transaction, event.requester});
}

bool DialogState::update_hold(Timestamp now) {
  bool is_on_hold = false;
  bool is_silence_expected = false;
  for (const Negotiation& negotiation : negotiations_) {
    if (negotiation.is_control || !negotiation.is_complete() ||
        !(negotiation.is_confirmed || dialogs_.empty()))
      continue;
    is_on_hold |= negotiation.is_on_hold();
    is_silence_expected |= !negotiation.has_two_way_media() && !negotiation.has_two_way_media("image");
  }
  const bool has_changed = std::exchange(is_silence_expected_, is_silence_expected) != is_silence_expected;
  if (is_on_hold == this->is_on_hold()) return has_changed;
  if (is_on_hold && holds_.size() < kMaxHoldCount) holds_.push_back({now});
  holds_.back().end = is_on_hold ? 0 : now;
  return true;
}

// Keeps the offer of `attempt` for a 2xx that follows the removal of its negotiations.
void DialogState::retain_offer(Attempt& attempt) const {
  const auto negotiation = std::ranges::find(negotiations_, get_origin(attempt), &Negotiation::origin);
  if (negotiation == negotiations_.end() || attempt.is_repeated) return;
  const Negotiation::Party& caller = negotiation->parties[0];
  attempt.repeated_offer = caller.offered_media.empty() ? caller.media : caller.offered_media;
}

void DialogState::end_attempt(Attempt& attempt, Timestamp now) {
  attempt.end = now;
  attempt.deadline = 0;
  std::erase_if(negotiations_, [origin = get_origin(attempt)](const Negotiation& negotiation) {
    return negotiation.origin == origin && !negotiation.is_confirmed;
  });
}

// Makes the dialog of the answered `attempt` dormant, because its B2BUA has not forwarded the other side's
// BYE.
void DialogState::time_out_side(Attempt& attempt, Timestamp now) {
  attempt.deadline = 0;
  const auto dialog = std::ranges::find(dialogs_, attempt.answer_tag_hash, &Dialog::tag_hash);
  if (dialog == dialogs_.end() || dialog->is_terminated || std::exchange(dialog->is_dormant, true)) return;
  end_reason_ = EndReason::kBye;
  for (Attempt& fork : attempts_) {
    if (fork.is_pending() && fork.deadline == 0) fork.deadline = now + kTransactionTimeout;
  }
}

bool DialogState::update_end(Timestamp now, Timestamp last_signaling_time, bool is_held_open) {
  const auto continues_leg = [&](const Attempt& attempt) {
    return attempt.is_pending() && (answered_at_ == 0 || attempt.outlasts_dialogs);
  };
  const auto is_open = [](const Dialog& dialog) { return !dialog.is_terminated && !dialog.is_dormant; };
  const bool is_in_progress =
      is_held_open || std::ranges::any_of(dialogs_, is_open) || std::ranges::any_of(attempts_, continues_leg);
  const bool has_changed = is_in_progress != (end_ == 0);
  if (has_changed) end_ = is_in_progress ? 0 : last_signaling_time;
  if (!is_in_progress && !has_open_side()) negotiations_ = std::vector<Negotiation>();
  return update_hold(now) || has_changed;
}

bool DialogState::expire_attempt(Timestamp now) {
  const auto attempt = std::ranges::find_if(
      attempts_, [&](const Attempt& other) { return other.deadline != 0 && other.deadline <= now; });
  if (attempt == attempts_.end()) return false;
  if (attempt->is_pending()) {
    retain_offer(*attempt);
    end_attempt(*attempt, now);
  } else {
    time_out_side(*attempt, now);
  }
  return true;
}

Timestamp DialogState::get_ack_deadline() const {
  return answered_at_ != 0 && end_ == 0 && acknowledgement_ == Acknowledgement::kAwaited
             ? answered_at_ + kTransactionTimeout
             : kMaxTimestamp;
}

void DialogState::adopt_dialog(uint64_t tag_hash) {
  if (std::ranges::count(dialogs_, tag_hash, &Dialog::tag_hash) == 0)
    dialogs_.push_back({.tag_hash = tag_hash, .is_acknowledged = true, .is_adopted = true});
}

void DialogState::adopt_attempts(const IpAddress& address) {
  for (Attempt& attempt : attempts_) {
    if (attempt.source_host == kLocalHost || attempt.destination_host == kLocalHost) continue;
    if (attempt.source.address == address) attempt.source_host = kLocalHost;
    if (attempt.destination.address == address) attempt.destination_host = kLocalHost;
  }
}

}  // namespace callcap::dialog
