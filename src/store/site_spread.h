#pragma once

#include "cluster/cluster_view.h"
#include "proto/store.pb.h"

// In which sites the chunks of a segment belong. Pure functions of a cluster view.
namespace callcap {

// The pool for a rebuilt or added chunk: that of the holders' site, or the cluster's if they are in several
// or the segment is to be spread.
const StorePool& get_repair_pool(const ClusterView& view, const pb::Segment& segment);

// True if the segment is to be spread, and would not survive the loss of `site` with chunk `index` in it.
bool exceeds_site_limit(const ClusterView& view, const pb::Segment& segment, size_t index,
                        std::string_view site);
// The same for the site in which the chunk is.
bool must_leave_site(const ClusterView& view, const pb::Segment& segment, size_t index);
// True if that holds for any chunk.
bool awaits_spreading(const ClusterView& view, const pb::Segment& segment);

}  // namespace callcap
