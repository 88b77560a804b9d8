#pragma once

#include "proto/witnesses.pb.h"
#include "unit/index/index_fixture.h"

namespace callcap {

// Adds idle nodes "node0", "node1" and so on to the cluster of IndexFixture.
class FleetFixture : public IndexFixture {
 protected:
  void add_idle_node(const std::string& name, const std::string& failure_domain = "",
                     const std::string& site = "") {
    pb::NodeInfo info;
    info.set_name(name);
    info.set_failure_domain(failure_domain);
    info.set_site(site);
    cluster->add_node(info, [](NodeContext& context) {
      context.loop.spawn_task(serve_write_marks(context));
      return std::make_shared<int>();
    });
  }

  void start_fleet(int idle_node_count, int index_node_count = 3, SimulationOptions options = {}) {
    start_cluster(index_node_count, options);
    for (int index = 0; index < idle_node_count; ++index) add_idle_node("node" + std::to_string(index));
    cluster->run_for(20 * kSecond);
  }

  // Returns the current witnesses of `replica` that are idle nodes.
  std::vector<std::string> list_idle_witnesses(const std::string& replica) {
    const SharedBytes content = read_checked_file(get_node(replica).get_disk(), "index/witnesses", 1).value();
    pb::WitnessState state;
    EXPECT_TRUE(state.ParseFromArray(content.data(), static_cast<int>(content.size())));
    std::vector<std::string> names(state.current().nodes().begin(), state.current().nodes().end());
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("node"); });
    return names;
  }

  void reboot_node(const std::string& name) {
    get_node(name).lose_power();
    get_node(name).start_process();
  }
};

}  // namespace callcap
