#pragma once

#include "attribution/binding_match.h"

namespace callcap {

// Derives the facts of one candidate from the bindings by which it matches a range.
class CandidateInspector {
 public:
  // `matches` are of one call and not empty. The arguments must outlive the inspector.
  CandidateInspector(const RangeContext& context, const BindingMatches& matches);

  // Returns the candidate with its address and timing. `follows_other_call` states that another call owns the
  // packets that the range continues.
  Candidate make_candidate(bool follows_other_call) const;
  Lifetime find_lifetime(Timing timing) const;
  Exclusivity find_exclusivity(Timing timing) const;
  // True if the range is short-lived audio beside other audio from the same port, which a relay outside the
  // cluster can have forwarded from an earlier call.
  bool can_be_forwarded_stale_sender() const;
  // True if the call's RTP in the range's direction stopped at its end, and the range follows after a pause.
  bool follows_pause_at_end() const;
  // Returns the time from which an older sender can be the call's own party, or kMaxTimestamp.
  Timestamp get_takeover_time() const;

 private:
  const MediaBinding& get_binding() const { return *best_.binding; }
  const Endpoint& get_local() const { return best_.is_source ? key_.source : key_.destination; }
  const Endpoint& get_remote() const { return best_.is_source ? key_.destination : key_.source; }

  AddressMatch find_address_match() const;
  Timing find_timing(bool follows_other_call) const;
  bool has_offer_timed_out() const;
  bool is_offer_superseded() const;
  Timing find_timing_after_end() const;
  bool is_hold_confirmed(const BindingMatch& match) const;
  Timestamp find_earliest_sender_start() const;
  bool can_have_previous_call() const;
  Duration get_packet_interval() const;
  bool has_stream_that_ended_with_call(Duration min_pause) const;
  const StreamHistory* find_competing_stream(bool is_source, bool includes_same_flow) const;
  bool runs_at_negotiation() const;
  bool starts_at_announcement() const;
  bool is_uncontested_late_stream(Timing timing) const;
  bool precedes_answer(bool has_stopped) const;
  bool announces_sender() const;
  bool lasts_with_call(Timing timing, bool has_stopped) const;

  const RangeContext& context_;
  const StreamKey& key_;
  const BindingMatches& matches_;
  const BindingMatch& best_;
  Timestamp answer_time_ = 0;
  Timestamp last_binding_end_ = 0;
  AddressMatch address_;
};

}  // namespace callcap
