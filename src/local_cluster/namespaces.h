#pragma once

#include "local_cluster/layout.h"

namespace callcap {

// Creates the hub namespace, which reserves the cluster's slot. Returns AlreadyExists if another cluster has
// it.
Status create_hub_namespace(const ClusterLayout& layout);

// Creates the management bridge, the nodes' namespaces and interfaces, and the BPF filesystem.
Status create_node_namespaces(const ClusterLayout& layout);

// Removes whatever the two functions above created.
Status remove_namespaces(const ClusterLayout& layout);

}  // namespace callcap
