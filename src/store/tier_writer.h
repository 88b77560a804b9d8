#pragma once

#include <map>

#include "store/retention_tiers.h"
#include "store/segment_writer.h"

namespace callcap {

// Writes each block to segments with the retention limit of its tier. Used on the event loop only.
class TierWriter {
 public:
  TierWriter(NodeContext& context, Catalog& catalog) : context_(context), catalog_(catalog) {}

  // Takes a result of TierEncoder::encode_blocks. The location is that of the first block, with the others as
  // its successors, and is ready once all are durable.
  SegmentWriter::PendingLocation add_blocks(std::vector<TierBlock> blocks, const BlockWriteOptions& options);

  // As in SegmentWriter, over all tiers.
  Status get_recent_error() const;
  uint64_t get_retry_count() const;
  size_t get_backlog_stripe_size() const;
  double get_utilization() const;

 private:
  NodeContext& context_;
  Catalog& catalog_;
  std::map<Duration, SegmentWriter> writers_;  // By retention limit.
};

}  // namespace callcap
