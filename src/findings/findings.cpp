#include "findings/findings.h"

#include <fmt/format.h>

#include <algorithm>

#include "findings/faults.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using namespace faults;

// Silence suppression can leave a party without packets for this long from the answer.
constexpr Duration kMinSilentCallDuration = 2 * kSecond;
// The same for a party that sent audio before the answer or a hold.
constexpr Duration kMinSilentResumeDuration = 10 * kSecond;
// Audio is broken if half of it or this much is lost.
constexpr Duration kBrokenAudioDuration = 5 * kSecond;
constexpr Duration kSignalingTolerance = 500 * kMillisecond;

// Also true if the stream of an unknown party, or media that is not RTP, could be this party's.
bool may_send_media(const CallMedia& call, std::string_view direction, TimeRange period) {
  const auto is_in_period = [&](const pb::TimeRange& range) {
    return range.start() < period.end && (range.start() >= period.start - kSignalingTolerance ||
                                          range.end() >= period.start + kSignalingTolerance);
  };
  return std::ranges::any_of(call.hops,
                             [&](const pb::MediaHop* hop) {
                               return (hop->direction() == direction || hop->direction().empty()) &&
                                      is_in_period(hop->range());
                             }) ||
         std::ranges::any_of(call.manifest.streams(), [&](const pb::Record& record) {
           constexpr uint64_t kMaxKeepAliveCount = 20;
           const pb::StreamRecord& stream = record.stream();
           return stream.protocol() == "udp" && stream.packet_count() > kMaxKeepAliveCount &&
                  is_in_period(stream.range());
         });
}

// The missing audio should have entered where the other party's audio leaves.
void locate_silent_party(const CallMedia& call, pb::Finding& finding) {
  const pb::MediaHop* last_hop = nullptr;
  for (const pb::MediaHop* hop : call.hops) {
    if (hop->direction() == finding.direction()) continue;
    if (hop->range().end() > finding.range().start() + kSignalingTolerance &&
        hop->range().start() < finding.range().end())
      last_hop = hop;
  }
  const char* speaker = get_speaker_name(finding.direction());
  if (!last_hop) {
    finding.set_message(fmt::format("no RTP from the {} arrives at {}", speaker, finding.node()));
    return;
  }
  finding.set_node(last_hop->has_received() ? last_hop->received().node() : last_hop->sent().node());
  finding.set_source(last_hop->destination());
  finding.set_destination(last_hop->source());
  const std::string source = describe_endpoint(finding.source());
  finding.set_message(
      last_hop->has_sent() && last_hop->has_received()
          ? fmt::format("{} ({}) sends no RTP to {}", finding.node(), source, last_hop->sent().node())
          : fmt::format("{} sees no RTP from the {}'s side ({})", finding.node(), speaker, source));
}

// Returns an empty name if the call's media bypasses all nodes.
std::string find_media_node(const pb::Manifest& manifest) {
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (!leg.state().media_nodes().empty()) return leg.state().media_nodes(0);
  }
  // A tap owns no address, but RTCP or STUN shows that it is on the media path.
  for (const pb::Record& record : manifest.streams()) {
    if (record.stream().direction() == 0 && manifest.media_path().empty()) return record.node();
  }
  return "";
}

std::optional<Fault> find_silent_party(const CallMedia& call, const char* direction) {
  RangeSet gaps;
  for (const pb::ManifestGap& gap : call.manifest.gaps()) gaps.add_range(from_proto(gap.range()));
  const char* opposite = std::string_view(direction) == kCallerToCallee ? kCalleeToCaller : kCallerToCallee;
  const std::string media_node = find_media_node(call.manifest);
  RangeSet silence;
  bool has_sent = may_send_media(call, direction, {0, get_enclosing_range(call.talk_times).start});
  for (const TimeRange& period : call.talk_times.get_ranges()) {
    if (may_send_media(call, direction, period)) {
      has_sent = true;
    } else if (!media_node.empty() || may_send_media(call, opposite, period)) {
      silence.add_ranges(RangeSet(period) - gaps);
    }
  }
  const Duration duration = get_total_duration(silence);
  const bool may_have_sent = has_sent || get_total_duration(call.talk_times & gaps) > 0;
  if (duration < (may_have_sent ? kMinSilentResumeDuration : kMinSilentCallDuration)) return std::nullopt;
  pb::Finding finding;
  finding.set_node(media_node);
  finding.set_direction(direction);
  *finding.mutable_range() = to_proto(get_enclosing_range(silence));
  finding.set_evidence(
      fmt::format("0 packets in {} without hold or capture gap", describe_duration(duration)));
  locate_silent_party(call, finding);
  if (finding.node().empty()) return std::nullopt;  // No node is known to be on the media path.
  return Fault{finding, duration};
}

// Returns the main reason why the listener of `direction` lacks audio, if it does. `faults` is sorted by
// kind.
std::optional<Fault> find_cause(const CallMedia& call, const std::vector<Fault>& faults,
                                const char* direction) {
  const Duration talk_duration = get_total_duration(call.talk_times);
  if (talk_duration == 0) return std::nullopt;
  std::map<std::string_view, Duration> lost_audio_by_kind;
  for (const Fault& fault : faults) {
    if (fault.finding.direction() != direction) continue;
    const Duration lost_audio = lost_audio_by_kind[fault.finding.kind()] += fault.lost_audio;
    if (call.is_sustained(lost_audio) && lost_audio >= std::min(talk_duration / 2, kBrokenAudioDuration)) {
      return Fault{fault.finding, std::min(lost_audio, talk_duration)};
    }
  }
  return find_silent_party(call, direction);
}

pb::Finding make_symptom(const CallMedia& call, const char* kind, const Fault& cause) {
  pb::Finding finding = cause.finding;
  finding.set_kind(kind);
  finding.set_message(
      fmt::format("the {} does not hear the {} for {} of {}: {}", get_listener_name(finding.direction()),
                  get_speaker_name(finding.direction()), describe_duration(cause.lost_audio),
                  describe_duration(get_total_duration(call.talk_times)), cause.finding.message()));
  return finding;
}

void mark_broken_hops(const CallMedia& call, const std::vector<Fault>& faults, pb::Manifest& manifest) {
  for (const auto& [finding, lost_audio] : faults) {
    if (!call.is_sustained(lost_audio)) continue;
    for (pb::MediaHop& hop : *manifest.mutable_media_path()) {
      if (hop.source() == finding.source() && hop.destination() == finding.destination() &&
          from_proto(hop.range()).overlaps(from_proto(finding.range()))) {
        hop.set_is_broken(true);
      }
    }
  }
}

}  // namespace

void add_findings(pb::Manifest& manifest) {
  manifest.clear_findings();
  manifest.clear_media_path();
  for (pb::MediaHop& hop : build_media_path(manifest)) *manifest.add_media_path() = std::move(hop);

  const CallMedia call(manifest);
  std::vector<Fault> faults;
  find_event_faults(call, faults);
  find_address_faults(call, faults);
  find_loss_faults(call, faults);
  std::ranges::stable_sort(
      faults, {}, [](const Fault& fault) { return std::ranges::find(kFindingKinds, fault.finding.kind()); });

  const std::optional<Fault> causes[] = {find_cause(call, faults, kCallerToCallee),
                                         find_cause(call, faults, kCalleeToCaller)};
  for (const std::optional<Fault>& cause : causes) {
    if (cause)
      *manifest.add_findings() =
          make_symptom(call, causes[0] && causes[1] ? "no_audio" : "one_way_audio", *cause);
  }
  for (const Fault& fault : faults) *manifest.add_findings() = fault.finding;
  mark_broken_hops(call, faults, manifest);
}

}  // namespace callcap
