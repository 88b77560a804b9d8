#pragma once

#include <absl/container/flat_hash_map.h>

#include "attribution/evidence_coverage.h"
#include "attribution/former_port.h"
#include "attribution/peer_table.h"
#include "attribution/stream_history.h"

namespace callcap {

// Everything that attribution reads. It modifies none of it.
struct EvidenceSources {
  const StreamIndex& streams;
  const BindingTable& bindings;
  const PeerTable& peers;
  const EvidenceCoverage& coverage;
  const Topology& topology;
  const std::string& node;
  const DialogEndFinder& find_dialog_end;
  Timestamp now = 0;
  Timestamp last_packet_time = 0;
  bool is_input_finished = false;

  Timestamp find_last_use_time(const MediaBinding& binding) const {
    return callcap::find_last_use_time(bindings, find_dialog_end, binding);
  }
};

// The range under evaluation.
struct RangeContext : EvidenceSources {
  const StreamHistory& stream;
  size_t range_index = 0;
  const std::string* sending_node = nullptr;  // The other node that sends the stream, or null.

  const StreamKey& key = stream.key;
  const StreamRange& range = stream.ranges[range_index];
  Timestamp start = range.start;
  // A run is the range with the continuous ranges before and after it.
  Timestamp run_start = stream.get_run_start(range_index);
  Timestamp run_end = stream.get_run_end(range_index);
  mutable Timestamp deadline = kMaxTimestamp;  // The first time for which has_elapsed returned false.
  // Results of shared_port.cpp, which compares every pair of candidates.
  mutable absl::flat_hash_map<Endpoint, bool> concurrent_output_cache;
  mutable absl::flat_hash_map<const MediaBinding*, bool> interleaving_cache;
  mutable absl::flat_hash_map<std::pair<const MediaBinding*, bool>, bool> own_stream_cache;

  bool is_rtp() const { return key.kind == StreamKind::kRtp; }
  // Returns the range that this one continues, or null.
  const StreamRange* find_previous_range() const {
    return range.is_continuous && range_index > 0 ? &stream.ranges[range_index - 1] : nullptr;
  }
  // True if no packet before `time` is still to come.
  bool has_elapsed(Timestamp time) const {
    if (is_input_finished || time <= now) return true;
    deadline = std::min(deadline, time);
    return false;
  }
  StreamList list_flow_streams() const { return streams.list_flow_streams(key); }
};

// The owner of `stream` can change at `time`, although nothing in its own packets shows it.
struct SplitRequest {
  StreamId stream;
  Timestamp time = 0;
};
using SplitRequests = std::vector<SplitRequest>;

}  // namespace callcap
