#pragma once

#include "cluster/node_context.h"
#include "proto/index.pb.h"

// A replica cannot tell an old copy of its disk from the latest one. So each of its writes stores a greater
// write mark, its responses carry that mark, and the other nodes remember it.
namespace callcap {

struct TlsFiles;

inline constexpr RpcMethod<pb::Empty, pb::WriteMarks> kGetWriteMarks{"index.get_write_marks"};
inline constexpr RpcMethod<pb::WriteMarks, pb::Empty> kStoreWriteMarks{"index.store_write_marks"};

// `state` is from a response of `replica`.
void record_write_mark(NodeContext& context, const std::string& replica, const pb::ReplicaState& state);
// Returns the value of WriteRowsRequest.known_write_mark.
Timestamp get_known_write_mark(const NodeContext& context, const std::string& replica);

// Keeps the recorded marks and the deletion log on disk, and serves them. `credentials` is for
// serve_deletion_log. Never returns.
Task<> serve_write_marks(NodeContext& context, const TlsFiles* credentials = nullptr);

// Returns the answer of each of `nodes`.
Task<std::vector<StatusOr<pb::WriteMarks>>> read_write_marks(NodeContext& context,
                                                             const std::vector<std::string>& nodes);

// Under this key of WriteMarks.marks, a witness has the last mark that `replica` sent from a verified disk.
inline std::string make_witnessed_mark_key(const std::string& replica) { return replica + "/witnessed"; }

// Makes the marks in `state`, which is that of the local replica, durable on `witness`.
Task<Status> store_write_marks(NodeContext& context, std::string witness, const pb::ReplicaState& state,
                               bool is_verified);

}  // namespace callcap
