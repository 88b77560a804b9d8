#include "manifest/call_end.h"

#include "fragment/fragment.h"
#include "manifest/timeouts.h"

namespace callcap {
namespace {

class CallEndFinder {
 public:
  CallEndFinder(const Call& call, const CoverageTable& coverage) : call_(call), coverage_(coverage) {
    for (const pb::Record* record : call.get_records(pb::Record::kFragment)) {
      const pb::FragmentRecord& fragment = record->fragment();
      if (!fragment.has_last_media_offset()) continue;
      last_media_ = std::max(last_media_, get_slice_start(fragment.slice()) + fragment.last_media_offset());
      media_nodes_.insert(record->node());
    }
    for (const pb::Record* record : call.get_records(pb::Record::kLegState)) {
      last_signaling_ = std::max(last_signaling_, record->time());
      has_transit_node_ |= record->leg_state().is_transit();
      last_end_ = std::max(last_end_, record->leg_state().end());
      if (has_dialog(record->leg_state()))
        last_dialog_end_ = std::max(last_dialog_end_, record->leg_state().end());
    }
    find_last_gap();
    is_only_dialog_observed_ = has_observed_dialog() && is_all_media_unobserved();
  }

  CallEnd find_end() const {
    CallEnd end;
    bool has_missed_end = false;
    Timestamp last_evidence = std::max(call_.get_start(), last_media_ - kMediaTrailDuration);
    for (const CallLeg& leg : call_.legs) {
      for (const pb::Record* record : leg.states) {
        const pb::LegRecord& state = record->leg_state();
        CallEnd state_end = state.end() != 0 ? CallEnd{find_first_end(leg, *record), state.end_reason()}
                                             : infer_end(leg, *record);
        const bool is_retransmission = state_end.time < state.end();
        const std::optional<Timestamp> missed_end = find_missed_media_end(*record);
        has_missed_end |= missed_end && !is_retransmission;
        if (!is_retransmission) last_evidence = std::max(last_evidence, missed_end.value_or(record->time()));
        const bool is_open = end.is_open || state_end.is_open;
        if (state_end.time > end.time) end = std::move(state_end);
        end.is_open = is_open;
      }
    }
    const bool may_follow_media = !end.is_open;
    if (end.time == 0) end = {.time = std::max(call_.get_start(), last_media_), .is_open = true};
    if (end.is_open) end.reason = "capture_lost";
    end.last_media = std::max(last_media_, last_gap_);
    const bool follows_media = has_missed_end || (may_follow_media && end.time <= end.last_media) ||
                               (last_dialog_end_ < end.time && (last_media_ != 0 || has_capture_gap_) &&
                                call_.is_answered() && !is_on_hold() && !is_only_dialog_observed_);
    end.earliest_time = follows_media ? std::min(end.time, last_evidence) : end.time;
    return end;
  }

 private:
  // Withheld packets are not silence. A gap of a node that saw the end says nothing about the end.
  void find_last_gap() {
    std::vector<const pb::Record*> gaps;
    std::set<std::string_view> lossless_nodes = media_nodes_;
    const auto is_overflow = [](const pb::Record* record) {
      return record->gap().reason() == "capture_overflow";
    };
    const std::set<uint64_t> resolved_keys = call_.find_resolved_gap_keys();
    for (const CallLeg& leg : call_.legs) {
      for (const pb::Record* record : leg.records) {
        if (!record->has_gap() || has_ended_on(leg, record->node())) continue;
        if (resolved_keys.contains(record->gap().key())) continue;
        gaps.push_back(record);
        if (is_overflow(record) && record->gap().range().end() > last_media_)
          lossless_nodes.erase(record->node());
      }
    }
    has_capture_gap_ = std::ranges::any_of(gaps, is_overflow);
    if (!lossless_nodes.empty()) std::erase_if(gaps, is_overflow);
    std::ranges::sort(gaps, {}, [](const pb::Record* record) { return record->gap().range().start(); });
    for (const pb::Record* record : gaps) {
      // After a media timeout, withheld packets are those of the ports' next calls.
      const Timestamp timeout = std::max({last_signaling_, last_media_, last_gap_}) + kMediaTimeout;
      if (record->gap().range().start() < timeout)
        last_gap_ = std::max(last_gap_, record->gap().range().end());
    }
  }

  static bool has_dialog(const pb::LegRecord& state) {
    return state.answered_at() != 0 || state.is_start_missed();
  }

  static bool has_ended_on(const CallLeg& leg, const std::string& node) {
    return std::ranges::any_of(leg.states, [&](const pb::Record* record) {
      return record->node() == node && record->leg_state().end() != 0;
    });
  }

  // A node that missed the final message can take its retransmission for the end.
  Timestamp find_first_end(const CallLeg& leg, const pb::Record& record) const {
    const Timestamp end = record.leg_state().end();
    Timestamp missed_end = 0;
    for (const CallLeg& other_leg : call_.legs) {
      for (const pb::Record* other : other_leg.states) {
        const pb::LegRecord& state = other->leg_state();
        const bool is_same_outcome =
            has_dialog(state) || (&other_leg == &leg && record.leg_state().answered_at() == 0);
        if (!is_same_outcome || !TimeRange{end - kTailDuration, end - kSecond}.contains(state.end()))
          continue;
        const CallCoverage coverage(coverage_, record.node(), kMaxTimestamp, 0);
        const bool was_missed =
            coverage.get_observed_until() > end &&
            !coverage.get_signaling_ranges().contains_range({state.end(), state.end() + 1});
        if (was_missed) missed_end = std::max(missed_end, state.end());
      }
    }
    return missed_end != 0 ? missed_end : end;
  }

  // Returns the earliest end of a dialog whose media stopped while its node missed signaling. The BYE that
  // the node saw later may be a retransmission.
  std::optional<Timestamp> find_missed_media_end(const pb::Record& record) const {
    const Timestamp media_end = std::max(last_media_, last_gap_);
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

  // Infers the end of a leg on a node that has published none.
  CallEnd infer_end(const CallLeg& leg, const pb::Record& record) const {
    const pb::LegRecord& state = record.leg_state();
    const CallCoverage coverage(coverage_, record.node(), state.start(), call_.get_shards());
    const Timestamp observed_until = coverage.get_observed_until();
    const Timestamp last_activity =
        std::max({record.time(), last_media_, std::min(last_gap_, observed_until)});

    if (const pb::LegRecord* ended = find_ending_state(leg, record)) {
      if (observed_until <= ended->end()) return {ended->end(), ended->end_reason()};
      if (!has_other_open_endpoint(leg, record))
        return {std::max(ended->end(), last_media_), ended->end_reason()};
    }
    // A node reports nothing about a leg after its refusal, and the silence is that of a shed filter.
    if (std::ranges::any_of(leg.records, &pb::Record::has_shed) || call_.find_refusal())
      return {.time = last_activity, .is_open = true};
    // Another leg's BYE or a downstream rejection, while this node was down, probably ended this leg too.
    // Only captured media disproves that, because the ports' next calls give this one gaps.
    const Timestamp other_end = call_.is_answered() ? last_dialog_end_ : last_end_;
    const bool has_missed_end = last_media_ <= other_end + kMediaTrailDuration &&
                                !coverage.get_signaling_ranges().contains_range(
                                    {std::max(record.time(), other_end - kSecond), other_end + 1});
    if (other_end >= record.time() && (last_dialog_end_ >= observed_until || has_missed_end))
      return {.time = other_end, .is_open = true};
    // The node may have missed the answer. Only a node that forwards signaling can hide a hold.
    const bool expects_media =
        (has_dialog(state) || call_.is_answered()) && !is_on_hold() && !is_only_dialog_observed_;
    if (expects_media && (observed_until > last_activity || (!state.is_transit() && has_transit_node_)) &&
        is_silent_after(last_activity)) {
      return {last_activity, "media_timeout"};
    }
    const Timestamp deadline = last_activity + (has_dialog(state) ? kInactivityTimeout : kRingingTimeout);
    if (expects_media && is_media_unobserved(last_activity)) return {.time = last_activity, .is_open = true};
    // The end may be in the first range, since the last captured packet, in which the node missed signaling.
    const RangeSet missed = coverage.get_signaling_ranges().get_complement(
        {std::max(record.time(), last_media_ - kMediaTrailDuration), deadline});
    if (!missed.is_empty())
      return {.time = std::max(missed.get_ranges().front().start, last_activity), .is_open = true};
    if (!has_dialog(state)) return {deadline, "ringing_timeout"};
    return {deadline, is_on_hold() ? "hold_timeout" : "dialog_timeout"};
  }

  // Returns another node's state whose end also ends `record`: the end of the dialog, or a final response
  // upstream. The node of `record` may be down, or outside the route of the BYE.
  const pb::LegRecord* find_ending_state(const CallLeg& leg, const pb::Record& record) const {
    for (const CallLeg* candidate_leg : {&leg, &call_.get_root()}) {
      for (const pb::Record* candidate : candidate_leg->states) {
        const pb::LegRecord& state = candidate->leg_state();
        const Duration retransmission_margin = record.leg_state().is_start_missed() ? kTailDuration : 0;
        if (state.end() < record.time() - retransmission_margin) continue;
        const bool is_upstream = state.start() < record.leg_state().start();
        if (has_dialog(state) || (is_upstream && !has_dialog(record.leg_state()))) return &state;
      }
    }
    return nullptr;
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

  bool is_on_hold() const {
    return std::ranges::any_of(call_.legs, [&](const CallLeg& leg) {
      return std::ranges::any_of(leg.states, [&](const pb::Record* record) {
        if (record->leg_state().end() != 0 || !record->leg_state().is_on_hold()) return false;
        // The node may have missed the end of the hold.
        const TimeRange later_signaling = {record->time(), last_signaling_};
        return later_signaling.is_empty() ||
               CallCoverage(coverage_, record->node(), call_.get_start(), call_.get_shards())
                   .get_signaling_ranges()
                   .contains_range(later_signaling);
      });
    });
  }

  bool has_captured_silence(std::string_view node, Timestamp time) const {
    return CallCoverage(coverage_, node, call_.get_start(), call_.get_shards())
        .get_captured_ranges()
        .contains_range({time, time + kMediaTimeout});
  }

  bool is_silent_after(Timestamp time) const {
    return std::ranges::any_of(media_nodes_,
                               [&](std::string_view node) { return has_captured_silence(node, time); });
  }

  // True if a media timeout after `time` would be known by now, had all the call's media nodes not failed.
  bool is_media_unobserved(Timestamp time) const {
    const auto has_passed_timeout = [&](const std::string& node) {
      return is_published_until(coverage_, {node}, call_.get_shards(), time + kMediaTimeout);
    };
    if (std::ranges::none_of(call_.get_nodes(), has_passed_timeout)) return false;
    if (!media_nodes_.empty()) {
      return !std::ranges::all_of(media_nodes_,
                                  [&](std::string_view node) { return has_captured_silence(node, time); });
    }
    return has_capture_gap_ || call_.is_start_missed() ||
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
      const RangeSet captured = CallCoverage(coverage_, node, call_.get_start(), call_.get_shards())
                                    .get_captured_ranges()
                                    .get_intersection({get_last_activity(), kMaxTimestamp});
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
  Timestamp last_media_ = 0;
  Timestamp last_gap_ = 0;
  bool has_capture_gap_ = false;
  Timestamp last_signaling_ = 0;
  Timestamp last_end_ = 0;
  Timestamp last_dialog_end_ = 0;
  bool has_transit_node_ = false;
  // The call's media nodes are down, so only signaling can end it.
  bool is_only_dialog_observed_ = false;
  std::set<std::string_view> media_nodes_;
};

}  // namespace

CallEnd find_call_end(const Call& call, const CoverageTable& coverage) {
  return CallEndFinder(call, coverage).find_end();
}

}  // namespace callcap
