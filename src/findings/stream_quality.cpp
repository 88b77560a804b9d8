#include "findings/stream_quality.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <cmath>

#include "records/conversions.h"

namespace callcap {
namespace {

// Equipment impairment and packet loss robustness factors of the E-model.
struct CodecRating {
  const char* name_prefix;
  double impairment;
  double loss_robustness;
};

// The last entry matches every name.
constexpr CodecRating kCodecRatings[] = {{"G729", 11, 19}, {"G723", 15, 16.1}, {"", 0, 25.1}};

// Bounds the packets of `stream` that gaps on its node can hide, from the stream's mean packet rate.
uint64_t estimate_uncaptured_count(const pb::Manifest& manifest, const pb::Record& record) {
  // Silence suppression lowers the mean rate, and jitter moves packets across the boundaries of a gap.
  constexpr double kMinPacketRate = 50.0 / kSecond;
  constexpr double kRateMargin = 1.1;
  constexpr uint64_t kBoundaryPacketCount = 2;

  const pb::StreamRecord& stream = record.stream();
  const TimeRange range = from_proto(stream.range());
  const RangeSet gaps = RangeSet(range) & get_gap_times(manifest, record.node());
  const Duration gap_duration = get_total_duration(gaps);
  if (gap_duration == 0) return 0;
  const double mean_rate = static_cast<double>(stream.packet_count() + stream.lost_packet_count()) /
                           static_cast<double>(range.end - range.start);
  return std::llround(std::max(mean_rate, kMinPacketRate) * kRateMargin * gap_duration) +
         gaps.get_ranges().size() * kBoundaryPacketCount;
}

}  // namespace

RangeSet get_gap_times(const pb::Manifest& manifest, std::string_view node) {
  RangeSet times;
  for (const pb::ManifestGap& gap : manifest.gaps()) {
    if (gap.node() == node) times.add_range(from_proto(gap.range()));
  }
  return times;
}

double estimate_mos(std::string_view codec, double loss_ratio, Duration jitter) {
  const CodecRating& rating = *std::ranges::find_if(kCodecRatings, [&](const CodecRating& candidate) {
    return absl::StartsWithIgnoreCase(std::string(codec), candidate.name_prefix);
  });
  const double loss_percent = 100 * loss_ratio;
  const double loss_impairment =
      rating.impairment + (95 - rating.impairment) * loss_percent / (loss_percent + rating.loss_robustness);
  // One packet time, and a jitter buffer of four times the jitter.
  const double delay_ms = 20 + 4.0 * jitter / kMillisecond;
  const double delay_impairment = 0.024 * delay_ms + 0.11 * std::max(0.0, delay_ms - 177.3);
  const double factor = std::clamp(93.2 - delay_impairment - loss_impairment, 0.0, 100.0);
  return std::max(1.0, 1 + 0.035 * factor + 7e-6 * factor * (factor - 60) * (100 - factor));
}

StreamQuality get_stream_quality(const pb::Manifest& manifest, const pb::Record& stream) {
  const pb::StreamRecord& statistics = stream.stream();
  StreamQuality quality;
  if (statistics.protocol() != "rtp" || statistics.packet_count() == 0) return quality;
  const uint64_t missing_count = statistics.lost_packet_count();
  quality.network_lost_count =
      missing_count - std::min(missing_count, estimate_uncaptured_count(manifest, stream));
  quality.loss_ratio = static_cast<double>(quality.network_lost_count) /
                       static_cast<double>(statistics.packet_count() + missing_count);
  quality.jitter = statistics.jitter();
  quality.mos = estimate_mos(statistics.codec(), quality.loss_ratio, quality.jitter);
  return quality;
}

}  // namespace callcap
