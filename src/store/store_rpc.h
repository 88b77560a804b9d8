#pragma once

#include "proto/common.pb.h"
#include "proto/store.pb.h"
#include "runtime/indexed_result.h"
#include "runtime/network.h"

namespace callcap {

// A response whose only attachment is a range of a chunk.
using ChunkBytes = WithAttachments<pb::Empty>;

inline constexpr RpcMethod<WithAttachments<pb::WriteFragmentsRequest>, pb::WriteFragmentsResponse>
    kWriteFragments{"store.write_fragments", RpcDelivery::kDeferred};
// The request has an empty attachment, which gives it a separate connection.
inline constexpr RpcMethod<WithAttachments<pb::ReadFragmentsRequest>, WithAttachments<pb::Empty>>
    kReadFragments{"store.read_fragments"};
inline constexpr RpcMethod<pb::PlanRequest, pb::PlanResponse> kGetPlan{"store.get_plan",
                                                                       RpcDelivery::kDeferred};
inline constexpr RpcMethod<WithAttachments<pb::AppendPieceRequest>, pb::Empty> kAppendPiece{
    "store.append_piece", RpcDelivery::kDeferred};
// Returns exactly the requested bytes, unverified.
inline constexpr RpcMethod<pb::ReadChunkRequest, ChunkBytes> kReadChunkRange{"store.read_range"};
// See ChunkStore::read_pieces. The request has an empty attachment, which gives it a separate connection.
inline constexpr RpcMethod<WithAttachments<pb::ReadChunkRequest>, ChunkBytes> kReadPieces{
    "repair.read_pieces"};
inline constexpr RpcMethod<pb::CheckChunksRequest, pb::CheckChunksResponse> kCheckChunks{
    "repair.check_chunks", RpcDelivery::kDeferred};
inline constexpr RpcMethod<pb::Empty, pb::DiskSpaceResponse> kGetDiskSpace{"store.get_disk_space",
                                                                           RpcDelivery::kDeferred};
inline constexpr RpcMethod<pb::RebuildChunkRequest, pb::Empty> kRebuildChunk{"repair.rebuild_chunk"};

}  // namespace callcap
