// Each test causes alerts, and ends them with the procedure in docs/operator/alerts.md.

#include "index/rpc_methods.h"
#include "protocol/ip_reassembler.h"
#include "unit/node/node_fixture.h"
#include "unit/protocol/test_packets.h"

namespace callcap::testing {
namespace {

class AlertTest : public NodeFixture {
 protected:
  AlertTest() { start_cluster(); }

  std::set<std::string> list_alert_kinds() {
    std::set<std::string> kinds;
    for (const auto& [name, node] : cluster->get_nodes()) {
      if (!node->get_roles<Process>()) continue;
      const pb::NodeStatus status = get_roles(name).get_status();
      for (const pb::Alert& alert : status.alerts()) kinds.insert(alert.kind());
    }
    return kinds;
  }

  void wait_for_alerts(const std::set<std::string>& expected) {
    std::set<std::string> seen;
    for (int step = 0; step < 1200 && !std::ranges::includes(seen, expected); ++step) {
      cluster->run_for(100 * kMillisecond);
      seen.merge(list_alert_kinds());
    }
    EXPECT_THAT(seen, ::testing::IsSupersetOf(expected));
  }

  void expect_no_alert_after(Duration duration) {
    cluster->run_for(duration);
    EXPECT_THAT(list_alert_kinds(), ::testing::IsEmpty());
  }

  void update_registration(const std::string& name, const std::function<void(pb::NodeInfo&)>& update) {
    pb::NodeInfo info = *cluster->get_membership().get_view()->find_node(name);
    update(info);
    cluster->get_membership().register_node(info);
  }
};

TEST_F(AlertTest, HealthyClusterHasNone) { expect_no_alert_after(0); }

TEST_F(AlertTest, UnconfirmedAndWrongClock) {
  cluster->set_node_isolated("gateway", true);
  reboot_node("gateway", kHour);
  wait_for_alerts({"clock_unconfirmed", "node_starting"});
  cluster->set_node_isolated("gateway", false);
  wait_for_alerts({"wall_clock_wrong"});
  get_node("gateway").get_clocks().wall_offset = 0;
  expect_no_alert_after(30 * kSecond);
}

TEST_F(AlertTest, ClockErrorOnASlowLink) {
  SimulatedLinks& links = cluster->get_links();
  links.min_latency = links.max_latency = 250 * kMillisecond;
  reboot_node("gateway");
  wait_for_alerts({"clock_error"});
  links.min_latency = links.max_latency = kMillisecond;
  expect_no_alert_after(kMinute);
}

TEST_F(AlertTest, LaggingMirrorOnASlowLink) {
  SimulatedLinks& links = cluster->get_links();
  links.min_latency = links.max_latency = 150 * kMillisecond;
  wait_for_alerts({"mirror_lagging"});
  links.min_latency = links.max_latency = kMillisecond;
  expect_no_alert_after(kMinute);
}

TEST_F(AlertTest, DelayedExpiryAfterAStepOfAllClocks) {
  for (const auto& [name, node] : cluster->get_nodes()) node->get_clocks().wall_offset = 32 * kDay;
  wait_for_alerts({"expiry_delayed"});
  cluster->run_for(kMinute);
  for (const auto& [name, node] : cluster->get_nodes()) node->get_clocks().wall_offset = 0;
  expect_no_alert_after(2 * kMinute);
  send_call("call");
  cluster->run_for(kMinute);
  expect_complete_call("call");
}

TEST_F(AlertTest, RefusedPeer) {
  update_registration("gateway", [](pb::NodeInfo& info) { info.set_is_sniffer(false); });
  wait_for_alerts({"peer_refused", "log_not_mirrored"});
  update_registration("gateway", [](pb::NodeInfo& info) { info.set_is_sniffer(true); });
  expect_no_alert_after(6 * kMinute);
}

TEST_F(AlertTest, DuplicateAddress) {
  get_node("gateway").lose_power();
  add_node("successor", "sniffer");
  wait_for_alerts({"duplicate_address"});
  ASSERT_TRUE(get_node("index3").run_task(cluster->get_membership().decommission_node("gateway")).ok());
  expect_no_alert_after(kMinute);
}

TEST_F(AlertTest, FullDisks) {
  const auto set_free_space = [&](uint32_t sixteenths) {
    for (const auto& [name, node] : cluster->get_nodes()) {
      node->get_disk().set_capacity(uint64_t{sixteenths} << 36);
      update_registration(name, [&](pb::NodeInfo& info) { info.set_free_disk_sixteenths(sixteenths); });
    }
  };
  send_call("call");
  cluster->run_for(2 * kSecond);
  set_free_space(0);
  wait_for_alerts({"disk_almost_full", "disk_full", "store_failed", "index_storage_failed",
                   "log_write_failed", "shedding_calls"});
  set_free_space(16);
  expect_no_alert_after(7 * kMinute);
  expect_complete_call("call");
}

TEST_F(AlertTest, DetachedHookAndFullRing) {
  FakeRings& gateway_rings = rings["gateway"];
  gateway_rings.outages.push_back({cluster->get_time(), cluster->get_time() + 5 * kSecond});
  gateway_rings.first_unmatched_drop = cluster->get_time();
  wait_for_alerts({"hook_inactive", "packets_dropped"});
  expect_no_alert_after(6 * kMinute);
}

TEST_F(AlertTest, LateAndUnlistedHep) {
  const auto send_copy = [&](std::string_view sender, Duration age) {
    const Timestamp time = cluster->get_time() + kSecond;
    const std::string copy =
        test_packets::encode_hep(test_packets::make_flow("198.18.9.9:5061", "198.18.0.1:5061"),
                                 make_sip_message("copied", SipStep::kBye), "", 15, time - age);
    rings["gateway"].packets.emplace(
        time, ScheduledPacket{make_udp_frame(make_endpoint(sender, 9999), make_endpoint("198.18.0.1", 9060),
                                             as_bytes(copy)),
                              Direction::kIngress});
  };
  send_copy("198.18.0.1", 0);
  expect_no_alert_after(5 * kSecond);
  send_copy("198.18.0.1", kSecond);
  wait_for_alerts({"hep_late"});
  send_copy("198.18.9.9", 0);
  wait_for_alerts({"hep_unlisted_sender"});
  expect_no_alert_after(6 * kMinute);
}

TEST_F(AlertTest, OnlySentRtpWithoutSignalingIsUnbound) {
  const auto send_stream = [&](Direction direction) {
    Endpoint source = make_endpoint("198.18.0.1", 20000);
    Endpoint destination = make_endpoint("198.18.9.9", 30000);
    if (direction == Direction::kIngress) std::swap(source, destination);
    for (uint32_t index = 0; index < 500; ++index) {
      rings["gateway"].packets.emplace(
          cluster->get_time() + kSecond + index * 100 * kMillisecond,
          ScheduledPacket{make_udp_frame(source, destination, make_rtp_packet(source.port, index, index)),
                          direction});
    }
  };
  send_stream(Direction::kIngress);
  expect_no_alert_after(50 * kSecond);
  send_stream(Direction::kEgress);
  wait_for_alerts({"unbound_rtp"});
  expect_no_alert_after(90 * kSecond);
}

TEST_F(AlertTest, B2buaWhoseLegsShareOnlyTheirNumbers) {
  const Endpoint b2bua = make_endpoint("198.18.0.1", 5060);
  const auto send_leg = [&](const char* call_id, const Endpoint& caller, const Endpoint& callee,
                            Duration delay) {
    for (const auto& [step, time] : {std::pair(SipStep::kInvite, delay),
                                     {SipStep::kAnswer, kSecond - delay},
                                     {SipStep::kAck, kSecond + delay},
                                     {SipStep::kBye, 2 * kSecond + delay},
                                     {SipStep::kByeResponse, 3 * kSecond - delay}}) {
      const auto [source, destination] =
          is_request(step) ? std::pair(caller, callee) : std::pair(callee, caller);
      const std::string message =
          make_sip_message(call_id, step, {source.address, static_cast<uint16_t>(10000 + delay / 1000)});
      rings["gateway"].packets.emplace(
          cluster->get_time() + kSecond + time,
          ScheduledPacket{make_udp_frame(source, destination, as_bytes(message)),
                          source == b2bua ? Direction::kEgress : Direction::kIngress});
    }
  };
  send_leg("incoming", make_endpoint("198.18.9.1", 5060), b2bua, 0);
  expect_no_alert_after(kMinute);
  send_leg("received", make_endpoint("198.18.9.1", 5060), b2bua, 0);
  send_leg("unrelated", b2bua, make_endpoint("198.18.9.2", 5060), 10 * kMillisecond);
  wait_for_alerts({"unlinked_legs"});
  expect_no_alert_after(61 * kMinute);
}

TEST_F(AlertTest, FullTableOfIpFragments) {
  const Endpoint local = make_endpoint("198.18.0.1", 5060);
  const Endpoint remote = make_endpoint("198.18.9.9", 5060);
  Bytes fragment =
      make_udp_datagram(remote, local, as_bytes(make_sip_message("incomplete", SipStep::kInvite)));
  fragment.resize(8000);
  constexpr uint16_t kMoreFragments = 0x2000;
  for (size_t ip_id = 0; ip_id < IpReassembler::kMaxMemorySize / fragment.size(); ++ip_id) {
    rings["gateway"].packets.emplace(
        cluster->get_time() + kSecond + ip_id,
        ScheduledPacket{
            make_ip_frame(remote.address, local.address, kProtocolUdp, fragment, ip_id, kMoreFragments),
            Direction::kIngress});
  }
  wait_for_alerts({"table_full"});
  expect_no_alert_after(6 * kMinute);
}

TEST_F(AlertTest, CoverageIsUnavailableUntilASecondReplicaStarts) {
  const auto read_coverage = [&] {
    return get_node("index3").run_task(get_roles("index3").get_index_client().get_coverage()).status();
  };
  for (const char* name : {"index1", "index2"}) get_node(name).kill_process();
  EXPECT_TRUE(absl::IsUnavailable(read_coverage()));
  get_node("index1").start_process();
  cluster->run_for(10 * kSecond);
  EXPECT_EQ(read_coverage(), absl::OkStatus());
}

TEST_F(AlertTest, IsolatedSniffer) {
  cluster->set_node_isolated("gateway", true);
  send_call("call");
  wait_for_alerts({"publish_lag", "log_not_mirrored"});
  cluster->run_for(kMinute);
  cluster->set_node_isolated("gateway", false);
  wait_for_alerts({"late_seals"});
  expect_no_alert_after(6 * kMinute);
}

TEST_F(AlertTest, IsolatedReplica) {
  cluster->set_node_isolated("index1", true);
  wait_for_alerts({"index_replica_stale"});
  cluster->set_node_isolated("index1", false);
  expect_no_alert_after(kMinute);
}

TEST_F(AlertTest, EmptyDiskWhileAnotherNodeIsDown) {
  send_call("call");
  cluster->run_for(kMinute);
  for (const char* name : {"index1", "index2"}) get_node(name).kill_process();
  get_node("index2").get_disk().restore_snapshot({});
  get_node("index2").start_process();
  cluster->run_for(30 * kSecond);
  wait_for_alerts({"index_replica_stale", "awaiting_repair"});
  get_node("index1").start_process();
  expect_no_alert_after(2 * kMinute);
  expect_complete_call("call");
}

TEST_F(AlertTest, SharedFailureDomain) {
  update_registration("index1", [](pb::NodeInfo& info) { info.set_failure_domain("index2"); });
  wait_for_alerts({"too_few_failure_domains"});
  add_node("index4", "store,index");
  expect_no_alert_after(2 * kMinute);
}

TEST_F(AlertTest, UnreadableSegments) {
  const std::vector<std::string> stores = {"store1", "store2", "store3", "store4", "store5"};
  for (const std::string& name : stores) add_node(name, "store");
  cluster->run_for(10 * kSecond);
  send_call("call");
  cluster->run_for(kMinute);
  for (const std::string& name : stores) get_node(name).kill_process();
  wait_for_alerts({"unreadable_segments"});
  for (const std::string& name : stores) get_node(name).start_process();
  expect_no_alert_after(2 * kMinute);
}

}  // namespace
}  // namespace callcap::testing
