#include "findings/leg_roles.h"

#include <map>
#include <ranges>
#include <set>

#include "findings/stream_records.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Between the messages with which a B2BUA changes several legs at once.
constexpr Duration kTolerance = kSecond;

bool is_never_two_way(const pb::LegRecord& leg) {
  return leg.answered_at() != 0 && leg.holds_size() == 1 &&
         leg.holds(0).start() <= leg.answered_at() + kTolerance &&
         (leg.holds(0).end() == 0 || (leg.end() != 0 && leg.holds(0).end() >= leg.end() - kTolerance));
}

// True if the caller repeated the INVITE of `leg` with another From tag, as after a challenge.
bool is_retried_leg(const pb::Manifest& manifest, const pb::ManifestLeg& leg) {
  return leg.state().answered_at() == 0 && leg.parent_call_id() == leg.state().call_id() &&
         leg.state().start() < manifest.legs(0).state().start();
}

// Returns the times at which `party` of `leg` sends streams of at least `min_packet_count` packets.
RangeSet get_audio_times(const pb::Manifest& manifest, const pb::ManifestLeg& leg,
                         pb::StreamRecord::Party party, uint64_t min_packet_count = 1) {
  RangeSet times;
  for (const pb::Record& record : manifest.streams()) {
    const pb::StreamRecord& stream = record.stream();
    if (stream.protocol() == "rtp" && stream.media_type().empty() &&
        stream.packet_count() >= min_packet_count &&
        (stream.sender() == party || stream.sender() == pb::StreamRecord::UNKNOWN) &&
        find_stream_leg(manifest, record) == &leg)
      times.add_ranges(get_active_times(stream));
  }
  return times;
}

bool has_audio_from(const pb::Manifest& manifest, const pb::ManifestLeg& leg, pb::StreamRecord::Party party) {
  return !get_audio_times(manifest, leg, party).is_empty();
}

// True if `leg` receives most of its audio while `callee` has no other party.
bool is_only_partner(const pb::Manifest& manifest, const pb::ManifestLeg& leg,
                     const pb::ManifestLeg& callee) {
  const RangeSet audio_times = get_audio_times(manifest, leg, pb::StreamRecord::CALLER);
  RangeSet exclusive_times = audio_times;
  for (const pb::ManifestLeg& other : manifest.legs()) {
    if (&other != &leg && &other != &callee && !other.state().is_recording_session())
      exclusive_times.remove_range(get_answered_range(other.state()));
  }
  return 2 * get_total_duration(exclusive_times) > get_total_duration(audio_times);
}

// True if `leg` only receives, while its B2BUA has another callee that talks and stays until `leg` ends.
bool is_listener_beside_callee(const pb::Manifest& manifest, const pb::ManifestLeg& leg) {
  if (manifest.legs_size() < 3 || leg.state().attempts().empty() ||
      has_audio_from(manifest, leg, pb::StreamRecord::CALLEE) ||
      !has_audio_from(manifest, leg, pb::StreamRecord::CALLER))
    return false;
  const IpAddress host = get_address(leg.state().attempts(0).source());
  const TimeRange range = get_answered_range(leg.state());
  RangeSet unheld_times = RangeSet(range).get_intersection(get_answered_range(manifest.legs(0).state()));
  int incoming_leg_count = 0;
  for (const pb::ManifestLeg& other : manifest.legs()) {
    if (is_retried_leg(manifest, other)) continue;
    unheld_times.remove_ranges(get_hold_times(other.state()));
    incoming_leg_count += std::ranges::any_of(other.state().attempts(), [&](const pb::Attempt& attempt) {
      return get_address(attempt.destination()) == host;
    });
  }
  // If the call returns to `host`, its outgoing legs can be in series.
  return incoming_leg_count < 2 &&
         std::ranges::any_of(
             manifest.legs(),
             [&](const pb::ManifestLeg& other) {
               const TimeRange other_range = get_answered_range(other.state());
               return &other != &manifest.legs(0) && !other.state().attempts().empty() &&
                      get_address(other.state().attempts(0).source()) == host &&
                      other_range.end > range.end - kTolerance &&
                      get_total_duration(unheld_times.get_intersection(other_range)) > kTolerance &&
                      has_audio_from(manifest, other, pb::StreamRecord::CALLEE) &&
                      !is_only_partner(manifest, leg, other);
             });
}

// Returns the index of the attempt that each attempt of `leg` passes on, or -1 for those of the caller.
std::vector<int> find_parent_attempts(const pb::LegRecord& leg) {
  std::vector<int> parents;
  for (const pb::Attempt& attempt : leg.attempts()) {
    const IpAddress host = get_address(attempt.source());
    // A host can send from another address than it receives on.
    int parent = static_cast<int>(parents.size()) - 1;
    for (int index = 0; index < std::ssize(parents); ++index) {
      const pb::Attempt& earlier = leg.attempts(index);
      if (get_address(earlier.source()) == host) parent = parents[index];
      if (get_address(earlier.destination()) == host && earlier.final_status() < 300) parent = index;
    }
    parents.push_back(parent);
  }
  return parents;
}

// A B2BUA that keeps the Call-ID and From tag has both of its sides in `leg`. Returns the times at which no
// chain of answered attempts leads from the caller to a host that does not pass the call on.
RangeSet find_unbridged_attempt_times(const pb::LegRecord& leg) {
  const std::vector<int> parents = find_parent_attempts(leg);
  // By the index of an attempt, or -1: the times at which those that continue it lead to a callee.
  std::map<int, RangeSet> onward_times;
  for (int index = leg.attempts_size() - 1; index >= 0; --index) {
    const pb::Attempt& attempt = leg.attempts(index);
    if (attempt.final_status() / 100 != 2) continue;
    const TimeRange range = {attempt.end(), attempt.bye_time() != 0 ? attempt.bye_time() : kMaxTimestamp};
    const RangeSet times =
        onward_times.contains(index) ? onward_times[index].get_intersection(range) : RangeSet(range);
    onward_times[parents[index]].add_ranges(times);
  }
  if (onward_times.size() < 2 || !onward_times.contains(-1)) return {};
  const RangeSet unbridged_times = onward_times[-1].get_complement(get_answered_range(leg));
  RangeSet times;
  for (const TimeRange& range : unbridged_times.get_ranges()) {
    if (range.end - range.start > kTolerance) times.add_range(range);
  }
  return times;
}

}  // namespace

const pb::ManifestLeg* find_stream_leg(const pb::Manifest& manifest, const pb::Record& record) {
  const LegId id = from_proto(record.stream().has_sdp_leg() ? record.stream().sdp_leg() : record.leg());
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (from_proto(leg.id()) == id) return &leg;
  }
  return nullptr;
}

TimeRange get_answered_range(const pb::LegRecord& leg) {
  if (leg.answered_at() == 0) return {};
  return {leg.answered_at(), get_conversation_end(leg, kMaxTimestamp)};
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
  if (&leg == &manifest.legs(0)) return false;
  if (!is_never_two_way(leg.state())) return is_listener_beside_callee(manifest, leg);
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

bool is_music_leg(const pb::Manifest& manifest, const pb::ManifestLeg& leg) {
  // Fewer packets can serve to open the path through a NAT.
  constexpr uint64_t kMinAudioPacketCount = 6;
  const TimeRange range = get_answered_range(leg.state());
  const auto is_held_throughout = [&](const pb::ManifestLeg& other) {
    return !other.state().holds().empty() &&
           get_total_duration(get_hold_times(other.state()).get_complement(range)) < kTolerance &&
           !is_recording_leg(manifest, other);
  };
  return std::ranges::any_of(manifest.legs(), is_held_throughout) &&
         has_audio_from(manifest, leg, pb::StreamRecord::CALLEE) &&
         get_audio_times(manifest, leg, pb::StreamRecord::CALLER, kMinAudioPacketCount).is_empty();
}

RangeSet find_unbridged_times(const pb::Manifest& manifest) {
  std::set<std::string_view> parent_call_ids;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (!leg.state().attempts().empty() && !leg.parent_call_id().empty() && leg.evidence() != "replaces" &&
        !is_retried_leg(manifest, leg) && !is_recording_leg(manifest, leg))
      parent_call_ids.insert(leg.parent_call_id());
  }
  RangeSet unbridged_times;
  RangeSet later_answered_times;
  for (const pb::ManifestLeg& leg : std::views::reverse(manifest.legs())) {
    if (is_recording_leg(manifest, leg)) continue;
    unbridged_times.add_ranges(find_unbridged_attempt_times(leg.state()));
    const TimeRange range = get_answered_range(leg.state());
    const bool is_last = &leg == &*manifest.legs().rbegin();
    if (!is_last && parent_call_ids.contains(leg.state().call_id()))
      unbridged_times.add_ranges(later_answered_times.get_complement(range));
    later_answered_times.add_range(range);
  }
  return unbridged_times;
}

}  // namespace callcap
