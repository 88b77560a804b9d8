#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "rules/rule_set.h"
#include "unit/correlate/call_script.h"

namespace callcap::testing {
namespace {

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
    for (const std::string_view address : {kProxy, kOtherProxy, kRelay, kOtherRelay, kGateway})
      fabric.get_node(address).engine->set_selector_filter(rules.make_filter());
  }

  // Counts the attributed fragments of `address` with media, by whether the rules let it store their
  // payloads.
  std::map<bool, int> count_media_fragments(std::string_view address) {
    std::map<bool, int> counts;
    for (EmittedFragment& fragment : fabric.get_node(address).fragments) {
      if (fragment.record.has_withheld() || std::ranges::all_of(parse_tracks(fragment), &Track::is_signaling))
        continue;
      const Timestamp start = get_slice_start(fragment.get_fact().slice());
      const TimeRange range = {start, start + fragment.get_fact().last_packet_offset()};
      ++counts[!fragment.origin.recording ||
               rules.decide_recording(*fragment.origin.recording, range).recording == pb::Rule::ALL];
    }
    return counts;
  }

  void expect_payloads(bool are_stored) {
    fabric.run_until(120);
    std::map<bool, int> counts = count_media_fragments(kRelay);
    EXPECT_GT(counts[are_stored], 0);
    EXPECT_EQ(counts[!are_stored], 0);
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

// The relay's capture equals that of OutageAfterTheAnswerKeepsThePayloads.
TEST_F(RecordingRuleTest, KnownIssueTransferByANodeThatIsCutOffSelectsNothingOnTheRelay) {
  fabric.get_node(kGateway).partition = {get_time(11), get_time(60)};
  send_forwarded_call(kExcludedPeer, 14);
  fabric.run_until(120);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_media_fragments(kRelay)[true], 0), "count_media_fragments");
}

TEST_F(RecordingRuleTest, PayloadsAreStoredOnceTheLaterHopHasReported) {
  fabric.get_node(kGateway).partition = {get_time(5), get_time(19)};
  send_forwarded_call(kCarrier);
  fabric.run_until(120);
  EXPECT_EQ(count_media_fragments(kRelay), (std::map<bool, int>{{false, 1}, {true, 4}}));
}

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
