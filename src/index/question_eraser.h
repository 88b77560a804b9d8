#pragma once

#include "index/index_client.h"
#include "index/tombstones.h"

namespace callcap {

// Removes the stored directory questions that the deleted `legs` have asked, which have keyed hashes of their
// numbers. It leaves a question that a sniffer has yet to answer, because that one may have the leg's parent.
Task<Status> erase_questions(NodeContext& context, IndexClient& index, std::vector<LegScope> legs);

}  // namespace callcap
