#pragma once

#include "traffic/media_timeline.h"
#include "traffic/sip_session.h"

namespace callcap::traffic {

// RFC 3261 timers E and G, until timers F and H.
inline constexpr double kRetransmissionSeconds[] = {0.5, 1.5, 3.5, 7.5, 11.5, 15.5, 19.5, 23.5, 27.5, 31.5};

// Plays the parties of one call, from the first INVITE to the last retransmission. Each step takes the time
// at which it starts and returns the time at which the next step can start. call_setup.cpp holds the steps up
// to the answer, asterisk_script.cpp those in which Asterisk treats its legs apart, and call_script.cpp the
// rest.
class CallScript {
 public:
  // `builder` must outlive the script.
  explicit CallScript(CallBuilder& builder);

  // Fills the builder's plan.
  void play_call();

 private:
  // One INVITE to one gateway.
  struct Attempt {
    SipSession session;
    SessionDescription gateway_sdp;
    int source_generation = 0;
  };

  Attempt make_attempt(SipRoute route, int gateway_slot);
  Transaction start_transaction(std::string_view method, bool is_from_caller = true);
  MessageOptions get_invite_options() const;

  Microseconds retry_invite(Microseconds time);
  Microseconds fail_attempt(Attempt& attempt, Microseconds time);
  Microseconds ring_gateway(Attempt& attempt, bool has_early_media, Microseconds time);
  Microseconds send_gateway_sdp(Attempt& attempt, int status, MessageOptions options, Microseconds time);
  void start_gateway_media(const Attempt& attempt, Microseconds time);
  void start_caller_media(const Attempt& attempt, const Delivery& gateway_sdp);
  void cancel_fork(Attempt& attempt, Microseconds time);
  void time_out_invite(MessageOptions options, Microseconds time);
  void end_unanswered_call(Microseconds time);
  Microseconds answer_call(Microseconds time);
  void retransmit_answer(Microseconds time);
  void negotiate_dtls(Microseconds time);
  // Returns the time at which the call is established, or kNever if it is unanswered.
  Microseconds set_up_call();

  Delivery renegotiate_media(std::string_view method, bool is_from_caller, Microseconds time);
  Microseconds move_gateway_media(Microseconds time);
  Microseconds set_hold(bool is_on_hold, Microseconds time);
  Microseconds change_media_type(Microseconds time);
  Microseconds rebind_nat(Microseconds time);
  Microseconds transfer_call(Microseconds time);
  Microseconds change_call(Microseconds time);
  void hang_up(Microseconds time);
  void stop_media(Microseconds caller_time, Microseconds relay_time, Microseconds gateway_time);
  void skip_sequence_numbers(Microseconds time);
  void suppress_silence(Microseconds time);

  // Returns `options` for only the hops between Asterisk and one party.
  MessageOptions select_leg(bool is_caller_leg, MessageOptions options = {}) const;
  Microseconds answer_both_legs(Microseconds time);
  Microseconds reinvite_party(bool is_caller, bool is_direct, Microseconds time);
  void hang_up_both_legs(Microseconds time);

  CallBuilder& builder_;
  const CallOutline& call_;
  MediaState initial_media_;
  MediaTimeline media_;
  SessionDescription caller_sdp_;
  Attempt attempt_;  // The final one.
  Transaction invite_;
  std::string invite_headers_;
  int next_sequence_number_ = 1;
};

}  // namespace callcap::traffic
