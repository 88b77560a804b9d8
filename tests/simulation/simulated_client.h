#pragma once

#include "api/related_calls.h"
#include "simulation/simulated_system.h"

namespace callcap {

struct LookupAnswer {
  std::vector<pb::Manifest> manifests;
  std::string not_found_json;  // The API's answer if there is no manifest.
};

// Runs the logic of API requests on one node, for a task of the control loop. A request fails if the node's
// process does not finish it.
class SimulatedClient {
 public:
  SimulatedClient(SimulatedSystem& system, std::string node) : system_(system), node_(std::move(node)) {}

  const std::string& get_node() const { return node_; }

  Task<StatusOr<LookupAnswer>> look_up_call(std::string identifier);
  Task<StatusOr<pb::Manifest>> request_early_seal(pb::Manifest manifest, bool is_urgent);
  Task<StatusOr<std::string>> fetch_dump(pb::Manifest manifest);
  Task<Status> keep_call(pb::Manifest manifest);
  Task<StatusOr<DeletionRemainder>> delete_call(pb::Manifest manifest);

 private:
  template <typename Result, typename Argument>
  Task<Result> run_request(Task<Result> (*handle_request)(NodeContext&, NodeRoles&, Argument),
                           Argument argument);

  SimulatedSystem& system_;
  std::string node_;
};

}  // namespace callcap
