#pragma once

#include "proto/index.pb.h"
#include "runtime/network.h"

namespace callcap {

inline constexpr RpcMethod<pb::WriteRowsRequest, pb::WriteRowsResponse> kWriteRows{"index.write_rows"};
inline constexpr RpcMethod<pb::WriteRowsRequest, pb::WriteRowsResponse> kPublishRows{kWriteRows.name,
                                                                                     RpcDelivery::kDeferred};
inline constexpr RpcMethod<pb::ReadRowsRequest, pb::ReadRowsResponse> kReadRows{"index.read_rows"};
inline constexpr RpcMethod<pb::SearchRequest, pb::SearchResponse> kSearchCalls{"index.search_calls"};
inline constexpr RpcMethod<pb::ListDigestsRequest, pb::ListDigestsResponse> kListDigests{
    "index.list_digests"};
inline constexpr RpcMethod<pb::ExchangeStateRequest, pb::ReplicaState> kExchangeState{"index.exchange_state"};

inline constexpr Duration kIndexRpcTimeout = 3 * kSecond;

}  // namespace callcap
