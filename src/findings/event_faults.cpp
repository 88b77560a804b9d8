// Faults that involve another call. Only a sniffer sees both calls, so it reports them as events.

#include <fmt/format.h>

#include <algorithm>

#include "findings/faults.h"
#include "findings/findings.h"
#include "records/conversions.h"

namespace callcap::faults {
namespace {

// Sums the events that describe one condition at different times.
std::vector<pb::Record> merge_events(const pb::Manifest& manifest) {
  std::map<std::array<std::string_view, 5>, size_t> indexes;
  std::vector<pb::Record> merged;
  for (const pb::Record& record : manifest.events()) {
    const pb::EventRecord& event = record.event();
    if (std::ranges::count(kFindingKinds, event.kind()) == 0) continue;
    const std::string_view detail = event.packet_count() == 0 ? std::string_view(event.message()) : "";
    const auto [entry, is_new] = indexes.try_emplace(
        {event.kind(), record.node(), event.source(), event.destination(), detail}, merged.size());
    if (is_new) {
      merged.push_back(record);
      continue;
    }
    pb::EventRecord& total = *merged[entry->second].mutable_event();
    total.set_packet_count(total.packet_count() + event.packet_count());
    total.mutable_range()->set_start(std::min(total.range().start(), event.range().start()));
    total.mutable_range()->set_end(std::max(total.range().end(), event.range().end()));
  }
  return merged;
}

// An event also counts video and the audio of forks that lost, so the hops give the duration.
void describe_wrong_latch(const CallMedia& call, const pb::EventRecord& event, Fault& fault) {
  pb::Finding& finding = fault.finding;
  RangeSet times;
  uint64_t packet_count = 0;
  for (const pb::MediaHop* hop : call.hops) {
    if (hop->source() != event.source() || hop->destination() != event.destination()) continue;
    times.add_ranges(get_active_times(*hop));
    packet_count += get_first_observation(*hop).packet_count();
  }
  fault.lost_audio = std::min<Duration>(
      get_total_duration(call.talk_times.get_intersection(from_proto(event.range())) & times),
      std::min(packet_count, event.packet_count()) * kUsualPacketTime);
  finding.set_message(fmt::format(
      "{} latched onto {}, a sender of another call, and sent the {}'s audio there", finding.node(),
      describe_endpoint(event.destination()), get_speaker_name(finding.direction())));
}

}  // namespace

void find_event_faults(const CallMedia& call, std::vector<Fault>& faults) {
  for (const pb::Record& record : merge_events(call.manifest)) {
    const pb::EventRecord& event = record.event();
    Fault& fault = faults.emplace_back();
    pb::Finding& finding = fault.finding;
    finding.set_kind(event.kind());
    finding.set_message(event.message());
    finding.set_node(record.node());
    *finding.mutable_range() = event.range();
    finding.set_source(event.source());
    finding.set_destination(event.destination());
    for (const pb::MediaHop* hop : call.hops) {
      if (hop->destination() == event.destination()) finding.set_direction(hop->direction());
    }
    if (event.packet_count() != 0) {
      finding.set_evidence(fmt::format("{} packets from {} to {}", event.packet_count(),
                                       describe_endpoint(event.source()),
                                       describe_endpoint(event.destination())));
    }
    if (event.kind() == "wrong_latch") {
      describe_wrong_latch(call, event, fault);
      if (fault.lost_audio < kMinSustainedDuration) faults.pop_back();
    } else if (event.kind() == "foreign_stream") {
      finding.set_message(fmt::format(
          "another call's RTP arrives on this call's port on {}; it is not in this dump", record.node()));
    } else if (event.kind() == "foreign_stream_forwarded") {
      finding.set_message(fmt::format("{} forwards another call's RTP to the {}", record.node(),
                                      get_listener_name(finding.direction())));
    }
  }
}

}  // namespace callcap::faults
