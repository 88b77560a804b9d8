#pragma once

#include "cluster/node_context.h"
#include "proto/sniffer.pb.h"

namespace callcap {

// The end of a mirror's copy of this node's capture log.
struct MirrorTail {
  std::string node;
  pb::LogTail tail;
};

// Returns the newest tail that the mirror candidates hold. Fails if a preferred one does not answer.
Task<StatusOr<MirrorTail>> find_mirror_tail(NodeContext& context);

// Copies the mirror's last file, from `offset`, to the local log.
Task<Status> download_mirror_tail(NodeContext& context, const MirrorTail& mirror, uint64_t offset);

}  // namespace callcap
