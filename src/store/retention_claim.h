#pragma once

#include "cluster/node_context.h"
#include "object_store/object_store.h"

namespace callcap {

// Installations with the same credentials share a key prefix, and nothing in an object says whose it is. So
// each one stores a claim with its retention, and an object is deleted only once every claim permits that.
// Used on the event loop only.
class RetentionClaims {
 public:
  struct Claim {
    std::string key;
    Duration retention = 0;
  };

  explicit RetentionClaims(NodeContext& context) : context_(context) {}

  // Stores this installation's claim, and removes its earlier ones. Returns the longest claim of the others,
  // or one with a retention of 0.
  Task<StatusOr<Claim>> update_claims();

 private:
  Task<StatusOr<uint64_t>> read_installation_id();

  NodeContext& context_;
};

}  // namespace callcap
