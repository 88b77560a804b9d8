#include "findings/quality_timeline.h"

#include "findings/media_path.h"
#include "records/conversions.h"
#include "records/quality_windows.h"

namespace callcap {
namespace {

RangeSet find_broken_times(const pb::Manifest& manifest, const pb::MediaHop& hop) {
  RangeSet times;
  if (!hop.is_broken()) return times;
  for (const pb::Finding& finding : manifest.findings()) {
    if (finding.source() == hop.source() && finding.destination() == hop.destination())
      times.add_range(from_proto(finding.range()));
  }
  return times.is_empty() ? RangeSet(from_proto(hop.range())) : times;
}

// A stream's first and last window are partial. Returns a whole one with the same share of damage.
pb::QualityWindow extend_window(pb::QualityWindow window, TimeRange range) {
  // In a shorter time, one lost packet would dominate.
  const double factor =
      static_cast<double>(kQualityWindowDuration) / std::max(kSecond, range.end - range.start);
  window.set_lost_count(factor * window.lost_count());
  window.set_late_duration(factor * window.late_duration());
  return window;
}

}  // namespace

std::vector<QualityPeriod> make_quality_timeline(const pb::Manifest& manifest, const pb::MediaHop& hop) {
  using enum QualityPeriod::State;
  const pb::HopObservation& observation = get_last_observation(hop);
  const RangeSet active_times = get_active_times(observation);
  const RangeSet broken_times = find_broken_times(manifest, hop);
  const QualityWindows windows = get_windows(observation);
  const RangeSet unknown_times =
      get_gap_times(manifest, observation.node())
          .get_intersection({manifest.start(), std::max(manifest.end(), hop.range().end())});
  // Records of release 0.4.0 do not say when packets were lost.
  const bool lacks_windows =
      windows.size() >= kMaxWindowCount ||
      (windows.empty() && unknown_times.is_empty() && observation.network_lost_count() != 0);
  RangeSet times = unknown_times;
  times.add_range(from_proto(hop.range()));

  std::vector<QualityPeriod> periods;
  const TimeRange range = get_enclosing_range(times);
  for (Timestamp start = get_window_start(range.start); start < range.end; start += kQualityWindowDuration) {
    const TimeRange whole{start, start + kQualityWindowDuration};
    const auto overlaps_window = [&](const RangeSet& set) { return !set.get_intersection(whole).is_empty(); };
    QualityPeriod period{intersect_ranges(whole, range)};
    if (overlaps_window(unknown_times)) {
      period.state = kUnknown;
    } else if (overlaps_window(broken_times)) {
      period.state = kBroken;
    } else if (const auto window = windows.find(start); window != windows.end()) {
      period.window = extend_window(window->second, intersect_ranges(whole, from_proto(hop.range())));
    } else if (!overlaps_window(active_times)) {
      period.state = kNoPackets;
    } else if (lacks_windows) {
      period.state = kUnknown;
    }
    if (!periods.empty() && periods.back().state == period.state &&
        periods.back().window.start() == period.window.start()) {
      periods.back().range.end = period.range.end;
    } else {
      periods.push_back(std::move(period));
    }
  }
  return periods;
}

}  // namespace callcap
