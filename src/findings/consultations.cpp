#include "findings/consultations.h"

#include <set>

#include "findings/leg_graph.h"
#include "findings/leg_roles.h"
#include "findings/media_path.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Returns `manifest` with only `legs` and their streams. The first leg replaces every omitted parent.
pb::Manifest extract_legs(const pb::Manifest& manifest, const std::vector<const pb::ManifestLeg*>& legs) {
  pb::Manifest result = manifest;
  result.clear_legs();
  result.clear_streams();
  result.clear_media_path();
  for (const pb::ManifestLeg* leg : legs) {
    pb::ManifestLeg& copy = *result.add_legs() = *leg;
    const auto is_parent = [&](const pb::ManifestLeg* other) {
      return from_proto(other->id()) == from_proto(leg->parent());
    };
    if (std::ranges::any_of(legs, is_parent)) continue;
    copy.clear_parent_call_id();
    if (leg != legs[0]) *copy.mutable_parent() = legs[0]->id();
  }
  for (const pb::Record& record : manifest.streams()) {
    if (std::ranges::count(legs, find_stream_leg(manifest, record)) != 0) *result.add_streams() = record;
  }
  return result;
}

// The stream of a party behind NAT has the call's root leg if its sniffer could not name its own.
bool has_stream_of_unknown_leg(const pb::Manifest& manifest, const RangeSet& times) {
  return std::ranges::any_of(manifest.streams(), [&](const pb::Record& record) {
    const pb::StreamRecord& stream = record.stream();
    return stream.protocol() == "rtp" && !stream.sdp_address().empty() && !stream.has_sdp_leg() &&
           get_total_duration(times.get_intersection(from_proto(stream.range()))) > kSecond;
  });
}

}  // namespace

std::vector<Consultation> list_consultations(const pb::Manifest& manifest) {
  if (manifest.legs_size() < 3) return {};
  std::vector<Consultation> consultations;
  const LegGraph call_graph(manifest);
  for (const LegGraph::SameSidePair& pair : call_graph.list_same_side_pairs()) {
    pb::Manifest extract = extract_legs(manifest, pair.legs);
    const LegGraph graph(extract);
    const auto get_usable_times = [&](const RangeSet& times) {
      return has_stream_of_unknown_leg(manifest, times) ? RangeSet() : graph.find_connected_times() & times;
    };
    Consultation consultation{get_usable_times(pair.times), get_usable_times(pair.handover_times),
                              pair.is_callee_side ? kCalleeToCaller : kCallerToCallee};
    if (consultation.times.is_empty() && consultation.handover_times.is_empty()) continue;
    const auto index = static_cast<int>(std::ranges::find(pair.legs, pair.remaining_leg) - pair.legs.begin());
    const bool swaps_sides =
        graph.is_reversed_leg(extract.legs(index)) != call_graph.is_reversed_leg(*pair.remaining_leg);
    std::set<std::string> directions;
    for (pb::MediaHop& hop : build_media_path(extract)) {
      if (swaps_sides && !hop.direction().empty())
        hop.set_direction(hop.direction() == kCallerToCallee ? kCalleeToCaller : kCallerToCallee);
      directions.insert(hop.direction());
      *extract.add_media_path() = std::move(hop);
    }
    // A leg that never sends can be a recorder, or a fork that was not ended.
    if (!directions.contains(kCallerToCallee) || !directions.contains(kCalleeToCaller)) continue;
    consultation.manifest = std::move(extract);
    consultations.push_back(std::move(consultation));
  }
  return consultations;
}

}  // namespace callcap
