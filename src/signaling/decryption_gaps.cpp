#include "signaling/decryption_gaps.h"

#include "base/range_algebra.h"
#include "records/gap_reason.h"
#include "signaling/leg_records.h"

namespace callcap::signaling {

void DecryptionGaps::add_failure(const DecryptionFailure& failure) {
  const Hop hop = state_.resolve_hop({failure.hosts[0]}, {failure.hosts[1]}, Direction::kIngress);
  TimeRange& range = ranges_[make_key(failure.cause, hop.source.host, hop.destination.host)];
  range = enclose_ranges(range, failure.range);
  first_time_ = std::min(first_time_, state_.now);
  if (failure.cause == Cause::kLostSegment) {
    lost_range_ = enclose_ranges(lost_range_, failure.range);
    signaling_loss_ = enclose_ranges(signaling_loss_, failure.range);
  } else {
    TimeRange& unchecked = unchecked_ranges_[make_hop_key(hop.source.host, hop.destination.host)];
    unchecked = enclose_ranges(unchecked, failure.range);
  }
}

TimeRange DecryptionGaps::take_signaling_loss() {
  // Limits the search to a few percent of the time.
  constexpr Duration kIntervalPerLeg = 2;
  if (!unchecked_ranges_.empty() && state_.now >= next_check_time_) {
    const auto check_hop = [&](HostId source, HostId destination) {
      if (const auto entry = unchecked_ranges_.find(make_hop_key(source, destination));
          entry != unchecked_ranges_.end())
        signaling_loss_ = enclose_ranges(signaling_loss_, entry->second);
      return false;
    };
    state_.legs.visit_legs(
        [&](const PackedLeg& leg) { return leg.get_outline().end == 0 && leg.has_hop(check_hop); },
        [&](const Leg& leg) {
          if (leg.get_end() != 0) return;
          for (const Attempt& attempt : leg.get_attempts())
            check_hop(attempt.source_host, attempt.destination_host);
        });
    unchecked_ranges_.clear();
    next_check_time_ = state_.now + kIntervalPerLeg * static_cast<Duration>(state_.legs.size());
  }
  if (signaling_loss_.is_empty()) return {};
  // Other nodes are told only the losses that end after the previous watermark.
  const TimeRange loss = {std::exchange(signaling_loss_, {}).start, state_.now + 1};
  state_.signaling_loss_end = std::max(state_.signaling_loss_end, loss.end);
  return loss;
}

bool DecryptionGaps::is_gap_due(uint64_t key, Timestamp attempt_start) const {
  const auto published = publication_times_.find(key);
  return ranges_.contains(key) &&
         (published == publication_times_.end() || attempt_start >= published->second);
}

bool DecryptionGaps::is_setup_lost(const LegOutline& leg) const {
  return leg.has_sip && lost_range_.overlaps({leg.start - UnreadableTraffic::kReactionTime,
                                              leg.setup_end + kForwardingWindow});
}

TimeRange DecryptionGaps::find_range(const Leg& leg, Cause cause) const {
  TimeRange result;
  for (const Attempt& attempt : leg.get_attempts()) {
    const uint64_t key = make_key(cause, attempt.source_host, attempt.destination_host);
    if (is_gap_due(key, attempt.start)) result = enclose_ranges(result, ranges_.at(key));
  }
  // The lost bytes can be a whole attempt, of which the leg has no other sign.
  if (cause == Cause::kLostSegment && is_setup_lost(LegOutline(leg)))
    result = enclose_ranges(result, lost_range_);
  return result;
}

void DecryptionGaps::publish_gaps(Timestamp time) {
  if (first_time_ >= time) return;
  const auto may_have_gap = [&](const PackedLeg& leg) {
    const auto has_new_range = [&](HostId source, HostId destination) {
      for (size_t index = 0; index < DecryptionFailure::kCauseCount; ++index) {
        if (is_gap_due(make_key(static_cast<Cause>(index), source, destination),
                       leg.get_outline().last_attempt_start))
          return true;
      }
      return false;
    };
    return is_setup_lost(leg.get_outline()) || leg.has_hop(has_new_range);
  };
  state_.legs.visit_legs(may_have_gap, [&](const Leg& leg) {
    for (size_t index = 0; index < DecryptionFailure::kCauseCount; ++index) {
      const auto cause = static_cast<Cause>(index);
      const TimeRange range = find_range(leg, cause);
      if (range.is_empty() || leg.admission == Admission::kShed) continue;
      publish_gap(state_, leg, range, get_gap_reason_name(GapReason::kEncrypted),
                  kDecryptionFailureTexts[index].description);
      // A message that was not read can announce media on any node.
      state_.output.records.back().mutable_gap()->set_affects_all_nodes(true);
    }
  });
  std::erase_if(publication_times_, [&](const auto& entry) { return entry.second + kMinute < state_.now; });
  for (const auto& [key, range] : std::exchange(ranges_, {})) publication_times_[key] = state_.now;
  lost_range_ = {};
  first_time_ = kMaxTimestamp;
}

}  // namespace callcap::signaling
