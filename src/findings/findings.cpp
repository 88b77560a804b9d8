#include "findings/findings.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "findings/consultations.h"
#include "findings/faults.h"
#include "findings/fax.h"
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

auto get_kind_rank(const pb::Finding& finding) { return std::ranges::find(kFindingKinds, finding.kind()); }

// Returns the findings of `call`, and marks their hops in `manifest`.
std::vector<pb::Finding> analyze_conversation(const CallMedia& call, pb::Manifest& manifest) {
  std::vector<Fault> faults;
  find_event_faults(call, faults);
  find_address_faults(call, faults);
  find_loss_faults(call, faults);
  find_delay_faults(call, faults);
  std::ranges::stable_sort(faults, {}, [](const Fault& fault) { return get_kind_rank(fault.finding); });

  std::vector<pb::Finding> findings;
  const std::optional<Fault> causes[] = {find_cause(call, faults, kCallerToCallee),
                                         find_cause(call, faults, kCalleeToCaller)};
  for (const std::optional<Fault>& cause : causes) {
    if (cause)
      findings.push_back(make_symptom(call, causes[0] && causes[1] ? "no_audio" : "one_way_audio", *cause));
  }
  for (const Fault& fault : faults) findings.push_back(fault.finding);
  for (const std::optional<Fault>& cause : causes) {
    if (cause && cause->finding.kind().empty()) faults.push_back(*cause);
  }
  for (const Fault& fault : faults) {
    if (call.is_sustained(fault.lost_audio)) mark_broken_hops(fault, manifest);
  }
  return findings;
}

// As analyze_conversation.
std::vector<pb::Finding> analyze_consultation(const Consultation& consultation, pb::Manifest& manifest) {
  CallMedia call(consultation.manifest);
  const RangeSet talk_times = call.talk_times;
  const auto select_times = [&](const RangeSet& times) {
    call.talk_times = talk_times & times;
    return get_total_duration(call.talk_times) >= kMinConversationDuration;
  };
  std::vector<pb::Finding> findings;
  if (select_times(consultation.times)) findings = analyze_conversation(call, manifest);
  if (!select_times(consultation.handover_times)) return findings;
  if (const std::optional<Fault> cause = find_missing_sender(call, consultation.remaining_direction)) {
    findings.push_back(make_symptom(call, "one_way_audio", *cause));
    mark_broken_hops(*cause, manifest);
  }
  return findings;
}

}  // namespace

void add_findings(pb::Manifest& manifest) {
  manifest.clear_findings();
  manifest.clear_media_path();
  for (pb::MediaHop& hop : build_media_path(manifest)) *manifest.add_media_path() = std::move(hop);

  std::vector<pb::Finding> findings = analyze_conversation(CallMedia(manifest), manifest);
  for (const Consultation& consultation : list_consultations(manifest)) {
    for (pb::Finding& finding : analyze_consultation(consultation, manifest)) {
      const auto is_same = [&](const pb::Finding& other) {
        return other.kind() == finding.kind() && other.node() == finding.node() &&
               other.source() == finding.source() && other.destination() == finding.destination() &&
               (!finding.source().empty() || other.direction() == finding.direction());
      };
      finding.set_message(finding.message() + ", during a consultation");
      if (std::ranges::none_of(findings, is_same)) findings.push_back(std::move(finding));
    }
  }
  if (const std::optional<FaxOutcome> fax = find_fax_outcome(manifest);
      fax && fax->kind == FaxOutcome::Kind::kFailed) {
    pb::Finding& finding = findings.emplace_back();
    finding.set_kind("fax_failed");
    finding.set_message("the T.38 fax failed: " + fax->message);
    *finding.mutable_range() = to_proto(fax->range);
  }
  std::ranges::stable_sort(findings, {}, get_kind_rank);
  for (pb::Finding& finding : findings) *manifest.add_findings() = std::move(finding);
}

}  // namespace callcap
