#pragma once

#include "base/status.h"
#include "cluster/cluster_view.h"
#include "proto/index.pb.h"

namespace callcap {

// Fails if a node of release 0.3.0 would omit packets or gaps of a call with the rows of `response`, or merge
// it with another. The repair of such an index node needs every row, so nothing fails while `view` has one.
Status check_previous_release_can_read(const pb::ReadRowsResponse& response, const ClusterView& view);

}  // namespace callcap
