#include <fmt/core.h>

#include "proto/signaling.pb.h"
#include "records/conversions.h"
#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using LinkingTest = TrackerFixture;

TEST_F(LinkingTest, EachRuleLinksChildToItsOwnParent) {
  struct Case {
    std::string evidence;
    TestDialog parent;
    TestDialog child;
    std::string sdp;
  };
  const auto make_header_case = [](const std::string& evidence, const std::string& id,
                                   const std::string& parent_header, const std::string& child_header) {
    return Case{evidence,
                {.flow = kCallerHop, .call_id = id, .headers = parent_header},
                {.flow = kGatewayHop, .call_id = "x" + id, .headers = child_header}};
  };
  const std::vector<Case> cases = {
      make_header_case("parent_header", "1", "", "X-CID: 1\r\n"),
      make_header_case("parent_header", "2", "", "x-operator-parent: 2\r\n"),
      make_header_case("icid", "3", "P-Charging-Vector: icid-value=\"abcdef\"\r\n",
                       "P-Charging-Vector: icid-value=abcdef;orig-ioi=x\r\n"),
      make_header_case("session_id", "4", "Session-ID: abcdef;remote=000000\r\n", "Session-ID: abcdef\r\n"),
      make_header_case("cisco_guid", "5", "Cisco-Guid: 1-2-3-4\r\n", "cisco-GUID: 1-2-3-4\r\n"),
      {"call_id", {kCallerHop, "6"}, {kGatewayHop, "6", "new-tag"}},
      {"call_id_suffix", {kCallerHop, "7"}, {kGatewayHop, "7-b2b_12"}},
      {"call_id_suffix", {kCallerHop, "8"}, {kGatewayHop, "8.out"}},
      {"call_id_suffix", {kCallerHop, "abc"}, {kGatewayHop, "900150983cd24fb0d6963f7d28e17f72-b2b_1"}},
      {"from_tag", {kCallerHop, "9"}, {kGatewayHop, "masked", "9-caller"}},
      {"media_address", {kCallerHop, "10"}, {kGatewayHop, "x10"}, format_sdp("198.18.1.9:30000")},
  };
  for (const Case& entry : cases) send_invite(entry.parent, entry.sdp);
  for (const Case& entry : cases) send_invite(entry.child, entry.sdp);
  for (const Case& entry : cases) {
    for (const char* node : {"proxy", "tap"}) {
      EXPECT_THAT(get_links(node, entry.child),
                  ElementsAre(fmt::format("PARENT {} {}", entry.parent.call_id, entry.evidence)));
      EXPECT_THAT(get_links(node, entry.parent), IsEmpty());
    }
  }
}

TEST_F(LinkingTest, SingleCaptureLinksAcrossBorderControllerWithTwoAddresses) {
  send_invite(incoming);
  const Flow far_side = make_flow("198.19.0.1:5060", "198.19.0.2:5060");
  for (const TestDialog& child :
       {TestDialog{far_side, "a", "new-tag"}, TestDialog{far_side, "b", "SD01-a-caller"}}) {
    send_invite(child);
    EXPECT_THAT(get_links("tap", child), ElementsAre(testing::StartsWith("PARENT a ")));
  }
}

TEST_F(LinkingTest, MaskedLegThatIsJoinedAtByeLinksByBothTags) {
  const TestDialog masked{kGatewayHop, "masked", incoming.from_tag};
  send_request(incoming, "BYE");
  send_request(masked, "BYE");
  EXPECT_THAT(get_links("proxy", masked), ElementsAre("PARENT a from_tag"));
}

TEST_F(LinkingTest, EveryNodeLearnsRoot) {
  outgoing = {kGatewayHop, "a_leg2"};
  offer_call();
  answer_call();
  for (const char* name : {"gateway", "relay"}) {
    ASSERT_FALSE(nodes[name].bindings.empty());
    for (const auto& [id, binding] : nodes[name].bindings)
      EXPECT_EQ(binding.identity.root, incoming.get_leg());
  }
}

TEST_F(LinkingTest, OutsidePeerCannotJoinAnotherCall) {
  incoming.headers = "Session-ID: abcdef\r\n";
  send_invite(incoming, format_sdp("198.19.0.1:4000"));
  const TestDialog other{.flow = kOtherCallerHop,
                         .call_id = "a-b2b_1",
                         .from_tag = incoming.from_tag,
                         .headers = "X-CID: a\r\n" + incoming.headers};
  send_invite(other, format_sdp("198.19.0.1:4000"));
  const TestDialog child{.flow = kGatewayHop, .call_id = "child", .headers = other.headers};
  send_invite(child);
  for (const char* node : {"proxy", "tap"}) {
    // `child` may name `incoming`, or have copied the header of `other`.
    EXPECT_THAT(get_links(node, other), ElementsAre("RELATED child parent_header gap"));
    EXPECT_THAT(get_links(node, child),
                ElementsAre("RELATED a-b2b_1 parent_header gap", "RELATED a parent_header gap"));
  }
}

TEST_F(LinkingTest, SingleCaptureDoesNotJoinPeersThatSendOneConstantToTwoHosts) {
  incoming.headers = "P-Charging-Vector: icid-value=constant\r\nX-CID: constant\r\n";
  send_invite(incoming);
  const TestDialog other{.flow = make_flow("198.19.0.1:5060", "198.19.0.2:5060"),
                         .call_id = "b",
                         .headers = incoming.headers + "To: <sip:442012345678@host>\r\n"};
  send_invite(other);
  EXPECT_THAT(get_links("tap", other), IsEmpty());
}

TEST_F(LinkingTest, MediaAddressOfLegWhoseEndMayBeLostLinksNothing) {
  send_invite(incoming, format_sdp("198.18.1.9:30002"));
  send_response(incoming, 100);
  nodes["proxy"].tracker->add_signaling_loss({now, now + kSecond});
  advance_time(kMinute);
  const TestDialog other{kGatewayHop, "b"};
  send_invite(other, format_sdp("198.18.1.9:30002"));
  EXPECT_THAT(get_links("proxy", other), ElementsAre("RELATED a numbers_and_time gap"));
}

TEST_F(LinkingTest, NumbersChooseBetweenPendingCallsWithOneCallId) {
  incoming.headers = "To: <sip:442012345678@host>\r\n";
  send_invite(incoming);
  const TestDialog other{.flow = kCallerHop, .from_tag = "other-caller"};
  send_invite(other);
  send_invite({.flow = kGatewayHop, .call_id = "a-b2b_1", .headers = incoming.headers});
  const pb::LinkRecord link = get_records("proxy", pb::Record::kLink).at(0).link();
  EXPECT_EQ(link.relation(), pb::LinkRecord::PARENT);
  EXPECT_EQ(link.other().tag_hash(), incoming.get_leg().tag_hash);
  EXPECT_THAT(get_gap_reasons("proxy", other), IsEmpty());
}

TEST_F(LinkingTest, LegOfEitherOfTwoEqualCallsGivesEachAGap) {
  const TestDialog redial{.flow = kCallerHop, .from_tag = "other-caller"};
  outgoing = {kGatewayHop, "a-b2b_1"};
  for (const TestDialog& dialog : {incoming, redial, outgoing}) send_invite(dialog);
  for (const TestDialog& dialog : {incoming, redial})
    EXPECT_THAT(get_links("proxy", dialog), ElementsAre("RELATED a-b2b_1 call_id_suffix gap"));
  EXPECT_THAT(get_links("proxy", outgoing),
              ElementsAre("RELATED a call_id_suffix gap", "RELATED a call_id_suffix gap"));
  for (const TestDialog& dialog : {incoming, redial, outgoing})
    EXPECT_THAT(get_gap_reasons("proxy", dialog), ElementsAre("unlinked_leg"));
}

TEST_F(LinkingTest, CallWhoseRejectionMayBeLostIsAParentOnlyWithEqualNumbersAndALaterMessage) {
  send_invite(incoming);
  nodes["proxy"].tracker->add_signaling_loss({now, now + kSecond});
  advance_time(2 * kSecond);
  const TestDialog other{
      .flow = kGatewayHop, .call_id = "a-b2b_1", .headers = "To: <sip:442012345678@host>\r\n"};
  send_invite(other);
  EXPECT_THAT(get_links("proxy", other), ElementsAre("RELATED a call_id_suffix gap"));
  outgoing = {kGatewayHop, "a-b2b_2"};
  send_invite(outgoing);
  EXPECT_THAT(get_links("proxy", outgoing), ElementsAre("RELATED a call_id_suffix gap"));
  for (const TestDialog& dialog : {incoming, outgoing})
    EXPECT_THAT(get_gap_reasons("proxy", dialog), ElementsAre("unlinked_leg"));
  send_response(incoming, 180);
  send_response(outgoing, 200);
  EXPECT_THAT(get_links("proxy", outgoing),
              ElementsAre("RELATED a call_id_suffix gap", "PARENT a call_id_suffix"));
}

TEST_F(LinkingTest, ProxyPublishesAReplacementThatTheNextHopReportedFirst) {
  offer_call();
  answer_call();
  const TestDialog transfer{
      .flow = kCallerHop, .call_id = "b", .headers = "Replaces: a;from-tag=a-caller;to-tag=callee\r\n"};
  pb::SignalingItem item;
  *item.mutable_leg() = to_proto(transfer.get_leg());
  item.set_time(now);
  *item.mutable_ancestry()->mutable_root() = to_proto(incoming.get_leg());
  item.mutable_ancestry()->set_depth(1);
  nodes["proxy"].tracker->add_peer_item("gateway", item.SerializeAsString());
  send_invite(transfer);
  EXPECT_THAT(get_links("proxy", transfer), ElementsAre("PARENT a replaces"));
}

TEST_F(LinkingTest, ConstantHeaderYieldsToNextRule) {
  incoming.headers = "P-Charging-Vector: icid-value=constant\r\n";
  send_invite(incoming);
  send_invite({.flow = kCallerHop, .call_id = "b", .headers = incoming.headers});
  const TestDialog child{
      .flow = kGatewayHop, .call_id = "c", .from_tag = incoming.from_tag, .headers = incoming.headers};
  send_invite(child);
  EXPECT_THAT(get_links("proxy", child), ElementsAre("PARENT a from_tag"));
}

TEST_F(LinkingTest, CallWithTheNumbersOfALegThatAConstantLeavesUnlinkedHasAGap) {
  const std::string constant = "X-CID: trunk-0042\r\n";
  send_invite({.flow = kOtherCallerHop,
               .call_id = "b",
               .headers = constant + "From: <sip:1@host>;tag=b-caller\r\nTo: <sip:2@host>\r\n"});
  send_invite(incoming);
  send_invite({.flow = kGatewayHop, .call_id = "c", .headers = constant});
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("unlinked_leg"));
}

TEST_F(LinkingTest, SharedValueProvesNothingAfterCaptureLoss) {
  incoming.headers = "P-Charging-Vector: icid-value=constant\r\n";
  send_invite(incoming);
  nodes["proxy"].tracker->add_signaling_loss({now, now + kMillisecond});
  const TestDialog child{.flow = kGatewayHop, .call_id = "c", .headers = incoming.headers};
  send_invite(child);
  EXPECT_THAT(get_links("proxy", child), ElementsAre("RELATED a numbers_and_time gap"));
}

TEST_F(LinkingTest, SharedValueLinksAFailoverAfterCaptureLoss) {
  incoming.headers = "P-Charging-Vector: icid-value=5f0c2a9be41d7733\r\n";
  const std::string sdp = format_sdp("198.18.1.9:30002").insert(5, "o=- 7 7 IN IP4 198.18.1.9\r\n");
  send_invite(incoming);
  outgoing = {.flow = kGatewayHop, .call_id = "b", .headers = incoming.headers};
  send_invite(outgoing, sdp);
  nodes["proxy"].tracker->add_signaling_loss({now, now + kMillisecond});
  advance_time(2 * kSecond);
  send_response(outgoing, 503);
  const TestDialog other{.flow = kGatewayHop, .call_id = "c", .headers = incoming.headers};
  send_invite(other);
  outgoing.call_id = "d";
  send_invite(outgoing, sdp);
  EXPECT_THAT(get_links("proxy", other), ElementsAre("RELATED a numbers_and_time gap"));
  EXPECT_THAT(get_links("proxy", outgoing), ElementsAre("PARENT a icid"));
}

TEST_F(LinkingTest, NilSessionIdAndEqualNumbersOnlyRelateCalls) {
  incoming.headers = fmt::format("Session-ID: {:032}\r\n", 0);
  outgoing = {.flow = kGatewayHop, .call_id = "b", .headers = incoming.headers};
  offer_call();
  EXPECT_THAT(get_links("proxy", outgoing), ElementsAre("RELATED a numbers_and_time gap"));
}

TEST_F(LinkingTest, DirectMediaLinksLegsOfB2bua) {
  outgoing = {kGatewayHop, "b"};
  offer_call();
  answer_call();
  ++outgoing.sequence_number;
  send_request(outgoing, "INVITE", format_sdp("198.18.0.1:4000"));
  send_response(outgoing, 200, format_sdp("198.18.1.2:6000"));
  send_request(incoming.get_reverse(), "INVITE", format_sdp("198.18.1.2:6000"));
  send_response(incoming.get_reverse(), 200, format_sdp("198.18.0.1:4000"));
  EXPECT_THAT(get_links("proxy", outgoing), testing::Contains("PARENT a media_address"));
}

TEST_F(LinkingTest, ReplacesLinksOnlyToLiveDialogWithBothTags) {
  offer_call();
  answer_call();
  const auto get_new_links = [&](const std::string& call_id, const std::string& header) {
    const TestDialog dialog{.flow = kOtherCallerHop, .call_id = call_id, .headers = header + "\r\n"};
    send_invite(dialog);
    return get_links("proxy", dialog);
  };
  EXPECT_THAT(get_new_links("b", "Replaces: a;from-tag=callee;to-tag=a-caller"),
              ElementsAre("PARENT a replaces"));
  EXPECT_THAT(get_new_links("c", "Replaces: a;from-tag=guess;to-tag=a-caller"), IsEmpty());
  EXPECT_THAT(get_new_links("d", "Join: a;to-tag=callee;from-tag=a-caller"),
              ElementsAre("RELATED a conference"));
  send_request(incoming, "BYE");
  EXPECT_THAT(get_new_links("e", "Replaces: a;from-tag=callee;to-tag=a-caller"), IsEmpty());
}

TEST_F(LinkingTest, ReplacementOfAnUnknownDialogHasAGapOnlyAfterALoss) {
  const auto count_new_gaps = [&](const std::string& call_id) {
    send_invite({.flow = kCallerHop, .call_id = call_id, .headers = "Replaces: a;from-tag=x;to-tag=y\r\n"});
    return get_records("proxy", pb::Record::kGap).size();
  };
  EXPECT_EQ(count_new_gaps("b"), 0u);
  nodes["proxy"].tracker->add_signaling_loss({now - kSecond, now});
  EXPECT_EQ(count_new_gaps("c"), 1u);
}

TEST_F(LinkingTest, TransferRelatesSeparatelyOriginatedCalls) {
  offer_call();
  answer_call();
  const TestDialog consultation{kOtherCallerHop, "b@host"};
  send_invite(consultation);
  send_response(consultation, 200);
  TestDialog refer = incoming.get_reverse();
  refer.headers =
      "Refer-To: <sip:15550199@host?Replaces=b%40host%3Bto-tag%3Dcallee%3Bfrom-tag%3Db%40host-caller>\r\n";
  send_request(refer, "REFER");
  send_invite({kCallerHop, "c"});
  EXPECT_THAT(get_links("proxy", incoming), ElementsAre("RELATED b@host transfer", "RELATED c transfer"));
}

TEST_F(LinkingTest, LoadTestWithConstantSdpTagsAndHeadersLinksNothing) {
  for (const Flow& flow : {make_flow("198.18.1.1:5062", "198.18.1.1:5060"), kCallerHop, kCarrierHop}) {
    std::vector<TestDialog> dialogs;
    for (int index = 0; index < 3; ++index) {
      dialogs.push_back({.flow = flow,
                         .call_id = std::to_string(now),
                         .from_tag = "constant",
                         .headers = "Session-ID: abcdef\r\n"});
      send_invite(dialogs.back(), format_sdp("198.18.1.1:6000"));
    }
    for (const TestDialog& dialog : dialogs) send_response(dialog, 200, format_sdp("198.18.1.1:6002"));
    for (const TestDialog& dialog : dialogs) send_request(dialog, "BYE");
    for (const char* node : {"proxy", "tap"}) {
      EXPECT_THAT(get_records(node, pb::Record::kLink), IsEmpty()) << node;
      EXPECT_THAT(get_records(node, pb::Record::kGap), IsEmpty()) << node;
    }
  }
}

TEST_F(LinkingTest, MediaAddressAloneLinksNothing) {
  send_invite(incoming, format_sdp("198.18.1.9:30000", "o=- 1 1 IN IP4 198.18.1.9\r\n"));
  const TestDialog other{.flow = kGatewayHop,
                         .call_id = "b",
                         .headers = "From: <sip:1@host>;tag=b-caller\r\nTo: <sip:2@host>\r\n"};
  send_invite(other, format_sdp("198.18.1.9:30000", "o=- 2 1 IN IP4 198.18.1.9\r\n"));
  EXPECT_THAT(get_links("proxy", other), IsEmpty());
}

TEST_F(LinkingTest, DialerThatReusesThePortOfAPendingInviteStartsAnotherCall) {
  const TestDialog returned{kGatewayHop};
  send_invite(returned, format_sdp("198.18.1.2:6000"));
  advance_time(5 * kSecond);
  const TestDialog next{.flow = kGatewayHop.get_reverse(), .call_id = "b", .headers = "To: <sip:2@host>\r\n"};
  send_invite(next, format_sdp("198.18.1.2:6000"));
  EXPECT_THAT(get_links("gateway", next), IsEmpty());
}

TEST_F(LinkingTest, ForwardedSdpOfEitherOfTwoCallsGivesEachAGap) {
  const TestDialog other{kCallerHop, "b"};
  outgoing = {kGatewayHop, "c"};
  for (const TestDialog& dialog : {incoming, other, outgoing})
    send_invite(dialog, format_sdp("198.18.0.1:6000"));
  for (const TestDialog& dialog : {incoming, other, outgoing})
    EXPECT_THAT(get_gap_reasons("proxy", dialog), ElementsAre("unlinked_leg"));
}

TEST_F(LinkingTest, ForwardedRejectionLinksAMaskedLegWithAShortFromTag) {
  incoming.from_tag = "1";
  outgoing = {kGatewayHop, "masked", "1"};
  offer_call();
  for (const TestDialog& dialog : {outgoing, incoming}) send_response(dialog, 486);
  EXPECT_THAT(get_links("proxy", outgoing), testing::Contains("PARENT a from_tag"));
}

TEST_F(LinkingTest, ByeOfTheCalleeWithAnEncodedCallIdJoinsItsCall) {
  offer_call();
  answer_call();
  const TestDialog encoded = TestDialog{kGatewayHop, "encoded", incoming.from_tag}.get_reverse();
  for (const TestDialog& dialog : {encoded, incoming.get_reverse()}) send_request(dialog, "BYE");
  EXPECT_THAT(get_links("proxy", encoded), ElementsAre("PARENT a from_tag"));
}

TEST_F(LinkingTest, ParentHeaderMayNameALegThatTheSenderOriginated) {
  send_invite(outgoing);
  const TestDialog second{.flow = kCarrierHop, .call_id = "b", .headers = "X-CID: a\r\n"};
  send_invite(second);
  EXPECT_THAT(get_links("proxy", second), ElementsAre("PARENT a parent_header"));
}

TEST_F(LinkingTest, LegIsLinkedOnceItsCandidatesProveToBeOneCall) {
  delays_peer_items = true;
  send_invite(incoming);
  const TestDialog last{kCarrierHop, "d"};
  for (TestDialog dialog : {{kGatewayHop, "b"}, {kGatewayHop.get_reverse(), "c"}, last}) {
    dialog.headers = "X-CID: a\r\n";
    send_invite(dialog);
  }
  EXPECT_THAT(get_links("proxy", last),
              ElementsAre("RELATED c parent_header gap", "RELATED a parent_header gap"));
  delays_peer_items = false;
  send_response(last, 180);
  EXPECT_THAT(get_links("proxy", last), ElementsAre("RELATED c parent_header gap",
                                                    "RELATED a parent_header gap", "PARENT c parent_header"));
}

// Flow I of RFC 3725.
TEST_F(LinkingTest, ControllerThatForwardsTheOfferOfACalleeLinksBothLegs) {
  const TestDialog second{kCarrierHop, "b"};
  send_invite(outgoing);
  send_response(outgoing, 200, format_sdp("198.18.1.2:6000"));
  send_invite(second, format_sdp("198.18.1.2:6000"));
  EXPECT_THAT(get_links("proxy", second), ElementsAre("PARENT a media_address"));
}

// Flow III of RFC 3725.
TEST_F(LinkingTest, ControllerThatExchangesBothAddressesLinksBothLegs) {
  const TestDialog second{kCarrierHop, "b"};
  send_invite(outgoing);
  send_response(outgoing, 200, format_sdp("198.18.1.2:6000"));
  send_request(outgoing, "ACK", format_sdp("0.0.0.0:9"));
  send_invite(second);
  send_response(second, 200, format_sdp("198.18.0.3:8000"));
  ++outgoing.sequence_number;
  send_request(outgoing, "INVITE", format_sdp("198.18.0.3:8000"));
  send_response(outgoing, 200, format_sdp("198.18.1.2:6000"));
  send_request(second, "ACK", format_sdp("198.18.1.2:6000"));
  EXPECT_THAT(get_links("proxy", second), ElementsAre("PARENT a media_address"));
}

using MissedSetupTest = TrackerFixture;

TEST_F(MissedSetupTest, ForwardedByeLinksLegsBySuffix) {
  outgoing = {kGatewayHop, "a-b2b_1"};
  send_request(incoming, "BYE");
  send_request(outgoing, "BYE");
  EXPECT_THAT(get_links("proxy", outgoing), ElementsAre("PARENT a call_id_suffix"));
}

TEST_F(MissedSetupTest, ByeOfTheCalleeLinksLegsByHeader) {
  TestDialog received = TestDialog{kGatewayHop, "b"}.get_reverse();
  TestDialog sent = incoming.get_reverse();
  received.headers = sent.headers = "Session-ID: ab30317f1a784dc48ff824d0d3715d86\r\n";
  send_request(received, "BYE");
  send_request(sent, "BYE");
  EXPECT_THAT(get_links("proxy", sent), ElementsAre("PARENT b session_id"));
}

TEST_F(MissedSetupTest, ConstantHeaderLinksNeitherConcurrentNorLaterCalls) {
  const auto send_bye = [&](TestDialog dialog) {
    dialog.headers = "P-Charging-Vector: icid-value=constant\r\n";
    send_request(dialog, "BYE");
  };
  send_bye(incoming);
  send_bye({kOtherCallerHop, "b"});
  send_bye({kGatewayHop, "c"});
  advance_time(kSecond);
  send_bye({kCallerHop, "d"});
  advance_time(kSecond);
  send_bye({kGatewayHop, "e"});
  for (const pb::Record& record : get_records("proxy", pb::Record::kLink))
    EXPECT_EQ(record.link().other().call_id_hash(), record.leg().call_id_hash());
}

TEST_F(MissedSetupTest, RequestOfTheCalleeNamesTheLegOfTheCaller) {
  send_request(incoming.get_reverse(), "BYE");
  const std::vector<pb::Record> links = get_records("proxy", pb::Record::kLink);
  ASSERT_EQ(links.size(), 2u);
  EXPECT_EQ(links[0].link().evidence(), "reversed_tags");
  EXPECT_EQ(links[0].link().other().tag_hash(), incoming.get_leg().tag_hash);
  EXPECT_EQ(links[1].leg().tag_hash(), incoming.get_leg().tag_hash);
}

}  // namespace
}  // namespace callcap::test_packets
