#include "findings/faults.h"

#include <fmt/format.h>

#include "base/address.h"
#include "base/time_units.h"
#include "records/conversions.h"

namespace callcap::faults {

CallMedia::CallMedia(const pb::Manifest& call) : manifest(call) {
  Timestamp last_media_time = 0;
  for (const pb::MediaHop& hop : manifest.media_path()) {
    if (hop.media_type().empty()) hops.push_back(&hop);
    last_media_time = std::max(last_media_time, hop.range().end());
  }
  if (manifest.legs().empty() || manifest.legs(0).state().answered_at() == 0) return;
  const pb::LegRecord& originator = manifest.legs(0).state();
  RangeSet holds;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    const Timestamp leg_end = leg.state().end() == 0 ? kMaxTimestamp : leg.state().end();
    for (const pb::TimeRange& hold : leg.state().holds())
      holds.add_range({hold.start(), hold.end() == 0 ? leg_end : hold.end()});
  }
  talk_times =
      RangeSet({originator.answered_at(), originator.end() == 0 ? last_media_time : originator.end()}) -
      holds;
}

bool CallMedia::is_sustained(Duration duration) const {
  return duration >= std::clamp(get_total_duration(talk_times) / 2, 400 * kMillisecond, 2 * kSecond);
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

const char* get_speaker_name(std::string_view direction) {
  if (direction.empty()) return "sender";
  return direction == kCallerToCallee ? "caller" : "callee";
}

const char* get_listener_name(std::string_view direction) {
  if (direction.empty()) return "receiver";
  return direction == kCallerToCallee ? "callee" : "caller";
}

}  // namespace callcap::faults
