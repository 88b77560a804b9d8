#pragma once

#include <map>

#include "cluster/catalog.h"
#include "records/block_id.h"

// The catalog entries that list the permanent blocks of deleted calls. An entry that is missing only leaves
// space in use. `catalog` must outlive the returned tasks.
namespace callcap {

inline constexpr char kDeletedBlocksKeyPrefix[] = "deleted_blocks/";

using BlockLocations = std::map<BlockId, pb::BlockLocation>;

struct DeletedBlocks {
  BlockLocations blocks;
  std::vector<std::string> keys;  // Of the entries that list them.
};

// Adds the block of `fragment` to `blocks` if it is permanent.
void add_kept_block(const pb::FragmentRecord& fragment, BlockLocations& blocks);

// Requires that no call refers to any of `blocks`.
Task<Status> put_deleted_blocks(Catalog& catalog, BlockLocations blocks);
// Returns the blocks by segment ID.
Task<StatusOr<std::map<uint64_t, DeletedBlocks>>> scan_deleted_blocks(Catalog& catalog);
Task<Status> remove_deleted_block_entries(Catalog& catalog, std::vector<std::string> keys, Timestamp now);

}  // namespace callcap
