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
  bool matches_local_log = false;  // Both end within kMaxMirrorLag.
  Status confirmation;             // OK if the mirror candidates' answers show that no later batch exists.
};

// Asks every mirror candidate, and returns the newest tail with its log_end set. The local log ends at
// `local_end`. Repeats the unanswered queries for `timeout`, while lacks_answers is true.
Task<StatusOr<MirrorTail>> find_mirror_tail(NodeContext& context, Timestamp local_end, Duration timeout);
// True if a candidate that has not answered could give a tail, or confirm or replace that of `mirror`.
bool lacks_answers(const StatusOr<MirrorTail>& mirror);

// Appends the rest of the mirror's last file to `content`, which is a prefix of that file.
Task<Status> download_mirror_tail(NodeContext& context, const MirrorTail& mirror, Bytes& content);

}  // namespace callcap
