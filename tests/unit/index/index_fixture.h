#pragma once

#include <gmock/gmock.h>

#include "index/index_client.h"
#include "index/index_role.h"
#include "index/publisher.h"
#include "index/write_marks.h"
#include "simulator/simulated_cluster.h"
#include "simulator/simulated_key_value_store.h"
#include "unit/manifest/test_records.h"

namespace callcap {

// Index nodes "index1", "index2" and so on, the sniffers "proxy" and "relay", which publish their coverage
// continuously, and a client.
class IndexFixture : public testing::Test {
 protected:
  struct IndexProcess {
    explicit IndexProcess(NodeContext& context, Timestamp* resident_mark = nullptr,
                          std::unique_ptr<KeyValueStore> tables = nullptr, const TlsFiles* files = nullptr)
        : store(context.disk),
          real_store(std::move(tables)),
          role(make_index_role(context, real_store ? *real_store : store, resident_mark)) {
      context.loop.spawn_task(serve_write_marks(context, files));
      role->start_serving();
    }

    SimulatedKeyValueStore store;
    std::unique_ptr<KeyValueStore> real_store;  // If set, it replaces `store`.
    std::unique_ptr<Role> role;
  };

  static constexpr uint64_t kCallPacketCount = 260;

  void start_cluster(int index_node_count = 3, SimulationOptions options = {});
  void add_index_node(const std::string& name, const std::string& failure_domain = "",
                      const std::string& site = "");
  SimulatedNode& get_node(const std::string& name) { return cluster->get_node(name); }
  Publisher& get_publisher(const std::string& name) { return *get_node(name).get_roles<Publisher>(); }
  IndexClient& get_client() { return *get_node("client").get_roles<IndexClient>(); }
  template <typename T>
  T run_task(Task<T> task) {
    return get_node("client").run_task(std::move(task));
  }

  template <typename Request, typename Response>
  Response call_replica(const std::string& name, RpcMethod<Request, Response> method,
                        const Request& request) {
    return run_task(get_node("client").get_context().peers.call_rpc(name, method, request, kSecond)).value();
  }
  // Writes `records` only to index1, and blocks its links to the other replicas.
  void write_to_first_replica(const std::vector<pb::Record>& records);

  pb::NodeStatus get_status(const std::string& name);
  double get_metric(const std::string& node, const std::string& metric);
  void wait_until_ready(const std::string& name);
  void restart_with_disk(const std::string& name, const SimulatedDisk::Snapshot& disk);
  std::vector<std::string> get_replicas(const TestLeg& leg);
  // The keys of a node's KeyValueStore that start with `prefix`.
  std::vector<std::string> list_keys(const std::string& node, const std::string& prefix);

  // Returns a leg that started two seconds ago.
  TestLeg make_leg(const std::string& call_id) const;
  TestLeg make_child_leg(const TestLeg& root) const;
  // Publishes a call of `root` and its child leg that ends now.
  void publish_call(const TestLeg& root);
  void publish_calls(const std::string& prefix, int count);

  StatusOr<std::vector<pb::Manifest>> find_calls(const std::string& identifier) {
    return run_task(get_client().find_calls(identifier));
  }
  std::vector<pb::Manifest> find_calls_without(const std::string& unreachable_replica,
                                               const std::string& identifier);
  // Expects exactly one call.
  pb::Manifest find_call(const std::string& identifier);
  // Expects the calls of publish_calls to be sealed, whole and without gaps.
  void expect_complete_calls(const std::string& prefix, int count);
  // Returns the Call-IDs of all pages.
  std::vector<std::string> search_call_ids(SearchQuery query);

  // An index node without an entry restarts as after a reboot.
  std::map<std::string, Timestamp> resident_marks;
  // An index node without an entry neither signs nor verifies the deletion log.
  std::map<std::string, std::shared_ptr<TlsFiles>> credentials;
  // If set, it gives an index node its store.
  std::function<std::unique_ptr<KeyValueStore>(const std::string& node)> open_tables;
  std::unique_ptr<SimulatedCluster> cluster;
};

}  // namespace callcap
