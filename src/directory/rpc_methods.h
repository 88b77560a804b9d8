#pragma once

#include "proto/directory.pb.h"
#include "runtime/network.h"

namespace callcap {

// Served by index nodes, to sniffers.
inline constexpr RpcMethod<pb::FindNodesRequest, pb::FindNodesResponse> kFindNodes{"directory.find_nodes"};
inline constexpr RpcMethod<pb::QuestionBatch, pb::Empty> kStoreQuestions{"directory.store_questions"};
inline constexpr RpcMethod<pb::ReadQuestionsRequest, pb::ReadQuestionsResponse> kReadQuestions{
    "directory.read_questions"};

}  // namespace callcap
