#pragma once

#include "cluster/catalog.h"
#include "store/inventory_digest.h"

namespace callcap {

// Appends the chunks and copies of `segment` that `holder` must have.
void add_held_chunks(const NodeContext& context, const pb::Segment& segment, const std::string& holder,
                     pb::HeldChunks& held);

// Confirms that this node has every chunk that the catalog lists for it, after its start and after each loss.
// The holder keeps the result, so it does not depend on any auditor that may stop. Used on the event loop
// only.
class InventoryCheck {
 public:
  InventoryCheck(NodeContext& context, Catalog& catalog, const ChunkStore& chunks)
      : context_(context), catalog_(catalog), chunks_(chunks) {}

  // Starts a check only while `are_disks_loaded` holds. Never returns.
  Task<> check_continuously(std::function<bool()> are_disks_loaded);
  bool is_complete() const { return confirmed_loss_count_ == chunks_.get_loss_count(); }

 private:
  Task<bool> wait_for_all_chunks();
  Task<StatusOr<pb::HeldChunks>> request_held_chunks(std::string auditor, SegmentRange range);
  Task<StatusOr<pb::HeldChunks>> scan_held_chunks(SegmentRange range);
  Task<bool> has_chunks(const pb::HeldChunks& held);
  Task<bool> is_unwritten(const pb::HeldChunks::Chunk& open_chunk);

  NodeContext& context_;
  Catalog& catalog_;
  const ChunkStore& chunks_;
  std::optional<uint64_t> confirmed_loss_count_;
};

}  // namespace callcap
