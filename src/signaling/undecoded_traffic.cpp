#include "signaling/undecoded_traffic.h"

#include "base/range_algebra.h"
#include "records/conversions.h"
#include "records/gap_reason.h"

namespace callcap::signaling {
namespace {

constexpr HostId kAnyHost = std::numeric_limits<HostId>::max();
constexpr size_t kMaxHostCount = 65536;
// Shorter than the time for which an ended leg is kept.
constexpr Duration kPublicationInterval = 2 * kSecond;
// A hidden message can precede the first captured one, or follow the last, by this time.
constexpr Duration kLegMargin = 2 * kSecond;
// A stray packet or keep-alive of a host that is not in the call carries none of its streams.
constexpr Duration kMinTunnelDuration = 2 * kSecond;

}  // namespace

bool UndecodedTraffic::add_packet(const std::optional<HostPair>& hosts, Timestamp time) {
  bool is_changed = extend_range(kAnyHost, time);
  if (!hosts || ranges_.size() >= kMaxHostCount) return extend_range(kThisNode, time) || is_changed;
  const Hop hop = state_.resolve_hop({hosts->source}, {hosts->destination}, Direction::kUnknown);
  for (const HostId host : {hop.source.host, hop.destination.host}) is_changed |= extend_range(host, time);
  return is_changed;
}

bool UndecodedTraffic::extend_range(HostId host, Timestamp time) {
  TimeRange& range = ranges_[host];
  if (range.contains(time)) return false;
  const Timestamp second = time - time % kSecond;
  range = enclose_ranges(range, {second, second + kSecond});
  return true;
}

void UndecodedTraffic::publish_events(Timestamp time) {
  if (ranges_.empty() || time < next_publication_time_) return;
  next_publication_time_ = state_.now + kPublicationInterval;
  std::vector<uint64_t> reported_legs;
  const auto make_key = [&](const auto& leg) { return state_.make_key(leg.id, leg.call_start); };
  // Keeps a reported leg in the list.
  const auto needs_event = [&](const LegOutline& leg) {
    if (!std::ranges::binary_search(reported_legs_, make_key(leg)))
      return leg.is_admitted && !find_overlap(leg, kAnyHost).is_empty();
    reported_legs.push_back(make_key(leg));
    return false;
  };
  state_.legs.visit_legs([&](const PackedLeg& leg) { return needs_event(leg.get_outline()); },
                         [&](const Leg& leg) {
                           if (needs_event(LegOutline(leg)) && publish_event(leg))
                             reported_legs.push_back(make_key(leg));
                         });
  std::ranges::sort(reported_legs);
  reported_legs_ = std::move(reported_legs);
  std::erase_if(ranges_, [&](const auto& entry) { return entry.second.end + 2 * kLegMargin < state_.now; });
}

TimeRange UndecodedTraffic::find_overlap(const LegOutline& leg, HostId host) const {
  const TimeRange window = {(leg.start != 0 ? leg.start : leg.call_start) - kLegMargin,
                            leg.end != 0 ? leg.end + kLegMargin : kMaxTimestamp};
  const auto entry = ranges_.find(host);
  return entry == ranges_.end() ? TimeRange{} : intersect_ranges(entry->second, window);
}

bool UndecodedTraffic::publish_event(const Leg& leg) {
  const LegOutline outline(leg);
  pb::EventRecord event;
  event.set_kind(get_gap_reason_name(GapReason::kUndecodedTraffic));
  *event.mutable_range() = to_proto(find_overlap(outline, kAnyHost));
  if (!find_overlap(outline, kThisNode).is_empty()) event.set_source(encode_endpoint({}));
  for (const Attempt& attempt : leg.get_attempts()) {
    if (!find_overlap(outline, attempt.source_host).is_empty())
      event.set_source(encode_endpoint(attempt.source));
    if (!find_overlap(outline, attempt.destination_host).is_empty())
      event.set_source(encode_endpoint(attempt.destination));
  }
  const TimeRange activity = ranges_.at(kAnyHost);
  if (event.source().empty() && activity.end - activity.start < kMinTunnelDuration) return false;
  *state_.add_record(leg.id, leg.start != 0 ? leg.start : leg.call_start).mutable_event() = std::move(event);
  return true;
}

}  // namespace callcap::signaling
