#include "manifest/call_end.h"

#include "fragment/fragment.h"
#include "manifest/held_media.h"
#include "manifest/standby_nodes.h"
#include "manifest/timeouts.h"
#include "records/links.h"

namespace callcap {
namespace {

// From a call's first INVITE to its forwarded copy. Below the retransmission interval.
constexpr Duration kMaxForwardingDelay = 400 * kMillisecond;
// ICE's checks of a candidate pair end within a STUN transaction's timeout (RFC 8489).
constexpr Duration kIceTimeout = 40 * kSecond;
// RTP can take another valid path until ICE nominates one.
constexpr Duration kMaxNominationDelay = 5 * kSecond;

class CallEndFinder {
 public:
  CallEndFinder(const Call& call, const CoverageTable& coverage) : call_(call), coverage_(coverage) {
    for (const CallLeg& leg : call.legs) dialog_roots_.push_back(&call.find_dialog_root(leg));
    find_last_media();
    for (const pb::Record* record : call.get_records(pb::Record::kLegState)) {
      last_signaling_ = std::max(last_signaling_, get_signaling_time(*record));
      has_transit_node_ |= record->leg_state().is_transit();
      last_end_ = std::max(last_end_, record->leg_state().end());
      if (has_dialog(record->leg_state()))
        last_dialog_end_ = std::max(last_dialog_end_, record->leg_state().end());
    }
    find_last_gap();
    is_only_dialog_observed_ = is_media_elsewhere() || (has_observed_dialog() && is_all_media_unobserved());
  }

  CallEnd find_end() const {
    CallEnd end;
    bool has_missed_end = false;
    bool has_only_captured_ends = true;
    Timestamp last_evidence =
        std::max(std::min(last_media_, call_.get_start()), last_media_ - kMediaTrailDuration);
    for (const CallLeg& leg : call_.legs) {
      for (const pb::Record* record : leg.states) {
        const pb::LegRecord& state = record->leg_state();
        CallEnd state_end = state.end() != 0 ? get_published_end(leg, *record) : infer_end(leg, *record);
        has_only_captured_ends &= state_end.basis == EndBasis::kMessage && !state.has_open_side();
        const bool is_retransmission = state_end.time < state.end();
        if (state.has_open_side() && last_media_ > state_end.time + kMediaTrailDuration)
          state_end.time = last_media_;
        const std::optional<Timestamp> missed_end = find_missed_end(leg, *record);
        has_missed_end |= missed_end && !is_retransmission;
        if (!is_retransmission)
          last_evidence = std::max(last_evidence, missed_end.value_or(get_signaling_time(*record)));
        has_missed_end |= state_end.earliest_time != 0;
        last_evidence = std::max(last_evidence, state_end.earliest_time);
        const bool is_open = end.is_open || state_end.is_open;
        if (state_end.time > end.time) end = std::move(state_end);
        end.is_open = is_open;
      }
    }
    const bool may_follow_media = !end.is_open;
    end.is_open |= has_unpublished_transfer() || has_only_unknown_ends();
    if (may_hide_next_attempt(end)) end = {.time = std::max(end.time, last_media_), .is_open = true};
    end.may_be_silent = is_on_hold() || is_media_elsewhere();
    if (end.time == 0) end = {.time = std::max(call_.get_start(), last_media_), .is_open = true};
    if (end.is_open) end.reason = "capture_lost";
    end.last_media = std::max(last_media_, last_gap_);
    const bool follows_media = has_missed_end || (may_follow_media && end.time <= end.last_media) ||
                               (last_dialog_end_ < end.time && (last_media_ != 0 || has_capture_gap_) &&
                                call_.is_answered() && !is_on_hold() && !is_only_dialog_observed_);
    end.earliest_time = follows_media ? std::min(end.time, last_evidence) : end.time;
    end.has_only_captured_ends = has_only_captured_ends && !end.is_open;
    // For a call that can be silent, captured signaling without a BYE shows that it continues.
    end.last_progress =
        std::max(std::min(end.time, get_last_activity()), end.may_be_silent ? end.earliest_time : 0);
    return end;
  }

 private:
  const CallLeg* get_dialog_root(const CallLeg& leg) const { return dialog_roots_[&leg - call_.legs.data()]; }

  void find_last_media() {
    for (const pb::Record* record : call_.get_records(pb::Record::kFragment)) {
      const pb::FragmentRecord& fragment = record->fragment();
      last_packet_ =
          std::max(last_packet_, get_slice_start(fragment.slice()) + fragment.last_packet_offset());
      if (!fragment.has_last_media_offset()) continue;
      Timestamp& time = last_media_times_[record->node()];
      time = std::max(time, get_slice_start(fragment.slice()) + fragment.last_media_offset());
      last_media_ = std::max(last_media_, time);
    }
    for (const auto& [node, time] : last_media_times_) {
      if (time >= last_media_ - kMediaTrailDuration && !has_left_call(node)) media_nodes_.insert(node);
    }
    // The silence of a node that has left says nothing about a dialog whose media no node has captured.
    const auto has_uncaptured_media = [&](const pb::Record* record) {
      const auto& nodes = record->leg_state().media_nodes();
      return !nodes.empty() &&
             std::ranges::none_of(nodes, [&](const auto& node) { return last_media_times_.contains(node); });
    };
    if (!media_nodes_.empty() ||
        std::ranges::any_of(call_.get_records(pb::Record::kLegState), has_uncaptured_media))
      return;
    for (const auto& [node, time] : last_media_times_) {
      if (time == last_media_) media_nodes_.insert(node);
    }
  }

  // True if a node has published the link of a transfer, but perhaps not yet the leg that continues the call.
  bool has_unpublished_transfer() const {
    return call_.unreported_leg_shards != 0 &&
           std::ranges::any_of(call_.get_records(pb::Record::kLink), [&](const pb::Record* record) {
             return record->link().evidence() == kReplacesEvidence &&
                    !is_published_until(coverage_, {record->node()}, call_.get_shards(),
                                        record->time() + kSecond);
           });
  }

  // True if only a gateway saw the rejection `end`, and the node before it, which can fail over, missed it.
  bool may_hide_next_attempt(const CallEnd& end) const {
    if (end.reason != "rejected" || has_transit_node_ || call_.is_answered()) return false;
    return std::ranges::any_of(call_.get_records(pb::Record::kExpectation), [&](const pb::Record* record) {
      const std::string& node = record->expectation().expected_node();
      const auto has_seen_end = [&](const CallLeg& leg) { return has_ended_on(leg, node); };
      return record->expectation().sees_sip() && std::ranges::none_of(call_.legs, has_seen_end) &&
             !CallCoverage(coverage_, node, kMaxTimestamp, 0)
                  .get_signaling_ranges()
                  .contains_range({end.time, end.time + 1});
    });
  }

  // True if all legs on `node` have ended, as after a failed attempt or a transfer.
  bool has_left_call(std::string_view node) const {
    bool has_state = false;
    for (const CallLeg& leg : call_.legs) {
      for (const pb::Record* record : leg.states) {
        if (record->node() != node) continue;
        if (record->leg_state().end() == 0) return false;
        has_state = true;
      }
    }
    return has_state;
  }

  bool may_have_selected_direct_path(const pb::LegRecord& state) const {
    const auto is_relayed = [&](const pb::Record* record) {
      return record->stream().protocol() == "rtp" &&
             record->stream().range().end() > state.last_sdp_time() + kMaxNominationDelay;
    };
    return state.has_direct_candidates() && last_media_ < state.last_sdp_time() + kIceTimeout &&
           std::ranges::none_of(call_.get_records(pb::Record::kStream), is_relayed);
  }

  // True if the media has moved to an address without an owner.
  bool is_media_elsewhere() const {
    const auto has_unknown_address = [this](const pb::Record* record) {
      return has_reason(record->gap(), GapReason::kUnknownAddress) &&
             record->gap().range().start() < get_last_activity() + kMediaTimeout;
    };
    if (std::ranges::any_of(call_.get_records(pb::Record::kGap), has_unknown_address)) return true;
    bool has_direct_media = false;
    bool has_media_node = false;
    for (const CallLeg& leg : call_.legs) {
      for (const pb::Record* record : leg.states) {
        const pb::LegRecord& state = record->leg_state();
        has_direct_media |=
            state.end() == 0 && (state.has_direct_media() || may_have_selected_direct_path(state));
        // Release 0.3.0 sets no last_sdp_time. A node that only saw the answer does not know the media nodes.
        has_media_node |= !state.media_nodes().empty() ||
                          (state.answered_at() != 0 &&
                           (state.last_sdp_time() == 0 || (state.is_start_missed() && is_outdated(*record))));
      }
    }
    // A capture without a topology has no media nodes, receipts or expectations.
    const bool has_only_early_media = !has_media_node &&
                                      last_media_ < call_.find_answer_time() + kMediaTrailDuration &&
                                      !(call_.get_records(pb::Record::kReceipt).empty() &&
                                        call_.get_records(pb::Record::kExpectation).empty());
    return has_direct_media || (has_only_early_media && !may_lack_offer());
  }

  // True if `node` saw an INVITE arrive and another leave. It forwards no retransmission.
  bool has_seen_both_hops(const std::string& node) const {
    std::set<std::string_view> sources;
    for (const pb::Record* record : call_.get_records(pb::Record::kLegState)) {
      if (record->node() != node) continue;
      if (record->leg_state().is_start_missed()) return false;
      for (const pb::Attempt& attempt : record->leg_state().attempts()) {
        if (attempt.start() < call_.get_start() + kMaxForwardingDelay) sources.insert(attempt.source());
      }
    }
    return sources.size() > 1;
  }

  // True if an outage or an address move may have hidden an INVITE of the call and the SDP that it caused.
  bool may_lack_offer() const {
    if (has_address_move()) return true;
    const Timestamp start = call_.get_start();
    const TimeRange setup = {start - 4 * kSecond, start + 1};
    return std::ranges::any_of(call_.get_root().states, [&](const pb::Record* record) {
      const CallCoverage coverage(coverage_, record->node(), kMaxTimestamp, 0);
      return !has_seen_both_hops(record->node()) && coverage.get_observed_until() > start &&
             coverage.get_published_ranges().get_ranges().front().start < setup.start &&
             !coverage.get_signaling_ranges().contains_range(setup);
    });
  }

  // Withheld packets are not silence. A gap of a node that saw the end says nothing about the end.
  void find_last_gap() {
    constexpr Duration kMinPacketInterval = 10 * kMillisecond;
    std::vector<const pb::Record*> gaps;
    std::set<std::string_view> lossless_nodes = media_nodes_;
    const auto is_overflow = [](const pb::Record* record) {
      return has_reason(record->gap(), GapReason::kCaptureOverflow);
    };
    const std::set<uint64_t> resolved_keys = call_.find_resolved_gap_keys();
    for (const CallLeg& leg : call_.legs) {
      for (const pb::Record* record : leg.records) {
        if (!record->has_gap() || has_reason(record->gap(), GapReason::kAddressMoved) ||
            has_ended_on(leg, record->node()))
          continue;
        if (resolved_keys.contains(record->gap().key())) continue;
        gaps.push_back(record);
        if (is_overflow(record) && record->gap().range().end() > last_media_)
          lossless_nodes.erase(record->node());
      }
    }
    has_capture_gap_ = std::ranges::any_of(gaps, is_overflow);
    if (!lossless_nodes.empty()) std::erase_if(gaps, is_overflow);
    std::ranges::sort(gaps, {}, [](const pb::Record* record) { return record->gap().range().start(); });
    RangeSet bursts;
    for (const pb::Record* record : gaps)
      bursts.add_range({record->gap().range().start(), record->gap().range().end() + kMediaTrailDuration});
    continuous_media_end_ = last_media_;
    for (const TimeRange& burst : bursts.get_ranges()) {
      if (burst.start < last_media_ + kMediaTrailDuration)
        continuous_media_end_ = std::max(last_media_, burst.end - kMediaTrailDuration);
    }
    for (const pb::Record* record : gaps) {
      // After a media timeout, withheld packets are those of the ports' next calls. So are those after a
      // pause, unless they still run when the timeout expires.
      const pb::TimeRange& range = record->gap().range();
      const Timestamp last_activity = std::max({last_signaling_, last_media_, last_gap_});
      const bool is_running = range.end() - range.start() >= kMinPacketInterval &&
                              bursts.contains_range({range.start(), last_activity + kMediaTimeout});
      const bool may_resume =
          is_running || last_media_ == 0 || !has_reason(record->gap(), GapReason::kAmbiguous);
      if (range.start() < last_activity + (may_resume ? kMediaTimeout : kMediaTrailDuration))
        last_gap_ = std::max(last_gap_, range.end());
    }
    if (last_gap_ <= last_media_ + kMediaTrailDuration) return;
    for (const pb::Record* record : gaps) {
      if (std::abs(record->gap().range().end() - last_gap_) < kSecond)
        withholding_nodes_.insert(record->node());
    }
  }

  static bool has_failed(const pb::LegRecord& state) {
    return state.end_reason() == "cancelled" || state.end_reason() == "rejected";
  }

  // A node that missed the start of an answered call and saw a failure was on a fork that lost.
  bool has_dialog(const pb::LegRecord& state) const {
    if (state.answered_at() != 0) return true;
    return state.is_start_missed() && !(has_failed(state) && call_.is_answered());
  }

  // True if the node saw only messages that say nothing about the outcome, such as an ACK.
  static bool is_end_unknown(const pb::LegRecord& state) {
    return state.is_start_missed() && state.end_reason() == "no_response";
  }

  bool has_only_unknown_ends() const {
    const std::vector<const pb::Record*> states = call_.get_records(pb::Record::kLegState);
    return !states.empty() && std::ranges::all_of(states, [](const pb::Record* record) {
      return is_end_unknown(record->leg_state());
    });
  }

  static bool has_ended_on(const CallLeg& leg, const std::string& node) {
    return std::ranges::any_of(leg.states, [&](const pb::Record* record) {
      return record->node() == node && record->leg_state().end() != 0;
    });
  }

  bool has_address_move() const {
    return std::ranges::any_of(call_.get_records(pb::Record::kGap), [](const pb::Record* record) {
      return has_reason(record->gap(), GapReason::kAddressMoved);
    });
  }

  // True if another owner of the node's SIP address has seen later signaling.
  bool is_outdated(const pb::Record& record) const {
    return find_last_state_of_other_owner(call_, record.node()) > get_signaling_time(record);
  }

  // A node that missed the final message can take its retransmission for the end.
  Timestamp find_first_end(const CallLeg& leg, const pb::Record& record) const {
    const Timestamp end = record.leg_state().end();
    Timestamp missed_end = 0;
    for (const CallLeg& other_leg : call_.legs) {
      if (get_dialog_root(other_leg) != get_dialog_root(leg)) continue;
      for (const pb::Record* other : other_leg.states) {
        const pb::LegRecord& state = other->leg_state();
        // A failed attempt is not the original of a BYE.
        if (is_end_unknown(state) || (record.leg_state().end_reason() == "bye" && has_failed(state)))
          continue;
        const bool is_same_outcome =
            has_dialog(state) || (&other_leg == &leg && record.leg_state().answered_at() == 0);
        if (!is_same_outcome || !TimeRange{end - kTailDuration, end - kSecond}.contains(state.end()))
          continue;
        const CallCoverage coverage(coverage_, record.node(), kMaxTimestamp, 0);
        const bool was_missed =
            coverage.get_observed_until() > end &&
            !coverage.get_signaling_ranges().contains_range({state.end(), state.end() + 1});
        const bool has_joined_later =
            record.leg_state().is_start_missed() && record.leg_state().start() > state.end();
        if (was_missed || ((has_joined_later || has_address_move()) && &other_leg == &leg))
          missed_end = std::max(missed_end, state.end());
      }
    }
    return missed_end != 0 ? missed_end : end;
  }

  CallEnd get_published_end(const CallLeg& leg, const pb::Record& record) const {
    const std::string& reason = record.leg_state().end_reason();
    return {find_first_end(leg, record), reason, get_published_end_basis(reason)};
  }

  // Returns the earliest time at which the dialog of `record` can have ended, if that is before its BYE.
  std::optional<Timestamp> find_missed_end(const CallLeg& leg, const pb::Record& record) const {
    const Timestamp end = record.leg_state().end();
    for (const pb::Record* other : leg.states) {
      // A node that saw only the BYE held the address of another node, which can get a retransmission.
      const pb::LegRecord& state = other->leg_state();
      if (state.is_start_missed() && state.end_reason() == "bye" &&
          TimeRange{end - kTailDuration, end - kSecond}.contains(state.end()) &&
          last_media_ <= state.end() + kMediaTrailDuration)
        return state.end();
    }
    if (last_media_ == 0 && last_gap_ == 0 && end != 0) return find_missed_bye(leg, record);
    // Packets that are withheld after a pause may be those of the ports' next calls.
    if (const auto time = find_missed_media_end(record, continuous_media_end_)) return time;
    return find_missed_media_end(record, std::max(last_media_, last_gap_));
  }

  // Returns the earliest end of a dialog whose media stopped while its node missed signaling. The BYE that
  // the node saw later may be a retransmission.
  std::optional<Timestamp> find_missed_media_end(const pb::Record& record, Timestamp media_end) const {
    const pb::LegRecord& state = record.leg_state();
    if (!has_dialog(state) ||
        !TimeRange{state.end() - kTailDuration, state.end() - kSecond}.contains(media_end))
      return std::nullopt;
    const TimeRange possible_ends = {media_end - kMediaTrailDuration, media_end + kSecond};
    const CallCoverage coverage(coverage_, record.node(), kMaxTimestamp, 0);
    if (coverage.get_observed_until() <= state.end() ||
        coverage.get_signaling_ranges().contains_range(possible_ends))
      return std::nullopt;
    return possible_ends.start;
  }

  // True if an endpoint of `leg` captured the signaling around `time`, and still holds the dialog.
  bool has_endpoint_without_bye(const CallLeg& leg, Timestamp time) const {
    return std::ranges::any_of(leg.states, [&](const pb::Record* record) {
      const pb::LegRecord& state = record->leg_state();
      return state.end() == 0 && state.answered_at() != 0 && !state.is_transit() &&
             CallCoverage(coverage_, record->node(), kMaxTimestamp, call_.get_shards())
                 .get_signaling_ranges()
                 .contains_range({time - kSecond, time + kSecond});
    });
  }

  // Returns the earliest time at which the node of `record` can have missed the original of its BYE.
  std::optional<Timestamp> find_missed_bye(const CallLeg& leg, const pb::Record& record) const {
    const pb::LegRecord& state = record.leg_state();
    // The BYE must be the first message of the dialog that the node saw, or one that it did not forward.
    const Timestamp dialog_start = state.is_start_missed() ? state.start() : state.answered_at();
    const bool is_first_message = dialog_start >= state.end() - kSecond;
    if (!is_first_message && (state.end_reason() != "bye" || !has_endpoint_without_bye(leg, state.end())))
      return std::nullopt;
    const Timestamp earliest_bye = state.is_start_missed() ? 0
                                   : is_first_message      ? state.start()
                                                           : std::max(state.start(), dialog_start);
    const CallCoverage coverage(coverage_, record.node(), kMaxTimestamp, 0);
    const RangeSet missed = coverage.get_signaling_ranges().get_complement(
        {std::max(state.end() - kTailDuration, earliest_bye), state.end()});
    if (coverage.get_observed_until() <= state.end() || missed.is_empty()) return std::nullopt;
    return missed.get_ranges().front().start;
  }

  struct HopCoverage {
    RangeSet signaling;
    Timestamp observed_until = 0;
  };

  // Returns the coverage of the SIP hop of `record`. After a move of its address, that needs all the owners.
  HopCoverage find_hop_coverage(const CallLeg& leg, const pb::Record& record) const {
    const CallCoverage own(coverage_, record.node(), record.leg_state().start(), call_.get_shards());
    HopCoverage hop{own.get_signaling_ranges(), own.get_observed_until()};
    for (const pb::Record* other : leg.records) {
      const pb::ExpectationRecord& expectation = other->expectation();
      if (!expectation.sees_sip() || other->node() != record.node() ||
          std::ranges::count(expectation.alternative_nodes(), record.node()) == 0)
        continue;
      const CallCoverage owner(coverage_, expectation.expected_node(), kMaxTimestamp, call_.get_shards());
      const Timestamp move_time = expectation.range().start();
      hop.signaling.remove_ranges(owner.get_signaling_ranges().get_complement({move_time, kMaxTimestamp}));
      hop.observed_until = std::min(hop.observed_until, std::max(move_time, owner.get_observed_until()));
    }
    return hop;
  }

  // True if `other_end`, of another leg, probably ended `record` too, while its node was down. Only captured
  // media disproves that, because the ports' next calls give this one gaps.
  bool may_have_missed_end(const pb::Record& record, const HopCoverage& hop, Timestamp other_end) const {
    if (other_end < record.time()) return false;
    const TimeRange end_times = {std::max(record.time(), other_end - kSecond), other_end + 1};
    return last_dialog_end_ >= hop.observed_until ||
           (last_media_ <= other_end + kMediaTrailDuration &&
            (is_outdated(record) || !hop.signaling.contains_range(end_times)));
  }

  // Infers the end of a leg on a node that has published none.
  CallEnd infer_end(const CallLeg& leg, const pb::Record& record) const {
    using Evidence = EndEvidence;
    const pb::LegRecord& state = record.leg_state();
    const HopCoverage hop = find_hop_coverage(leg, record);
    const Timestamp last_activity =
        std::max({get_signaling_time(record), last_media_, std::min(last_gap_, hop.observed_until)});
    const bool is_held = is_on_hold();
    Evidence evidence{.is_shed =
                          std::ranges::any_of(leg.records, &pb::Record::has_shed) || call_.find_refusal()};
    if (has_dialog(state)) evidence.phase = is_held ? Evidence::Phase::kOnHold : Evidence::Phase::kAnswered;

    std::optional<CallEnd> dialog_end = find_end_on_other_node(leg, record);
    const Timestamp other_end = call_.is_answered() ? last_dialog_end_ : last_end_;
    if (dialog_end && (hop.observed_until <= dialog_end->time || !has_other_open_endpoint(leg, record))) {
      evidence.other_end = Evidence::OtherEnd::kCertain;
    } else if (may_have_missed_end(record, hop, other_end)) {
      evidence.other_end = Evidence::OtherEnd::kProbable;
    }

    // The node may have missed the answer. Only a node that forwards signaling can hide a hold.
    const bool expects_media = (has_dialog(state) || call_.is_answered() || is_outdated(record)) &&
                               !is_held && !is_only_dialog_observed_;
    const bool expects_reports = is_held && !is_only_dialog_observed_ && ends_with_periodic_rtcp(call_);
    if ((expects_media || expects_reports) &&
        (hop.observed_until > last_activity || (!state.is_transit() && has_transit_node_)) &&
        is_silent_after(last_activity)) {
      evidence.media = Evidence::Media::kStopped;
    } else if (expects_media && is_media_unobserved(last_activity)) {
      evidence.media = Evidence::Media::kUnobserved;
    }

    const Timestamp deadline =
        std::max(last_activity, last_packet_) + (has_dialog(state) ? kInactivityTimeout : kRingingTimeout);
    // The end may be in the first range, since the last captured packet, in which the node missed signaling.
    const RangeSet missed = hop.signaling.get_complement(
        {std::max(get_signaling_time(record), call_.is_answered() ? last_media_ - kMediaTrailDuration : 0),
         deadline});
    if (state.is_unacknowledged() && last_activity <= record.time() &&
        hop.signaling.contains_range({state.answered_at(), record.time()})) {
      evidence.signaling = Evidence::Signaling::kAckMissing;
    } else if (missed.is_empty()) {
      evidence.signaling = Evidence::Signaling::kSilent;
    }

    switch (decide_end(evidence)) {
      case EndDecision::kOtherEnd:
        if (hop.observed_until > dialog_end->time) dialog_end->time = std::max(dialog_end->time, last_media_);
        return *std::move(dialog_end);
      case EndDecision::kMediaTimeout:
        return {last_activity, "media_timeout"};
      case EndDecision::kAckTimeout:
        return {std::max(last_media_, last_gap_) > state.answered_at() ? last_activity : record.time(),
                "ack_timeout"};
      case EndDecision::kRingingTimeout:
        return {deadline, "ringing_timeout"};
      case EndDecision::kHoldTimeout:
        return {deadline, "hold_timeout"};
      case EndDecision::kDialogTimeout:
        return {deadline, "dialog_timeout"};
      case EndDecision::kOpenAtLastActivity:
        return {.time = last_activity, .is_open = true};
      case EndDecision::kOpenAtOtherEnd:
        return {.time = other_end, .is_open = true};
      case EndDecision::kOpenAtMissedSignaling:
        break;
    }
    // Without running media, later withheld packets may all be those of the ports' next calls.
    const Timestamp outage_start = missed.get_ranges().front().start;
    return {.time = std::max(outage_start, last_activity),
            .is_open = true,
            .earliest_time = call_.is_answered() && expects_media && last_media_ != 0 ? 0 : outage_start};
  }

  // Returns `leg`, the root of its dialog, and the legs by which nodes that missed their start know them.
  std::vector<const CallLeg*> list_dialog_legs(const CallLeg& leg) const {
    const CallLeg& root = call_.find_dialog_root(leg);
    std::vector<const CallLeg*> legs = {&leg, &root};
    for (const CallLeg& other : call_.legs) {
      if (is_alias(other, leg) || is_alias(other, root)) legs.push_back(&other);
    }
    return legs;
  }

  // Returns another node's end that also ends `record`: the end of the dialog, or a final response
  // upstream. The node of `record` may be down, or outside the route of the BYE.
  std::optional<CallEnd> find_end_on_other_node(const CallLeg& leg, const pb::Record& record) const {
    for (const CallLeg* candidate_leg : list_dialog_legs(leg)) {
      for (const pb::Record* candidate : candidate_leg->states) {
        const pb::LegRecord& state = candidate->leg_state();
        const Duration retransmission_margin = record.leg_state().is_start_missed() ? kTailDuration : 0;
        if (state.end() < get_signaling_time(record) - retransmission_margin || is_end_unknown(state))
          continue;
        const bool is_upstream = state.start() < record.leg_state().start();
        // A node that missed the start may have seen only provisional responses.
        const bool is_in_setup =
            !has_dialog(record.leg_state()) || (!call_.is_answered() && state.end() >= record.time());
        // The node of `record` may have taken over the address of a node that then missed the answer.
        const bool shares_dialog = state.end_reason() == "bye" && record.leg_state().is_start_missed();
        if (has_dialog(state) || shares_dialog || (is_upstream && is_in_setup))
          return get_published_end(*candidate_leg, *candidate);
      }
    }
    return std::nullopt;
  }

  // True if `record` and another node both hold an open dialog, and one of them is its endpoint. The dialog
  // that ended was then another fork.
  static bool has_other_open_endpoint(const CallLeg& leg, const pb::Record& record) {
    return std::ranges::any_of(leg.states, [&](const pb::Record* other) {
      const pb::LegRecord& state = other->leg_state();
      return other != &record && state.end() == 0 && state.answered_at() != 0 &&
             state.is_transit() != record.leg_state().is_transit();
    });
  }

  static bool has_resumed_after(const CallLeg& leg, Timestamp time) {
    return std::ranges::any_of(leg.states, [&](const pb::Record* record) {
      const pb::LegRecord& state = record->leg_state();
      return state.end() == 0 && !state.is_on_hold() && !state.holds().empty() &&
             state.holds().rbegin()->end() > time;
    });
  }

  bool is_on_hold() const {
    return std::ranges::any_of(call_.legs, [&](const CallLeg& leg) {
      return std::ranges::any_of(leg.states, [&](const pb::Record* record) {
        if (record->leg_state().end() != 0 || !record->leg_state().is_on_hold()) return false;
        // The node may have missed the end of the hold.
        if (is_outdated(*record) || has_resumed_after(leg, record->time())) return false;
        const TimeRange later_signaling = {record->time(), last_signaling_};
        return later_signaling.is_empty() ||
               CallCoverage(coverage_, record->node(), call_.get_start(), call_.get_shards())
                   .get_signaling_ranges()
                   .contains_range(later_signaling);
      });
    });
  }

  // A node that captured the last media knew the call then, even if its state is younger than the call.
  RangeSet get_captured_ranges(std::string_view node) const {
    const Timestamp known_time = media_nodes_.contains(node)
                                     ? std::max(call_.get_start(), last_media_times_.at(node))
                                     : call_.get_start();
    return CallCoverage(coverage_, node, known_time, call_.get_shards()).get_captured_ranges();
  }

  bool has_captured_silence(std::string_view node, Timestamp time) const {
    return get_captured_ranges(node).contains_range({time, time + kMediaTimeout});
  }

  // True if the media cannot have continued on `node`, or on another owner of its address.
  bool has_media_stopped_on(std::string_view node, Timestamp time) const {
    const auto is_silent = [&](std::string_view owner) { return has_captured_silence(owner, time); };
    return is_silent(node) &&
           std::ranges::all_of(find_alternative_nodes(call_, node, time + kMediaTrailDuration), is_silent);
  }

  bool is_silent_after(Timestamp time) const {
    // A node can name the call of its withheld packets only while their sender reports to it.
    const auto has_stopped = [&](std::string_view node) { return has_media_stopped_on(node, time); };
    return std::ranges::any_of(media_nodes_, has_stopped) &&
           std::ranges::all_of(withholding_nodes_, has_stopped);
  }

  // True if a media timeout after `time` would be known by now, had all the call's media nodes not failed.
  bool is_media_unobserved(Timestamp time) const {
    const auto has_passed_timeout = [&](const std::string& node) {
      return is_published_until(coverage_, {node}, call_.get_shards(), time + kMediaTimeout);
    };
    if (std::ranges::none_of(call_.get_nodes(), has_passed_timeout)) return false;
    if (!media_nodes_.empty()) {
      return !is_silent_after(time) || !std::ranges::all_of(media_nodes_, [&](std::string_view node) {
        return has_media_stopped_on(node, time);
      });
    }
    return has_capture_gap_ || call_.is_start_missed() || may_lack_offer() ||
           !std::ranges::all_of(call_.get_nodes(), [&](const std::string& node) {
             return has_captured_silence(node, call_.get_start()) && has_captured_silence(node, time);
           });
  }

  Timestamp get_last_activity() const { return std::max(last_signaling_, last_media_); }

  // True if nodes carry the call's media, and none has captured for a media timeout since the last activity.
  bool is_all_media_unobserved() const {
    std::set<std::string_view> nodes = media_nodes_;
    for (const CallLeg& leg : call_.legs) {
      for (const pb::Record* record : leg.states)
        nodes.insert(record->leg_state().media_nodes().begin(), record->leg_state().media_nodes().end());
    }
    return !nodes.empty() && std::ranges::none_of(nodes, [&](std::string_view node) {
      const RangeSet captured =
          get_captured_ranges(node).get_intersection({get_last_activity(), kMaxTimestamp});
      return std::ranges::any_of(captured.get_ranges(),
                                 [](TimeRange range) { return range.end - range.start >= kMediaTimeout; });
    });
  }

  // True if a node that would see the BYE has an open dialog, and has captured for a media timeout without
  // it.
  bool has_observed_dialog() const {
    for (const CallLeg& leg : call_.legs) {
      for (const pb::Record* record : leg.states) {
        const pb::LegRecord& state = record->leg_state();
        if (state.end() != 0 || state.answered_at() == 0 || state.is_start_missed() ||
            last_dialog_end_ >= record->time() ||
            !has_captured_silence(record->node(), get_last_activity())) {
          continue;
        }
        // A BYE can bypass a proxy, so a proxy's dialog counts only if no other hop has missed signaling.
        if (!state.is_transit() || state.is_originated() || !has_failed_hop(leg)) return true;
      }
    }
    return false;
  }

  bool has_failed_hop(const CallLeg& leg) const {
    return std::ranges::any_of(leg.records, [&](const pb::Record* record) {
      if (!record->has_leg_state() && !record->expectation().sees_sip()) return false;
      return !has_captured_silence(
          record->has_leg_state() ? record->node() : record->expectation().expected_node(),
          get_last_activity());
    });
  }

  const Call& call_;
  const CoverageTable& coverage_;
  std::vector<const CallLeg*> dialog_roots_;  // Of each leg.
  Timestamp last_media_ = 0;
  std::map<std::string_view, Timestamp> last_media_times_;  // By node.
  Timestamp last_packet_ = 0;  // Includes the SIP that changes no state, such as a session refresh.
  Timestamp last_gap_ = 0;
  Timestamp continuous_media_end_ = 0;  // Of the withheld packets that follow `last_media_` without a pause.
  bool has_capture_gap_ = false;
  Timestamp last_signaling_ = 0;
  Timestamp last_end_ = 0;
  Timestamp last_dialog_end_ = 0;
  bool has_transit_node_ = false;
  // No running node carries the call's media, so only signaling can end it.
  bool is_only_dialog_observed_ = false;
  // The nodes that carried the last media. The silence of a node that left the media path earlier proves
  // nothing.
  std::set<std::string_view> media_nodes_;
  std::set<std::string_view> withholding_nodes_;  // Those of the last packets, if these are withheld.
};

}  // namespace

CallEnd find_call_end(const Call& call, const CoverageTable& coverage) {
  return CallEndFinder(call, coverage).find_end();
}

bool is_end_confirmed(const Call& call, const CallEnd& end, bool has_gaps) {
  if (!end.has_only_captured_ends || !has_gaps) return end.has_only_captured_ends;
  // A gap can hide the next attempt, or a hop that continues on a node that has reported no leg.
  const std::vector<const pb::Record*> states = call.get_records(pb::Record::kLegState);
  const auto is_unreported_hop = [&](const pb::Record* record) {
    return record->expectation().sees_sip() &&
           std::ranges::count(states, record->expectation().expected_node(), &pb::Record::node) == 0;
  };
  return call.is_answered() && std::ranges::none_of(call.legs, [&](const CallLeg& leg) {
           return leg.states.empty() || std::ranges::any_of(leg.records, is_unreported_hop);
         });
}

CallEnd limit_open_end(const Call& call, CallEnd end, Timestamp sealed_at) {
  if (!end.is_open) return end;
  Timestamp limit = std::max({sealed_at, call.get_start(), end.last_media});
  for (const pb::Record* record : call.get_records(pb::Record::kLegState))
    limit = std::max(limit, record->time());
  end.time = std::min(end.time, limit);
  return end;
}

}  // namespace callcap
