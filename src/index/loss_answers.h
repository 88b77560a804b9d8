#pragma once

#include "index/quorum_client.h"
#include "manifest/call_end.h"

// How a lookup reports the losses of index/row_losses.h.
namespace callcap {

// Adds a gap record to `call` if a row of it, or one that it links to, may have lost records of the call.
void add_row_loss_gap(const RowSet& legs, const CallEnd& end, Call& call, google::protobuf::Arena& arena);

// For a lookup of `identifier` that found no call. Returns Unavailable if the index may have lost one.
Task<Status> confirm_absence(NodeContext& context, QuorumClient& quorum, std::string identifier);

}  // namespace callcap
