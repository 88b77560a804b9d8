#pragma once

#include <deque>

#include "base/packet_source.h"
#include "proto/sniffer.pb.h"
#include "runtime/synchronization.h"
#include "sniffer/sniffer_role.h"

namespace callcap {

// Returns the cluster time up to which one poll may read after `time`. No poll spans a slice boundary.
Timestamp get_poll_limit(Timestamp time, Duration batch_interval);

// A poll whose packets were copied out of the rings. Observation times are monotonic.
struct BufferedPoll {
  Timestamp until = 0;
  PollResult result;
  std::vector<Observation> observations;
  std::vector<Buffer> frames;
};

// Keeps the rings from overflowing while a restarted sniffer replays its log: until `is_replayed` is ready,
// moves the oldest packets to memory whenever the rings are nearly full. `source` is positioned after
// `last_batch`.
Task<std::deque<BufferedPoll>> drain_rings(EventLoop& loop, const SnifferOptions& options,
                                           PacketSource& source, pb::BatchMetadata last_batch,
                                           Future<bool> is_replayed);

}  // namespace callcap
