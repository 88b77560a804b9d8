#include "store/site_spread.h"

#include <set>

#include "store/segment.h"

namespace callcap {

const StorePool& get_repair_pool(const ClusterView& view, const pb::Segment& segment) {
  std::set<std::string_view> sites;
  for (const std::string& holder : segment.holders()) sites.insert(view.get_site(holder));
  const StorePools& pools = view.get_store_pools();
  return sites.size() == 1 && !segment.spreads_over_sites() ? pools.get_site_pool(*sites.begin())
                                                            : pools.get_cluster_pool();
}

bool exceeds_site_limit(const ClusterView& view, const pb::Segment& segment, size_t index,
                        std::string_view site) {
  if (!segment.spreads_over_sites()) return false;
  size_t chunk_count = 1;
  for (size_t other = 0; other < get_chunk_count(segment); ++other)
    chunk_count += other != index && view.get_site(segment.holders(other)) == site;
  return chunk_count > get_parity_count(segment);
}

bool must_leave_site(const ClusterView& view, const pb::Segment& segment, size_t index) {
  return exceeds_site_limit(view, segment, index, view.get_site(segment.holders(index)));
}

bool awaits_spreading(const ClusterView& view, const pb::Segment& segment) {
  for (size_t index = 0; index < get_chunk_count(segment); ++index) {
    if (must_leave_site(view, segment, index)) return true;
  }
  return false;
}

}  // namespace callcap
