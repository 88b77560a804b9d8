#include <gmock/gmock.h>

#include "unit/correlate/call_script.h"
#include "unit/correlate/stored_packets.h"

namespace callcap::testing {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::Each;
using ::testing::Ge;
using ::testing::Gt;
using ::testing::IsEmpty;
using ::testing::Lt;
using ::testing::Not;

constexpr std::string_view kExcludedPeer = "198.19.7.7";

class RecordingRuleTest : public ::testing::Test {
 protected:
  RecordingRuleTest() {
    pb::Rule rule;
    rule.set_id(1);
    rule.set_peer(std::string(kExcludedPeer));
    rule.set_recording(pb::Rule::HEADERS);
    rules.add_rule(rule);
    call.b2bua_suffix = "-b2b_1";
    set_rules(fabric, rules);
  }

  PayloadTimes list_times(std::string_view address = kRelay) {
    fabric.run_until(120);
    return list_payload_times(fabric, address, rules);
  }

  void expect_payloads(bool are_stored) {
    const PayloadTimes times = list_times();
    EXPECT_THAT(are_stored ? times.stored : times.erased, Not(IsEmpty()));
    EXPECT_THAT(are_stored ? times.erased : times.stored, IsEmpty());
  }

  // The gateway forwards `call` to `peer`, and keeps the media on its own address.
  void send_forwarded_call(std::string_view peer, double invite_time = 10.01) {
    fabric.send_call(10, 30, call, 10);
    const Hop hop = {make_endpoint(kGateway, 5060), make_endpoint(peer, 5060)};
    fabric.send_udp(invite_time, {hop},
                    as_bytes(make_sip_message(call.id + call.b2bua_suffix + "_leg2", SipStep::kInvite,
                                              make_endpoint(kGateway, 40000))),
                    call.id);
  }

  RuleSet rules;
  Fabric fabric;
  Call call = make_call(1);
};

TEST_F(RecordingRuleTest, RuleOfALaterHopAppliesOnTheRelay) {
  send_forwarded_call(kExcludedPeer);
  expect_payloads(false);
}

TEST_F(RecordingRuleTest, CallThatNoHopSelectsHasItsPayloads) {
  send_forwarded_call(kCarrier);
  expect_payloads(true);
}

TEST_F(RecordingRuleTest, LaterHopIsCutOff) {
  fabric.get_node(kGateway).partition = {get_time(5), get_time(60)};
  send_forwarded_call(kExcludedPeer);
  expect_payloads(false);
}

TEST_F(RecordingRuleTest, SnifferOfALaterHopIsDown) {
  fabric.get_node(kGateway).outage = {get_time(5), get_time(20)};
  send_forwarded_call(kExcludedPeer);
  expect_payloads(false);
}

TEST_F(RecordingRuleTest, SnifferOfALaterHopMissesOnlyTheInvites) {
  fabric.get_node(kGateway).outage = {get_time(5), get_time(10.2)};
  send_forwarded_call(kExcludedPeer);
  expect_payloads(false);
}

TEST_F(RecordingRuleTest, OutageAfterTheAnswerKeepsThePayloads) {
  fabric.get_node(kGateway).partition = {get_time(11), get_time(60)};
  send_forwarded_call(kCarrier);
  expect_payloads(true);
}

// Until the gateway reports, the relay's capture equals that of OutageAfterTheAnswerKeepsThePayloads.
TEST_F(RecordingRuleTest, TransferByANodeThatIsCutOffAppliesOnTheRelay) {
  fabric.get_node(kGateway).partition = {get_time(11), get_time(60)};
  send_forwarded_call(kExcludedPeer, 14);
  expect_payloads(false);
}

TEST_F(RecordingRuleTest, TransferAppliesOnTheRelayWhileTheProxyBetweenThemIsCutOff) {
  fabric.get_node(kProxy).partition = {get_time(11), get_time(60)};
  send_forwarded_call(kExcludedPeer, 14);
  expect_payloads(false);
}

TEST_F(RecordingRuleTest, TransferInALossOfSignalingLeavesNoLaterPayload) {
  fabric.get_node(kGateway).outage = {get_time(21), get_time(22)};
  send_forwarded_call(kExcludedPeer, 21.5);
  EXPECT_THAT(list_times().stored, AllOf(Contains(Gt(19)), Each(Lt(21))));
}

TEST_F(RecordingRuleTest, FailureOfAProxyAfterTheAnswerKeepsThePayloads) {
  call.b2bua_suffix.clear();
  fabric.get_node(kProxy).outage = {get_time(16), kMaxTimestamp};
  fabric.send_call(10, 30, call, 10);
  expect_payloads(true);
}

TEST_F(RecordingRuleTest, CallWithoutAFaultIsEmittedOnceAndNeedsNoRule) {
  send_forwarded_call(kCarrier);
  fabric.run_until(60);
  for (const std::string_view address : {kProxy, kRelay, kGateway}) {
    for (const EmittedFragment& fragment : fabric.get_node(address).fragments)
      EXPECT_EQ(fragment.origin.recording, nullptr) << address;
  }
}

TEST_F(RecordingRuleTest, PayloadsAreStoredOnceTheLaterHopHasReported) {
  fabric.get_node(kGateway).partition = {get_time(5), get_time(100)};
  send_forwarded_call(kCarrier);
  fabric.run_until(99);
  EXPECT_THAT(list_payload_times(fabric, kRelay, rules).stored, IsEmpty());
  // No seal waits for them.
  EXPECT_GT(fabric.get_node(kRelay).complete_times.back(), get_time(90));
  expect_payloads(true);
}

TEST_F(RecordingRuleTest, CallThatContinuesWithoutItsFailedGatewayHasPayloadsAgain) {
  fabric.get_node(kGateway).outage = {get_time(16), kMaxTimestamp};
  fabric.start_call(10, call);
  fabric.send_rtp(10.4, 16, get_caller_route(call), 10, call.id);
  const auto send_to_callee = [&](double time, const std::string& suffix, SipStep step,
                                  std::string_view callee) {
    const Hop hop = {make_endpoint(kProxy, 5060), make_endpoint(callee, 5060)};
    fabric.send_udp(
        time, {is_request(step) ? hop : Hop{hop.destination, hop.source}},
        as_bytes(make_sip_message(call.id + suffix, step, is_request(step) ? call.core : call.callee)),
        call.id);
  };
  send_to_callee(18, call.b2bua_suffix, SipStep::kBye, kGateway);
  call.callee.address = *parse_ip_address(kCarrier);
  for (const SipStep step : {SipStep::kInvite, SipStep::kAnswer, SipStep::kAck})
    send_to_callee(18.1 + 0.1 * static_cast<int>(step), "-b2b_2", step, kCarrier);
  fabric.send_rtp(18.4, 40, get_caller_route(call), 10, call.id, 10.4);
  const PayloadTimes times = list_times();
  EXPECT_THAT(times.erased, Each(AllOf(Ge(15), Lt(20))));
  EXPECT_THAT(times.stored, Contains(Gt(39)));
}

TEST_F(RecordingRuleTest, FurtherLegOfACallThatPrecedesTheFirstRuleKeepsThePayloads) {
  set_rules(fabric, {});
  pb::Rule rule;
  rule.set_created_at(get_time(12));
  rule.set_peer(std::string(kExcludedPeer));
  rule.set_recording(pb::Rule::HEADERS);
  (rules = {}).add_rule(rule);
  fabric.send_call(10, 40, call, 10);
  const std::string child_id = call.id + call.b2bua_suffix + "_leg2";
  const Hop media = {make_endpoint(kGateway, 40000), make_endpoint(kCarrier, 40000)};
  const Hop hop = {make_endpoint(kGateway, 5060), make_endpoint(kCarrier, 5060)};
  fabric.send_udp(20, {hop}, as_bytes(make_sip_message(child_id, SipStep::kInvite, media.source)), call.id);
  fabric.send_udp(20.1, {{hop.destination, hop.source}},
                  as_bytes(make_sip_message(child_id, SipStep::kAnswer, media.destination)), call.id);
  fabric.send_rtp(20.2, 30, {media}, 20, call.id);
  fabric.run_until(13);
  set_rules(fabric, rules);
  EXPECT_THAT(list_times(kGateway).erased, IsEmpty());
}

TEST_F(RecordingRuleTest, InviteFromAnUnreadTlsHopLeavesNoPayload) {
  call.b2bua_suffix.clear();
  const Hop hop = {make_endpoint(kProxy, 5060), make_endpoint(kGateway, 5060)};
  std::string invite = make_sip_message(call.id, SipStep::kInvite, call.caller);
  invite.insert(invite.find("From:"), "Via: SIP/2.0/TLS caller.example;branch=z9hG4bK2\r\n");
  fabric.send_udp(10, {hop}, as_bytes(invite), call.id);
  fabric.send_udp(10.1, {{hop.destination, hop.source}},
                  as_bytes(make_sip_message(call.id, SipStep::kAnswer, call.callee)), call.id);
  fabric.send_rtp(10.2, 20, {{call.caller, call.callee}}, 10, call.id);
  const PayloadTimes times = list_times(kGateway);
  EXPECT_THAT(times.stored, IsEmpty());
  EXPECT_THAT(times.erased, Not(IsEmpty()));
}

// The relay forwards the packets that the first caller sends after its BYE to the next call's gateway.
class StaleSenderRuleTest : public RecordingRuleTest, public ::testing::WithParamInterface<bool> {};

TEST_P(StaleSenderRuleTest, NodeThatNeverHadTheCallFollowsItsRule) {
  const bool is_selected = GetParam();
  call.b2bua_suffix.clear();
  call.callee.address = *parse_ip_address(is_selected ? kExcludedPeer : kCarrier);
  Call next = make_call(2);
  next.access = call.access;
  next.core = call.core;
  fabric.send_call(10, 20, call, 10);
  fabric.start_call(20.5, next);
  fabric.send_rtp(20, 21, {get_caller_route(call)[0]}, 10, call.id, 10.32);
  fabric.send_rtp(21, 23, {get_caller_route(call)[0], get_caller_route(next)[1]}, 10, call.id, 10.32);
  fabric.send_rtp(24, 30, get_caller_route(next), 20, next.id);
  fabric.end_call(30, next);
  const PayloadTimes times = list_times(kGateway);
  EXPECT_THAT(is_selected ? times.erased : times.stored, Contains(Lt(23)));
  EXPECT_THAT(is_selected ? times.stored : times.erased, Each(Gt(23)));
}

INSTANTIATE_TEST_SUITE_P(IsSelected, StaleSenderRuleTest, ::testing::Bool());

// The gateway is a B2BUA whose legs have no common identifier, and the callee sends nothing.
class UnlinkedLegTest : public RecordingRuleTest {
 protected:
  void send_legs(bool copies_audio, int outgoing_number = 777) {
    const Hop incoming = {make_endpoint(kExcludedPeer, 7000), make_endpoint(kGateway, 30000)};
    const Hop outgoing = {make_endpoint(kGateway, 40000), make_endpoint(kCarrier, 7000)};
    for (const auto& [time, id, media, number] : {std::tuple(10.0, "incoming", incoming, 100),
                                                  std::tuple(10.02, "outgoing", outgoing, outgoing_number)}) {
      const Hop hop = {{media.source.address, 5060}, {media.destination.address, 5060}};
      fabric.send_udp(time, {hop}, as_bytes(make_sip_message(id, SipStep::kInvite, media.source, 1, number)),
                      id);
      fabric.send_udp(time + 0.1, {{hop.destination, hop.source}},
                      as_bytes(make_sip_message(id, SipStep::kAnswer, media.destination, 1, number)), id);
    }
    fabric.send_rtp(10.3, 25, copies_audio ? Route{incoming, outgoing} : Route{incoming}, 10, "incoming");
    if (!copies_audio) fabric.send_rtp(10.31, 25, {outgoing}, 20, "outgoing", -500);
  }
};

TEST_F(UnlinkedLegTest, CopyOfExcludedAudioIsExcluded) {
  send_legs(/*copies_audio=*/true);
  const PayloadTimes times = list_times(kGateway);
  EXPECT_THAT(times.stored, IsEmpty());
  EXPECT_EQ(times.erased.size(), 2u * 735);
}

TEST_F(UnlinkedLegTest, OtherAudioStays) {
  send_legs(/*copies_audio=*/false);
  EXPECT_EQ(list_times(kGateway).stored.size(), 735u);
}

TEST_F(UnlinkedLegTest, PossibleParentWithOnlyARetentionRuleGivesNoDoubt) {
  rules = {};
  pb::Rule rule;
  rule.set_id(1);
  rule.set_peer("198.19.7.8");
  rule.set_recording(pb::Rule::HEADERS);
  rules.add_rule(rule);
  rule.set_id(2);
  rule.set_peer(std::string(kExcludedPeer));
  rule.set_recording(pb::Rule::ALL);
  rule.set_payload_retention(kDay);
  rules.add_rule(rule);
  set_rules(fabric, rules);
  send_legs(/*copies_audio=*/false, /*outgoing_number=*/100);
  EXPECT_THAT(list_times(kGateway).erased, IsEmpty());
}

class RetentionRuleTest : public RecordingRuleTest, public ::testing::WithParamInterface<Duration> {};

// A reader uses the copy of a track that lasts longest.
TEST_P(RetentionRuleTest, AppliesAfterAnOutageDuringTheSetup) {
  constexpr Duration kDefaultRetention = 2 * kDay;
  rules = {};
  for (const Duration retention : {kDay, 3 * kDay}) {
    pb::Rule rule;
    rule.set_id(retention);
    rule.set_peer(std::string(retention == GetParam() ? kExcludedPeer : "198.19.7.8"));
    rule.set_payload_retention(retention);
    rules.add_rule(rule);
  }
  set_rules(fabric, rules);
  fabric.get_node(kGateway).partition = {get_time(5), get_time(25)};
  send_forwarded_call(kExcludedPeer);
  expect_payloads(true);
  std::map<std::pair<int64_t, uint32_t>, Duration> retentions;  // By slice and track key.
  for (const EmittedFragment& fragment : list_stored_fragments(fabric, kRelay, rules, kDefaultRetention)) {
    const Duration retention = fragment.origin.policy.payload_retention;
    for (const uint32_t key : fragment.record.fragment().track_keys()) {
      Duration& longest = retentions[{fragment.record.fragment().slice(), key}];
      longest = std::max(longest, retention == 0 ? kDefaultRetention : retention);
    }
  }
  EXPECT_THAT(retentions, Each(::testing::Pair(::testing::_, GetParam())));
}

INSTANTIATE_TEST_SUITE_P(ShorterDefaultAndLonger, RetentionRuleTest,
                         ::testing::Values(kDay, 2 * kDay, 3 * kDay));

TEST_F(RecordingRuleTest, AttemptThatANodeDoesNotAnswerKeepsThePayloads) {
  fabric.get_node(kGateway).outage = {get_time(5), kMaxTimestamp};
  fabric.send_sip(8, call, SipStep::kInvite);
  call.callee.address = *parse_ip_address(kCarrier);
  fabric.send_call(10, 30, call, 10);
  expect_payloads(true);
}

// An outside border controller with its own media addresses is between the proxy and the gateway.
class IndirectHopTest : public RecordingRuleTest {
 protected:
  void send_indirect_call(std::string_view peer) {
    call.b2bua_suffix.clear();
    call.callee.address = *parse_ip_address(kCarrier);
    fabric.send_call(10, 30, call, 10);
    const auto send_message = [&](double time, std::string_view source, std::string_view destination,
                                  SipStep step, const std::string& header) {
      std::string message = make_sip_message(call.id, step, make_endpoint(source, 50000));
      message.insert(message.find("From:"), header);
      fabric.send_udp(time, {{make_endpoint(source, 5060), make_endpoint(destination, 5060)}},
                      as_bytes(message), call.id);
    };
    send_message(10.01, kCarrier, kGateway, SipStep::kInvite,
                 fmt::format("Via: SIP/2.0/UDP {};branch=z9hG4bK2\r\n", kProxy));
    send_message(10.02, kGateway, peer, SipStep::kInvite, "");
    send_message(10.29, kCarrier, kProxy, SipStep::kAnswer,
                 fmt::format("Record-Route: <sip:{};lr>\r\n", kGateway));
  }
};

TEST_F(IndirectHopTest, ItsRuleAppliesOnTheRelay) {
  send_indirect_call(kExcludedPeer);
  expect_payloads(false);
}

TEST_F(IndirectHopTest, CallThatNoHopSelectsHasItsPayloads) {
  send_indirect_call("198.19.7.8");
  expect_payloads(true);
}

TEST_F(IndirectHopTest, ItsSnifferIsDown) {
  fabric.get_node(kGateway).outage = {get_time(5), get_time(20)};
  send_indirect_call(kExcludedPeer);
  expect_payloads(false);
}

TEST_F(RecordingRuleTest, ProxyIsCutOffBeforeItRetriesAnExcludedPeer) {
  CallScript script(fabric, {.callee = kExcludedPeer, .has_relay_control = true});
  // An earlier attempt to another peer confirms the call.
  Call attempt = make_call(1);
  attempt.callee.address = *parse_ip_address(kCarrier);
  attempt.id = "reused";
  for (const Hop& hop : {Hop{{attempt.caller.address, 5060}, make_endpoint(kProxy, 5060)},
                         Hop{make_endpoint(kProxy, 5060), make_endpoint(kCarrier, 5060)}}) {
    std::string invite =
        make_sip_message(attempt.id, SipStep::kInvite,
                         hop.source.address == attempt.caller.address ? attempt.caller : attempt.core);
    invite.replace(invite.find("from-reused"), 11, "caller");
    fabric.send_udp(8, {hop}, as_bytes(invite), "call");
  }
  fabric.get_node(kProxy).partition = {get_time(9), get_time(60)};
  script.start_call("call");
  script.complete_invite(script.send_invite(), 200);
  expect_payloads(false);
}

TEST_F(RecordingRuleTest, CallsWithOneCallIdKeepTheirPayloads) {
  CallScript script(fabric, {.callee = kGateway, .has_relay_control = true});
  for (int index = 0; index < 80; ++index) {
    script.start_call(fmt::format("call{}", index));
    script.complete_invite(script.send_invite(), 200);
    script.send_transaction("BYE");
  }
  fabric.run_until(400);
  expect_payloads(true);
}

TEST_F(RecordingRuleTest, NodeThatCannotReadItsSipKeepsThePayloads) {
  Call outside_call = call;
  outside_call.callee.address = *parse_ip_address(kCarrier);
  fabric.send_call(10, 30, outside_call, 10);
  std::string response = make_sip_message(call.id + call.b2bua_suffix, SipStep::kAnswer, outside_call.callee);
  response.replace(response.find("UDP"), 3, "TLS");
  // Only the proxy has the plain text of the gateway's response.
  const Endpoint proxy = make_endpoint(kProxy, 5060);
  fabric.send_frame(10.2, outside_call.callee.address, proxy.address,
                    make_udp_frame(make_endpoint(kGateway, 5060), proxy, as_bytes(response), 1), call.id);
  expect_payloads(true);
}

}  // namespace
}  // namespace callcap::testing
