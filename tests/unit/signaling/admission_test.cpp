#include <fmt/core.h>

#include "proto/signaling.pb.h"
#include "records/conversions.h"
#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using AdmissionTest = TrackerFixture;

class RefusalTest : public TrackerFixture, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Nodes, RefusalTest, testing::Values("proxy", "gateway", "relay"));

TEST_P(RefusalTest, ShedsEveryLegOnEveryNode) {
  nodes[GetParam()].tracker->set_admission(0, 100, "cpu");
  outgoing = {kGatewayHop, "a-b2b_1"};
  offer_call();
  answer_call();
  std::set<std::string> shed_call_ids;
  for (const char* name : {"proxy", "gateway", "relay"}) {
    const std::vector<pb::Record> records = get_records(name, pb::Record::kShed);
    EXPECT_EQ(records.size(), nodes[name].records.size() - get_records(name, pb::Record::kLink).size());
    for (const pb::Record& record : records) {
      EXPECT_EQ(record.node(), GetParam());
      EXPECT_EQ(record.shed().reason(), "cpu");
      if (!record.shed().call_id().empty()) shed_call_ids.insert(record.shed().call_id());
    }
    for (const auto& [id, binding] : nodes[name].bindings) EXPECT_TRUE(binding.identity.is_shed) << name;
    EXPECT_EQ(nodes[name].tracker->get_statistics().active_call_count, 0u);
    nodes[name].packets.clear();
  }
  EXPECT_THAT(shed_call_ids, ElementsAre("a", "a-b2b_1"));
  EXPECT_EQ(get_open_bindings("relay").size(), 2u);
  send_request(outgoing, "BYE");
  EXPECT_THAT(nodes["gateway"].packets, IsEmpty());
}

TEST_P(RefusalTest, LinksALegThatJoinsAShedCall) {
  nodes[GetParam()].tracker->set_admission(0, 100, "cpu");
  outgoing = {kGatewayHop, "a-b2b_1"};
  offer_call();
  outgoing = {kGatewayHop, "a-b2b_2"};
  send_invite(outgoing, format_sdp("198.18.1.9:30002"));
  std::set<std::string> linked_call_ids;
  for (const pb::Record& record : get_records("proxy", pb::Record::kLink))
    linked_call_ids.insert(record.link().other_call_id());
  EXPECT_THAT(linked_call_ids, ElementsAre("a", "a-b2b_1", "a-b2b_2"));
}

TEST_P(RefusalTest, RefusalNamesTheNodeAndTimeOfTheInvite) {
  nodes[GetParam()].tracker->set_admission(0, 100, "cpu");
  const Timestamp start_time = now;
  offer_call();
  answer_call();
  const std::vector<pb::Record> records = get_records("proxy", pb::Record::kShed);
  ASSERT_FALSE(records.empty());
  for (const pb::Record& record : records) {
    EXPECT_EQ(record.shed().invite_node(), "proxy");
    EXPECT_NEAR(record.shed().invite_time(), start_time, 10 * kMillisecond);
  }
  for (const pb::Record& record : get_records("relay", pb::Record::kShed))
    EXPECT_EQ(record.shed().invite_time(), 0);
}

TEST_F(AdmissionTest, NodesAtOneLevelRefuseTheSameCalls) {
  for (auto& [name, node] : nodes) node.tracker->set_admission(0.5, 1000, "cpu");
  for (int index = 0; index < 40; ++index) {
    incoming = {kCallerHop, fmt::format("{}", index)};
    outgoing = {kGatewayHop, fmt::format("{}-b2b_1", index)};
    offer_call();
  }
  advance_time(kSecond);
  EXPECT_NEAR(nodes["proxy"].tracker->get_statistics().shed_call_count, 20, 10);
  EXPECT_EQ(nodes["relay"].tracker->get_statistics().shed_call_count, 0u);
  EXPECT_EQ(nodes["gateway"].tracker->get_statistics().shed_call_count, 0u);
}

TEST_F(AdmissionTest, CallLimitCountsCallsAndNotLegs) {
  nodes["relay"].tracker->set_admission(1, 1, "calls");
  outgoing = {kGatewayHop, "a-b2b_1"};
  offer_call();
  answer_call();
  EXPECT_THAT(get_records("proxy", pb::Record::kShed), IsEmpty());
  incoming = {kCallerHop, "b"};
  outgoing = {kGatewayHop, "b"};
  offer_call();
  EXPECT_EQ(get_records("proxy", pb::Record::kShed).at(0).shed().call_id(), "b");
}

TEST_F(AdmissionTest, CallWhoseByeMayBeInASignalingLossStopsCounting) {
  offer_call();
  answer_call();
  advance_time(2 * kSecond);
  nodes["gateway"].tracker->add_signaling_loss({now - kSecond, now});
  advance_time(5 * kSecond);
  EXPECT_EQ(nodes["gateway"].tracker->get_statistics().active_call_count, 1u);
  advance_time(5 * kSecond);
  EXPECT_EQ(nodes["gateway"].tracker->get_statistics().active_call_count, 0u);
  const LegId leg = from_proto(get_records("gateway", pb::Record::kLegState).at(0).leg());
  nodes["gateway"].tracker->refresh_leg(leg);
  EXPECT_EQ(nodes["gateway"].tracker->get_statistics().active_call_count, 1u);
}

TEST_F(AdmissionTest, CallFromBeforeALossStopsCountingOnABusyNodeAndStaysUncounted) {
  offer_call();
  answer_call();
  advance_time(2 * kSecond);
  const auto& tracker = nodes["proxy"].tracker;
  tracker->add_signaling_loss({now - kSecond, now});
  now += 9 * kSecond;  // A packet, and no timer, is the first input after the delay.
  tracker->add_packet({.time = now}, {}, kLinkTypeRawIp, 0);
  advance_time(kSecond);
  EXPECT_EQ(tracker->get_statistics().active_call_count, 0u);

  advance_time(45 * kSecond);
  tracker->add_signaling_loss({now - kSecond, now});
  advance_time(7 * kSecond);
  EXPECT_EQ(tracker->get_statistics().active_call_count, 0u);
}

TEST_F(AdmissionTest, CallWhoseMediaStoppedCountsFor15Seconds) {
  offer_call();
  answer_call();
  const auto& tracker = nodes["relay"].tracker;
  for (const int seconds : {5, 5, 14}) {
    tracker->refresh_leg(incoming.get_leg());
    advance_time(seconds * kSecond);
    EXPECT_EQ(tracker->get_statistics().active_call_count, 1u);
  }
  advance_time(2 * kSecond);
  EXPECT_EQ(tracker->get_statistics().active_call_count, 0u);
}

TEST_F(AdmissionTest, NodeWithoutMediaCountsACallOnlyWhileItsMediaRuns) {
  outgoing = {kGatewayHop, "a-b2b_1"};
  offer_call();
  answer_call();
  for (int round = 0; round < 2; ++round) {
    nodes["gateway"].tracker->refresh_leg(outgoing.get_leg());
    advance_time(14 * kSecond);
    EXPECT_EQ(nodes["proxy"].tracker->get_statistics().active_call_count, 1u);
    advance_time(2 * kSecond);
    EXPECT_EQ(nodes["proxy"].tracker->get_statistics().active_call_count, 0u);
  }
}

TEST_F(AdmissionTest, NodeWithoutMediaStopsCountingACallWhoseMediaNodeIsSilent) {
  outgoing = {kGatewayHop, "a-b2b_1"};
  offer_call();
  answer_call();
  const auto get_call_count = [&] { return nodes["proxy"].tracker->get_statistics().active_call_count; };
  const auto run_media = [&](Duration duration) {
    for (Duration elapsed = 0; elapsed < duration; elapsed += 5 * kSecond) {
      nodes["gateway"].tracker->refresh_leg(outgoing.get_leg());
      advance_time(5 * kSecond);
      if (!delays_peer_items) ASSERT_EQ(get_call_count(), 1u);
    }
  };
  // The first silence precedes the first report.
  for (int round = 0; round < 2; ++round) {
    delays_peer_items = true;
    run_media(25 * kSecond);
    EXPECT_EQ(get_call_count(), 1u);
    run_media(40 * kSecond);
    EXPECT_EQ(get_call_count(), 0u);
    delays_peer_items = false;
    run_media(3 * kMinute);
  }
}

TEST_F(AdmissionTest, NodeThatReadsABacklogDecidesACallAtItsStart) {
  nodes["relay"].tracker->set_admission(1, 1, "calls");
  offer_call();
  answer_call();
  nodes["relay"].tracker->refresh_leg(incoming.get_leg());
  advance_time(kSecond);
  // The relay gets the next call's items before it reaches the end of this call's media.
  const Bytes relay_before_pause = nodes["relay"].tracker->save_state();
  advance_time(20 * kSecond);
  ASSERT_TRUE(nodes["relay"].tracker->restore_state(relay_before_pause).ok());
  incoming = outgoing = {kCallerHop, "b"};
  outgoing.flow = kGatewayHop;
  offer_call();
  answer_call();
  EXPECT_THAT(get_records("relay", pb::Record::kShed), IsEmpty());
  EXPECT_EQ(nodes["relay"].tracker->get_statistics().admitted_call_count, 2u);
}

TEST_F(AdmissionTest, RefusalReachesTheEndOfALongChainOfLegs) {
  constexpr int kLegCount = 100'000;
  Tracker& tracker = *nodes["proxy"].tracker;
  for (int index = 0; index < kLegCount; ++index) {
    TestDialog dialog{kCallerHop, fmt::format("{}", index)};
    dialog.headers = fmt::format("Replaces: {0};from-tag={0}-caller;to-tag=callee\r\n", index - 1);
    const std::string frame = kCallerHop.build_udp(dialog.format_invite());
    DecodedPacket packet;
    ASSERT_EQ(decode_frame(kLinkTypeRawIp, as_bytes(frame), packet), DecodeResult::kDecoded);
    tracker.add_packet({.time = ++now, .frame = as_bytes(frame)}, packet, kLinkTypeRawIp, 0);
    tracker.get_output() = {};
  }
  const LegId first_leg = TestDialog{kCallerHop, "0"}.get_leg();
  pb::SignalingItem refusal;
  *refusal.mutable_leg() = to_proto(first_leg);
  refusal.set_time(now);
  refusal.mutable_refusal()->set_node("gateway");
  tracker.add_peer_item("gateway", refusal.SerializeAsString());
  EXPECT_GE(tracker.get_output().identity_changes.size(), size_t{kLegCount});
}

TEST_F(AdmissionTest, EstablishedCallIsNotRefusedByNodeThatJoinsLater) {
  send_invite(incoming);
  send_response(incoming, 200);
  advance_time(kMinute);
  for (auto& [name, node] : nodes) node.tracker->set_admission(0, 0, "cpu");
  send_request(incoming.get_reverse(), "INVITE", format_sdp("198.18.1.9:30000"));
  send_invite({kGatewayHop, "a-b2b_1"});
  for (const auto& [name, node] : nodes) EXPECT_THAT(get_records(name, pb::Record::kShed), IsEmpty()) << name;
}

TEST_P(RefusalTest, LegThatReplacesADialogIsNotRefused) {
  offer_call();
  answer_call();
  send_request(outgoing, "BYE");
  nodes[GetParam()].tracker->set_admission(0, 0, "cpu");
  incoming = {kCallerHop, "b"};
  incoming.headers = "Replaces: elsewhere;from-tag=1;to-tag=2\r\n";
  outgoing = {kGatewayHop, "b-b2b_1"};
  offer_call();
  answer_call();
  EXPECT_THAT(get_records(GetParam(), pb::Record::kShed), IsEmpty());
  EXPECT_EQ(count_packets("gateway", outgoing), 3u);
}

TEST_F(AdmissionTest, B2buaBehindAnotherNodePublishesItsChildsRefusalForTheParent) {
  nodes["relay"].tracker->set_admission(0, 0, "cpu");
  send_invite({kGatewayHop.get_reverse()});
  send_invite({make_flow("198.18.1.1:5060", "198.18.1.9:5060"), "a-b2b_1"});
  advance_time(kSecond);
  EXPECT_TRUE(std::ranges::any_of(get_records("proxy", pb::Record::kShed),
                                  [](const pb::Record& record) { return record.shed().call_id() == "a"; }));
}

TEST_F(AdmissionTest, LegThatJoinsDirectlyAfterTheAnswerIsNotRefused) {
  send_invite(incoming);
  send_response(incoming, 200);
  nodes["gateway"].tracker->set_admission(0, 0, "cpu");
  send_invite({kGatewayHop, "a-b2b_1"});
  EXPECT_THAT(get_records("gateway", pb::Record::kShed), IsEmpty());
}

TEST_F(AdmissionTest, RefusalAndBindingOfANodeWithABacklogDoNotPrecedeTheCall) {
  pb::SignalingItem item;
  *item.mutable_leg() = to_proto(incoming.get_leg());
  item.set_time(now + 10 * kSecond);
  item.set_is_in_setup(true);
  item.set_is_undecided(true);
  item.mutable_binding_start()->set_id(1);
  nodes["relay"].tracker->set_admission(0, 0, "cpu");
  nodes["relay"].tracker->add_peer_item("proxy", item.SerializeAsString());
  EXPECT_EQ(get_records("relay", pb::Record::kShed).at(0).time(), item.time());
  EXPECT_EQ(nodes["relay"].bindings.at(1).call_start, item.time());
}

}  // namespace
}  // namespace callcap::test_packets
