#pragma once

#include "node/node_options.h"
#include "runtime/disk.h"

// Ties a data directory to one node of one cluster, and a node's name to one process.
namespace callcap {

// Fails if the data directory belongs to another node, cluster or format version: the node would not find its
// data and would report it as absent. Returns false if no node has used the directory.
StatusOr<bool> check_identity(Disk& disk, const NodeOptions& options, uint64_t cluster_id);
// Writes the copies of the identity that are missing or damaged. Requires that check_identity succeeded.
Status save_identity(Disk& disk, const NodeOptions& options, uint64_t cluster_id);

// Fails if a new data directory may not take over the registration `previous`, which is empty for a new name.
Task<Status> check_name_is_free(Network& network, pb::NodeInfo previous, Endpoint local_endpoint);

}  // namespace callcap
