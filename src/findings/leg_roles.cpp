#include "findings/leg_roles.h"

#include <set>

#include "base/observation.h"
#include "findings/stream_records.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Returns null unless the parent precedes `leg`, so that following parents terminates.
const pb::ManifestLeg* find_parent(const pb::Manifest& manifest, const pb::ManifestLeg& leg) {
  for (const pb::ManifestLeg& other : manifest.legs()) {
    if (&other == &leg) break;
    if (other.state().call_id() == leg.parent_call_id()) return &other;
  }
  return nullptr;
}

IpAddress get_caller_host(const pb::LegRecord& leg) { return get_address(leg.attempts(0).source()); }

IpAddress get_callee_host(const pb::LegRecord& leg) {
  const pb::Attempt* last = &leg.attempts(0);
  for (const pb::Attempt& attempt : leg.attempts()) {
    if (attempt.final_status() / 100 == 2 || last->final_status() / 100 != 2) last = &attempt;
  }
  return get_address(last->destination());
}

// True if one host originates both legs and connects their callees, as in click-to-dial. Forks and failover
// attempts are not in progress beside an answered leg.
bool is_third_party_call(const pb::ManifestLeg& root, const pb::ManifestLeg& leg) {
  constexpr Duration kMinOverlap = kSecond;
  const pb::LegRecord& first = root.state();
  const pb::LegRecord& second = leg.state();
  const bool has_same_node = first.is_originated() && second.is_originated() && root.nodes_size() == 1 &&
                             std::ranges::equal(root.nodes(), leg.nodes());
  if ((!has_same_node && get_caller_host(first) != get_caller_host(second)) || first.answered_at() == 0 ||
      std::ranges::any_of(first.attempts(), [&](const pb::Attempt& attempt) {
        return get_address(attempt.destination()) == get_caller_host(second);
      }))
    return false;
  const auto get_end = [](const pb::LegRecord& state) {
    return state.end() == 0 ? kMaxTimestamp : state.end();
  };
  if (second.start() >= first.answered_at()) return second.start() < get_end(first);
  return second.answered_at() != 0 &&
         std::min(get_end(first), get_end(second)) - std::max(first.answered_at(), second.answered_at()) >
             kMinOverlap;
}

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

bool is_reversed_leg(const pb::Manifest& manifest, const pb::ManifestLeg& leg) {
  const pb::ManifestLeg* parent = find_parent(manifest, leg);
  if (!parent) return false;
  const bool is_parent_reversed = is_reversed_leg(manifest, *parent);
  const pb::LegRecord& state = leg.state();
  if (state.attempts().empty() || parent->state().attempts().empty() || state.is_start_missed() ||
      parent->state().is_start_missed())
    return is_parent_reversed;
  // The host that receives a Replaces header keeps its side of the replaced dialog.
  if (leg.evidence() == "replaces") {
    const IpAddress host = get_callee_host(state);
    return is_parent_reversed !=
           (host == get_caller_host(parent->state()) && host != get_callee_host(parent->state()));
  }
  return is_parent_reversed || (parent == &manifest.legs(0) && is_third_party_call(*parent, leg));
}

bool is_recording_leg(const pb::Manifest& manifest, const pb::ManifestLeg& leg) {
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

pb::StreamRecord::Party get_call_sender(const pb::Manifest& manifest, const pb::Record& record) {
  const pb::StreamRecord& stream = record.stream();
  const auto is_reversed = [&](const pb::ManifestLeg& leg) { return is_reversed_leg(manifest, leg); };
  // Release 0.3.0 does not name the leg to which a copy is sent.
  if (!stream.has_suppresses_silence() && stream.direction() == static_cast<uint32_t>(Direction::kEgress) &&
      stream.forwarded_packet_count() > 0 && std::ranges::any_of(manifest.legs(), is_reversed))
    return pb::StreamRecord::UNKNOWN;
  const pb::ManifestLeg* leg = find_stream_leg(manifest, record);
  if (!leg || stream.sender() == pb::StreamRecord::UNKNOWN || !is_reversed(*leg)) return stream.sender();
  return stream.sender() == pb::StreamRecord::CALLER ? pb::StreamRecord::CALLEE : pb::StreamRecord::CALLER;
}

}  // namespace callcap
