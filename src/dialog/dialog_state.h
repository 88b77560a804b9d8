#pragma once

#include <algorithm>
#include <span>

#include "dialog/dialog_event.h"
#include "dialog/limits.h"
#include "dialog/negotiation.h"

namespace callcap::dialog {

// The attempts, dialogs, offers and answers of one leg on one node. Times are 0 until they are known.
class DialogState {
 public:
  // Call update_end after each of these three.
  DialogChange apply_event(const DialogEvent& event);
  // Ends one attempt or side whose deadline is not after `now`. Returns false if there is none.
  bool expire_attempt(Timestamp now);
  // Adds an established dialog that began in a previous instance.
  void adopt_dialog(uint64_t tag_hash);

  // Ends the leg at `last_signaling_time` or resumes it. Returns true if its record changes.
  bool update_end(Timestamp now, Timestamp last_signaling_time, bool is_held_open);
  // kMaxTimestamp unless an answer awaits its ACK.
  Timestamp get_ack_deadline() const;
  void expire_acknowledgement() { acknowledgement_ = Acknowledgement::kTimedOut; }
  // The attempts with `address` and without kLocalHost are those of this node.
  void adopt_attempts(const IpAddress& address);

  // For a leg whose state follows from relay control, or from the next call with its identifiers.
  void set_answer_time(Timestamp time) { answered_at_ = time; }
  void set_end(Timestamp time) { end_ = time; }
  void set_end(Timestamp time, EndReason reason) {
    end_ = time;
    end_reason_ = reason;
  }
  void set_dialogs(std::vector<Dialog> dialogs) { dialogs_ = std::move(dialogs); }

  // Relay and gateway control have negotiations of their own.
  std::span<Negotiation> edit_negotiations() { return negotiations_; }
  Negotiation& add_negotiation(Negotiation negotiation) {
    return negotiations_.emplace_back(std::move(negotiation));
  }
  void remove_negotiations(const auto& predicate) { std::erase_if(negotiations_, predicate); }
  std::vector<Negotiation> take_negotiations() { return std::exchange(negotiations_, {}); }

  Timestamp get_answer_time() const { return answered_at_; }
  Timestamp get_end() const { return end_; }
  // The time of the answer, or else of the end, or else kMaxTimestamp.
  Timestamp get_setup_end() const {
    return answered_at_ != 0 ? answered_at_ : end_ != 0 ? end_ : kMaxTimestamp;
  }
  Timestamp get_conversation_end() const { return conversation_end_; }  // As in pb::LegRecord.
  EndReason get_end_reason() const { return end_reason_; }
  uint16_t get_final_status() const { return final_status_; }
  Acknowledgement get_acknowledgement() const { return acknowledgement_; }
  const std::vector<Attempt>& get_attempts() const { return attempts_; }
  const std::vector<Dialog>& get_dialogs() const { return dialogs_; }
  const std::vector<DialogRequest>& get_requests() const { return requests_; }  // The latest ones.
  const std::vector<Negotiation>& get_negotiations() const { return negotiations_; }
  const std::vector<TimeRange>& get_holds() const {
    return holds_;
  }  // The last has an end of 0 during a hold.

  // True if neither audio nor a fax is negotiated in both directions.
  bool is_silence_expected() const { return is_silence_expected_; }
  bool is_on_hold() const { return !holds_.empty() && holds_.back().end == 0; }
  bool has_pending_attempt() const { return std::ranges::any_of(attempts_, &Attempt::is_pending); }
  // As in pb::LegRecord.
  bool has_open_side() const { return end_ != 0 && std::ranges::any_of(dialogs_, &Dialog::is_dormant); }
  // True if captured messages imply others that were not captured.
  bool lacks_messages() const { return !missing_message_keys_.empty(); }

  void serialize(auto& archive) {
    archive(answered_at_, end_, conversation_end_, end_reason_, final_status_, acknowledgement_,
            is_silence_expected_, attempts_, dialogs_, requests_, negotiations_, holds_,
            missing_message_keys_);
  }

 private:
  class Update;

  void record_request(const DialogEvent& event);
  void update_missing_messages(const DialogEvent& event, DialogChange& change);
  bool lacks_final_response(const DialogEvent& event) const;
  bool update_hold(Timestamp now);
  void retain_offer(Attempt& attempt) const;
  void end_attempt(Attempt& attempt, Timestamp now);
  void time_out_side(Attempt& attempt, Timestamp now);

  Timestamp answered_at_ = 0;
  Timestamp end_ = 0;
  Timestamp conversation_end_ = 0;
  EndReason end_reason_ = EndReason::kNoResponse;
  uint16_t final_status_ = 0;
  Acknowledgement acknowledgement_ = Acknowledgement::kAwaited;
  bool is_silence_expected_ = false;
  std::vector<Attempt> attempts_;
  std::vector<Dialog> dialogs_;
  std::vector<DialogRequest> requests_;
  std::vector<Negotiation> negotiations_;
  std::vector<TimeRange> holds_;
  std::vector<uint32_t> missing_message_keys_;
};

}  // namespace callcap::dialog
