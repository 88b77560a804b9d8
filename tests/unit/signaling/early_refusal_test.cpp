#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "records/conversions.h"
#include "signaling/recent_keys.h"
#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class EarlyRefusalTest : public TrackerFixture {
 protected:
  void set_level(double level, const std::string& node = "proxy") {
    nodes[node].tracker->set_admission(level, 1000, "capture_thread", /*refuses_early=*/true);
  }
  void end_overload() { nodes["proxy"].tracker->set_admission(1, 1000, ""); }
  void send_with_callee(const TestDialog& dialog, const std::string& callee, const std::string& message) {
    send_datagram(dialog.flow, absl::StrReplaceAll(message, {{"15550199", callee}}));
  }
  size_t count_legs() { return nodes["proxy"].tracker->get_statistics().leg_count; }
  std::vector<std::string> list_shed_call_ids(const std::string& node = "proxy") {
    std::vector<std::string> call_ids;
    for (const pb::Record& record : get_records(node, pb::Record::kShed))
      call_ids.push_back(record.shed().call_id());
    return call_ids;
  }
};

TEST_F(EarlyRefusalTest, CallHasOneRecordAndNoLegAndIsShedOnEveryNode) {
  set_level(0);
  offer_call();
  answer_call();
  advance_time(10 * kMinute);
  send_request(incoming, "BYE");
  send_request(outgoing, "BYE");
  EXPECT_EQ(count_legs(), 0u);
  ASSERT_EQ(nodes["proxy"].records.size(), 1u);
  const pb::ShedRecord& shed = nodes["proxy"].records[0].shed();
  EXPECT_EQ(shed.call_id(), "a");
  EXPECT_EQ(shed.reason(), "capture_thread");
  EXPECT_NE(shed.to_number(), "");
  EXPECT_EQ(nodes["proxy"].loss_count, 0u);
  EXPECT_THAT(get_records("gateway", pb::Record::kLegState), IsEmpty());
  ASSERT_THAT(nodes["relay"].bindings, testing::Not(IsEmpty()));
  for (const auto& [id, binding] : nodes["relay"].bindings) EXPECT_TRUE(binding.identity.is_shed);
}

TEST_F(EarlyRefusalTest, ChildIsRefusedAfterTheOverloadHasEnded) {
  set_level(0);
  send_invite(incoming);
  nodes["proxy"].tracker->set_admission(1, 1000, "");
  send_invite({kGatewayHop, "unrelated-id", "other-tag"});
  advance_time(kHour);
  send_invite({kGatewayHop, "a-b2b_2"});
  EXPECT_THAT(list_shed_call_ids(), testing::IsSupersetOf({"a", "unrelated-id", "a-b2b_2"}));
  EXPECT_THAT(get_records("proxy", pb::Record::kLegState), IsEmpty());
}

TEST_F(EarlyRefusalTest, AdmittedCallKeepsItsChildAndItsReplacingLeg) {
  send_invite(incoming);
  set_level(0);
  send_invite({kOtherCallerHop, "refused"});
  outgoing = {kGatewayHop, "a-b2b_1"};
  send_invite(outgoing);
  send_response(incoming, 200);
  const TestDialog replacing{
      .flow = kOtherCallerHop, .call_id = "r", .headers = "Replaces: a;from-tag=a-caller;to-tag=callee\r\n"};
  send_invite(replacing);
  EXPECT_THAT(list_shed_call_ids(), ElementsAre("refused"));
  EXPECT_THAT(get_links("proxy", outgoing), ElementsAre("PARENT a call_id_suffix"));
  EXPECT_THAT(get_links("proxy", replacing), Contains("PARENT a replaces"));
}

TEST_F(EarlyRefusalTest, LegThatReplacesARefusedDialogIsRefusedOnAnyNode) {
  set_level(0);
  send_invite(incoming);
  const std::string header = "Replaces: a;from-tag=a-caller;to-tag=callee\r\n";
  send_invite({.flow = kOtherCallerHop, .call_id = "local", .headers = header});
  send_invite(
      {.flow = make_flow("198.18.0.2:5060", "198.18.1.2:5060"), .call_id = "remote", .headers = header});
  EXPECT_THAT(list_shed_call_ids(), ElementsAre("a", "local"));
  EXPECT_THAT(list_shed_call_ids("gateway"), ElementsAre("remote"));
}

TEST_F(EarlyRefusalTest, ConstantDoesNotLinkTheChildOfARefusedCallToAnAdmittedOne) {
  const std::string header = "Cisco-Guid: 1234567890-1234567890\r\n";
  send_invite({.flow = kCallerHop, .call_id = "admitted", .headers = header});
  set_level(0);
  send_invite({.flow = kCallerHop, .call_id = "refused", .headers = header});
  const TestDialog child{.flow = kGatewayHop, .call_id = "child", .headers = header};
  send_invite(child);
  EXPECT_THAT(get_links("proxy", child), testing::Not(Contains(testing::StartsWith("PARENT"))));
  EXPECT_THAT(get_gap_reasons("proxy", {kCallerHop, "admitted"}), testing::Not(IsEmpty()));
}

TEST_F(EarlyRefusalTest, NextCallWithTheIdentifiersIsAdmitted) {
  set_level(0);
  send_invite(incoming);
  set_level(1);
  send_invite(incoming);
  EXPECT_EQ(count_legs(), 0u);
  advance_time(kMinute);
  advance_time(kMinute);
  send_invite(incoming);
  send_response(incoming, 200);
  EXPECT_EQ(count_packets("proxy", incoming), 2u);
  EXPECT_THAT(list_shed_call_ids(), ElementsAre("a"));
}

TEST_F(EarlyRefusalTest, LegThatOnlyItsAnswerLinksIsCapturedAfterTheOverload) {
  set_level(0);
  send_invite({kOtherCallerHop, "refused"});
  end_overload();
  send_invite(incoming, format_sdp("198.18.0.1:4000"));
  const TestDialog child{kCarrierHop, "child"};
  const std::string offer = absl::StrReplaceAll(format_sdp("198.18.0.1:4000"),
                                                {{"v=0\r\n", "v=0\r\no=b2bua 1 1 IN IP4 198.18.1.1\r\n"}});
  send_with_callee(child, "2001", child.format_invite(offer));
  send_response(child, 200, format_sdp("198.18.0.3:6000"));
  send_response(incoming, 200, format_sdp("198.18.0.3:6000"));
  EXPECT_THAT(list_shed_call_ids(), ElementsAre("refused"));
  EXPECT_THAT(get_links("proxy", child), Contains("PARENT a media_address"));
  EXPECT_EQ(count_packets("proxy", child), 2u);
}

TEST_F(EarlyRefusalTest, LegThatMayContinueARefusedCallHasAGap) {
  set_level(0);
  send_invite(incoming);
  end_overload();
  const TestDialog child{kCarrierHop, "child"};
  send_with_callee(child, "2001", child.format_invite());
  EXPECT_EQ(count_packets("proxy", child), 1u);
  EXPECT_THAT(get_gap_reasons("proxy", child), testing::Not(IsEmpty()));
}

TEST_F(EarlyRefusalTest, AdmittedCallKeepsAChildWithTheCallIdOfARefusedOne) {
  set_level(0);
  send_invite(incoming);
  send_invite({kCarrierHop, "a-b2b_1"});
  end_overload();
  advance_time(10 * kMinute);
  incoming.from_tag = "second";
  outgoing = {kCarrierHop, "a-b2b_1", "child"};
  send_invite(incoming);
  send_datagram(kControlHop, "cookie d7:command5:offer7:call-id7:a-b2b_18:from-tag5:childe");
  send_invite(outgoing);
  EXPECT_EQ(count_packets("proxy", outgoing), 2u);
  EXPECT_THAT(get_links("proxy", outgoing), Contains("PARENT a call_id_suffix"));
}

TEST_F(EarlyRefusalTest, EachCallWithTheIdentifiersIsListedOrCaptured) {
  set_level(0);
  send_invite(incoming);
  ++incoming.sequence_number;
  send_invite(incoming);
  EXPECT_THAT(list_shed_call_ids(), ElementsAre("a"));
  send_with_callee(incoming, "2001", incoming.format_invite());
  EXPECT_THAT(list_shed_call_ids(), ElementsAre("a", "a"));
  end_overload();
  send_with_callee(incoming, "2002", incoming.format_invite());
  EXPECT_EQ(count_packets("proxy", incoming), 1u);
  EXPECT_THAT(list_shed_call_ids(), ElementsAre("a", "a"));
}

TEST_F(EarlyRefusalTest, RedialAfterTheByeOfARefusedCallIsCaptured) {
  set_level(0);
  send_invite(incoming);
  send_response(incoming, 200);
  send_request(incoming, "BYE");
  end_overload();
  send_invite(incoming);
  EXPECT_EQ(count_legs(), 0u);
  ++incoming.sequence_number;
  send_invite(incoming);
  EXPECT_EQ(count_packets("proxy", incoming), 1u);
  EXPECT_THAT(list_shed_call_ids(), ElementsAre("a"));
}

TEST_F(EarlyRefusalTest, RefusalThatItsNodeLostInARestartIsPublishedByTheOthers) {
  for (const std::string node : {"gateway", "relay"}) {
    incoming = {kCallerHop, node};
    outgoing = {node == "gateway" ? kGatewayHop : kCarrierHop, node};
    const Bytes checkpoint = nodes["proxy"].tracker->save_state();
    set_level(0);
    offer_call();
    send_datagram(kControlHop, fmt::format("{0} d7:command5:offer7:call-id{1}:{0}8:from-tag{2}:{3}e", node,
                                           node.size(), incoming.from_tag.size(), incoming.from_tag));
    nodes["proxy"].tracker = make_tracker("proxy");
    ASSERT_TRUE(nodes["proxy"].tracker->restore_state(checkpoint).ok());
    nodes["gateway"].is_capturing = nodes["relay"].is_capturing = false;
    offer_call();
    nodes["gateway"].is_capturing = nodes["relay"].is_capturing = true;
    answer_call();
    const auto is_of_call = [&](const pb::Record& record) {
      return from_proto(record.leg()) == incoming.get_leg();
    };
    EXPECT_TRUE(std::ranges::any_of(get_records(node, pb::Record::kShed), is_of_call)) << node;
  }
}

TEST_F(EarlyRefusalTest, NodeWaitsForTheRootIfItsNeighborAddsLegsToEstablishedCalls) {
  send_invite(incoming);
  send_response(incoming, 200);
  for (const int number : {1, 2}) {
    advance_time(3 * kSecond);
    outgoing = {kGatewayHop, fmt::format("a-b2b_{}", number)};
    delays_peer_items = true;
    send_invite(outgoing);
    delays_peer_items = false;
    advance_time(100 * kMillisecond);
    EXPECT_EQ(count_packets("gateway", outgoing), 1u);
    set_level(0, "gateway");
  }
  EXPECT_THAT(list_shed_call_ids("gateway"), IsEmpty());
}

TEST(RecentKeysTest, KeepsTheLatestKeysWithinItsSizeAndLifetime) {
  constexpr uint64_t kCapacity = 100;
  signaling::RecentKeys keys(kMinute, kCapacity * signaling::RecentKeys::kMaxBytesPerKey);
  for (uint64_t key = 0; key < 1001; ++key) keys.add_key(key, kSecond);
  keys.expire_keys(kMinute);
  EXPECT_TRUE(keys.contains(1000 - kCapacity / 2));
  EXPECT_FALSE(keys.contains(1000 - kCapacity));
  keys.expire_keys(2 * kMinute);
  keys.expire_keys(3 * kMinute);
  EXPECT_TRUE(keys.is_empty());
}

}  // namespace
}  // namespace callcap::test_packets
