#pragma once

#include "index/manifest_reader.h"
#include "index/unsealed_legs.h"

namespace callcap {

class LoggedCopies;

// Copies a block to a segment that never expires.
using BlockCopier = std::function<Task<StatusOr<pb::BlockLocation>>(pb::BlockLocation)>;

// Copies each block of the fragment records `fragments` once, and stores the new locations in them. Removes
// the records whose block was not copied, and returns one of their errors, NotFound only if all are.
Task<Status> copy_blocks(EventLoop& loop, std::vector<pb::Record>& fragments, BlockCopier copy_block);

// Writes the fragment records `copies`, which copy_blocks has made of `originals`, and logs their locations.
Task<Status> write_kept_fragments(QuorumClient& quorum, LegId root, std::vector<pb::Record> originals,
                                  std::vector<pb::Record> copies);

// Writes a keep marker and then a KeepRecord for each leg of `manifest`.
Task<Status> write_keep_records(QuorumClient& quorum, const pb::Manifest& manifest,
                                pb::KeepRecord::Reason reason);

// Exempts from retention the fragments and legs that reach a call after it was kept. Used on the event loop
// only.
class CallKeeper {
 public:
  CallKeeper(NodeContext& context, QuorumClient& quorum, UnsealedLegs& unsealed_legs)
      : context_(context), quorum_(quorum), reader_(context, quorum), unsealed_legs_(unsealed_legs) {}

  // Works in the background, and removes `leg` from the unsealed legs when its calls are done. `root` is the
  // root leg of one of them. A node that is not the primary replica of `root` lets that one go first.
  void start_keeping(const LegId& leg, const LegId& root, bool is_primary);

 private:
  Task<> run_attempt(LegId leg, LegId root, Duration delay);
  Task<Status> keep_late_records(LegId leg);
  Task<StatusOr<pb::BlockLocation>> copy_or_recover_block(const LoggedCopies& logged_copies,
                                                          pb::BlockLocation location);
  Task<StatusOr<pb::BlockLocation>> request_copy(pb::BlockLocation location);

  NodeContext& context_;
  QuorumClient& quorum_;
  ManifestReader reader_;
  UnsealedLegs& unsealed_legs_;
  std::set<LegId> active_roots_;
};

}  // namespace callcap
