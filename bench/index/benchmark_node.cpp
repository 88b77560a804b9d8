#include "benchmark_node.h"

#include "index/write_marks.h"
#include "runtime/posix_disk.h"
#include "synthetic_call.h"

namespace callcap {

BenchmarkNode::BenchmarkNode(const std::filesystem::path& directory, bool is_index, uint16_t port)
    : disk_(open_posix_disk(directory).value()), thread_([this] { loop_.run_until_stopped(); }) {
  info_.set_name(directory.filename());
  info_.set_failure_domain(info_.name());
  info_.set_is_index(is_index);
  if (is_index) store_ = open_rocksdb_store(directory / kIndexTableDirectory).value();
  run_on_loop([&] {
    const Endpoint endpoint = {*parse_ip_address("127.0.0.1"), port};
    listener_ = open_tls_network(loop_, endpoint, load_node_credentials(directory).value().files).value();
    info_.set_rpc_endpoint(encode_endpoint(listener_.endpoint));
  });
  peers_.emplace(info_.name(), loop_, *listener_.network, membership_);
  context_.reset(new NodeContext{.name = info_.name(),
                                 .hash_key = kSyntheticHashKey,
                                 .loop = loop_,
                                 .network = *listener_.network,
                                 .disk = *disk_,
                                 .membership = membership_,
                                 .peers = *peers_,
                                 .clock = *this});
}

BenchmarkNode::~BenchmarkNode() {
  loop_.request_stop();
  thread_.join();
}

void BenchmarkNode::start_node(const std::vector<pb::NodeInfo>& cluster_nodes) {
  run_on_loop([&] {
    for (const pb::NodeInfo& node : cluster_nodes) membership_.register_node(node);
    peers_->start_serving();
    loop_.spawn_task(serve_write_marks(*context_));
    if (!store_) return;
    role_ = make_index_role(*context_, *store_);
    role_->start_serving();
  });
}

pb::NodeStatus BenchmarkNode::get_status() {
  pb::NodeStatus status;
  status.set_is_ready(true);
  run_on_loop([&] { role_->report_status(status); });
  return status;
}

void BenchmarkNode::run_on_loop(const std::function<void()>& function) {
  std::packaged_task<void()> task(function);
  const std::future<void> completion = task.get_future();
  loop_.post_callback(std::move(task));
  completion.wait();
}

}  // namespace callcap
