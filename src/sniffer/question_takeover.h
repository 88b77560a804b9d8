#pragma once

#include "cluster/node_context.h"
#include "proto/questions.pb.h"
#include "proto/sniffer.pb.h"

// A mirror sends the questions that the owner of a log had not finished. See docs/design/directory.md.
namespace callcap {

// Returns the final questions in `updates`, which are for the directory.
std::vector<pb::Question> list_final_questions(std::span<const pb::QueuedPeerUpdate> updates);

// Starts to send `questions` of `owner` to all other sniffers, with retries for kMaxPartitionDuration.
void broadcast_questions(NodeContext& context, const std::string& owner, std::vector<pb::Question> questions);

}  // namespace callcap
