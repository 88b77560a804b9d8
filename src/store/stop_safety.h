#pragma once

#include "cluster/store_pool.h"
#include "store/segment.h"

// What the store needs of the nodes that keep running while others are stopped. No I/O.
namespace callcap {

inline constexpr char kWritableDisksMetric[] = "store_writable_disks";

using NodeNamePredicate = std::function<bool(const std::string&)>;

// True if the chunks and copies on the available nodes determine all data of `segment`.
bool is_segment_readable(const pb::Segment& segment, const NodeNamePredicate& is_available);
// True if a writer can place a new segment on the available nodes of `pool`.
bool can_pool_write(const StorePool& pool, const NodeNamePredicate& is_available);

}  // namespace callcap
