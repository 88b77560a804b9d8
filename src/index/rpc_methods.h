#pragma once

#include "proto/call_queries.pb.h"
#include "proto/index.pb.h"
#include "proto/records.pb.h"
#include "runtime/network.h"

namespace callcap {

inline constexpr RpcMethod<pb::WriteRowsRequest, pb::WriteRowsResponse> kWriteRows{"index.write_rows"};
inline constexpr RpcMethod<pb::WriteRowsRequest, pb::WriteRowsResponse> kPublishRows{kWriteRows.name,
                                                                                     RpcDelivery::kDeferred};
inline constexpr RpcMethod<pb::ReadRowsRequest, pb::ReadRowsResponse> kReadRows{"index.read_rows"};
inline constexpr RpcMethod<pb::SearchRequest, pb::SearchResponse> kSearchCalls{"index.search_calls"};
inline constexpr RpcMethod<pb::ReadCallRecordsRequest, pb::ReadCallRecordsResponse> kReadCallRecords{
    "index.read_call_records"};
inline constexpr RpcMethod<pb::ReadRollupsRequest, pb::ReadRollupsResponse> kReadRollups{
    "index.read_rollups"};
inline constexpr RpcMethod<pb::ListDigestsRequest, pb::ListDigestsResponse> kListDigests{
    "index.list_digests"};
inline constexpr RpcMethod<pb::ExchangeStateRequest, pb::ReplicaState> kExchangeState{"index.exchange_state"};
// Served by store nodes. See StoreClient::keep_block.
inline constexpr RpcMethod<pb::BlockLocation, pb::BlockLocation> kKeepBlock{"store.keep_block"};

inline constexpr Duration kIndexRpcTimeout = 3 * kSecond;

}  // namespace callcap
