#include "signaling/hop_overflows.h"

#include "signaling/leg_records.h"

namespace callcap::signaling {

void HopOverflows::add_overflow(const HostPair& hosts, const TimeRange& range) {
  const Hop hop = state_.resolve_hop({hosts.source}, {hosts.destination}, Direction::kIngress);
  TimeRange& merged =
      ranges_.try_emplace(make_key(hop.source.host, hop.destination.host), range).first->second;
  merged = {std::min(merged.start, range.start), std::max(merged.end, range.end)};
  first_time_ = std::min(first_time_, state_.now);
}

void HopOverflows::publish_gaps(Timestamp time) {
  if (first_time_ >= time) return;
  for (const Leg* leg : state_.legs.list_legs()) {
    for (const Attempt& attempt : leg->attempts) {
      const auto entry = ranges_.find(make_key(attempt.source_host, attempt.destination_host));
      if (entry == ranges_.end()) continue;
      publish_gap(state_, *leg, entry->second, "limit_exceeded",
                  "packets on a SIP hop exceeded a reassembly limit, which may hide a media address");
    }
  }
  ranges_.clear();
  first_time_ = kMaxTimestamp;
}

}  // namespace callcap::signaling
