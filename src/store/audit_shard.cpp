#include "store/audit_shard.h"

#include <bit>

namespace callcap {
namespace {

// A query has 8 bytes per bucket, and a changed bucket is listed with 14 bytes per chunk.
constexpr size_t kSegmentsPerBucket = 128;
constexpr size_t kMaxBucketCount = 256;

// A recovered segment grows if a holder turns out to have more.
bool has_expected_size(const pb::Segment& segment, uint64_t valid_size, bool is_exact) {
  return segment.state() == pb::Segment::CLOSED ? valid_size >= segment.chunk_size()
                                                : is_exact && valid_size == segment.chunk_size();
}

}  // namespace

bool AuditShard::needs_reports(const pb::Segment& segment) {
  return !is_segment_empty(segment) &&
         (segment.chunk_size() == 0 || segment.is_permanent() || !segment.copies().empty());
}

void AuditShard::set_entries(std::vector<SegmentEntry> entries, bool is_complete) {
  std::set<uint64_t> absent_ids;
  for (const auto& [id, tracked] : segments_) {
    if (is_complete) absent_ids.insert(absent_ids.end(), id);
  }
  for (SegmentEntry& entry : entries) {
    absent_ids.erase(entry.segment.id());
    update_entry(std::move(entry));
  }
  for (const uint64_t id : absent_ids) remove_entry(id);
  const size_t bucket_count = std::min(std::bit_ceil(segments_.size() / kSegmentsPerBucket), kMaxBucketCount);
  if (bucket_count <= bucket_count_) return;
  bucket_count_ = bucket_count;
  for (Holder& holder : holders_) holder.digests.clear();
}

void AuditShard::update_entry(SegmentEntry entry) {
  const uint64_t id = entry.segment.id();
  if (is_segment_migrated(entry.segment)) return remove_entry(id);
  TrackedSegment tracked;
  tracked.holder_ids.reserve(get_chunk_count(entry.segment));
  for (const std::string& holder : entry.segment.holders())
    tracked.holder_ids.push_back(intern_holder(holder));
  entry.segment.clear_holders();
  // A move would keep the cleared strings.
  tracked.entry = entry;
  if (const auto previous = segments_.find(id); previous != segments_.end()) {
    TrackedSegment& known = previous->second;
    known.entry.version = entry.version;
    if (known.holder_ids == tracked.holder_ids &&
        known.entry.segment.SerializeAsString() == entry.segment.SerializeAsString())
      return;
    tracked.condition = known.condition;
    tracked.needs_recheck = known.needs_recheck;
    remove_entry(id);
  }
  invalidate_digests(tracked);
  if (needs_reports(entry.segment)) reported_ids_.insert(id);
  segments_.emplace(id, std::move(tracked));
}

void AuditShard::remove_entry(uint64_t segment_id) {
  if (const auto removed = segments_.extract(segment_id)) invalidate_digests(removed.mapped());
  reported_ids_.erase(segment_id);
}

SegmentEntry AuditShard::expand_entry(const TrackedSegment& tracked) const {
  SegmentEntry entry = tracked.entry;
  for (const uint16_t id : tracked.holder_ids) entry.segment.add_holders(holders_[id].name);
  return entry;
}

std::vector<std::string> AuditShard::list_holders() const {
  std::vector<char> is_holder(holders_.size());
  for (const auto& [id, tracked] : segments_) {
    if (is_segment_empty(tracked.entry.segment)) continue;
    for (const uint16_t holder_id : tracked.holder_ids) is_holder[holder_id] = true;
  }
  std::vector<std::string> names;
  for (const auto& [name, id] : holder_ids_) {
    if (is_holder[id]) names.push_back(name);
  }
  return names;
}

bool AuditShard::has_holder(const TrackedSegment& tracked, std::string_view name) const {
  const auto id = holder_ids_.find(name);
  return id != holder_ids_.end() && std::ranges::count(tracked.holder_ids, id->second) > 0;
}

pb::InventoryQuery AuditShard::make_query(const std::string& holder) const {
  pb::InventoryQuery query;
  query.set_after_id(range_.after_id);
  query.set_last_id(range_.last_id);
  if (const auto id = holder_ids_.find(holder); id != holder_ids_.end())
    query.mutable_digests()->Assign(holders_[id->second].digests.begin(), holders_[id->second].digests.end());
  query.mutable_digests()->Resize(bucket_count_, 0);
  for (const uint64_t id : reported_ids_) {
    if (has_holder(segments_.at(id), holder)) query.add_excluded_ids(id);
  }
  return query;
}

std::vector<uint64_t> AuditShard::compare_inventory(const std::string& holder,
                                                    const pb::InventoryChanges& changes) {
  const uint16_t holder_id = intern_holder(holder);
  std::vector<uint64_t>& digests = holders_[holder_id].digests;
  digests.resize(bucket_count_);
  std::vector<uint64_t> differing_ids;
  for (const pb::InventoryChanges::Bucket& bucket : changes.buckets()) {
    if (bucket.index() >= bucket_count_) continue;
    const std::vector<uint64_t> ids = compare_bucket(holder_id, bucket);
    digests[bucket.index()] = ids.empty() ? bucket.digest() : 0;
    differing_ids.insert(differing_ids.end(), ids.begin(), ids.end());
  }
  return differing_ids;
}

std::vector<uint64_t> AuditShard::compare_bucket(uint16_t holder_id,
                                                 const pb::InventoryChanges::Bucket& bucket) const {
  std::map<ChunkId, int> positions;
  const int listed_count = std::min({bucket.segment_ids_size(), bucket.chunk_indexes_size(),
                                     bucket.valid_sizes_size(), bucket.is_exact_size()});
  for (int position = 0; position < listed_count; ++position)
    positions[{bucket.segment_ids(position), bucket.chunk_indexes(position)}] = position;
  const SegmentRange range = range_.get_bucket(bucket.index(), bucket_count_);
  std::vector<uint64_t> ids;
  for (auto entry = segments_.upper_bound(range.after_id);
       entry != segments_.end() && entry->first <= range.last_id; ++entry) {
    const auto& [id, tracked] = *entry;
    const pb::Segment& segment = tracked.entry.segment;
    if (is_segment_empty(segment) || needs_reports(segment)) continue;
    for (size_t index = 0; index < tracked.holder_ids.size(); ++index) {
      if (tracked.holder_ids[index] != holder_id) continue;
      const auto listed = positions.extract({id, index});
      if (!listed ||
          !has_expected_size(segment, bucket.valid_sizes(listed.mapped()), bucket.is_exact(listed.mapped())))
        ids.push_back(id);
    }
  }
  for (const auto& [chunk, position] : positions) {
    if (range.contains(chunk.segment_id)) ids.push_back(chunk.segment_id);
  }
  return ids;
}

uint16_t AuditShard::intern_holder(const std::string& name) {
  const auto [entry, is_new] = holder_ids_.try_emplace(name, holders_.size());
  if (is_new) holders_.push_back({name});
  CALLCAP_CHECK(holders_.size() <= UINT16_MAX);
  return entry->second;
}

void AuditShard::invalidate_digests(const TrackedSegment& tracked) {
  size_t bucket = 0;
  while (bucket + 1 < bucket_count_ &&
         range_.get_bucket(bucket, bucket_count_).last_id < tracked.entry.segment.id())
    ++bucket;
  for (const uint16_t id : tracked.holder_ids) {
    if (!holders_[id].digests.empty()) holders_[id].digests[bucket] = 0;
  }
}

}  // namespace callcap
