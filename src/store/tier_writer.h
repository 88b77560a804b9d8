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
  // its successors, and is ready once all are durable. Each `writer_index` has its own segments, so their
  // stripes are written concurrently.
  SegmentWriter::PendingLocation add_blocks(std::vector<TierBlock> blocks, const BlockWriteOptions& options,
                                            size_t writer_index);

  // As in SegmentWriter, over all tiers.
  Status get_recent_error() const;
  uint64_t get_retry_count() const;
  size_t get_backlog_stripe_size() const;
  double get_utilization() const;

 private:
  NodeContext& context_;
  Catalog& catalog_;
  std::map<std::pair<Duration, size_t>, SegmentWriter> writers_;  // By retention limit and writer index.
  std::map<size_t, int64_t> latest_slices_;  // The last BlockWriteOptions::measured_slice, by writer index.
};

}  // namespace callcap
