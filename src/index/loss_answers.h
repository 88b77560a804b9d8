#pragma once

#include "index/quorum_client.h"
#include "manifest/call_end.h"

// How a lookup reports the losses of index/row_losses.h.
namespace callcap {

// A node can publish records of a call after its seal on the timeout. Its coverage is in every shard, so it
// can outlast those records and close their gap.
struct LatePublication {
  uint32_t node_count = 0;  // The nodes that have published the call's window.
  Timestamp time = 0;       // When a read first found that many.
};

// Returns nothing if the call was sealed before its timeout, and so with all its coverage.
std::optional<LatePublication> find_late_publication(const Call& call, const CallEnd& end,
                                                     const CoverageTable& coverage, Timestamp sealed_at,
                                                     Timestamp now);

// True if a leg of `call`, or one that it links to, may lack records that were written during `write_times`.
// Only the losses that ended by `max_loss_end` count.
bool may_have_lost_rows(const RowSet& legs, TimeRange write_times, const Call& call,
                        Timestamp max_loss_end = kMaxTimestamp);
// Returns the time of the first seal that shows that the call had `revision` after `publication`, or without
// one when it was sealed with all its coverage. No later loss has then affected it. kMaxTimestamp if there is
// none.
Timestamp find_revision_time(const Call& call, const std::optional<LatePublication>& publication,
                             std::string_view revision);
void add_row_loss_gap(Call& call, google::protobuf::Arena& arena);
// Returns the possible gap of a call that may have had a record after its seal, which the index has lost.
std::optional<pb::ManifestGap> find_late_row_loss(const RowSet& legs, const Call& call,
                                                  const pb::Manifest& manifest);

// The catalog key that shows, also after the loss of its rows, that a call with the Call-ID of `leg` was
// kept.
std::string make_keep_marker_key(const LegId& leg);

// Returns 0 unless the index may have lost rows within the retention. A restore of such rows changes the
// result.
Task<StatusOr<uint64_t>> read_loss_digest(NodeContext& context, QuorumClient& quorum);

// For a lookup of `identifier` that found no call. Returns Unavailable if the index may have lost one.
Task<Status> confirm_absence(NodeContext& context, QuorumClient& quorum, std::string identifier);

}  // namespace callcap
