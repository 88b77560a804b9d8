#pragma once

#include <map>
#include <optional>
#include <span>

#include "proto/deletion_log.pb.h"
#include "records/block_id.h"

// A backup from before a keep has only the call's original blocks, which expire. So the deletion log has the
// locations of the copies. Their keys are of no use without the original keys, which only the index has.
namespace callcap {

// `copies` are fragment records that differ from one of `originals` only in their location and `is_kept`.
pb::KeptBlockList list_block_copies(std::span<const pb::Record> originals,
                                    std::span<const pb::Record> copies);

class LoggedCopies {
 public:
  explicit LoggedCopies(const pb::DeletionLogPage& page);

  // Returns the copy of `original` or of its first successor that has one, with its key.
  std::optional<pb::BlockLocation> find_copy(const pb::BlockLocation& original) const;

 private:
  std::map<BlockId, pb::BlockLocation> copies_;
};

}  // namespace callcap
