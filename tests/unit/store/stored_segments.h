#pragma once

#include "unit/store/store_cluster.h"

namespace callcap {

// Writes closed segments of any code directly to the disks and the catalog, as an earlier process would have.
class StoredSegments {
 public:
  struct Block {
    pb::BlockLocation location;
    Bytes content;
  };

  explicit StoredSegments(StoreCluster& cluster) : cluster_(cluster) {}

  // The segment has one stripe with one block, whose pieces have about `piece_size` bytes. The holders see it
  // after restart_stores.
  pb::Segment add_segment(const ErasureCode& code, size_t piece_size);
  // Returns once the cluster reports no problem.
  void restart_stores();
  testing::AssertionResult are_all_readable();

 private:
  StoreCluster& cluster_;
  std::vector<Block> blocks_;
};

bool is_cluster_healthy(StoreCluster& cluster);

}  // namespace callcap
