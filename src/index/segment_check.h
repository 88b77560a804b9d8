#pragma once

#include "cluster/node_context.h"
#include "proto/operations.pb.h"

namespace callcap {

// Each index node reads only its own replica, so no catalog entry crosses the network.
inline constexpr RpcMethod<pb::CheckSegmentsRequest, pb::CheckSegmentsResponse> kCheckSegments{
    "index.check_segments"};

Task<StatusOr<pb::CheckSegmentsResponse>> check_local_segments(NodeContext& context,
                                                               pb::CheckSegmentsRequest request);

}  // namespace callcap
