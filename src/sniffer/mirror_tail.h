#pragma once

#include "cluster/node_context.h"
#include "proto/sniffer.pb.h"

namespace callcap {

// A working mirror lacks at most the batches of one write timeout and one idle batch interval.
inline constexpr Duration kMaxMirrorLag = 3 * kSecond;

// The end of a mirror's copy of this node's capture log.
struct MirrorTail {
  std::string node;
  pb::LogTail tail;
};

// Returns the newest tail that the mirror candidates hold, with its log_end set. Fails if a preferred
// candidate has not answered after `timeout`. The copy of a mirror that has restarted may be stale, and so
// may the local log, so such a copy counts only if it ends together with the local log, at `local_end`.
Task<StatusOr<MirrorTail>> find_mirror_tail(NodeContext& context, Timestamp local_end, Duration timeout);

// Copies the mirror's last file, from `offset`, to the local log.
Task<Status> download_mirror_tail(NodeContext& context, const MirrorTail& mirror, uint64_t offset);

}  // namespace callcap
