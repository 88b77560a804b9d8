#pragma once

#include <gmock/gmock.h>

#include "correlate/log_version.h"
#include "node/node_roles.h"
#include "simulator/simulated_cluster.h"
#include "simulator/simulated_key_value_store.h"
#include "unit/correlate/packet_builder.h"
#include "unit/sniffer/fake_rings.h"

namespace callcap::testing {

// Whole nodes with synchronized clocks: three index and store nodes and the sniffer "gateway", or "gateway"
// alone.
class NodeFixture : public ::testing::Test {
 protected:
  struct Process {
    std::optional<SimulatedKeyValueStore> store;
    std::optional<FakePacketSource> source;
    std::optional<NodeRoles> roles;
  };

  void start_cluster(SimulationOptions options = {}) {
    options.synchronize_clocks = true;
    cluster.emplace(options);
    add_node("gateway", options.is_standalone ? "sniffer,store,index" : "sniffer");
    if (!options.is_standalone) {
      for (const char* name : {"index1", "index2", "index3"}) add_node(name, "store,index");
    }
    cluster->run_for(40 * kSecond);
  }

  // Only index nodes serve the API.
  void add_node(const std::string& name, const std::string& roles, const std::string& failure_domain = "",
                const std::string& address = "198.18.0.1") {
    pb::NodeInfo info;
    info.set_name(name);
    info.set_failure_domain(failure_domain);
    info.set_is_sniffer(roles.starts_with("sniffer"));
    info.set_is_store(roles.find("store") != std::string::npos);
    info.set_is_index(roles.ends_with("index"));
    info.set_lacks_api(!info.is_index());
    info.set_capture_log_version(kCaptureLogVersion);
    if (info.is_sniffer()) info.add_addresses()->set_address(address);
    cluster->add_node(info, [=, this](NodeContext& context) {
      auto process = std::make_shared<Process>();
      RoleResources resources{.sniffer_options = sniffer_options, .is_store = info.is_store()};
      if (info.is_index()) resources.index_store = &process->store.emplace(context.disk);
      if (info.is_sniffer())
        resources.packet_source =
            &process->source.emplace(*cluster, rings[name], get_node(name).get_clocks().boot_time);
      process->roles.emplace(context, resources);
      return process;
    });
  }

  SimulatedNode& get_node(const std::string& name) { return cluster->get_node(name); }
  NodeRoles& get_roles(const std::string& name) { return *get_node(name).get_roles<Process>()->roles; }

  void reboot_node(const std::string& name, Duration clock_step = 0) {
    get_node(name).lose_power();
    cluster->run_for(kSecond);
    rings[name].released_until = cluster->get_time();
    get_node(name).get_clocks().wall_offset += clock_step;
    get_node(name).start_process();
  }

  // Schedules five SIP messages within the next 1.5 s plus `talk_time`.
  void send_call(const std::string& call_id, Duration talk_time = 0) {
    const Endpoint local = make_endpoint("198.18.0.1", 5060);
    const Endpoint remote = make_endpoint("198.18.9.9", 5060);
    Timestamp time = cluster->get_time() + kSecond;
    for (const SipStep step :
         {SipStep::kInvite, SipStep::kAnswer, SipStep::kAck, SipStep::kBye, SipStep::kByeResponse}) {
      const auto [source, destination] =
          is_request(step) ? std::pair(remote, local) : std::pair(local, remote);
      const std::string message = make_sip_message(call_id, step, {source.address, 10000});
      if (step == SipStep::kBye) time += talk_time;
      rings["gateway"].packets.emplace(
          time += 100 * kMillisecond,
          ScheduledPacket{make_udp_frame(source, destination, as_bytes(message)),
                          is_request(step) ? Direction::kIngress : Direction::kEgress});
    }
  }

  std::vector<pb::Manifest> find_calls(const std::string& call_id) {
    return get_node(get_api_node())
        .run_task(get_roles(get_api_node()).get_index_client().find_calls(call_id))
        .value();
  }

  void expect_complete_call(const std::string& call_id) {
    const std::vector<pb::Manifest> calls = find_calls(call_id);
    ASSERT_EQ(calls.size(), 1u) << call_id;
    EXPECT_EQ(calls[0].state(), pb::Manifest::SEALED) << call_id;
    EXPECT_EQ(calls[0].packet_count(), 5u) << call_id;
    EXPECT_EQ(calls[0].gaps_size(), 0) << calls[0].gaps(0).DebugString();
  }

  std::string get_api_node() const { return cluster->get_options().is_standalone ? "gateway" : "index3"; }

  SnifferOptions sniffer_options;
  std::map<std::string, FakeRings> rings;
  std::optional<SimulatedCluster> cluster;
};

}  // namespace callcap::testing
