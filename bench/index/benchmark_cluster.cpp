#include "benchmark_cluster.h"

#include <fcntl.h>

#include "index/row_store.h"
#include "runtime/posix_disk.h"
#include "synthetic_call.h"

namespace callcap {
namespace {

void wait_until_process_is_idle() {
  for (double cpu_seconds = 0; get_seconds(CLOCK_PROCESS_CPUTIME_ID) > cpu_seconds + 0.01; sleep_seconds(5))
    cpu_seconds = get_seconds(CLOCK_PROCESS_CPUTIME_ID);
}

}  // namespace

double get_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

void sleep_seconds(double seconds) { std::this_thread::sleep_for(std::chrono::duration<double>(seconds)); }

BenchmarkCluster::BenchmarkCluster() {
  CALLCAP_CHECK(create_cluster_credentials(directory_ / "cluster").ok());
  client_node_ = create_node("client", false);
  publisher_node_ = create_node("publisher", false);
}

std::unique_ptr<BenchmarkNode> BenchmarkCluster::create_node(const std::string& name, bool is_index) {
  CALLCAP_CHECK(
      issue_certificate(directory_ / "cluster", name, {*parse_ip_address("127.0.0.1")}, {}, directory_ / name)
          .ok());
  auto node = std::make_unique<BenchmarkNode>(directory_ / name, is_index);
  cluster_nodes_.push_back(node->get_info());
  return node;
}

std::unique_ptr<KeyValueStore> BenchmarkCluster::open_prefill_store() const {
  return open_rocksdb_store(directory_ / kIndexNodes[0] / kIndexTableDirectory).value();
}

void BenchmarkCluster::finish_prefill(KeyValueStore& store) const {
  pb::RepairProgress progress;
  for (const char* peer : kIndexNodes) {
    pb::RepairCursor& cursor = *progress.add_cursors();
    cursor.set_peer(peer);
    cursor.set_shards(kAllShards);
    cursor.set_log_position(client_node_->get_time());
  }
  CALLCAP_CHECK(RowStore(*open_posix_disk(directory_ / kIndexNodes[0]).value(), store, 30 * kDay)
                    .save_progress(progress)
                    .ok());
  CALLCAP_CHECK(store.sync_data().ok());
  // Otherwise each replica would repeat the pending compactions in files of its own.
  wait_until_process_is_idle();
}

// Table files are immutable, so the replicas share the prefilled ones.
void BenchmarkCluster::copy_tables(const std::string& name) const {
  const std::filesystem::path destination = directory_ / name / kIndexTableDirectory;
  std::filesystem::create_directories(destination);
  for (const auto& file :
       std::filesystem::directory_iterator(directory_ / kIndexNodes[0] / kIndexTableDirectory)) {
    using enum std::filesystem::copy_options;
    std::filesystem::copy(file, destination / file.path().filename(),
                          file.path().extension() == ".sst" ? create_hard_links : none);
  }
}

void BenchmarkCluster::start_cluster() {
  for (const char* name : std::span(kIndexNodes).subspan(1)) copy_tables(name);
  for (const char* name : kIndexNodes) index_nodes_.push_back(create_node(name, true));
  for (const char* name : kSyntheticSniffers) {
    cluster_nodes_.emplace_back().set_name(name);
    cluster_nodes_.back().set_is_sniffer(true);
  }
  for (const auto& node : index_nodes_) node->start_node(cluster_nodes_);
  for (const auto& node : index_nodes_) wait_until_ready(*node);
  pb::ShardMap shard_map;
  index_nodes_[0]->run_on_loop(
      [&] { shard_map = index_nodes_[0]->get_context().membership.get_view()->get_shard_map(); });
  for (BenchmarkNode* node : {client_node_.get(), publisher_node_.get()}) {
    node->start_node(cluster_nodes_);
    CALLCAP_CHECK(node->run_task(node->get_context().membership.update_shard_map(shard_map)).ok());
  }
}

void BenchmarkCluster::wait_until_ready(BenchmarkNode& node) {
  while (!node.get_status().is_ready()) sleep_seconds(0.05);
}

void BenchmarkCluster::evict_page_cache() const {
  for (const char* name : kIndexNodes) {
    for (const auto& file : std::filesystem::directory_iterator(directory_ / name / kIndexTableDirectory)) {
      const int descriptor = open(file.path().c_str(), O_RDONLY);
      if (descriptor < 0) continue;
      posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
      close(descriptor);
    }
  }
}

}  // namespace callcap
