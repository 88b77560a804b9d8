#include <gtest/gtest-spi.h>

#include "base/directory_name.h"
#include "sniffer/rpc_methods.h"
#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

// "gateway" has the replaced dialog, and "proxy" the INVITE with the Replaces header.
class QuestionTakeoverTest : public NodeFixture {
 protected:
  QuestionTakeoverTest() {
    start_cluster();
    add_node("proxy", "sniffer", "", "198.18.0.2");
    for (size_t index = 2; index < kMinDirectorySnifferCount; ++index)
      add_node(fmt::format("idle{}", index), "sniffer", "", fmt::format("198.18.1.{}", index));
    cluster->run_for(kMinute);
  }

  void start_transfer(const std::string& isolated_node) {
    cluster->set_node_isolated(isolated_node, true);
    send_call("call", 5 * kSecond);
    cluster->run_for(3 * kSecond);
    const Endpoint source = make_endpoint("198.18.9.8", 5060);
    std::string invite = make_sip_message("transfer", SipStep::kInvite, {source.address, 10002});
    invite.insert(invite.find("CSeq"), "Replaces: call;from-tag=from-call;to-tag=callee\r\n");
    rings["proxy"].packets.emplace(
        cluster->get_time() + 100 * kMillisecond,
        ScheduledPacket{make_udp_frame(source, make_endpoint("198.18.0.2", 5060), as_bytes(invite)),
                        Direction::kIngress});
  }

  int count_legs_after_destruction(Duration destruction_delay, Duration healing_delay) {
    start_transfer("gateway");
    cluster->run_for(destruction_delay);
    get_node("proxy").lose_power();
    cluster->run_for(healing_delay);
    cluster->set_node_isolated("gateway", false);
    cluster->run_for(2 * kMinute);
    return find_calls("call").at(0).legs_size();
  }

  Status send_update(const std::string& node, const std::string& sender, const std::string& update_sender) {
    pb::PeerDeliveryRequest request;
    request.set_sender(sender);
    request.add_updates()->set_sender(update_sender);
    NodeContext& context = get_node(node).get_context();
    return get_node(node)
        .run_task(context.peers.call_rpc("gateway", kDeliverPeerUpdates, request, kSecond))
        .status();
  }
};

TEST_F(QuestionTakeoverTest, LegIsLinkedIfItsNodeIsDestroyedBeforeTheSecondLookup) {
  EXPECT_EQ(count_legs_after_destruction(kSecond, 0), 2);
}

TEST_F(QuestionTakeoverTest, LegIsLinkedIfItsNodeIsDestroyedJustBeforeItStoresTheQuestion) {
  EXPECT_EQ(count_legs_after_destruction(24 * kSecond, 0), 2);
}

TEST_F(QuestionTakeoverTest, LegIsLinkedIfTheOtherNodeReturnsLongAfterTheTakeover) {
  EXPECT_EQ(count_legs_after_destruction(10 * kSecond, 3 * kMinute), 2);
}

TEST_F(QuestionTakeoverTest, StoredQuestionLinksTheLegAfterItsNodeIsDestroyed) {
  EXPECT_EQ(count_legs_after_destruction(40 * kSecond, kMinute), 2);
}

TEST_F(QuestionTakeoverTest, KnownIssueNodeWithTheReplacedDialogIsDestroyedWhileTheAskerIsCutOff) {
  start_transfer("proxy");
  cluster->run_for(15 * kSecond);
  get_node("gateway").lose_power();
  cluster->set_node_isolated("proxy", false);
  cluster->run_for(2 * kMinute);
  const pb::Manifest call = find_calls("call").at(0);
  EXPECT_THAT(call.possible_gaps(),
              ::testing::Contains(::testing::Property(&pb::ManifestGap::node, "gateway")));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(call.legs_size(), 2), "legs_size");
}

TEST_F(QuestionTakeoverTest, OnlyAStoreNodeSendsForTheDirectoryAndItSendsForNoSniffer) {
  add_node("store", "store");
  cluster->run_for(10 * kSecond);
  EXPECT_TRUE(send_update("store", kDirectoryName, kDirectoryName).ok());
  EXPECT_TRUE(absl::IsPermissionDenied(send_update("store", kDirectoryName, "proxy")));
  EXPECT_TRUE(absl::IsPermissionDenied(send_update("store", "proxy", "proxy")));
  EXPECT_TRUE(absl::IsPermissionDenied(send_update("store", "store", "store")));
  EXPECT_TRUE(absl::IsPermissionDenied(send_update("proxy", kDirectoryName, kDirectoryName)));
}

}  // namespace
}  // namespace callcap::testing
