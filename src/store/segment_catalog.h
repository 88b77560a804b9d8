#pragma once

#include "cluster/catalog.h"
#include "store/segment.h"

// The catalog entries of segments. `catalog` must outlive the returned tasks.
namespace callcap {

inline constexpr char kSegmentKeyPrefix[] = "segment/";

struct SegmentEntry {
  pb::Segment segment;
  uint64_t version = 0;  // 0 until the entry is first stored.
};

// Stores `entry` as the successor of entry.version.
Task<Status> put_segment(Catalog& catalog, const SegmentEntry& entry);
// Stores `segment` as closed, with a size of 0 and in place of any concurrent update.
Task<Status> put_empty_segment(Catalog& catalog, pb::Segment segment);
// Stores the migrated `segment` in place of any concurrent update but a deletion.
Task<Status> put_migrated_segment(Catalog& catalog, const pb::Segment& segment);
// Stores `segment` with a lower version than any other entry has.
Task<Status> put_rebuilt_segment(Catalog& catalog, const pb::Segment& segment);
Task<Status> delete_segment(Catalog& catalog, uint64_t segment_id, Timestamp now);
Task<StatusOr<SegmentEntry>> get_segment(Catalog& catalog, uint64_t segment_id);
// Returns the segments with an ID in (after_id, last_id], except those that this release cannot read.
Task<StatusOr<std::vector<SegmentEntry>>> scan_segments(Catalog& catalog, uint64_t after_id,
                                                        uint64_t last_id);

struct SegmentScan {
  std::vector<SegmentEntry> entries;
  Status error;  // As in CatalogScan.
};
// As scan_segments, but also returns the entries of the other index shards if some lack a quorum.
Task<SegmentScan> scan_available_segments(Catalog& catalog, uint64_t after_id, uint64_t last_id);

}  // namespace callcap
