#pragma once

#include "cluster/node_context.h"
#include "proto/records.pb.h"

namespace callcap {

// True for the records that name a call's Call-ID and numbers.
inline bool describes_call(const pb::Record& record) { return record.has_leg_state() || record.has_shed(); }

// Delivers the records and coverage of one capture log to the index, with one ordered cursor per index node,
// so that a slow shard delays only itself. It keeps nothing on disk. Used on the event loop only, and may be
// destroyed at any time.
class Publisher {
 public:
  virtual ~Publisher() = default;

  // Each returns the item's sequence number. Numbers are consecutive from 1.
  virtual uint64_t publish_record(pb::Record record) = 0;
  // `coverage` counts for a shard only once every earlier record of that shard is on a quorum.
  virtual uint64_t publish_coverage(pb::Coverage coverage) = 0;
  // Reports that the packets in the range of `coverage` are captured, but not all stored. A report that is
  // not yet sent is replaced by the next.
  virtual void report_unstored_range(pb::Coverage coverage) = 0;

  // Every item up to this sequence number is durable on a quorum.
  virtual uint64_t get_acknowledged_sequence() const = 0;
  // The memory held by items that are not yet durable on a quorum.
  virtual size_t get_backlog_size() const = 0;
  // True if a recent record of this Call-ID satisfies describes_call, and may not be on a quorum yet.
  virtual bool has_pending_call(uint64_t call_id_hash) const = 0;
};

std::unique_ptr<Publisher> make_publisher(NodeContext& context);

}  // namespace callcap
