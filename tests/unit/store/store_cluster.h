#pragma once

#include <gtest/gtest.h>

#include <list>

#include "simulator/memory_catalog.h"
#include "simulator/memory_object_store.h"
#include "simulator/simulated_cluster.h"
#include "store/segment.h"
#include "store/store_client.h"
#include "store/store_options.h"

namespace callcap {

Bytes make_random_bytes(size_t size, uint64_t seed);

// Simulated store nodes "store0", "store1" and so on, and the clients "relay" and "gateway", which send the
// same payloads for every call.
class StoreCluster : public SimulatedCluster {
 public:
  struct Write {
    Fragment fragment;
    std::optional<StatusOr<pb::BlockLocation>> location;
    Duration acknowledgement_delay = 0;  // From the end of the slice.
  };

  // With `object_store_after`, all nodes have the object store of get_bucket().
  explicit StoreCluster(size_t store_count, SimulationOptions options = {},
                        std::optional<Duration> object_store_after = {});
  ~StoreCluster();

  SimulatedNode& add_store(pb::NodeInfo info = {});
  SimulatedNode& get_store(size_t index) { return get_node("store" + std::to_string(index)); }
  void add_client(const pb::NodeInfo& info);
  StoreClient& get_client(const std::string& name = "relay");
  // They apply from the next start of the node.
  StoreOptions& get_store_options(const std::string& name) { return store_options_[name]; }
  MemoryCatalog& get_catalog() { return catalog_; }
  MemoryBucket& get_bucket() { return bucket_; }
  // From its next start, the node has `bucket` instead, which must outlive the cluster.
  void set_bucket(const std::string& name, MemoryBucket& bucket) { other_buckets_[name] = &bucket; }
  template <typename T>
  T run_task(Task<T> task) {
    return get_node("relay").run_task(std::move(task));
  }

  // Runs until sniffers would emit the next slice, and returns that slice.
  int64_t run_until_emission();
  Write& start_write(const std::string& client, uint64_t call, int64_t slice, size_t packet_count = 20,
                     bool is_replayed = false);
  Write& start_write(const Fragment& fragment, const FragmentOrigin& origin, bool is_replayed = false);
  void start_slice(size_t call_count, size_t packet_count = 20);
  // Expects every started write to succeed.
  void finish_writes();
  void write_slices(size_t slice_count, size_t call_count, size_t packet_count = 20);
  std::list<Write>& get_writes() { return writes_; }
  Duration get_max_acknowledgement_delay() const;

  testing::AssertionResult is_readable(const Write& write);
  testing::AssertionResult are_all_readable();
  double sum_metric(std::string_view name, std::string_view node_prefix = "");
  pb::NodeStatus get_status(SimulatedNode& node);
  std::vector<pb::Segment> get_segments();
  uint64_t get_used_disk_size();

 private:
  struct Roles {
    std::unique_ptr<Catalog> catalog;
    std::unique_ptr<Role> store;
    std::unique_ptr<StoreClient> client;
    std::unique_ptr<ObjectStore> object_store;
    std::unique_ptr<Role> migrator;
  };

  std::unique_ptr<ObjectStore> connect_object_store(NodeContext& context);

  MemoryCatalog catalog_{*this, get_options().retention};
  std::optional<Duration> object_store_after_;
  MemoryBucket bucket_;
  std::map<std::string, MemoryBucket*> other_buckets_;
  std::map<std::string, StoreOptions> store_options_;
  std::list<Write> writes_;
  size_t store_count_ = 0;
};

}  // namespace callcap
