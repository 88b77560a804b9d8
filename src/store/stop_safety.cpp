#include "store/stop_safety.h"

#include "store/placement.h"

namespace callcap {

bool is_segment_readable(const pb::Segment& segment, const NodeNamePredicate& is_available) {
  ChunkSet available;
  for (size_t index = 0; index < get_chunk_count(segment); ++index) {
    available[index] = is_available(segment.holders(static_cast<int>(index))) ||
                       std::ranges::any_of(segment.copies(), [&](const pb::Segment::Copy& copy) {
                         return copy.index() == index && is_available(copy.holder());
                       });
  }
  return is_segment_migrated(segment) || is_recoverable(get_code(segment), available);
}

bool can_pool_write(const StorePool& pool, const NodeNamePredicate& is_available) {
  std::set<std::string_view> domains;
  for (const pb::NodeInfo* node : pool.get_nodes()) {
    if (is_available(node->name())) domains.insert(node->failure_domain());
  }
  return domains.size() >= get_min_chunk_count(get_target_chunk_count(pool.get_domain_count()));
}

}  // namespace callcap
