#include "findings/direct_media.h"

#include "findings/leg_roles.h"
#include "findings/media_path.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// A sender follows an offer or an answer within this time.
constexpr Duration kReactionTime = kSecond;

RangeSet get_direct_times(const pb::LegRecord& leg) {
  RangeSet times;
  for (const pb::LegRecord::MediaChange& change : leg.media_changes()) {
    const TimeRange range = {change.time(), get_conversation_end(leg, kMaxTimestamp)};
    change.is_direct() ? times.add_range(range) : times.remove_range(range);
  }
  return times;
}

}  // namespace

RangeSet find_bypass_times(const pb::Manifest& manifest) {
  RangeSet direct_times, node_times;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (is_recording_leg(manifest, leg)) continue;
    const RangeSet times = get_direct_times(leg.state());
    direct_times.add_ranges(times);
    if (!leg.state().media_nodes().empty())
      node_times.add_ranges(times.get_complement(get_answered_range(leg.state())));
  }
  RangeSet times = direct_times - node_times;
  // A tap owns no address, and can be on the new path.
  for (const TimeRange range : std::vector(times.get_ranges())) {
    const auto has_audio = [&](const pb::MediaHop& hop) {
      return is_conversation_audio(hop) &&
             !get_active_times(hop)
                  .get_intersection({range.start + kReactionTime, range.end - kReactionTime})
                  .is_empty();
    };
    if (std::ranges::any_of(manifest.media_path(), has_audio)) times.remove_range(range);
  }
  return times;
}

bool is_between_media_changes(const pb::Manifest& manifest, TimeRange interruption) {
  Timestamp departure = kMaxTimestamp, arrival = 0;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    for (const pb::LegRecord::MediaChange& change : leg.state().media_changes()) {
      if (std::abs(change.time() - interruption.start) < kReactionTime)
        departure = std::min(departure, change.time());
      if (std::abs(change.time() - interruption.end) < kReactionTime)
        arrival = std::max(arrival, change.time());
    }
    // A B2BUA takes the media back with an offer before its BYE, and does not always await the answer.
    if (std::abs(leg.state().end() - interruption.end) < kReactionTime)
      arrival = std::max(arrival, leg.state().end());
  }
  return departure < arrival;
}

}  // namespace callcap
