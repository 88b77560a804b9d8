#pragma once

#include "store/chunk_store.h"

// Digests with which an auditor learns which of a holder's chunks have changed. No I/O.
namespace callcap {

// The segment IDs in (after_id, last_id], divided evenly into buckets.
struct SegmentRange {
  uint64_t after_id = 0;
  uint64_t last_id = 0;

  auto operator<=>(const SegmentRange&) const = default;
  bool contains(uint64_t id) const { return id > after_id && id <= last_id; }
  SegmentRange get_bucket(size_t index, size_t bucket_count) const {
    const uint64_t size = (last_id - after_id) / bucket_count;
    return {after_id + index * size, index + 1 == bucket_count ? last_id : after_id + (index + 1) * size};
  }
};

// Lists the buckets of `inventory` whose digest differs from that in `query`. The auditor has verified the
// chunks of the others against the catalog, so their `last_reference` becomes `now`.
pb::InventoryChanges list_inventory_changes(const ChunkStore::Inventory& inventory,
                                            const pb::InventoryQuery& query, Timestamp now);

}  // namespace callcap
