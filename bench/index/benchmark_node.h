#pragma once

#include <thread>

#include "cluster/credentials.h"
#include "cluster/local_membership.h"
#include "index/index_role.h"
#include "runtime/blocking_wait.h"

namespace callcap {

// A node with the real event loop, disk and TLS network, on the loopback interface.
class BenchmarkNode : private ClusterClock {
 public:
  // `directory` has the node's credentials and data. A `port` of 0 takes a free one.
  BenchmarkNode(const std::filesystem::path& directory, bool is_index, uint16_t port = 0);
  ~BenchmarkNode() override;

  const pb::NodeInfo& get_info() const { return info_; }
  void start_node(const std::vector<pb::NodeInfo>& cluster_nodes);
  NodeContext& get_context() { return *context_; }
  pb::NodeStatus get_status();
  Timestamp get_time() const override { return loop_.get_wall_time(); }

  template <typename T>
  T run_task(Task<T> task) {
    return submit_task(loop_, std::move(task)).get();
  }
  // Runs `function` on the event loop and waits for it.
  void run_on_loop(const std::function<void()>& function);

 private:
  Duration get_monotonic_offset() const override { return get_time() - loop_.get_monotonic_time(); }
  Duration get_wall_offset() const override { return 0; }
  Duration get_error_bound() const override { return 0; }

  pb::NodeInfo info_;
  EpollLoop loop_;
  ListeningNetwork listener_;
  std::unique_ptr<Disk> disk_;
  LocalMembership membership_;
  std::optional<Peers> peers_;
  std::unique_ptr<NodeContext> context_;
  std::unique_ptr<KeyValueStore> store_;
  std::unique_ptr<Role> role_;
  std::thread thread_;
};

}  // namespace callcap
