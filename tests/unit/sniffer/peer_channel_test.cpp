#include <gmock/gmock.h>

#include <numeric>

#include "simulator/simulated_cluster.h"
#include "sniffer/peer_inbox.h"
#include "sniffer/peer_outbox.h"
#include "sniffer/rpc_methods.h"

namespace callcap {
namespace {

// Updates are numbered in their watermark field.
class PeerChannelTest : public ::testing::Test {
 protected:
  PeerChannelTest() {
    pb::NodeInfo info;
    info.set_name("receiver");
    inbox = cluster
                .add_node(info,
                          [](NodeContext& context) {
                            auto roles = std::make_shared<PeerInbox>(context.loop);
                            roles->start_serving(context.network);
                            return roles;
                          })
                .get_roles<PeerInbox>();
    pb::NodeInfo hub;
    hub.set_name("hub");
    hub.set_is_index(true);
    cluster.add_node(hub, [](NodeContext& /*context*/) { return nullptr; });
    info.set_name("sender");
    outbox =
        cluster.add_node(info, [](NodeContext& context) { return std::make_shared<PeerOutbox>(context); })
            .get_roles<PeerOutbox>();
  }

  void send_update(const std::string& destination = "receiver", size_t size = 10) {
    AddressedPeerUpdate addressed{destination};
    addressed.update.set_watermark(sent_count++);
    if (size > 0) addressed.update.add_signaling(std::string(size, 'x'));
    outbox->send_updates(make_queued_updates({addressed}, 1, cluster.get_time()));
  }

  void send_watermark() { send_update("receiver", 0); }

  void receive_and_commit() {
    const std::vector<pb::PeerUpdate> updates = inbox->take_updates();
    for (const pb::PeerUpdate& update : updates) received.push_back(update.watermark());
    inbox->commit_updates(updates.size());
  }

  SimulatedCluster cluster{{.min_bundling_node_count = 0}};
  PeerInbox* inbox;
  PeerOutbox* outbox;
  int64_t sent_count = 0;
  std::vector<int64_t> received;
};

TEST_F(PeerChannelTest, DeliversWithoutWaitingAndAcknowledgesOnlyCommittedUpdates) {
  for (int index = 0; index < 3; ++index) {
    send_update();
    cluster.run_for(20 * kMillisecond);
    EXPECT_EQ(inbox->take_updates().size(), 1U);
  }
  inbox->commit_updates(2);
  cluster.run_for(10 * kSecond);
  pb::LogCheckpoint checkpoint;
  outbox->save_updates(checkpoint);
  ASSERT_EQ(checkpoint.peer_updates_size(), 1);
  EXPECT_EQ(checkpoint.peer_updates(0).update().watermark(), 2);
  EXPECT_TRUE(inbox->take_updates().empty());
  inbox->commit_updates(1);
  cluster.run_for(2 * kSecond);
  EXPECT_EQ(outbox->get_backlog_size(), 0U);
}

TEST_F(PeerChannelTest, DeliversOnceAndInOrderOverLossyLinks) {
  for (int step = 0; step < 3000; ++step) {
    const bool is_sending = step < 2500;
    cluster.set_link_blocked("sender", "receiver", is_sending && cluster.generate_uniform(0, 9) == 0);
    cluster.set_link_blocked("receiver", "sender", is_sending && cluster.generate_uniform(0, 9) == 0);
    if (is_sending) send_update();
    cluster.run_for(20 * kMillisecond);
    receive_and_commit();
  }
  std::vector<int64_t> expected(sent_count);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(received, expected);
  EXPECT_EQ(outbox->get_backlog_size(), 0U);
}

TEST_F(PeerChannelTest, SenderIsIsolatedOnlyWhileAllItsRequestsFail) {
  const auto run_for_seconds = [&](int second_count) {
    for (int second = 0; second < second_count; ++second) {
      send_update();
      cluster.run_for(kSecond);
      receive_and_commit();
    }
  };
  cluster.run_for(kMinute);
  EXPECT_FALSE(outbox->is_isolated());
  cluster.set_link_blocked("sender", "hub", true);
  send_update("hub");
  for (const bool is_blocked : {false, true, false}) {
    cluster.set_link_blocked("sender", "receiver", is_blocked);
    run_for_seconds(15);
    EXPECT_EQ(outbox->is_isolated(), is_blocked);
  }
}

TEST_F(PeerChannelTest, WatermarksOfAPartitionBecomeOneUpdateWithAllTheirLosses) {
  cluster.set_link_blocked("sender", "receiver", true);
  for (int second = 1; second <= 600; ++second) {
    AddressedPeerUpdate addressed{"receiver"};
    addressed.update.set_previous_watermark(second - 1);
    addressed.update.set_watermark(second);
    if (second % 200 == 100) addressed.update.add_signaling_losses()->set_end(second);
    if (second == 400) addressed.update.add_signaling("binding");
    outbox->send_updates(make_queued_updates({addressed}, second, cluster.get_time()));
    cluster.run_for(kSecond);
  }
  cluster.set_link_blocked("sender", "receiver", false);
  cluster.run_for(5 * kSecond);
  const std::vector<pb::PeerUpdate> updates = inbox->take_updates();
  ASSERT_LT(updates.size(), 10U);
  Timestamp watermark = 0;
  for (const pb::PeerUpdate& update : updates)
    EXPECT_EQ(update.previous_watermark(), std::exchange(watermark, update.watermark()));
  EXPECT_EQ(watermark, 600);
  EXPECT_EQ(updates.rbegin()[1].signaling_size(), 1);
  EXPECT_EQ(updates.rbegin()[1].signaling_losses(0).end(), 300);
  EXPECT_EQ(updates.back().signaling_losses(0).end(), 500);
}

TEST(PeerOutbox, SenderIsIsolatedWhileAnotherSiteIsCutOffButNotWhileOneNodeIs) {
  SimulatedCluster cluster({});
  pb::NodeInfo info;
  info.set_is_sniffer(true);
  const std::vector<std::string> remote_names = {"remote1", "remote2", "remote3", "remote4", "remote5"};
  const auto add_node = [&](const std::string& name, const std::string& site) {
    info.set_name(name);
    info.set_site(site);
    return cluster
        .add_node(info,
                  [](NodeContext& context) {
                    register_rpc(
                        context.network, kDeliverPeerUpdates,
                        [](pb::PeerDeliveryRequest) -> Task<StatusOr<pb::Empty>> { co_return pb::Empty(); });
                    return std::make_shared<PeerOutbox>(context);
                  })
        .get_roles<PeerOutbox>();
  };
  for (const std::string& name : remote_names) add_node(name, "far");
  add_node("neighbor", "near");
  PeerOutbox& outbox = *add_node("sender", "near");
  const auto send_for_seconds = [&](int second_count) {
    for (int second = 0; second < second_count; ++second) {
      outbox.send_updates(make_queued_updates({{"neighbor"}, {"remote1"}}, 1, cluster.get_time()));
      cluster.run_for(kSecond);
    }
  };
  cluster.set_link_blocked("sender", "remote1", true);
  send_for_seconds(30);
  EXPECT_FALSE(outbox.is_isolated());
  for (const bool is_blocked : {true, false}) {
    for (const std::string& name : std::span(remote_names).subspan(1))
      cluster.set_link_blocked("sender", name, is_blocked);
    send_for_seconds(15);
    EXPECT_EQ(outbox.is_isolated(), is_blocked);
  }
}

TEST_F(PeerChannelTest, UnansweredWatermarkRequestIsolatesNoNode) {
  pb::NodeInfo info;
  info.set_name("remote");
  info.set_site("far");
  info.set_is_sniffer(true);
  cluster.add_node(info, [](NodeContext& /*context*/) { return nullptr; }).lose_power();
  info.set_name("asking");
  info.set_site("near");
  PeerOutbox& asking =
      *cluster.add_node(info, [](NodeContext& context) { return std::make_shared<PeerOutbox>(context); })
           .get_roles<PeerOutbox>();
  AddressedPeerUpdate request{"remote"};
  request.update.set_requests_watermark(true);
  asking.send_updates(make_queued_updates({request}, 1, cluster.get_time()));
  cluster.run_for(kMinute);
  EXPECT_GT(asking.get_backlog_size(), 0u);
  EXPECT_FALSE(asking.is_isolated());
}

TEST_F(PeerChannelTest, NodeThatIsDownInAFleetIsRetriedRarelyUnlessItAwaitsAnUpdate) {
  pb::NodeInfo info;
  while (cluster.get_nodes().size() < 500) {
    info.set_name("node" + std::to_string(cluster.get_nodes().size()));
    cluster.add_node(info, [](NodeContext& /*context*/) { return nullptr; });
  }
  SimulatedNode& receiver = cluster.get_node("receiver");
  const auto restart_receiver = [&] {
    receiver.start_process();
    inbox = receiver.get_roles<PeerInbox>();
  };
  receiver.kill_process();
  send_watermark();
  cluster.run_for(kMinute);
  EXPECT_LT(cluster.get_links().request_counts[kDeliverPeerUpdates.name], 16U);
  EXPECT_LT(cluster.get_links().request_counts[kProbe.name], 2 * 18U);  // The hub probes too.
  restart_receiver();
  send_watermark();
  cluster.run_for(1300 * kMillisecond);
  receive_and_commit();
  EXPECT_THAT(received, testing::Contains(1));

  cluster.run_for(kSecond);
  receiver.kill_process();
  send_update();
  cluster.run_for(kMinute + kSecond);
  restart_receiver();
  cluster.run_for(1300 * kMillisecond);
  receive_and_commit();
  EXPECT_THAT(received, testing::Contains(2));
}

TEST_F(PeerChannelTest, WatermarkInAPausedHubDelaysNoBinding) {
  cluster.get_node("hub").set_paused(true);
  send_watermark();
  cluster.run_for(20 * kMillisecond);
  EXPECT_TRUE(inbox->take_updates().empty());
  send_update();
  cluster.run_for(20 * kMillisecond);
  receive_and_commit();
  EXPECT_EQ(received, (std::vector<int64_t>{0, 1}));
  cluster.get_node("hub").set_paused(false);
  cluster.run_for(5 * kSecond);
  EXPECT_TRUE(inbox->take_updates().empty());
  EXPECT_EQ(outbox->get_backlog_size(), 0U);
}

TEST_F(PeerChannelTest, UpdateWaitsForItsSendTimeOrForALaterUpdate) {
  const auto send_waiting_update = [&](Timestamp send_time) {
    AddressedPeerUpdate addressed{.destination = "receiver", .send_time = send_time};
    addressed.update.set_watermark(sent_count++);
    addressed.update.add_signaling("binding");
    outbox->send_updates(make_queued_updates({addressed}, 1, cluster.get_time()), /*engine_time=*/1);
  };
  const auto run_and_commit = [&] {
    for (int step = 0; step < 10; ++step) {
      cluster.run_for(100 * kMillisecond);
      receive_and_commit();
    }
  };
  const uint64_t& direct_request_count = cluster.get_links().request_counts[kDeliverPeerUpdates.name];
  send_waiting_update(5);
  send_waiting_update(3);
  outbox->send_updates({}, /*engine_time=*/2);
  run_and_commit();
  EXPECT_THAT(received, testing::IsEmpty());
  pb::LogCheckpoint checkpoint;
  outbox->save_updates(checkpoint);
  EXPECT_EQ(checkpoint.peer_updates_size(), 2);

  outbox->send_updates({}, /*engine_time=*/3);
  run_and_commit();
  EXPECT_THAT(received, testing::ElementsAre(0, 1));
  EXPECT_EQ(direct_request_count, 0U);

  send_waiting_update(10);
  send_waiting_update(0);
  run_and_commit();
  EXPECT_THAT(received, testing::ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(direct_request_count, 1U);
  EXPECT_EQ(outbox->get_backlog_size(), 0U);
}

TEST_F(PeerChannelTest, ReceiverThatCannotCommitIsNotSuspected) {
  send_watermark();
  const Peers& peers = cluster.get_node("sender").get_context().peers;
  EXPECT_FALSE(cluster.run_until([&] { return peers.is_suspected("receiver"); }, 10 * kSecond));
}

TEST_F(PeerChannelTest, RepeatsUncommittedBacklogOnlyAfterTheReceiverRestarts) {
  for (int index = 0; index < 100; ++index) send_update("receiver", 256 << 10);
  cluster.run_for(10 * kSecond);
  uint64_t& request_count = cluster.get_links().request_counts[kDeliverPeerUpdates.name];
  request_count = 0;
  cluster.run_for(10 * kSecond);
  EXPECT_LT(request_count, 30U);

  SimulatedNode& receiver = cluster.get_node("receiver");
  receiver.kill_process();
  receiver.start_process();
  inbox = receiver.get_roles<PeerInbox>();
  for (int step = 0; step < 100; ++step) {
    cluster.run_for(100 * kMillisecond);
    receive_and_commit();
  }
  EXPECT_EQ(std::ssize(received), sent_count);
  EXPECT_EQ(outbox->get_backlog_size(), 0U);
}

TEST_F(PeerChannelTest, BacklogOfADeadPeerIsBoundedAndDisplacesNoOtherPeer) {
  send_update();
  for (int index = 0; index < 40; ++index) send_update("dead", 1 << 20);
  EXPECT_LE(outbox->get_backlog_size(), kMaxPeerBacklogSize);
  pb::BatchMetadata metadata;
  outbox->save_cursors(metadata);
  EXPECT_EQ(metadata.peer_cursors_size(), 2);
  pb::NodeStatus status;
  outbox->report_status(status);
  ASSERT_EQ(status.alerts_size(), 1);
  EXPECT_EQ(status.alerts(0).kind(), "peer_updates_dropped");
  cluster.run_for(kSecond);
  receive_and_commit();
  cluster.run_for(kMaxPeerUpdateAge + kMinute);
  EXPECT_EQ(outbox->get_backlog_size(), 0U);
}

TEST(PeerCursors, CoverNewDestinationsAndKeepOlderSequences) {
  pb::BatchMetadata metadata;
  metadata.set_sequence(7);
  add_missing_cursors(std::vector<AddressedPeerUpdate>{{"relay"}}, metadata);
  metadata.set_sequence(8);
  add_missing_cursors(std::vector<AddressedPeerUpdate>{{"relay"}, {"gateway"}, {"gateway"}}, metadata);
  ASSERT_EQ(metadata.peer_cursors_size(), 2);
  EXPECT_EQ(metadata.peer_cursors(0).batch_sequence(), 7U);
  EXPECT_EQ(metadata.peer_cursors(1).destination(), "gateway");
  EXPECT_EQ(metadata.peer_cursors(1).batch_sequence(), 8U);
}

}  // namespace
}  // namespace callcap
