#include "store/segment_catalog.h"

#include <fmt/format.h>

namespace callcap {
namespace {

// Greater than the version of any concurrent update.
constexpr uint64_t kDeletionVersion = uint64_t{1} << 32;

std::string make_key(uint64_t segment_id) { return fmt::format("{}{:016x}", kSegmentKeyPrefix, segment_id); }

StatusOr<SegmentEntry> parse_entry(const CatalogEntry& stored) {
  SegmentEntry entry{.version = stored.version};
  if (!entry.segment.ParseFromString(stored.value)) {
    return absl::DataLossError(fmt::format("catalog entry {} is malformed", stored.key));
  }
  RETURN_IF_ERROR(validate_segment(entry.segment));
  return entry;
}

}  // namespace

Task<Status> put_segment(Catalog& catalog, const SegmentEntry& entry) {
  return catalog.put_entry(
      {make_key(entry.segment.id()), entry.version + 1, entry.segment.SerializeAsString()});
}

Task<Status> put_empty_segment(Catalog& catalog, pb::Segment segment) {
  segment.set_state(pb::Segment::CLOSED);
  segment.set_chunk_size(0);
  return catalog.put_entry({make_key(segment.id()), kDeletionVersion, segment.SerializeAsString()});
}

Task<Status> put_migrated_segment(Catalog& catalog, const pb::Segment& segment) {
  return catalog.put_entry({make_key(segment.id()), kDeletionVersion - 1, segment.SerializeAsString()});
}

Task<Status> put_rebuilt_segment(Catalog& catalog, const pb::Segment& segment) {
  return catalog.put_entry({make_key(segment.id()), 0, segment.SerializeAsString()});
}

Task<Status> delete_segment(Catalog& catalog, uint64_t segment_id, Timestamp now) {
  return catalog.put_entry(
      {.key = make_key(segment_id), .version = kDeletionVersion, .expires_at = now - kSecond});
}

Task<StatusOr<SegmentEntry>> get_segment(Catalog& catalog, uint64_t segment_id) {
  CO_ASSIGN_OR_RETURN(const CatalogEntry stored, co_await catalog.get_entry(make_key(segment_id)));
  co_return parse_entry(stored);
}

Task<SegmentScan> scan_available_segments(Catalog& catalog, uint64_t after_id, uint64_t last_id) {
  const CatalogScan stored =
      co_await catalog.scan_entry_range(kSegmentKeyPrefix, make_key(after_id), make_key(last_id));
  SegmentScan scan{.error = stored.error};
  for (const CatalogEntry& stored_entry : stored.entries) {
    if (StatusOr<SegmentEntry> entry = parse_entry(stored_entry); entry.ok())
      scan.entries.push_back(*std::move(entry));
  }
  co_return scan;
}

Task<StatusOr<std::vector<SegmentEntry>>> scan_segments(Catalog& catalog, uint64_t after_id,
                                                        uint64_t last_id) {
  SegmentScan scan = co_await scan_available_segments(catalog, after_id, last_id);
  CO_RETURN_IF_ERROR(scan.error);
  co_return std::move(scan.entries);
}

}  // namespace callcap
