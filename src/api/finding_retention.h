#pragma once

#include "index/index_client.h"
#include "store/store_client.h"

namespace callcap {

// Follows the sealed calls, and copies the payloads of those whose finding a rule selects to segments with
// the rule's retention. Used on the event loop only.
class FindingRetention {
 public:
  FindingRetention(NodeContext& context, IndexClient& index, StoreClient& store)
      : context_(context), index_(index), store_(store) {}

  // Handles the calls that were sealed since the previous successful call on any node.
  Task<Status> extend_sealed_calls();

 private:
  Task<Status> extend_call(std::string id, Duration retention);

  NodeContext& context_;
  IndexClient& index_;
  StoreClient& store_;
};

}  // namespace callcap
