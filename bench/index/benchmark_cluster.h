#pragma once

#include "benchmark_node.h"
#include "support/temporary_directory.h"

namespace callcap {

inline constexpr std::array kIndexNodes = {"index1", "index2", "index3"};

double get_seconds(clockid_t clock = CLOCK_MONOTONIC);
void sleep_seconds(double seconds);

// Three index replicas that start from one prefilled store, a client and a publisher, in one process.
class BenchmarkCluster {
 protected:
  BenchmarkCluster();

  std::unique_ptr<KeyValueStore> open_prefill_store() const;
  // Makes `store` that of a replica that has caught up, and waits for its compactions.
  void finish_prefill(KeyValueStore& store) const;
  void start_cluster();
  static void wait_until_ready(BenchmarkNode& node);
  void evict_page_cache() const;

  TemporaryDirectory directory_;
  std::vector<pb::NodeInfo> cluster_nodes_;
  std::vector<std::unique_ptr<BenchmarkNode>> index_nodes_;
  std::unique_ptr<BenchmarkNode> client_node_;
  std::unique_ptr<BenchmarkNode> publisher_node_;

 private:
  std::unique_ptr<BenchmarkNode> create_node(const std::string& name, bool is_index);
  void copy_tables(const std::string& name) const;
};

}  // namespace callcap
