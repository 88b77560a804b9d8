#pragma once

#include "store/inventory_digest.h"
#include "store/repair_plan.h"

namespace callcap {

// An auditor's copy of the catalog entries in one range of segment IDs, with the digests of the holders'
// inventories that it has verified against them. No I/O.
class AuditShard {
 public:
  struct TrackedSegment {
    SegmentEntry entry;                // Without its holders, whose names would take 16 times the memory.
    std::vector<uint16_t> holder_ids;  // By chunk index.
    // These two are the results of the segment's latest audit.
    std::optional<SegmentCondition> condition;  // Nothing if it is new, empty or expired.
    bool needs_recheck = false;                 // Every audit asks its holders until it is repaired.
  };

  explicit AuditShard(SegmentRange range) : range_(range) {}

  // True if digests cannot show whether the segment needs attention, because its size or its copies can
  // change or it can be freed early.
  static bool needs_reports(const pb::Segment& segment);

  // Takes the result of a scan of the range. If `is_complete`, removes the other entries.
  void set_entries(std::vector<SegmentEntry> entries, bool is_complete);
  void update_entry(SegmentEntry entry);
  void remove_entry(uint64_t segment_id);

  const SegmentRange& get_range() const { return range_; }
  std::map<uint64_t, TrackedSegment>& get_segments() { return segments_; }
  const std::map<uint64_t, TrackedSegment>& get_segments() const { return segments_; }
  // The segments for which needs_reports holds.
  const std::set<uint64_t>& get_reported_ids() const { return reported_ids_; }
  SegmentEntry expand_entry(const TrackedSegment& tracked) const;
  std::vector<std::string> list_holders() const;
  bool has_holder(const TrackedSegment& tracked, std::string_view name) const;

  pb::InventoryQuery make_query(const std::string& holder) const;
  // Returns the segments of which `holder` lacks an intact chunk or has an unlisted one, without those for
  // which needs_reports holds. The entries must be as for make_query.
  std::vector<uint64_t> compare_inventory(const std::string& holder, const pb::InventoryChanges& changes);

 private:
  struct Holder {
    std::string name;
    std::vector<uint64_t> digests;  // By bucket, or empty.
  };

  uint16_t intern_holder(const std::string& name);
  void invalidate_digests(const TrackedSegment& tracked);
  std::vector<uint64_t> compare_bucket(uint16_t holder_id, const pb::InventoryChanges::Bucket& bucket) const;

  SegmentRange range_;
  size_t bucket_count_ = 1;
  std::map<uint64_t, TrackedSegment> segments_;
  std::set<uint64_t> reported_ids_;
  std::vector<Holder> holders_;  // By ID.
  std::map<std::string, uint16_t, std::less<>> holder_ids_;
};

}  // namespace callcap
