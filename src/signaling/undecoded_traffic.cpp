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
  for (const Leg* leg : state_.legs.list_legs()) {
    const uint64_t key = state_.make_key(leg->id, leg->call_start);
    if (std::ranges::binary_search(reported_legs_, key) || publish_event(*leg)) reported_legs.push_back(key);
  }
  std::ranges::sort(reported_legs);
  reported_legs_ = std::move(reported_legs);
  std::erase_if(ranges_, [&](const auto& entry) { return entry.second.end + 2 * kLegMargin < state_.now; });
}

bool UndecodedTraffic::publish_event(const Leg& leg) {
  const Timestamp start = leg.start != 0 ? leg.start : leg.call_start;
  const TimeRange window = {start - kLegMargin,
                            leg.get_end() != 0 ? leg.get_end() + kLegMargin : kMaxTimestamp};
  const auto find_overlap = [&](HostId host) {
    const auto entry = ranges_.find(host);
    return entry == ranges_.end() ? TimeRange{} : intersect_ranges(entry->second, window);
  };
  if (leg.admission != Admission::kAdmitted || find_overlap(kAnyHost).is_empty()) return false;
  pb::EventRecord event;
  event.set_kind(get_gap_reason_name(GapReason::kUndecodedTraffic));
  *event.mutable_range() = to_proto(find_overlap(kAnyHost));
  if (!find_overlap(kThisNode).is_empty()) event.set_source(encode_endpoint({}));
  for (const Attempt& attempt : leg.get_attempts()) {
    if (!find_overlap(attempt.source_host).is_empty()) event.set_source(encode_endpoint(attempt.source));
    if (!find_overlap(attempt.destination_host).is_empty())
      event.set_source(encode_endpoint(attempt.destination));
  }
  const TimeRange activity = ranges_.at(kAnyHost);
  if (event.source().empty() && activity.end - activity.start < kMinTunnelDuration) return false;
  *state_.add_record(leg.id, start).mutable_event() = std::move(event);
  return true;
}

}  // namespace callcap::signaling
