#pragma once

#include "object_store/object_store.h"
#include "store/segment_catalog.h"

namespace callcap {

// A segment whose catalog entry should name an object. At least one field is set.
struct Migration {
  std::optional<pb::Segment> local_segment;  // If its chunks are due to be copied.
  std::optional<pb::Segment>
      listed_object;  // If an object exists, as after a crash or a restore of the index.
};

struct MigrationPlan {
  std::vector<Migration> migrations;
  std::vector<pb::Segment> expired_segments;
  std::vector<std::string>
      lost_keys;  // Of the objects that the catalog names, and that are absent or resized.
  std::optional<pb::Segment> latest_object;  // Of those that the catalog names.
  uint64_t object_count = 0;
  uint64_t object_byte_count = 0;
};

struct MigrationTimes {
  Timestamp due_deadline = 0;  // Segments with an earlier write deadline are migrated.
  std::function<bool(const pb::Segment&)> is_expired;
};

// `objects` must have been listed after `entries` were read. No I/O.
MigrationPlan plan_migrations(const std::vector<SegmentEntry>& entries,
                              const std::vector<ObjectStore::ObjectInfo>& objects,
                              const MigrationTimes& times);

}  // namespace callcap
