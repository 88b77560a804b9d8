// Damage that lasts too briefly to show in the totals of a stream.

#include "findings/bursts.h"

#include <fmt/format.h>

#include "records/conversions.h"
#include "records/quality_windows.h"

namespace callcap::faults {
namespace {

// One shorter dropout is no choppy audio.
constexpr Duration kMinBurstDuration = 500 * kMillisecond;

void add_late_packets(const CallMedia& call, const pb::MediaHop& hop, const pb::HopObservation& upstream,
                      const pb::HopObservation& observation, const std::string& location,
                      std::vector<Fault>& faults) {
  const std::optional<Burst> burst = find_burst(call, hop, upstream, observation, Damage::kLate);
  if (!burst) return;
  const bool is_located =
      get_gap_times(call.manifest, upstream.node()).get_intersection(burst->range).is_empty();
  pb::Finding finding = make_hop_finding("late_packets", hop, observation.node(), burst->range);
  finding.set_message(fmt::format("{} of the {}'s audio is too late to play, because it stalls {}",
                                  describe_duration(burst->duration), get_speaker_name(hop.direction()),
                                  is_located ? location : "before " + observation.node()));
  finding.set_evidence(fmt::format(
      "the packets pass {}/{} in bursts, and up to {:.0f}% of those in {} are late", observation.node(),
      observation.interface(), 100 * burst->worst_ratio, describe_duration(kQualityWindowDuration)));
  faults.push_back({finding});
}

}  // namespace

std::optional<Burst> find_burst(const CallMedia& call, const pb::MediaHop& hop,
                                const pb::HopObservation& upstream, const pb::HopObservation& observation,
                                Damage damage) {
  if (observation.windows().empty()) return std::nullopt;
  const Duration packet_time = get_packet_time(hop, observation);
  const auto measure_damage = [&](const pb::QualityWindow& window) {
    return damage == Damage::kLate ? window.late_duration()
                                   : static_cast<Duration>(window.lost_count() * packet_time);
  };
  QualityWindows upstream_windows = get_windows(upstream);
  // Two nodes can put one event in adjacent windows, which cancels out in the total.
  Duration total_duration = 0;
  for (const pb::QualityWindow& window : upstream.windows()) total_duration -= measure_damage(window);
  const RangeSet idle_times = get_active_times(observation) - call.get_hop_talk_times(hop);
  Burst burst;
  for (const pb::QualityWindow& window : observation.windows()) {
    total_duration += measure_damage(window);
    const TimeRange range = {window.start(), window.start() + kQualityWindowDuration};
    const Duration duration = measure_damage(window) - measure_damage(upstream_windows[window.start()]);
    const double ratio = std::min(1.0, static_cast<double>(duration) / kQualityWindowDuration);
    if (ratio < kMinAudibleRatio || call.talk_times.get_intersection(range).is_empty() ||
        get_total_duration(idle_times.get_intersection(range)) > kSecond)
      continue;
    burst = {enclose_ranges(burst.range, intersect_ranges(range, from_proto(hop.range()))),
             burst.duration + duration, std::max(burst.worst_ratio, ratio)};
  }
  burst.duration = std::min(burst.duration, total_duration);
  return burst.duration >= kMinBurstDuration ? std::optional(burst) : std::nullopt;
}

pb::HopObservation merge_input_windows(const CallMedia& call, const pb::MediaHop& hop) {
  pb::HopObservation inputs;
  inputs.set_node(hop.sent().node());
  for (const pb::MediaHop& input : call.manifest.media_path()) {
    if (input.received().node() == inputs.node() && input.direction() == hop.direction() && &input != &hop)
      merge_windows(get_windows(input.received()), inputs);
  }
  return inputs;
}

void find_delay_faults(const CallMedia& call, std::vector<Fault>& faults) {
  for (const pb::MediaHop* hop : call.hops) {
    const pb::HopObservation& sent = hop->sent();
    if (!sent.windows().empty()) {
      add_late_packets(call, *hop, merge_input_windows(call, *hop), sent,
                       (call.is_relayed(*hop) ? "inside " : "before it leaves ") + sent.node(), faults);
    }
    if (!hop->received().windows().empty())
      add_late_packets(call, *hop, sent, hop->received(), describe_network(*hop), faults);
  }
}

}  // namespace callcap::faults
