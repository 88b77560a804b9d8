#include <absl/strings/str_replace.h>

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

  void start_transfer(const std::string& isolated_node,
                      const std::string& header = "Replaces: call;from-tag=from-call;to-tag=callee",
                      const std::string& call_id = "call") {
    cluster->set_node_isolated(isolated_node, true);
    send_call(call_id, 5 * kSecond);
    cluster->run_for(3 * kSecond);
    const Endpoint source = make_endpoint("198.18.9.8", 5060);
    std::string invite = make_sip_message("transfer", SipStep::kInvite, {source.address, 10002});
    invite.insert(invite.find("CSeq"), header + "\r\n");
    rings["proxy"].packets.emplace(
        cluster->get_time() + 100 * kMillisecond,
        ScheduledPacket{make_udp_frame(source, make_endpoint("198.18.0.2", 5060), as_bytes(invite)),
                        Direction::kIngress});
  }

  // Call it after send_call. `uri_headers` are those of the Refer-To URI.
  void send_refer(const std::string& call_id, const std::string& uri_headers) {
    std::string refer =
        absl::StrReplaceAll(make_sip_message(call_id, SipStep::kAck, {}, 2), {{"ACK", "REFER"}});
    refer.insert(refer.find("CSeq"), fmt::format("Refer-To: <sip:300@example.com{}>\r\n", uri_headers));
    rings["gateway"].packets.emplace(
        cluster->get_time() + 3 * kSecond,
        ScheduledPacket{make_udp_frame(make_endpoint("198.18.9.9", 5060), make_endpoint("198.18.0.1", 5060),
                                       as_bytes(refer)),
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

TEST_F(QuestionTakeoverTest, LegIsLinkedIfTheNodeWithTheReplacedDialogIsDestroyedWhileTheAskerIsCutOff) {
  start_transfer("proxy");
  cluster->run_for(15 * kSecond);
  get_node("gateway").lose_power();
  cluster->set_node_isolated("proxy", false);
  cluster->run_for(2 * kMinute);
  const pb::Manifest call = find_calls("call").at(0);
  ASSERT_EQ(call.legs_size(), 2);
  EXPECT_EQ(call.legs(1).evidence(), "replaces");
  EXPECT_EQ(call.legs(1).state().replaced_party(), pb::StreamRecord::CALLER);
  EXPECT_EQ(find_calls("transfer").at(0).id(), call.id());
}

TEST_F(QuestionTakeoverTest, LegIsLinkedLongAfterTheCallOfADestroyedNodeWasSealed) {
  start_transfer("proxy");
  cluster->run_for(15 * kSecond);
  get_node("gateway").lose_power();
  cluster->run_for(10 * kMinute);
  cluster->set_node_isolated("proxy", false);
  cluster->run_for(kMinute);
  EXPECT_EQ(find_calls("call").at(0).legs_size(), 2);
}

TEST_F(QuestionTakeoverTest, LegIsLinkedAfterTheOtherNodeHasRemovedTheDialog) {
  start_transfer("proxy");
  cluster->run_for(10 * kMinute);
  cluster->set_node_isolated("proxy", false);
  cluster->run_for(kMinute);
  const pb::Manifest call = find_calls("call").at(0);
  ASSERT_EQ(call.legs_size(), 2);
  EXPECT_EQ(call.legs(1).evidence(), "replaces");
}

TEST_F(QuestionTakeoverTest, CallHasAGapOnAllNodesUntilAnUnreachableNodeShowsThatItHasNoLegForARefer) {
  cluster->set_node_isolated("proxy", true);
  send_call("call", 5 * kSecond);
  send_call("other", 5 * kSecond);
  send_refer("other", "?Replaces=call%3Bto-tag%3Dcallee%3Bfrom-tag%3Dfrom-call");
  cluster->run_for(2 * kMinute);
  const pb::Manifest call = find_calls("call").at(0);
  EXPECT_EQ(call.state(), pb::Manifest::SEALED);
  EXPECT_FALSE(call.is_end_confirmed());
  for (const char* node : {"proxy", "idle2"})
    EXPECT_THAT(call.gaps(), ::testing::Contains(::testing::Property(&pb::ManifestGap::node, node)));
  EXPECT_EQ(find_calls("other").at(0).gaps_size(), 0);

  cluster->set_node_isolated("proxy", false);
  cluster->run_for(kMinute);
  expect_complete_call("call");
}

TEST_F(QuestionTakeoverTest, LegThatNamesTheCallOfADestroyedNodeIsRelatedToIt) {
  start_transfer("proxy", "X-CID: a81f03c2d9e4", "a81f03c2d9e4");
  cluster->run_for(15 * kSecond);
  get_node("gateway").lose_power();
  cluster->set_node_isolated("proxy", false);
  cluster->run_for(2 * kMinute);
  // In this order, because a lookup of the new leg would itself write the link.
  for (const auto& [call_id, other] :
       {std::pair("a81f03c2d9e4", "transfer"), std::pair("transfer", "a81f03c2d9e4")}) {
    EXPECT_THAT(find_calls(call_id).at(0).related_calls(),
                ::testing::ElementsAre(::testing::Property(&pb::LinkRecord::other_call_id, other)));
  }
}

TEST_F(QuestionTakeoverTest, LegThatNamesACallOutsideTheClusterHasNoRelatedCall) {
  start_transfer("idle2", "X-CID: a81f03c2d9e4");
  cluster->run_for(2 * kMinute);
  EXPECT_THAT(find_calls("transfer").at(0).related_calls(), ::testing::IsEmpty());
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
