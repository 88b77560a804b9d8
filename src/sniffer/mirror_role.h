#pragma once

#include "cluster/node_context.h"
#include "sniffer/publisher_factory.h"
#include "store/store_client.h"

namespace callcap {

// Holds copies of other nodes' capture logs, and stores and publishes a copy whose owner is down. Runs on
// every node with the store role. `store` must outlive the role.
std::unique_ptr<Role> make_mirror_role(NodeContext& context, StoreClient& store,
                                       PublisherFactory publisher_factory = make_publisher);

}  // namespace callcap
