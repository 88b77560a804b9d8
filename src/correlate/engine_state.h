#pragma once

#include <map>

#include "attribution/evidence_coverage.h"
#include "attribution/former_port.h"
#include "attribution/peer_table.h"
#include "correlate/engine.h"
#include "correlate/stream_table.h"
#include "slicing/interface.h"

namespace callcap {

// The engine does its periodic work at the multiples of this interval, so a replay repeats it exactly.
inline constexpr Duration kTickInterval = 100 * kMillisecond;
inline constexpr int64_t kTicksPerSlice = kSliceDuration / kTickInterval;
// A gap for a sender that outlasts its call and cannot be followed has this length.
inline constexpr Duration kMaxTrailDuration = kMinute;

// The tables and the output that the parts of one engine share.
struct EngineState {
  EngineOptions options;
  std::shared_ptr<const Topology> topology;
  Timestamp now = 0;
  Timestamp last_packet_time = 0;
  Timestamp delayed_until = 0;        // The end of the last CaptureLoss::Scope::kFilterDelay.
  Timestamp last_isolation_time = 0;  // See Engine::report_isolation.
  // The last time at which the bindings of a silent proxy were outstanding.
  Timestamp late_evidence_time = 0;
  StreamTable streams;
  BindingTable bindings;
  PeerTable peers;
  EvidenceCoverage coverage;
  DialogEndFinder find_dialog_end;
  size_t deferred_byte_count = 0;
  uint64_t evaluation_cost = 0;
  std::vector<ChangedRange> changed_ranges;  // Of the current tick.

  EngineStatistics statistics;
  EngineOutput output;
  std::map<std::string, AddressedPeerUpdate> peer_updates;  // Not yet in `output`, by destination.

  // Stays true until the nodes that were cut off have delivered their backlog.
  bool is_isolated() const { return last_isolation_time != 0 && now < last_isolation_time + kMinute; }
  // Returns the other node that owns `address`, or null. An address that was just released and has no new
  // owner yet can still be its last owner's.
  const std::string* find_remote_owner(const IpAddress& address, Timestamp time) const;

  // Appends a record whose fact the caller sets.
  pb::Record& add_record(const LegId& leg, Timestamp time);
  pb::GapRecord& add_gap(const LegId& leg, const TimeRange& range, std::string_view reason,
                         std::string message);
  // Returns the next update for `destination`, which gets the earliest `send_time` of these calls.
  pb::PeerUpdate& open_peer_update(const std::string& destination, Timestamp send_time = 0);
  void add_media_item(const std::string& destination, const pb::MediaItem& item, Timestamp send_time = 0);

  void serialize(auto& archive) {
    archive(now, last_packet_time, delayed_until, last_isolation_time, late_evidence_time, streams, bindings,
            peers, coverage, statistics);
  }
};

// Returns "<source> to <destination>".
std::string format_addresses(const StreamKey& key);

}  // namespace callcap
