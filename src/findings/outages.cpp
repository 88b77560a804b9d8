#include "findings/outages.h"

#include <map>

#include "records/conversions.h"

namespace callcap::faults {
namespace {

// A stream record lists only pauses of at least this duration, so a shorter active time can be without
// packets.
constexpr Duration kMaxUnlistedPause = 2 * kSecond;
constexpr double kMinLostPacketCount = 15;
// A party can say less than that in a whole conversation.
constexpr double kMinTalkspurtPacketCount = 5;

struct JoinedOutage {
  const Outage* longest = nullptr;
  RangeSet times;
  double mean_packet_count = 0;  // If the packets are evenly spread over the active times.
  double min_packet_count = 0;   // If silence suppression leaves as few as possible in `times`.
};

void add_outage(const Outage& outage, JoinedOutage& joined) {
  const Duration duration = get_total_duration(outage.times - joined.times);
  const Duration active_duration = get_total_duration(get_active_times(*outage.observation));
  const auto count = static_cast<double>(outage.observation->packet_count());
  const auto other_duration = static_cast<double>(std::max<Duration>(0, active_duration - duration));
  joined.mean_packet_count += count * (1 - other_duration / std::max<Duration>(1, active_duration));
  joined.min_packet_count += std::max(0.0, count - other_duration / kUsualPacketTime);
  joined.times.add_ranges(outage.times);
  if (!joined.longest || get_total_duration(outage.times) > get_total_duration(joined.longest->times))
    joined.longest = &outage;
}

// True if `outage` takes nearly all the audio of its direction that reaches its capture point, apart from
// what a wrong latch takes.
bool is_total(const CallMedia& call, const JoinedOutage& outage) {
  const pb::HopObservation& observation = *outage.longest->observation;
  const bool is_sent =
      std::ranges::any_of(call.hops, [&](const pb::MediaHop* hop) { return &hop->sent() == &observation; });
  RangeSet audio_times;
  for (const pb::MediaHop* hop : call.hops) {
    const pb::HopObservation& other = is_sent ? hop->sent() : hop->received();
    if (hop->direction() == outage.longest->finding.direction() && other.node() == observation.node())
      audio_times.add_ranges(get_active_times(other));
  }
  for (const pb::Record& record : call.manifest.events()) {
    if (record.event().kind() != "wrong_latch") continue;
    audio_times.remove_ranges(fill_pauses(call.collect_active_times([&](const pb::MediaHop& hop) {
      return hop.direction() == outage.longest->finding.direction() &&
             hop.destination() == record.event().destination();
    }),
                                          kMaxUnlistedPause));
  }
  return 10 * get_total_duration(outage.times) >= 9 * get_total_duration(audio_times & call.talk_times);
}

// Returns 0 if `outage` can be a transient or a pause. The pauses of a total outage count as lost audio.
Duration measure_lost_audio(const CallMedia& call, const JoinedOutage& outage) {
  const Duration duration = get_total_duration(outage.times);
  const TimeRange range = get_enclosing_range(outage.times);
  const TimeRange talk_range = get_enclosing_range(call.talk_times);
  const bool has_pauses = std::ranges::any_of(call.hops, [&](const pb::MediaHop* hop) {
    return hop->direction() == outage.longest->finding.direction() && hop->suppresses_silence();
  });
  const double packet_count = std::max(
      outage.min_packet_count, has_pauses && duration < kMaxUnlistedPause ? 0 : outage.mean_packet_count);
  const bool has_enough_packets = duration >= kMinSustainedDuration && packet_count >= kMinLostPacketCount;
  const bool has_talkspurt = get_total_duration(call.talk_times) >= kMinConversationDuration &&
                             outage.mean_packet_count >= kMinTalkspurtPacketCount &&
                             !outage.times
                                  .get_intersection({talk_range.start + kMinSustainedDuration,
                                                     talk_range.end - kMinSustainedDuration})
                                  .is_empty();
  if ((has_enough_packets || has_talkspurt) && (has_pauses || call.is_sustained(range.end - range.start)) &&
      is_total(call, outage)) {
    const Duration observed_duration = get_total_duration(
        call.talk_times - get_gap_times(call.manifest, outage.longest->observation->node()));
    if (call.is_sustained(observed_duration)) return std::max(duration, observed_duration);
  }
  return has_enough_packets && call.is_sustained(duration) ? duration : 0;
}

}  // namespace

void confirm_outages(const CallMedia& call, const std::vector<Outage>& outages, std::vector<Fault>& faults) {
  std::map<std::array<std::string_view, 4>, size_t> indexes;
  std::vector<JoinedOutage> joined_outages;
  for (const Outage& outage : outages) {
    const pb::Finding& finding = outage.finding;
    const auto [entry, is_new] =
        indexes.try_emplace({finding.kind(), finding.direction(), finding.source(), finding.destination()},
                            joined_outages.size());
    add_outage(outage, is_new ? joined_outages.emplace_back() : joined_outages[entry->second]);
  }
  for (const JoinedOutage& outage : joined_outages) {
    const Duration lost_audio = measure_lost_audio(call, outage);
    if (lost_audio == 0) continue;
    faults.push_back({outage.longest->finding, lost_audio});
    *faults.back().finding.mutable_range() = to_proto(get_enclosing_range(outage.times));
  }
}

}  // namespace callcap::faults
