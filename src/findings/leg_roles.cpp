#include "findings/leg_roles.h"

#include <set>

#include "records/conversions.h"

namespace callcap {
namespace {

bool is_never_two_way(const pb::LegRecord& leg) {
  constexpr Duration kTolerance = kSecond;
  return leg.answered_at() != 0 && leg.holds_size() == 1 &&
         leg.holds(0).start() <= leg.answered_at() + kTolerance &&
         (leg.holds(0).end() == 0 || (leg.end() != 0 && leg.holds(0).end() >= leg.end() - kTolerance));
}

}  // namespace

const pb::ManifestLeg* find_stream_leg(const pb::Manifest& manifest, const pb::Record& record) {
  const LegId id = from_proto(record.stream().has_sdp_leg() ? record.stream().sdp_leg() : record.leg());
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (from_proto(leg.id()) == id) return &leg;
  }
  return nullptr;
}

RangeSet get_hold_times(const pb::LegRecord& leg) {
  const Timestamp end = leg.end() == 0 ? kMaxTimestamp : leg.end();
  RangeSet times;
  for (const pb::TimeRange& hold : leg.holds())
    times.add_range({hold.start(), hold.end() == 0 ? end : hold.end()});
  return times;
}

bool is_recording_leg(const pb::Manifest& manifest, const pb::ManifestLeg& leg) {
  // A recording session that is a call of its own has no other audio.
  if (leg.state().is_recording_session()) return !manifest.legs(0).state().is_recording_session();
  // Other recording protocols have no marker, and neither have the records of release 0.3.0.
  if (&leg == &manifest.legs(0) || !is_never_two_way(leg.state())) return false;
  std::set<std::string_view> destinations;
  std::set<uint32_t> ssrcs, callee_ssrcs;
  for (const pb::Record& record : manifest.streams()) {
    const pb::StreamRecord& stream = record.stream();
    if (stream.protocol() != "rtp" || !stream.media_type().empty()) continue;
    const bool is_from_callee = stream.sender() == pb::StreamRecord::CALLEE;
    if (find_stream_leg(manifest, record) != &leg) {
      if (is_from_callee) callee_ssrcs.insert(stream.ssrc());
      continue;
    }
    // A music server sends, and a recorder does not.
    if (is_from_callee) return false;
    destinations.insert(stream.destination());
    ssrcs.insert(stream.ssrc());
  }
  // A paging speaker also only receives, but it is the callee, and gets only the caller's audio.
  return destinations.size() > 1 ||
         std::ranges::any_of(ssrcs, [&](uint32_t ssrc) { return callee_ssrcs.contains(ssrc); }) ||
         std::ranges::any_of(manifest.legs(), [&](const pb::ManifestLeg& other) {
           return !ssrcs.empty() && &other != &manifest.legs(0) && other.state().answered_at() != 0 &&
                  !is_never_two_way(other.state()) &&
                  (other.state().end() == 0 || other.state().end() > leg.state().answered_at() + kSecond);
         });
}

}  // namespace callcap
