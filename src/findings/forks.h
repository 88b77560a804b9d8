#pragma once

#include "findings/faults.h"

// A call's dump also holds the media of the forks that lost, which says nothing about its conversation.
namespace callcap::faults {

// True if all captured media can be that of forks or ICE candidates that lost, while the conversation
// bypasses the nodes.
bool may_have_uncaptured_conversation(const CallMedia& call);

// True if the host of the encoded `endpoint` has answered only forks that the caller did not acknowledge.
bool is_unacknowledged_fork(const pb::Manifest& manifest, const std::string& endpoint);

// Returns `call.hops` without the streams that come from a fork that lost.
std::vector<const pb::MediaHop*> list_conversation_hops(const CallMedia& call);

}  // namespace callcap::faults
