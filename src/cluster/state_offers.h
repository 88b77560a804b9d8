#pragma once

#include "cluster/etcd_membership.h"
#include "cluster/node_context.h"

// A node on an empty disk knows no other node, so without etcd it depends on being offered the cluster state.
namespace callcap {

// Call it before EtcdMembership::load_state. `membership` must be valid while the loop runs.
void accept_state_offers(Network& network, EtcdMembership& membership);

// While etcd is unreachable, offers the cluster state to a few registered nodes each second. Never returns.
Task<> send_state_offers(NodeContext& context, const EtcdMembership& membership);

}  // namespace callcap
