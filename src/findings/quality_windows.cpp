#include "findings/quality_windows.h"

#include "findings/media_path.h"
#include "findings/stream_quality.h"
#include "records/quality_windows.h"

namespace callcap {

void add_window_loss(TimeRange range, double lost_count, QualityWindows& windows) {
  // A longer time is an outage, which the active times show.
  constexpr Duration kMaxDuration = 10 * kMinute;
  if (lost_count <= 0 || range.is_empty() || range.end - range.start > kMaxDuration) return;
  for (Timestamp start = get_window_start(range.start); start < range.end; start += kQualityWindowDuration) {
    const TimeRange part = intersect_ranges(range, {start, start + kQualityWindowDuration});
    pb::QualityWindow& window = windows[start];
    window.set_lost_count(window.lost_count() +
                          lost_count * (part.end - part.start) / (range.end - range.start));
  }
}

QualityWindows get_windows(const pb::HopObservation& observation) {
  QualityWindows windows;
  for (const pb::QualityWindow& window : observation.windows()) windows[window.start()] = window;
  return windows;
}

void merge_windows(const QualityWindows& windows, pb::HopObservation& observation) {
  if (windows.empty()) return;
  QualityWindows totals = get_windows(observation);
  for (const auto& [start, window] : windows) {
    pb::QualityWindow& total = totals[start];
    total.set_start(start);
    total.set_lost_count(total.lost_count() + window.lost_count());
    total.set_late_duration(total.late_duration() + window.late_duration());
    total.set_jitter(std::max(total.jitter(), window.jitter()));
  }
  observation.clear_windows();
  for (const auto& [start, total] : totals) {
    if (total.lost_count() > 0 || total.late_duration() > 0 || total.jitter() > 0)
      *observation.add_windows() = total;
  }
}

void limit_window_loss(pb::HopObservation& observation) {
  QualityWindows windows = get_windows(observation);
  double lost_count = 0;
  for (const auto& [start, window] : windows) lost_count += window.lost_count();
  if (lost_count <= observation.network_lost_count()) return;
  for (auto& [start, window] : windows)
    window.set_lost_count(window.lost_count() * observation.network_lost_count() / lost_count);
  observation.clear_windows();
  merge_windows(windows, observation);
}

Duration get_packet_time(const pb::MediaHop& hop, const pb::HopObservation& observation) {
  constexpr Duration kMaxPacketTime = 60 * kMillisecond;
  const Duration mean_time =
      get_total_duration(get_active_times(observation)) /
      std::max<int64_t>(1, observation.packet_count() + observation.network_lost_count());
  return std::clamp(mean_time, kUsualPacketTime / 2,
                    hop.suppresses_silence() ? kUsualPacketTime : kMaxPacketTime);
}

Rating rate_window(const pb::MediaHop& hop, const pb::HopObservation& observation,
                   const pb::QualityWindow& window) {
  Rating rating;
  rating.loss_ratio =
      std::min(1.0, window.lost_count() * get_packet_time(hop, observation) / kQualityWindowDuration);
  rating.late_ratio =
      std::min(1 - rating.loss_ratio, static_cast<double>(window.late_duration()) / kQualityWindowDuration);
  rating.mos = estimate_mos(hop.codec(), rating.loss_ratio + rating.late_ratio,
                            std::max(window.jitter(), observation.jitter()));
  return rating;
}

Rating rate_observation(const pb::MediaHop& hop, const pb::HopObservation& observation) {
  // Random loss also varies between windows.
  constexpr double kMinBurstFactor = 3;
  Rating mean{.loss_ratio = get_loss_ratio(observation)};
  if (!observation.windows().empty()) {
    double late_duration = 0;
    for (const pb::QualityWindow& window : observation.windows()) late_duration += window.late_duration();
    mean.late_ratio =
        std::min(1 - mean.loss_ratio,
                 late_duration / std::max<Duration>(1, get_total_duration(get_active_times(observation))));
  }
  mean.mos = estimate_mos(hop.codec(), mean.loss_ratio + mean.late_ratio, observation.jitter());
  const double burst_ratio = std::max(kMinAudibleRatio, kMinBurstFactor * mean.loss_ratio);
  Rating worst = mean;
  for (const pb::QualityWindow& window : observation.windows()) {
    const Rating rating = rate_window(hop, observation, window);
    if (rating.loss_ratio + rating.late_ratio < burst_ratio && rating.late_ratio < kMinAudibleRatio) continue;
    worst = {std::max(worst.loss_ratio, rating.loss_ratio), std::max(worst.late_ratio, rating.late_ratio),
             std::min(worst.mos, rating.mos)};
  }
  return worst;
}

const pb::HopObservation& get_final_observation(const pb::MediaHop& hop) {
  if (hop.has_reported()) return hop.reported();
  return get_last_observation(hop);
}

}  // namespace callcap
