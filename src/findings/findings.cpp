#include "findings/findings.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "findings/faults.h"
#include "findings/signaling_delay.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using namespace faults;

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
    if (call.is_broken(lost_audio)) {
      return Fault{fault.finding, std::min(lost_audio, talk_duration)};
    }
  }
  return find_silence_fault(call, direction);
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

// Sequence numbers do not show the packets that are missing before the first or after the last one that
// arrived.
void count_undelivered_packets(const Fault& fault, pb::MediaHop& hop) {
  const pb::HopObservation& sent = hop.sent();
  pb::HopObservation& received = *hop.mutable_received();
  const double share = static_cast<double>(fault.lost_audio) / get_total_duration(get_active_times(sent));
  const uint64_t lost_count = received.packet_count() == 0
                                  ? sent.packet_count()
                                  : std::llround(std::min(share, 1.0) * sent.packet_count());
  received.set_node(fault.finding.node());
  received.set_network_lost_count(std::max(received.network_lost_count(), lost_count));
}

void mark_broken_hops(const Fault& fault, pb::Manifest& manifest) {
  const pb::Finding& finding = fault.finding;
  // A stream that stops or starts late only adjoins the time without audio.
  const TimeRange range = {finding.range().start() - kMaxPathDelay, finding.range().end() + kMaxPathDelay};
  for (pb::MediaHop& hop : *manifest.mutable_media_path()) {
    if (hop.source() != finding.source() || hop.destination() != finding.destination() ||
        !hop.media_type().empty() || !from_proto(hop.range()).overlaps(range)) {
      continue;
    }
    if (finding.kind() == "media_not_forwarded") {
      hop.set_is_not_forwarded(true);
    } else {
      hop.set_is_broken(true);
    }
    if (finding.kind() == "media_lost_between_nodes" && hop.has_sent() &&
        from_proto(hop.range()).overlaps(from_proto(finding.range())))
      count_undelivered_packets(fault, hop);
  }
}

}  // namespace

void add_findings(pb::Manifest& manifest) {
  const SignalingDelayCorrection correction(manifest);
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
  for (const std::optional<Fault>& cause : causes) {
    if (cause && cause->finding.kind().empty()) faults.push_back(*cause);
  }
  for (const Fault& fault : faults) {
    if (call.is_sustained(fault.lost_audio)) mark_broken_hops(fault, manifest);
  }
}

}  // namespace callcap
