#pragma once

#include "local_cluster/layout.h"

// A whole cluster on one machine: etcd and one process per node, in network namespaces. Needs root.
namespace callcap {

// Returns when every node is ready. Stops the cluster again after an error, SIGINT or SIGTERM.
StatusOr<ClusterLayout> start_local_cluster(const std::filesystem::path& directory,
                                            const std::string& topology, const std::string& node_config);

// Starts the stopped node `name`, or etcd, without waiting for it.
Status start_local_node(const std::filesystem::path& directory, const std::string& name);

Status stop_local_cluster(const std::filesystem::path& directory, bool keep_data);

}  // namespace callcap
