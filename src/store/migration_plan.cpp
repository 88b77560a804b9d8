#include "store/migration_plan.h"

#include <map>

#include "store/segment_object.h"

namespace callcap {

MigrationPlan plan_migrations(const std::vector<SegmentEntry>& entries,
                              const std::vector<ObjectStore::ObjectInfo>& objects,
                              const MigrationTimes& times) {
  struct Sources {
    const pb::Segment* entry = nullptr;
    std::optional<pb::Segment> object;
  };
  MigrationPlan plan;
  std::map<uint64_t, Sources> sources_by_id;
  for (const SegmentEntry& entry : entries) sources_by_id[entry.segment.id()].entry = &entry.segment;
  for (const ObjectStore::ObjectInfo& info : objects) {
    const std::optional<pb::Segment> object = parse_object_info(info);
    if (!object) continue;
    sources_by_id[object->id()].object = object;
    ++plan.object_count;
    plan.object_byte_count += info.size;
  }

  for (const auto& [id, sources] : sources_by_id) {
    const auto& [entry, object] = sources;
    const bool is_migrated = entry && is_segment_migrated(*entry);
    const pb::Segment& segment = object ? *object : *entry;
    if (segment.is_permanent()) continue;
    if (times.is_expired(segment)) {
      if (is_migrated || object) plan.expired_segments.push_back(segment);
    } else if (is_migrated) {
      if (!object || object->object_size() != entry->object_size()) {
        plan.lost_keys.push_back(get_object_key(*entry));
      } else if (!plan.latest_object || plan.latest_object->write_deadline() < entry->write_deadline()) {
        plan.latest_object = *entry;
      }
    } else {
      Migration migration;
      if (entry && entry->chunk_size() > 0 && entry->write_deadline() < times.due_deadline)
        migration.local_segment = *entry;
      if (object && (!entry || object->object_size() >= get_data_size(*entry)))
        migration.listed_object = object;
      if (migration.local_segment || migration.listed_object) plan.migrations.push_back(std::move(migration));
    }
  }
  return plan;
}

}  // namespace callcap
