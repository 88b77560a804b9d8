#pragma once

#include "index/index_client.h"
#include "index/index_role.h"
#include "node/access_policy.h"
#include "sniffer/sniffer_role.h"
#include "store/store_options.h"

namespace callcap {

class DiskOwningRole;
struct TlsFiles;

// Selects a node's roles. The pointers must outlive them.
struct RoleResources {
  PacketSource* packet_source = nullptr;  // Set for a sniffer.
  SnifferOptions sniffer_options;
  bool is_store = false;
  KeyValueStore* index_store = nullptr;  // Set for an index node.
  // Adds the metrics and alerts of the process itself.
  std::function<void(pb::NodeStatus&)> report_process_status = [](pb::NodeStatus& /*status*/) {};
  Timestamp* resident_mark = nullptr;  // See index/resident_mark.h.
  StoreOptions store_options;
  const TlsFiles* credentials = nullptr;  // For the signatures of the deletion log.
};

// The running roles and clients of one node, real or simulated. Create it on the event loop, and destroy it
// after the loop has stopped.
class NodeRoles {
 public:
  NodeRoles(NodeContext& context, const RoleResources& resources);

  IndexClient& get_index_client() const { return *index_client_; }
  StoreClient& get_store_client() const { return *store_client_; }
  pb::NodeStatus get_status() const;
  // For an index store that was not open at the construction. The arguments are as in RoleResources.
  Task<> start_index_role(KeyValueStore& index_store, Timestamp* resident_mark);

 private:
  void start_role(std::unique_ptr<Role> role);
  Task<> wait_for_confirmed_time();
  Task<> start_storage_roles(RoleResources resources);

  NodeContext& context_;
  AccessPolicy access_policy_;
  std::function<void(pb::NodeStatus&)> report_process_status_;
  std::unique_ptr<IndexClient> index_client_;
  std::unique_ptr<StoreClient> store_client_;
  std::vector<std::unique_ptr<Role>> roles_;
  DiskOwningRole* store_role_ = nullptr;  // One of `roles_`.
};

}  // namespace callcap
