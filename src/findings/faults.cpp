#include "findings/faults.h"

#include <fmt/format.h>

#include "base/address.h"
#include "base/time_units.h"
#include "findings/direct_media.h"
#include "findings/forks.h"
#include "findings/leg_roles.h"
#include "records/conversions.h"

namespace callcap::faults {

// A node can receive on an advertised address.
bool is_reverse_hop(const pb::MediaHop& hop, const pb::MediaHop& reverse) {
  return reverse.destination() == hop.source() ||
         (hop.has_sent() && reverse.received().node() == hop.sent().node() &&
          decode_endpoint(reverse.destination()).port == decode_endpoint(hop.source()).port);
}

CallMedia::CallMedia(const pb::Manifest& call) : manifest(call), talk_times(get_talk_times(call)) {
  for (const pb::MediaHop& hop : manifest.media_path()) {
    if (is_conversation_audio(hop)) hops.push_back(&hop);
  }
  for (const pb::MediaHop* hop : hops) {
    if (2 * hop->sent().forwarded_packet_count() > hop->sent().packet_count() ||
        std::ranges::any_of(hops, [&](const pb::MediaHop* input) { return is_input_of(*input, *hop); }))
      relayed_hops_.insert(hop);
  }
  for (const pb::Record& record : manifest.streams()) {
    const pb::StreamRecord& stream = record.stream();
    if (const pb::ManifestLeg* leg = find_stream_leg(manifest, record); leg && !leg->state().holds().empty())
      held_times_[{stream.source(), stream.destination()}].add_ranges(
          (get_hold_times(leg->state()) & talk_times).get_intersection(from_proto(stream.range())));
  }
  if (may_have_uncaptured_conversation(*this)) talk_times = {};
  hops = list_conversation_hops(*this);
  talk_times.remove_ranges(find_bypass_times(manifest));
}

bool CallMedia::has_relay_session(std::string_view node) const {
  return std::ranges::any_of(manifest.legs(), [&](const pb::ManifestLeg& leg) {
    return std::ranges::any_of(leg.relay_nodes(),
                               [&](const std::string& relay) { return includes_node(node, relay); });
  });
}

RangeSet CallMedia::get_held_times(const pb::MediaHop& hop) const {
  const auto entry = held_times_.find({hop.source(), hop.destination()});
  return entry == held_times_.end() ? RangeSet() : entry->second;
}

bool CallMedia::is_broken(Duration duration) const {
  return is_sustained(duration) && duration >= std::min(get_total_duration(talk_times) / 2, 5 * kSecond);
}

bool CallMedia::is_sustained(Duration duration) const {
  return duration >= std::clamp(get_total_duration(talk_times) / 2, kMinSustainedDuration, 2 * kSecond);
}

pb::Finding make_hop_finding(const char* kind, const pb::MediaHop& hop, const std::string& node,
                             TimeRange range) {
  pb::Finding finding;
  finding.set_kind(kind);
  finding.set_node(node);
  *finding.mutable_range() = to_proto(range);
  finding.set_direction(hop.direction());
  finding.set_source(hop.source());
  finding.set_destination(hop.destination());
  return finding;
}

std::string describe_endpoint(const std::string& encoded) {
  return format_endpoint(decode_endpoint(encoded));
}

std::string describe_duration(Duration duration) { return fmt::format("{:.1f} s", to_seconds(duration)); }

std::string describe_network(const pb::MediaHop& hop) {
  return fmt::format("between {} and {}",
                     hop.has_sent() ? hop.sent().node() : describe_endpoint(hop.source()),
                     hop.received().node());
}

const char* get_speaker_name(std::string_view direction) {
  if (direction.empty()) return "sender";
  return direction == kCallerToCallee ? "caller" : "callee";
}

const char* get_listener_name(std::string_view direction) {
  if (direction.empty()) return "receiver";
  return direction == kCallerToCallee ? "callee" : "caller";
}

}  // namespace callcap::faults
