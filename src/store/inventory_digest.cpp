#include "store/inventory_digest.h"

#include "base/hash.h"

namespace callcap {

pb::InventoryChanges list_inventory_changes(const ChunkStore::Inventory& inventory,
                                            const pb::InventoryQuery& query, Timestamp now) {
  pb::InventoryChanges changes;
  for (int index = 0; index < query.digests_size(); ++index) {
    const SegmentRange range =
        SegmentRange{query.after_id(), query.last_id()}.get_bucket(index, query.digests_size());
    std::vector<ChunkStore::Chunk*> chunks;
    uint64_t digest = 1;
    for (auto entry = inventory.upper_bound({range.after_id, SIZE_MAX});
         entry != inventory.end() && entry->first.segment_id <= range.last_id; ++entry) {
      const auto& [id, chunk] = *entry;
      if (std::ranges::binary_search(query.excluded_ids(), id.segment_id)) continue;
      chunks.push_back(chunk.get());
      for (const uint64_t field : {id.segment_id, id.index, chunk->valid.size, uint64_t{chunk->is_exact}})
        digest = hash_integer(field, digest);
    }
    if (digest == query.digests(index)) {
      for (ChunkStore::Chunk* chunk : chunks) chunk->last_reference = now;
      continue;
    }
    pb::InventoryChanges::Bucket& bucket = *changes.add_buckets();
    bucket.set_index(index);
    bucket.set_digest(digest);
    for (const ChunkStore::Chunk* chunk : chunks) {
      bucket.add_segment_ids(chunk->name.id.segment_id);
      bucket.add_chunk_indexes(chunk->name.id.index);
      bucket.add_valid_sizes(chunk->valid.size);
      bucket.add_is_exact(chunk->is_exact);
    }
  }
  return changes;
}

}  // namespace callcap
