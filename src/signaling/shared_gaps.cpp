#include "signaling/shared_gaps.h"

#include "base/range_algebra.h"
#include "records/gap_reason.h"
#include "signaling/encrypted_dialog.h"
#include "signaling/leg_records.h"

namespace callcap::signaling {
namespace {

struct HopGap {
  SharedGaps::Cause cause;
  GapReason reason;
  const char* message;
};

constexpr HopGap kHopGaps[] = {
    {SharedGaps::Cause::kOverflow, GapReason::kLimitExceeded,
     "packets on a SIP hop exceeded a reassembly limit, which may hide a media address"},
    {SharedGaps::Cause::kCompression, GapReason::kUndecodedTraffic,
     "a SIP hop has compressed messages that cannot be read"},
    {SharedGaps::Cause::kMissingCopy, GapReason::kEncrypted,
     "a TLS record between the hosts of a hop has no HEP copy"}};

}  // namespace

void SharedGaps::add_hop_gap(Cause cause, const HostPair& hosts, const TimeRange& range) {
  const Hop hop = state_.resolve_hop({hosts.source}, {hosts.destination}, Direction::kIngress);
  extend_range(make_key(cause, hop.source.host, hop.destination.host), range);
  if (cause == Cause::kMissingCopy) missing_copy_range_ = enclose_ranges(missing_copy_range_, range);
}

void SharedGaps::add_call_id_gap(std::string_view call_id, const TimeRange& range) {
  const uint64_t call_id_hash = hash_call_id(call_id, state_.options.hash_key);
  if (state_.legs.get_alias_index().count_legs(call_id_hash) > 1)
    extend_range(make_call_id_key(call_id_hash), range);
}

void SharedGaps::extend_range(uint64_t key, const TimeRange& range) {
  TimeRange& merged = ranges_[key];
  merged = enclose_ranges(merged, range);
  first_time_ = std::min(first_time_, state_.now);
}

void SharedGaps::publish_gaps(Timestamp time) {
  if (first_time_ >= time) return;
  const auto has_range = [&](HostId source, HostId destination) {
    return std::ranges::any_of(kHopGaps, [&](const HopGap& gap) {
      return ranges_.contains(make_key(gap.cause, source, destination));
    });
  };
  const auto may_have_gap = [&](const PackedLeg& leg) {
    const LegOutline& outline = leg.get_outline();
    return ranges_.contains(make_call_id_key(outline.id.call_id_hash)) ||
           missing_copy_range_.overlaps({outline.start, outline.setup_end}) || leg.has_hop(has_range);
  };
  state_.legs.visit_legs(may_have_gap, [&](const Leg& leg) {
    const auto publish_range = [&](uint64_t key, GapReason reason, std::string_view message) {
      if (const auto entry = ranges_.find(key); entry != ranges_.end())
        publish_gap(state_, leg, entry->second, get_gap_reason_name(reason), message);
    };
    publish_range(make_call_id_key(leg.id.call_id_hash), GapReason::kAmbiguous,
                  "a message without tags matches several calls with one Call-ID");
    report_possible_attempt(state_, leg, missing_copy_range_);
    leg.visit_hops([&](const RouteHop& hop) {
      for (const HopGap& gap : kHopGaps)
        publish_range(make_key(gap.cause, hop.source_host, hop.destination_host), gap.reason, gap.message);
    });
  });
  ranges_.clear();
  missing_copy_range_ = {};
  first_time_ = kMaxTimestamp;
}

}  // namespace callcap::signaling
