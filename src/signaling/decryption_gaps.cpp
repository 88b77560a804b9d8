#include "signaling/decryption_gaps.h"

#include "base/range_algebra.h"
#include "records/conversions.h"
#include "records/gap_reason.h"
#include "records/undecrypted_tls.h"
#include "records/unread_tls.h"
#include "signaling/dialog_route.h"
#include "signaling/leg_records.h"

namespace callcap::signaling {

void DecryptionGaps::add_failure(const DecryptionFailure& failure) {
  const Hop hop = state_.resolve_hop({failure.hosts[0]}, {failure.hosts[1]}, Direction::kIngress);
  add_hop_failure(failure, hop.source.host, hop.destination.host, /*may_hide_end=*/true);
  // The keep-alives of a connection without a key continue no dialog.
  if (failure.cause != Cause::kMissingKey || last_record_time_ + kSecond >= failure.range.start) {
    // A signaling loss concerns every call of the node, so a stale connection must not repeat it for ever.
    // The first failures of a connection can be its session tickets.
    constexpr uint64_t kMaxLossCount = 4;
    HopFailures& failures = hop_failures_[make_hop_key(hop.source.host, hop.destination.host)];
    failures.last_time = state_.now;
    const bool is_new_host = ++failures.count <= kMaxLossCount;
    for (const auto& [end, other_end] :
         {std::tie(hop.source, hop.destination), std::tie(hop.destination, hop.source)}) {
      add_hop_failure(failure, end.host, kNamedHost, /*may_hide_end=*/true);
      if (other_end.node == kNoNode) add_hop_failure(failure, end.host, kUnknownHost, is_new_host);
    }
  }
  first_time_ = std::min(first_time_, state_.now);
  if (failure.cause == Cause::kLostSegment) {
    lost_range_ = enclose_ranges(lost_range_, failure.range);
    signaling_loss_ = enclose_ranges(signaling_loss_, failure.range);
  }
  report_outage();
}

void DecryptionGaps::add_hop_failure(const DecryptionFailure& failure, HostId first, HostId second,
                                     bool may_hide_end) {
  TimeRange& range = ranges_[make_key(failure.cause, first, second)];
  range = enclose_ranges(range, failure.range);
  if (!may_hide_end || failure.cause == Cause::kLostSegment) return;
  TimeRange& unchecked = unchecked_ranges_[make_hop_key(first, second)];
  unchecked = enclose_ranges(unchecked, failure.range);
}

void DecryptionGaps::report_outage() {
  // Limits the rate of losses.
  constexpr Duration kOutageDuration = 2 * kSecond;
  if (state_.now + kSecond < outage_end_) return;
  outage_end_ = state_.now + kOutageDuration;
  pb::Loss& loss = state_.output.losses.emplace_back();
  *loss.mutable_range() = to_proto(TimeRange{state_.now, outage_end_});
  loss.set_reason(kUndecryptedTlsReason);
  loss.set_address_owner(state_.options.node);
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
          leg.visit_hops([&](const RouteHop& hop) { check_hop(hop.source_host, hop.destination_host); });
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

bool DecryptionGaps::is_gap_due(uint64_t key, Timestamp hop_start) const {
  const auto published = publication_times_.find(key);
  return ranges_.contains(key) && (published == publication_times_.end() || hop_start >= published->second);
}

bool DecryptionGaps::is_setup_lost(const LegOutline& leg) const {
  return leg.has_sip && lost_range_.overlaps({leg.start - UnreadableTraffic::kReactionTime,
                                              leg.setup_end + kForwardingWindow});
}

TimeRange DecryptionGaps::find_range(const Leg& leg, Cause cause, bool is_possible_gap) const {
  TimeRange result;
  leg.visit_hops([&](const RouteHop& hop) {
    const uint64_t key = make_key(cause, hop.source_host, hop.destination_host);
    if ((hop.destination_host == kUnknownHost) == is_possible_gap && is_gap_due(key, hop.start))
      result = enclose_ranges(result, ranges_.at(key));
  });
  // The lost bytes can be a whole attempt, of which the leg has no other sign.
  if (cause == Cause::kLostSegment && !is_possible_gap && is_setup_lost(LegOutline(leg)))
    result = enclose_ranges(result, lost_range_);
  return result;
}

void DecryptionGaps::publish_gaps(Timestamp time) {
  if (first_time_ >= time) return;
  const auto may_have_gap = [&](const PackedLeg& leg) {
    const auto has_new_range = [&](HostId source, HostId destination) {
      for (size_t index = 0; index < DecryptionFailure::kCauseCount; ++index) {
        if (is_gap_due(make_key(static_cast<Cause>(index), source, destination),
                       leg.get_outline().last_hop_start))
          return true;
      }
      return false;
    };
    return is_setup_lost(leg.get_outline()) || leg.has_hop(has_new_range);
  };
  state_.legs.visit_legs(may_have_gap, [&](const Leg& leg) {
    for (size_t index = 0; index < DecryptionFailure::kCauseCount; ++index) {
      const auto cause = static_cast<Cause>(index);
      if (const TimeRange range = find_range(leg, cause, /*is_possible_gap=*/true); !range.is_empty()) {
        publish_gap(state_, leg, range, kUnreadTlsReason,
                    "a TLS record that was not decrypted may be a request of the call from another host");
      }
      const TimeRange range = find_range(leg, cause, /*is_possible_gap=*/false);
      if (range.is_empty() || leg.admission == Admission::kShed) continue;
      publish_gap(state_, leg, range, get_gap_reason_name(GapReason::kEncrypted),
                  kDecryptionFailureTexts[index].description);
      // A message that was not read can announce media on any node.
      state_.output.records.back().mutable_gap()->set_affects_all_nodes(true);
    }
  });
  std::erase_if(hop_failures_,
                [&](const auto& entry) { return entry.second.last_time + kHour < state_.now; });
  std::erase_if(publication_times_, [&](const auto& entry) { return entry.second + kMinute < state_.now; });
  for (const auto& [key, range] : std::exchange(ranges_, {})) publication_times_[key] = state_.now;
  lost_range_ = {};
  first_time_ = kMaxTimestamp;
}

}  // namespace callcap::signaling
