#include "manifest/manifest.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/address.h"
#include "manifest/lost_state.h"
#include "manifest/manifest_id.h"
#include "manifest/manifest_json.h"
#include "manifest/media_expiry.h"
#include "manifest/possible_gaps.h"
#include "manifest/timeouts.h"
#include "records/unanswered_queries.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr Timestamp get_time(int64_t seconds) { return (1'800'000'000 + seconds) * kSecond; }

// Each gap as "<node> <reason> <start second> <end second>".
std::vector<std::string> describe_gap_list(const auto& gaps) {
  std::vector<std::string> descriptions;
  for (const pb::ManifestGap& gap : gaps) {
    descriptions.push_back(fmt::format("{} {} {} {}", gap.node(), gap.reason(),
                                       (gap.range().start() - get_time(0)) / kSecond,
                                       (gap.range().end() - get_time(0)) / kSecond));
  }
  return descriptions;
}

std::vector<std::string> describe_gaps(const pb::Manifest& manifest) {
  return describe_gap_list(manifest.gaps());
}

class ManifestTest : public testing::Test {
 protected:
  ManifestTest() {
    for (const char* node : {"proxy", "relay", "gateway", "other"}) set_coverage(node, {{-1000, 20000}});
  }

  void set_coverage(const std::string& node, std::initializer_list<std::pair<int, int>> ranges) {
    coverage[node].entries.clear();
    for (const auto& [start, end] : ranges) {
      coverage[node].entries.push_back(make_test_coverage(node, {get_time(start), get_time(end)}));
    }
  }

  // The node loses its state.
  void restart_node(const std::string& node, int second) {
    set_coverage(node, {{-1000, second}, {second + 1, 500}});
    coverage[node].entries.back().set_state_start(get_time(second + 1));
  }

  // The call is answered at second 2.
  void add_answered_call(int last_media_second) {
    records.insert(records.end(), {leg.make_state("proxy"), leg.make_state("proxy", get_time(2)),
                                   leg.make_state("gateway", get_time(2)),
                                   leg.make_expectation("proxy", "relay", 7), leg.make_receipt("relay", 7)});
    for (int second = 5; second <= last_media_second; second += 5)
      records.push_back(leg.make_fragment("relay", get_time(second)));
  }

  void add_bye(int second, std::initializer_list<const char*> nodes = {"proxy", "gateway"}) {
    for (const char* node : nodes) records.push_back(leg.make_state(node, get_time(2), get_time(second)));
  }

  // One RTP stream from second 2 to second 30, as `node` captured it.
  pb::StreamRecord& add_rtp_stream(const std::string& node, int packet_count, int lost_packet_count) {
    pb::StreamRecord& stream =
        *records.emplace_back(make_record(leg.get_id(), node, leg.start)).mutable_stream();
    stream.set_protocol("rtp");
    stream.set_packet_count(packet_count);
    stream.set_lost_packet_count(lost_packet_count);
    *stream.mutable_range() = to_proto(TimeRange{get_time(2), get_time(30)});
    return stream;
  }

  pb::GapRecord& add_relay_gap(int start_second, int end_second) {
    pb::GapRecord& gap = *records.emplace_back(make_record(leg.get_id(), "relay", leg.start)).mutable_gap();
    *gap.mutable_range() = to_proto(TimeRange{get_time(start_second), get_time(end_second)});
    return gap;
  }

  // On the node "other", for an address of the relay.
  pb::Loss& add_unattributed_media(int start_second, int end_second, uint16_t binding_key) {
    pb::Loss& loss = coverage["relay"].unattributed_media.emplace_back(UnattributedMedia{"other"}).loss;
    *loss.mutable_range() = to_proto(TimeRange{get_time(start_second), get_time(end_second)});
    loss.set_address_owner("relay");
    loss.set_binding_key(binding_key);
    if (binding_key != 0) loss.set_endpoint(encode_endpoint({.port = binding_key}));
    return loss;
  }

  std::vector<Call> get_calls() const {
    std::vector<const pb::Record*> pointers;
    for (const pb::Record& record : records) pointers.push_back(&record);
    return assemble_calls(pointers);
  }

  void set_traffic(const std::string& node, pb::Coverage::Traffic traffic) {
    coverage[node].entries.front().set_traffic(traffic);
  }

  std::vector<std::string> describe_possible_gaps(int now_second = 20000) const {
    const Call call = get_calls().at(0);
    return describe_gap_list(find_possible_gaps(call, find_call_end(call, coverage), coverage,
                                                build_manifests().at(0), get_time(now_second)));
  }

  std::vector<pb::Manifest> build_manifests(Timestamp sealed_at = get_time(20000)) const {
    std::vector<pb::Manifest> manifests;
    for (const Call& call : get_calls()) {
      manifests.push_back(
          build_manifest(call, find_call_end(call, coverage), coverage, sealed_at, get_time(20000)));
    }
    return manifests;
  }

  pb::Manifest build_single_manifest() const {
    const std::vector<pb::Manifest> manifests = build_manifests();
    EXPECT_EQ(manifests.size(), 1u);
    return manifests.at(0);
  }

  std::string describe_end() const {
    const pb::Manifest manifest = build_single_manifest();
    return fmt::format("{} {}", manifest.end_reason(), (manifest.end() - get_time(0)) / kSecond);
  }

  const TestLeg leg{"a@host", get_time(0)};
  std::vector<pb::Record> records;
  CoverageTable coverage;
};

TEST_F(ManifestTest, SilenceOfFailedAttemptDoesNotEndCall) {
  for (const int outage_second : {5, 150}) {
    records = {leg.make_state("other", 0, get_time(1)), leg.make_fragment("other", get_time(1))};
    add_answered_call(outage_second);
    for (const char* node : {"proxy", "relay", "gateway"})
      set_coverage(node, {{-1000, outage_second + 1}, {outage_second + 70, 20000}});
    EXPECT_EQ(describe_end(), fmt::format("capture_lost {}", outage_second));
    EXPECT_THAT(describe_gaps(build_single_manifest()),
                Contains(testing::MatchesRegex(fmt::format("relay .* {}", outage_second + 86400))));
  }
}

TEST_F(ManifestTest, LegListsTheNodesWithARelaySession) {
  add_answered_call(30);
  records.emplace_back(leg.make_expectation("relay", "proxy", 0))
      .mutable_expectation()
      ->set_is_from_relay(true);
  add_bye(30, {"gateway", "proxy"});
  records.back().mutable_leg_state()->set_is_from_relay(true);
  EXPECT_THAT(build_single_manifest().legs(0).relay_nodes(), ElementsAre("proxy", "relay"));
}

TEST_F(ManifestTest, FinalStatusIsTheCallersAlsoIfTheClockOfAFailedGatewayIsBehind) {
  records = {leg.make_state("proxy", 0, get_time(5)), leg.make_state("gateway", 0, get_time(1))};
  const auto add_attempt = [](pb::Record& record, const char* source, const char* destination) {
    pb::Attempt& attempt = *record.mutable_leg_state()->add_attempts();
    attempt.set_source(source);
    attempt.set_destination(destination);
  };
  add_attempt(records[0], "caller", "proxy");
  for (pb::Record& record : records) add_attempt(record, "proxy", "gateway");
  add_attempt(records[0], "proxy", "other");
  records[1].mutable_leg_state()->set_final_status(503);
  records[1].mutable_leg_state()->set_start(leg.start - 20 * kMillisecond);
  EXPECT_EQ(build_single_manifest().legs(0).state().final_status(), 486);
}

TEST_F(ManifestTest, SessionRefreshRestartsTheDialogTimeout) {
  records = {leg.make_state("proxy", get_time(2)), leg.make_fragment("proxy", get_time(1800))};
  records.back().mutable_fragment()->clear_last_media_offset();
  EXPECT_EQ(describe_end(), "dialog_timeout 16200");
}

TEST_F(ManifestTest, LosingForkDoesNotEndACallWhoseStartWasMissed) {
  records = {leg.make_state("proxy", get_time(2)), leg.make_state("other", 0, get_time(3))};
  for (pb::Record& record : records) record.mutable_leg_state()->set_is_start_missed(true);
  EXPECT_EQ(build_single_manifest().end_reason(), "capture_lost");
}

TEST_F(ManifestTest, RetransmittedByeDoesNotEndTheLegOfAThirdNode) {
  add_answered_call(40);
  records.push_back(leg.make_state("other", get_time(2)));
  for (const char* node : {"proxy", "other"}) set_coverage(node, {{-1000, 20}, {60, 20000}});
  add_bye(40, {"gateway"});
  add_bye(68, {"proxy"});
  EXPECT_EQ(describe_end(), "bye 40");
}

TEST_F(ManifestTest, SealTimeoutStartsAtTheByeOnAStandbyNode) {
  add_answered_call(40);
  add_bye(71);
  records.push_back(TestLeg{leg.call_id, get_time(40)}.make_state("other", get_time(41), get_time(41)));
  records.back().mutable_leg_state()->set_is_start_missed(true);
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(41));
}

TEST_F(ManifestTest, ByeOnANodeThatMissedTheAnswerEndsTheDialogOfItsStandby) {
  records = {leg.make_state("proxy", 0, get_time(14)),
             TestLeg{leg.call_id, get_time(3)}.make_state("other", get_time(4))};
  records[0].mutable_leg_state()->set_end_reason("bye");
  records[1].mutable_leg_state()->set_is_start_missed(true);
  EXPECT_EQ(describe_end(), "bye 14");
}

TEST_F(ManifestTest, WithheldBurstAfterAPausePostponesTheMediaTimeoutOnlyIfItStillRuns) {
  add_answered_call(40);
  add_relay_gap(60, 61).set_reason("ambiguous");
  EXPECT_EQ(describe_end(), "media_timeout 40");
  add_relay_gap(62, 80).set_reason("ambiguous");
  EXPECT_EQ(describe_end(), "media_timeout 80");
}

TEST_F(ManifestTest, TailThatRunningNodesCannotHavePublishedIsNoOutage) {
  add_answered_call(40);
  add_bye(41);
  for (const char* node : {"proxy", "relay", "gateway", "other"}) set_coverage(node, {{-1000, 55}});
  EXPECT_THAT(describe_gaps(build_manifests(get_time(60)).at(0)),
              ElementsAre("gateway not_yet_published 55 78", "proxy not_yet_published 55 78",
                          "relay not_yet_published 55 78"));
  for (const char* node : {"proxy", "gateway", "other"}) set_coverage(node, {{-1000, 80}});
  EXPECT_THAT(describe_gaps(build_manifests(get_time(60)).at(0)), ElementsAre("relay node_down 55 78"));
}

TEST_F(ManifestTest, GapLongAfterAMissedEndGivesNoRevision) {
  add_answered_call(40);
  for (const char* node : {"proxy", "relay", "gateway"}) set_coverage(node, {{-1000, 41}, {1000, 20000}});
  const std::string revision = build_single_manifest().revision();
  add_relay_gap(2000, 2100).set_reason("capture_overflow");
  EXPECT_EQ(build_single_manifest().revision(), revision);
}

TEST_F(ManifestTest, TransferWhoseLegIsUnpublishedLeavesTheEndOpen) {
  add_answered_call(40);
  add_bye(41);
  records.emplace_back(leg.make_link(pb::LinkRecord::CHILD, TestLeg{"b@host", get_time(40)}))
      .mutable_link()
      ->set_evidence("replaces");
  EXPECT_EQ(describe_end(), "bye 41");
  set_coverage("proxy", {{-1000, 30}});
  EXPECT_EQ(describe_end(), "capture_lost 41");
}

TEST_F(ManifestTest, HeldCallContinuesWithoutStateWhileSomeNodeWouldSeeItsBye) {
  add_answered_call(10);
  records.emplace_back(leg.make_state("proxy", get_time(2))).mutable_leg_state()->set_is_on_hold(true);
  records.back().set_time(get_time(11));
  const auto find_progress = [&] {
    const Call call = get_calls().at(0);
    return find_last_progress(call, find_call_end(call, coverage), coverage, {});
  };
  restart_node("proxy", 20);
  restart_node("gateway", 30);
  EXPECT_EQ(find_progress(), get_time(500));
  restart_node("gateway", 20);
  EXPECT_EQ(find_progress(), get_time(20));
}

TEST_F(ManifestTest, InheritedMediaContinuesACallOnlyIfItsMediaRanUntilAMediaNodeLostItsState) {
  add_answered_call(20);
  const auto find_progress = [&](int restart_second) {
    restart_node("relay", restart_second);
    const Call call = get_calls().at(0);
    const RangeSet times(TimeRange{get_time(restart_second + 1), get_time(100)});
    return find_last_progress(call, find_call_end(call, coverage), coverage, {{{"relay", 7}, times}});
  };
  restart_node("proxy", 19);
  EXPECT_EQ(find_progress(21), get_time(95));
  EXPECT_EQ(find_progress(31), 0);
}

TEST_F(ManifestTest, HoldEndsWhenAnyNodeSeesItsEnd) {
  add_answered_call(40);
  records.emplace_back(leg.make_state("proxy", get_time(2))).set_time(get_time(10));
  records.back().mutable_leg_state()->set_is_on_hold(true);
  records.emplace_back(leg.make_state("gateway", get_time(2))).set_time(get_time(12));
  *records.back().mutable_leg_state()->add_holds() = to_proto(TimeRange{get_time(10), get_time(12)});
  EXPECT_EQ(describe_end(), "media_timeout 40");
}

TEST_F(ManifestTest, ByeOfATransferIsNoRetransmissionOfTheReplacedDialog) {
  add_answered_call(20);
  add_bye(22);
  const TestLeg transfer{"b@host", get_time(21)};
  records.emplace_back(transfer.make_link(pb::LinkRecord::PARENT, leg))
      .mutable_link()
      ->set_evidence("replaces");
  records.push_back(transfer.make_state("proxy", get_time(22), get_time(50)));
  set_coverage("proxy", {{-1000, 3}, {600, 20000}});
  EXPECT_EQ(describe_end(), "bye 50");
}

TEST_F(ManifestTest, ReceiptWithItsArrivalTimeCountsForTheWholeCall) {
  add_answered_call(20);
  add_bye(22);
  pb::Record& receipt = *std::ranges::find_if(records, &pb::Record::has_receipt);
  receipt.set_time(get_time(1));
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("relay binding_not_delivered 0 59"));
  receipt.mutable_receipt()->clear_has_binding_time();
  EXPECT_THAT(build_single_manifest().gaps(), IsEmpty());
}

TEST_F(ManifestTest, UnacknowledgedAnswerEndsCallUnlessMediaFollows) {
  pb::Record& state = records.emplace_back(leg.make_state("proxy", get_time(2)));
  state.set_time(get_time(34));
  state.mutable_leg_state()->set_is_unacknowledged(true);
  EXPECT_EQ(describe_end(), "ack_timeout 34");
  EXPECT_THAT(build_single_manifest().gaps(), IsEmpty());
  set_coverage("proxy", {{-1000, 3}, {4, 20000}});
  EXPECT_EQ(describe_end(), "capture_lost 2");
  set_coverage("proxy", {{-1000, 20000}});
  records.push_back(leg.make_fragment("relay", get_time(3)));
  EXPECT_EQ(describe_end(), "media_timeout 3");
  records.push_back(leg.make_fragment("relay", get_time(90)));
  EXPECT_EQ(describe_end(), "media_timeout 90");
}

TEST_F(ManifestTest, UnacknowledgedLateOfferEndsWithItsMedia) {
  records = {leg.make_state("proxy", get_time(2)), leg.make_receipt("relay", 7),
             leg.make_fragment("relay", get_time(4))};
  records[0].set_time(get_time(34));
  records[0].mutable_leg_state()->set_is_unacknowledged(true);
  records[0].mutable_leg_state()->set_last_sdp_time(get_time(2));
  EXPECT_EQ(describe_end(), "ack_timeout 4");
  records.pop_back();
  add_relay_gap(2, 3).set_reason("ambiguous");
  EXPECT_EQ(describe_end(), "ack_timeout 3");
}

TEST_F(ManifestTest, FormerOwnerCannotKeepCallOpenWhileSuccessorIsDown) {
  records = {leg.make_state("proxy"), leg.make_expectation("proxy", "other", 0)};
  pb::ExpectationRecord& expectation = *records[1].mutable_expectation();
  expectation.set_sees_sip(true);
  expectation.add_alternative_nodes("proxy");
  expectation.mutable_range()->set_start(get_time(3));
  EXPECT_EQ(describe_end(), "ringing_timeout 300");
  set_coverage("other", {{-1000, 1}});
  EXPECT_EQ(describe_end(), "capture_lost 3");
}

TEST_F(ManifestTest, NodeThatSawOnlyAckDoesNotEndCall) {
  add_answered_call(20);
  add_bye(20);
  pb::LegRecord& state = *records.emplace_back(leg.make_state("other", 0, get_time(3))).mutable_leg_state();
  state.set_is_start_missed(true);
  state.set_end_reason("no_response");
  for (const char* node : {"proxy", "gateway"}) set_coverage(node, {{-1000, 2}, {4, 20000}});
  EXPECT_EQ(describe_end(), "bye 20");
}

TEST_F(ManifestTest, IgnoresExpectationAfterTail) {
  add_answered_call(20);
  add_bye(20);
  set_coverage("other", {{100, 20000}});
  records.emplace_back(leg.make_expectation("proxy", "other", 0))
      .mutable_expectation()
      ->mutable_range()
      ->set_start(get_time(200));
  EXPECT_THAT(build_single_manifest().gaps(), IsEmpty());
}

TEST_F(ManifestTest, MediaThatLeavesClusterDoesNotTimeOut) {
  add_answered_call(10);
  pb::Record& state = records.emplace_back(leg.make_state("proxy", get_time(2)));
  state.set_time(get_time(10));
  state.mutable_leg_state()->set_has_direct_media(true);
  EXPECT_EQ(describe_end(), "dialog_timeout 14410");
}

TEST_F(ManifestTest, AddressWithoutOwnerGivesGapOnAllNodesUntilBye) {
  add_answered_call(10);
  pb::GapRecord& gap = add_relay_gap(10, 20);
  gap.set_reason("unknown_address");
  gap.set_affects_all_nodes(true);
  EXPECT_EQ(build_single_manifest().end_reason(), "dialog_timeout");
  add_bye(100);
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("other unknown_address 10 137"));
}

TEST_F(ManifestTest, StandbyThatIsDownHasGapOnlyWhileNoOtherOwnerCarriesMedia) {
  add_answered_call(30);
  for (int second = 4; second < 30; second += 5)
    records.push_back(leg.make_fragment("relay", get_time(second)));
  records.emplace_back(leg.make_expectation("proxy", "other", 7))
      .mutable_expectation()
      ->add_alternative_nodes("relay");
  set_coverage("other", {{-1000, -100}});
  EXPECT_EQ(describe_end(), "capture_lost 30");
  add_bye(30);
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  add_bye(100);
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("other node_down 30 137"));
}

TEST_F(ManifestTest, MediaThatOutlastsItsCallMayContinueOnAStandbyThatIsDown) {
  add_answered_call(30);
  add_bye(30);
  for (int second = 4; second < 35; second += 5)
    records.push_back(leg.make_fragment("relay", get_time(second)));
  records.push_back(leg.make_receipt("other", 7));
  records.emplace_back(leg.make_expectation("proxy", "other", 7))
      .mutable_expectation()
      ->add_alternative_nodes("relay");
  set_coverage("other", {{-1000, 10}, {20, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  set_coverage("other", {{-1000, 10}, {40, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("other node_down 33 40"));
}

TEST_F(ManifestTest, OneMissingSequenceNumberGivesGapOnlyOnStandbyWithoutCoverage) {
  add_answered_call(30);
  add_bye(30);
  for (int second = 4; second < 30; second += 5)
    records.push_back(leg.make_fragment("relay", get_time(second)));
  set_coverage("other", {{-1000, 10}, {20, 20000}});
  add_rtp_stream("relay", 1399, 1);
  add_rtp_stream("gateway", 1399, 1);
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  records.push_back(leg.make_receipt("other", 7));
  records.emplace_back(leg.make_expectation("proxy", "other", 7))
      .mutable_expectation()
      ->add_alternative_nodes("relay");
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("other node_down 10 20"));
}

TEST_F(ManifestTest, MediaLossOfAnotherGatewayIsAPossibleGapOfACallThatCanHaveAStaleSender) {
  add_answered_call(30);
  add_bye(30);
  pb::Loss& loss = *coverage["other"].entries.front().add_losses();
  *loss.mutable_range() = to_proto(TimeRange{get_time(32), get_time(35)});
  loss.set_reason("capture_overflow");
  set_traffic("other", pb::Coverage::SIP);
  EXPECT_THAT(describe_possible_gaps(), IsEmpty());
  add_rtp_stream("gateway", 1400, 0);
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other capture_overflow 32 35"));
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
}

// Otherwise each loss of any relay would be a possible gap of every call. `other_outages` lists it.
TEST_F(ManifestTest, KnownIssueMediaLossOfAnotherRelayIsNoPossibleGapOfAStaleSender) {
  add_answered_call(30);
  add_bye(30);
  add_rtp_stream("gateway", 1400, 0);
  set_coverage("other", {{-1000, 32}, {35, 20000}});
  set_traffic("other", pb::Coverage::MEDIA);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down 32 35")),
                          "describe_possible_gaps");
}

TEST_F(ManifestTest, PacketThatTheSenderOfAHopLacksIsAPossibleGapOfARelayThatIsDown) {
  add_answered_call(30);
  add_bye(30);
  add_rtp_stream("gateway", 1400, 0);
  pb::StreamRecord& stream = add_rtp_stream("relay", 1399, 1);
  stream.set_direction(static_cast<uint32_t>(Direction::kEgress));
  EXPECT_THAT(describe_possible_gaps(), IsEmpty());
  set_coverage("other", {{-1000, 10}, {20, 29}, {30, 20000}});
  set_traffic("other", pb::Coverage::MEDIA);
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("relay address_moved 1 30"));
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down 10 20", "other node_down 29 30"));

  // Without a missing sequence number, only the first or the last packet can be missing.
  stream.set_lost_packet_count(0);
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down 29 30"));
}

// The relay sends RTP to the gateway. The node "other" is down from second 10 to 20.
class ShortMoveTest : public ManifestTest {
 protected:
  ShortMoveTest() {
    add_answered_call(30);
    add_bye(30);
    for (int second = 4; second < 30; second += 5)
      records.push_back(leg.make_fragment("relay", get_time(second)));
    set_coverage("other", {{-1000, 10}, {20, 20000}});
    for (const char* node : {"gateway", "relay"}) add_stream(node, "relay", "rtp", 1400);
  }

  pb::StreamRecord& add_stream(const std::string& node, const std::string& sender, const char* protocol,
                               int packet_count) {
    const std::string relay = encode_endpoint({*parse_ip_address("198.18.0.1"), 10000});
    const std::string gateway = encode_endpoint({*parse_ip_address("198.18.0.2"), 20000});
    pb::StreamRecord& stream = add_rtp_stream(node, packet_count, 0);
    stream.set_protocol(protocol);
    stream.set_direction(static_cast<uint32_t>(node == sender ? Direction::kEgress : Direction::kIngress));
    stream.set_source(sender == "relay" ? relay : gateway);
    stream.set_destination(sender == "relay" ? gateway : relay);
    return stream;
  }

  void share_relay_address() {
    pb::Record expectation = leg.make_expectation("proxy", "other", 7);
    expectation.mutable_expectation()->add_alternative_nodes("relay");
    records.insert(records.begin(), {leg.make_receipt("other", 7), expectation});
  }

  // "other" is a relay, which only a trace of a move makes relevant.
  bool has_possible_gap_on_other() {
    set_traffic("other", pb::Coverage::MEDIA);
    EXPECT_FALSE(has_gap_on_other());
    return describe_possible_gaps() == std::vector<std::string>{"other node_down 10 20"};
  }

  bool has_gap_on_other() {
    const pb::Manifest manifest = build_single_manifest();
    return std::ranges::any_of(manifest.gaps(), [](const pb::ManifestGap& gap) {
      return gap.node() == "other" && from_proto(gap.range()).contains(get_time(15));
    });
  }
};

class HopLossTest : public ShortMoveTest {
 protected:
  HopLossTest() { set_coverage("other", {{-1000, 20000}}); }

  pb::StreamRecord& add_exact_stream(const std::string& node, const char* protocol, int packet_count) {
    pb::StreamRecord& stream = add_stream(node, "relay", protocol, packet_count);
    stream.set_has_exact_count(true);
    stream.set_ssrc(9);
    return stream;
  }

  std::vector<std::string> list_gaps() const { return describe_gaps(build_single_manifest()); }
};

TEST_F(HopLossTest, SenderWithFewerPacketsThanItsReceiverHasAGap) {
  add_exact_stream("gateway", "udp", 6);
  pb::StreamRecord& sent = add_exact_stream("relay", "udp", 6);
  EXPECT_THAT(list_gaps(), IsEmpty());
  sent.set_packet_count(7);
  EXPECT_THAT(list_gaps(), IsEmpty());
  sent.set_packet_count(5);
  EXPECT_THAT(list_gaps(), ElementsAre("relay address_moved 1 30"));
}

TEST_F(HopLossTest, SenderThatLacksAStreamHasAGap) {
  add_exact_stream("gateway", "rtcp", 1);
  EXPECT_THAT(list_gaps(), ElementsAre("relay address_moved 1 30"));
}

// A NAT between the two nodes keeps the relay's address, and changes its port from 10000 to 34497.
class TranslatedPortTest : public HopLossTest {
 protected:
  static std::string make_relay_endpoint(uint16_t port) {
    return encode_endpoint({*parse_ip_address("198.18.0.1"), port});
  }

  TranslatedPortTest() { add_exact_stream("gateway", "rtp", 1400).set_source(make_relay_endpoint(34497)); }
};

TEST_F(TranslatedPortTest, SenderWithTheStreamOnAnotherPortHasNoGap) {
  EXPECT_THAT(list_gaps(), ElementsAre("relay address_moved 1 30"));
  add_exact_stream("relay", "rtp", 1400);
  EXPECT_THAT(list_gaps(), IsEmpty());
}

TEST_F(TranslatedPortTest, SenderThatLacksPartOfTheStreamHasAGap) {
  pb::StreamRecord& sent = add_exact_stream("relay", "rtp", 1390);
  sent.set_lost_packet_count(10);
  EXPECT_THAT(list_gaps(), ElementsAre("relay address_moved 1 30"));
  sent.set_lost_packet_count(0);
  sent.mutable_range()->set_end(get_time(29));
  EXPECT_THAT(list_gaps(), ElementsAre("relay address_moved 1 30"));
}

TEST_F(TranslatedPortTest, StreamOfAnotherHopIsNoCounterpart) {
  pb::StreamRecord& sent = add_exact_stream("relay", "rtp", 1400);
  const std::string destination = sent.destination();
  sent.set_destination(encode_endpoint({*parse_ip_address("198.18.9.9"), 1}));
  EXPECT_THAT(list_gaps(), ElementsAre("relay address_moved 1 30"));
  sent.set_destination(destination);
  add_exact_stream("gateway", "rtp", 1400);
  EXPECT_THAT(list_gaps(), ElementsAre("relay address_moved 1 30"));
}

TEST_F(ShortMoveTest, ReceiverWithTheStreamOnAnotherPortLacksNoStream) {
  share_relay_address();
  add_stream("gateway", "gateway", "rtp", 1400)
      .set_destination(encode_endpoint({*parse_ip_address("198.18.0.1"), 34497}));
  EXPECT_TRUE(has_gap_on_other());
  add_stream("relay", "gateway", "rtp", 1400);
  EXPECT_FALSE(has_gap_on_other());
}

TEST_F(HopLossTest, GapOfAnotherNodeAtAnotherTimeDoesNotExplainTheDifference) {
  add_exact_stream("gateway", "udp", 6);
  add_exact_stream("relay", "udp", 5);
  add_relay_gap(33, 34).set_reason("incomplete_message");
  EXPECT_THAT(list_gaps(), ElementsAre("relay incomplete_message 33 34"));
  records.back().set_node("proxy");
  EXPECT_THAT(list_gaps(), ElementsAre("relay address_moved 1 30", "proxy incomplete_message 33 34"));
}

TEST_F(HopLossTest, EstimatedCountsProveOnlyAMissingSequenceNumber) {
  add_exact_stream("gateway", "rtp", 1400).set_has_exact_count(false);
  pb::StreamRecord& sent = add_exact_stream("relay", "rtp", 1390);
  EXPECT_THAT(list_gaps(), IsEmpty());
  sent.set_lost_packet_count(1);
  EXPECT_THAT(list_gaps(), ElementsAre("relay address_moved 1 30"));
}

TEST_F(HopLossTest, AddressThatMovesBetweenCapturingNodesGivesNoGap) {
  add_exact_stream("gateway", "udp", 6);
  add_exact_stream("relay", "udp", 4);
  add_exact_stream("relay", "udp", 2);
  records.back().set_node("other");
  EXPECT_THAT(list_gaps(), IsEmpty());
}

TEST_F(HopLossTest, DuplicateOfTheNetworkGivesNoGap) {
  add_exact_stream("gateway", "rtp", 1401).set_duplicate_packet_count(1);
  add_exact_stream("relay", "rtp", 1400);
  EXPECT_THAT(list_gaps(), IsEmpty());
}

TEST_F(HopLossTest, SenderThatUsesTwoInterfacesInTurnHasNoGap) {
  add_exact_stream("gateway", "rtp", 1400);
  add_exact_stream("relay", "rtp", 1000).set_lost_packet_count(400);
  pb::StreamRecord& second = add_exact_stream("relay", "rtp", 400);
  second.set_interface("eth1");
  *second.mutable_range() = to_proto(TimeRange{get_time(10), get_time(18)});
  EXPECT_THAT(list_gaps(), IsEmpty());
}

TEST_F(ShortMoveTest, StreamThatItsSenderLacksEntirelyGivesAPossibleGap) {
  EXPECT_FALSE(has_possible_gap_on_other());
  add_stream("gateway", "relay", "rtcp", 1);
  EXPECT_TRUE(has_possible_gap_on_other());
  add_stream("relay", "relay", "rtcp", 1)
      .set_destination(encode_endpoint({*parse_ip_address("198.18.9.9"), 1}));
  EXPECT_FALSE(has_possible_gap_on_other());
}

TEST_F(ShortMoveTest, StreamThatItsReceiverLacksEntirelyGivesGapOnlyOnAnotherOwner) {
  add_stream("gateway", "gateway", "rtcp", 1);
  EXPECT_FALSE(has_gap_on_other());
  share_relay_address();
  EXPECT_TRUE(has_gap_on_other());
  add_stream("relay", "gateway", "rtcp", 1);
  EXPECT_FALSE(has_gap_on_other());
}

TEST_F(ShortMoveTest, StreamWithoutAReceiptGivesGapOnlyIfItsReceiverLacksPackets) {
  pb::Record expectation = leg.make_expectation("relay", "gateway", 9);
  expectation.set_time(records.back().time());
  *expectation.mutable_expectation()->mutable_range() = to_proto(TimeRange{expectation.time(), get_time(30)});
  records.insert(records.begin(), expectation);
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  records.back().mutable_stream()->set_packet_count(1401);
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("gateway binding_not_delivered 0 67"));
}

TEST_F(ShortMoveTest, LostRtcpGivesAPossibleGapAlthoughRtpIsLostAtAnotherTime) {
  add_stream("gateway", "relay", "rtp", 1400).set_ssrc(9);
  add_stream("relay", "relay", "rtp", 1399).set_ssrc(9);
  EXPECT_FALSE(has_possible_gap_on_other());
  add_stream("gateway", "relay", "rtcp", 6);
  add_stream("relay", "relay", "rtcp", 5);
  EXPECT_TRUE(has_possible_gap_on_other());
}

TEST_F(ShortMoveTest, LossGivesGapIfASecondFailureDestroysTheStreamRecord) {
  share_relay_address();
  EXPECT_FALSE(has_gap_on_other());
  // The relay lacks a packet that the gateway has, and loses power before it publishes its count.
  records.pop_back();
  set_coverage("relay", {{-1000, 29}});
  EXPECT_TRUE(has_gap_on_other());
}

TEST_F(ShortMoveTest, LossGivesGapAlthoughTheSenderHasAnOutageAtAnotherTime) {
  share_relay_address();
  set_coverage("relay", {{-1000, 25}, {26, 20000}});
  EXPECT_FALSE(has_gap_on_other());
  records.back().mutable_stream()->set_packet_count(1349);
  records.back().mutable_stream()->set_lost_packet_count(51);
  EXPECT_TRUE(has_gap_on_other());
}

TEST_F(ShortMoveTest, MoveToANewOwnerIsAPossibleGapIfASecondFailureDestroysTheStreamRecord) {
  set_traffic("other", pb::Coverage::MEDIA);
  EXPECT_THAT(describe_possible_gaps(), IsEmpty());
  records.pop_back();
  set_coverage("relay", {{-1000, 29}});
  EXPECT_THAT(describe_possible_gaps(), Contains("other node_down 10 20"));
}

TEST_F(ShortMoveTest, MessageOnAnotherProxyIsInAPossibleGap) {
  // The relay received a command at second 15, and the proxy has no packet in that slice.
  records.emplace_back(leg.make_fragment("relay", get_time(15), 1))
      .mutable_fragment()
      ->clear_last_media_offset();
  set_traffic("other", pb::Coverage::SIP);
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down 10 20"));
}

TEST_F(ShortMoveTest, MediaThatAnotherRelayDidNotForwardIsInAPossibleGap) {
  set_traffic("other", pb::Coverage::MEDIA);
  EXPECT_THAT(describe_possible_gaps(), IsEmpty());
  add_rtp_stream("relay", 1399, 1).set_direction(static_cast<uint32_t>(Direction::kIngress));
  EXPECT_FALSE(has_gap_on_other());
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down 10 20"));
}

TEST_F(ManifestTest, MediaThatStopsOnANodeThatReleasedAnAddressIsAGap) {
  add_answered_call(90);
  add_bye(90);
  for (int second = 4; second < 90; second += 5)
    records.push_back(leg.make_fragment("relay", get_time(second)));
  set_coverage("other", {{-1000, 30}, {200, 20000}});
  set_traffic("other", pb::Coverage::MEDIA);
  pb::Loss& release = *coverage["relay"].entries.front().add_losses();
  *release.mutable_range() = to_proto(TimeRange{get_time(40), get_time(3640)});
  release.set_reason("address_moved");
  release.set_address_owner("relay");
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  std::erase_if(records, [](const pb::Record& record) {
    return record.has_fragment() && record.node() == "relay" &&
           record.fragment().slice() >= get_slice(get_time(45));
  });
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("relay address_moved 44 90"));
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down 30 130"));
}

TEST_F(ManifestTest, NodeThatMayHaveReplacedDeadOwnerUnnoticedHasAPossibleGap) {
  add_answered_call(90);
  add_bye(90);
  set_coverage("other", {{-1000, 30}, {200, 20000}});
  for (const char* node : {"other", "relay"}) set_traffic(node, pb::Coverage::MEDIA);
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  EXPECT_THAT(describe_possible_gaps(), IsEmpty());
  set_coverage("relay", {{-1000, 20}, {60, 20000}});
  set_traffic("relay", pb::Coverage::MEDIA);
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("relay node_down 20 60"));
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down 30 130"));

  set_coverage("other", {{-1000, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("relay node_down 20 60"));
  add_unattributed_media(25, 100, 9);
  EXPECT_THAT(describe_gaps(build_single_manifest()),
              ElementsAre("relay node_down 20 60", "other address_moved 25 60"));
}

TEST_F(ManifestTest, UnattributedMediaOnEndpointOfCallIsGapUntilBindingArrives) {
  add_answered_call(90);
  add_bye(90);
  add_unattributed_media(10, 20, 9);
  add_unattributed_media(95, 99, 7);
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  add_unattributed_media(30, 40, 7);
  add_unattributed_media(50, 60, 0);
  EXPECT_THAT(describe_gaps(build_single_manifest()),
              ElementsAre("other address_moved 30 40", "other address_moved 50 60"));
  records.push_back(leg.make_receipt("other", 7));
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
}

TEST_F(ManifestTest, FloodedCopiesOfCompleteStreamAreNoGap) {
  add_answered_call(90);
  add_bye(90);
  pb::Loss& loss = add_unattributed_media(30, 31, 7);
  loss.set_ssrc(5);
  pb::StreamRecord& stream =
      *records.emplace_back(make_record(leg.get_id(), "relay", leg.start)).mutable_stream();
  stream.set_protocol("rtp");
  stream.set_destination(loss.endpoint());
  stream.set_ssrc(5);
  *stream.mutable_range() = to_proto(TimeRange{get_time(2), get_time(90)});
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  stream.set_lost_packet_count(1);
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("other address_moved 30 31"));
}

TEST_F(ManifestTest, WithheldPacketsDoNotDelaySealOfCallWhoseOutcomeWasMissed) {
  records = {leg.make_state("proxy")};
  add_relay_gap(12, 80).set_reason("ambiguous");
  set_coverage("proxy", {{-1000, 3}, {10, 90}});
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(3));
  set_coverage("proxy", {{-1000, 90}});
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(90));
}

TEST_F(ManifestTest, SoleByeAfterOutageMayBeRetransmission) {
  records.emplace_back(leg.make_state("proxy", 0, get_time(0)))
      .mutable_leg_state()
      ->set_is_start_missed(true);
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(0));
  set_coverage("proxy", {{-1000, -25}, {-15, 20000}});
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(-25));
}

TEST_F(ManifestTest, ByeThatARunningEndpointDidNotSeeMayBeRetransmission) {
  add_answered_call(0);
  add_bye(30, {"proxy"});
  for (const char* node : {"proxy", "gateway"}) set_coverage(node, {{-1000, 10}, {20, 20000}});
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(10));
  add_bye(30, {"gateway"});
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(30));
}

TEST_F(ManifestTest, WithheldPacketsAfterAPauseDoNotDisproveAMissedBye) {
  records = {leg.make_fragment("relay", get_time(20))};
  add_bye(45, {"proxy"});
  set_coverage("proxy", {{-1000, 10}, {40, 20000}});
  add_relay_gap(30, 35).set_reason("ambiguous");
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(15));
  add_relay_gap(21, 30).set_reason("ambiguous");
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(30));
}

TEST_F(ManifestTest, AckTimeoutInAnOutageDoesNotDelayTheSeal) {
  pb::Record& state = records.emplace_back(leg.make_state("proxy", get_time(2)));
  state.set_time(get_time(34));
  state.mutable_leg_state()->set_is_unacknowledged(true);
  state.mutable_leg_state()->set_has_direct_media(true);
  set_coverage("proxy", {{-1000, 3}, {50, 20000}});
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(3));
}

TEST_F(ManifestTest, CallWithAnOutageGetsNoGapFromLaterCallsOfItsPorts) {
  add_answered_call(30);
  add_bye(30, {"gateway"});
  set_coverage("proxy", {{-1000, 29}, {200, 20000}});
  const std::string revision = build_single_manifest().revision();
  add_relay_gap(150, 160).set_reason("ambiguous");
  records.back().mutable_gap()->set_key(1);
  EXPECT_EQ(build_single_manifest().revision(), revision);
  set_coverage("relay", {{-1000, 40}, {150, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("relay ambiguous 150 160"));
}

TEST_F(ManifestTest, UnpublishedTimeAfterTheWindowIsNoAddressMove) {
  add_answered_call(30);
  add_bye(30);
  add_relay_gap(34, 70).set_reason("ambiguous");
  for (const char* node : {"proxy", "relay", "gateway", "other"}) set_coverage(node, {{-1000, 70}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("relay ambiguous 34 70"));
}

TEST_F(ManifestTest, CoverageDoesNotAdvanceOpenEndOfSealedCall) {
  records = {leg.make_state("proxy")};
  for (const int covered_second : {100, 200}) {
    set_coverage("proxy", {{-1000, covered_second}});
    EXPECT_EQ(build_manifests(get_time(60)).at(0).end(), get_time(60));
  }
}

TEST_F(ManifestTest, CompleteCallGetsNoGapAfterItsWindow) {
  add_answered_call(30);
  add_bye(30);
  add_relay_gap(500, 510).set_reason("ambiguous");
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  add_relay_gap(31, 490).set_reason("ambiguous");
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("relay ambiguous 500 510"));
}

TEST_F(ManifestTest, WithheldMediaDoesNotTimeOutWhileItsSenderIsDown) {
  add_answered_call(30);
  records.push_back(leg.make_fragment("gateway", get_time(30)));
  add_relay_gap(30, 60).set_reason("ambiguous");
  EXPECT_EQ(describe_end(), "media_timeout 60");
  set_coverage("relay", {{-1000, 60}});
  EXPECT_EQ(describe_end(), "capture_lost 60");
}

TEST_F(ManifestTest, WithheldPacketsDoNotDelaySealOfAnsweredCallWithoutMedia) {
  add_answered_call(0);
  add_relay_gap(12, 80).set_reason("ambiguous");
  for (const char* node : {"proxy", "gateway"}) set_coverage(node, {{-1000, 3}, {10, 90}});
  for (pb::Record& record : records) {
    if (record.has_leg_state()) record.mutable_leg_state()->set_is_on_hold(true);
  }
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(3));
}

TEST_F(ManifestTest, CallWithoutMediaThatStartsAtTheEndOfAnOutageHasAnOpenEnd) {
  add_answered_call(0);
  EXPECT_EQ(build_single_manifest().end_reason(), "dialog_timeout");
  set_coverage("proxy", {{-1000, -20}, {-1, 20000}});
  EXPECT_EQ(describe_end(), "capture_lost 2");
}

TEST_F(ManifestTest, MergesAdjacentGapsWithOneReason) {
  add_answered_call(30);
  add_bye(30);
  for (const int second : {5, 10, 15, 25}) {
    for (const char* message : {"first stream", "second stream"}) {
      pb::GapRecord& gap = add_relay_gap(second, second + 5);
      gap.mutable_range()->set_start(get_time(second) + 20 * kMillisecond);
      gap.set_reason("ambiguous");
      gap.set_message(message);
    }
  }
  EXPECT_THAT(describe_gaps(build_single_manifest()),
              ElementsAre("relay ambiguous 5 20", "relay ambiguous 25 30"));
  EXPECT_EQ(build_single_manifest().gaps(0).message(), "first stream (and 1 similar)");
}

TEST_F(ManifestTest, MergedGapExcludesAudioOnlyIfAllItsPartsDo) {
  add_answered_call(30);
  add_bye(30);
  add_relay_gap(5, 10).set_excludes_audio(true);
  add_relay_gap(15, 20).set_excludes_audio(true);
  add_relay_gap(20, 25);
  const pb::Manifest manifest = build_single_manifest();
  ASSERT_EQ(manifest.gaps_size(), 2);
  EXPECT_TRUE(manifest.gaps(0).excludes_audio());
  EXPECT_FALSE(manifest.gaps(1).excludes_audio());
}

TEST_F(ManifestTest, ByeOfReplacedDialogDoesNotEndTransferredCall) {
  add_answered_call(20);
  add_bye(21);
  const TestLeg replacement{"b@host", get_time(20)};
  records.push_back(replacement.make_state("proxy", get_time(20)));
  records.emplace_back(replacement.make_link(pb::LinkRecord::PARENT, leg))
      .mutable_link()
      ->set_evidence("replaces");
  for (const char* node : {"proxy", "relay", "gateway"}) set_coverage(node, {{-1000, 25}});
  EXPECT_EQ(build_single_manifest().end_reason(), "capture_lost");
}

TEST_F(ManifestTest, EarlyMediaDoesNotEndDialogWithDirectMedia) {
  records = {leg.make_state("proxy", get_time(2)), leg.make_receipt("relay", 7),
             leg.make_fragment("relay", get_time(1))};
  records[0].mutable_leg_state()->set_last_sdp_time(get_time(2));
  EXPECT_EQ(describe_end(), "dialog_timeout 14402");
}

TEST_F(ManifestTest, MergesManyInterleavedLosses) {
  add_answered_call(30);
  add_bye(1000);
  for (int index = 500'000; index-- > 0;) {
    pb::Loss& loss = *coverage["relay"].entries[0].add_losses();
    const Timestamp start = get_time(10) + index * kMillisecond;
    *loss.mutable_range() = to_proto(TimeRange{start, start + 1});
    loss.set_reason("limit_exceeded");
    loss.set_affects_signaling(index % 2 == 0);
  }
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("relay limit_exceeded 10 509"));
}

TEST_F(ManifestTest, IsIndependentOfOrderAndDuplicates) {
  add_answered_call(30);
  add_bye(30);
  const TestLeg child{"b@host", get_time(1)};
  records.insert(records.end(),
                 {child.make_state("proxy", 0, get_time(2)), child.make_link(pb::LinkRecord::PARENT, leg)});
  const pb::Manifest expected = build_single_manifest();
  EXPECT_EQ(expected.packet_count(), 1500u);
  EXPECT_THAT(expected.gaps(), IsEmpty());
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 30; ++iteration) {
    records.push_back(records[random() % records.size()]);
    std::ranges::shuffle(records, random);
    EXPECT_EQ(build_single_manifest().SerializeAsString(), expected.SerializeAsString());
  }
  const auto json = make_manifest_json(expected);
  EXPECT_EQ(json["call_ids"].dump(), R"(["a@host","b@host"])");
  EXPECT_EQ(json["state"], "sealed");
  EXPECT_EQ(json["end"], "2027-01-15T08:00:30.000000Z");
  EXPECT_EQ(json["legs"][1]["evidence"], "X-CID");
  EXPECT_THAT(format_manifest_json(expected), Not(testing::HasSubstr("block key")));
}

TEST_F(ManifestTest, RevisionFollowsTracksAndGapsButNotLocations) {
  add_answered_call(30);
  add_bye(30);
  const std::string original = build_single_manifest().revision();
  records.push_back(leg.make_fragment("relay", get_time(5), 100));
  records.push_back(leg.make_fragment("relay", get_time(5)));
  records.back().mutable_fragment()->set_is_kept(true);
  records.back().mutable_fragment()->mutable_location()->set_segment_id(9);
  EXPECT_EQ(build_single_manifest().revision(), original);
  EXPECT_EQ(build_single_manifest().fragments_size(), 6);
  EXPECT_EQ(build_single_manifest().fragments(0).fragment().location().segment_id(), 9u);

  records.push_back(leg.make_fragment("relay", get_time(5), 251));
  const pb::Manifest longer = build_single_manifest();
  EXPECT_NE(longer.revision(), original);
  EXPECT_EQ(longer.packet_count(), 1501u);
  set_coverage("relay", {{0, 40}});
  EXPECT_NE(build_single_manifest().revision(), longer.revision());
}

TEST_F(ManifestTest, TwoVersionsOfAnExpiredTrackAreSubtractedOnce) {
  add_answered_call(30);
  add_bye(30);
  for (const uint32_t signaling_key : {101, 103}) {
    pb::FragmentRecord& fragment =
        *records.emplace_back(leg.make_fragment("relay", get_time(5))).mutable_fragment();
    fragment.mutable_location()->set_content(pb::BlockLocation::SIGNALING);
    fragment.add_track_keys(100);
    fragment.add_track_packet_counts(signaling_key);
    fragment.add_track_keys(signaling_key);
    fragment.add_track_packet_counts(2);
  }
  pb::Manifest manifest = build_single_manifest();
  ASSERT_EQ(manifest.packet_count(), 1500u + 103 + 4);
  report_expired_media(manifest);
  EXPECT_EQ(manifest.packet_count(), 1500u + 4);
}

TEST_F(ManifestTest, MediaTrackInTwoLegsCountsOnceUnlessItIsDivided) {
  const TestLeg child{"child", get_time(1)};
  records = {leg.make_state("proxy", get_time(2), get_time(9)),
             child.make_state("proxy", get_time(2), get_time(9)),
             child.make_link(pb::LinkRecord::PARENT, leg)};
  for (const auto& [owner, packet_count] : {std::pair(leg, 250), std::pair(child, 20)}) {
    pb::FragmentRecord& fragment =
        *records.emplace_back(owner.make_fragment("relay", get_time(5), packet_count)).mutable_fragment();
    fragment.set_track_keys(0, 2);
    fragment.add_track_keys(1);
    fragment.add_track_packet_counts(3);
  }
  const pb::Manifest manifest = build_single_manifest();
  EXPECT_EQ(manifest.packet_count(), 250u + 3 + 3);
  ASSERT_EQ(manifest.fragments_size(), 2);
  EXPECT_EQ(
      manifest.fragments(0).fragment().track_keys_size() + manifest.fragments(1).fragment().track_keys_size(),
      3);

  for (pb::Record& record : std::span(records).last(2)) record.mutable_fragment()->add_partial_track_keys(2);
  EXPECT_EQ(build_single_manifest().packet_count(), 250u + 20 + 3 + 3);
}

TEST_F(ManifestTest, PacketInAWholeAndInADividedCopyOfATrackCountsOnce) {
  const TestLeg child{"child", get_time(1)};
  records = {leg.make_state("proxy", get_time(2), get_time(9)),
             child.make_state("proxy", get_time(2), get_time(9)),
             child.make_link(pb::LinkRecord::PARENT, leg)};
  records.emplace_back(leg.make_fragment("relay", get_time(5), 5)).mutable_fragment()->set_track_keys(0, 2);
  pb::FragmentRecord& divided =
      *records.emplace_back(child.make_fragment("relay", get_time(5), 97)).mutable_fragment();
  divided.set_track_keys(0, 2);
  divided.add_partial_track_keys(2);
  for (uint32_t index = 3; index < 100; ++index) add_packet_index(*divided.mutable_partial_runs(), 2, index);

  const pb::Manifest manifest = build_single_manifest();
  EXPECT_EQ(manifest.packet_count(), 100u);
  ASSERT_EQ(manifest.fragments_size(), 2);
  for (const pb::Record& record : manifest.fragments()) {
    const RangeSet expected =
        from_proto(record.leg()) == from_proto(records[0].leg()) ? RangeSet({3, 5}) : RangeSet();
    EXPECT_EQ(get_packet_indexes(record.fragment().omitted_runs(), 2).get_ranges(), expected.get_ranges());
  }
}

TEST_F(ManifestTest, LongerDividedCopyOfATrackRemovesNoPacket) {
  records = {leg.make_state("proxy", get_time(2), get_time(9))};
  records.emplace_back(leg.make_fragment("relay", get_time(5), 26)).mutable_fragment()->set_track_keys(0, 2);
  pb::FragmentRecord& divided =
      *records.emplace_back(leg.make_fragment("relay", get_time(5), 45)).mutable_fragment();
  divided.set_track_keys(0, 2);
  divided.add_partial_track_keys(2);
  for (uint32_t index = 5; index < 50; ++index) add_packet_index(*divided.mutable_partial_runs(), 2, index);
  EXPECT_EQ(build_single_manifest().packet_count(), 50u);

  // The node took the leg for a second call with its LegId.
  divided.set_track_keys(0, 2 + kTrackKeysPerCall);
  divided.set_partial_track_keys(0, 2 + kTrackKeysPerCall);
  divided.mutable_partial_runs(0)->set_track_key(2 + kTrackKeysPerCall);
  EXPECT_EQ(build_single_manifest().packet_count(), 50u);
}

TEST_F(ManifestTest, LegWithTwoParentsDoesNotMergeCalls) {
  const TestLeg second{"second", get_time(0)};
  const TestLeg child{"child", get_time(1)};
  records = {leg.make_state("proxy"), second.make_state("proxy"), child.make_state("proxy"),
             child.make_link(pb::LinkRecord::PARENT, leg),
             second.make_link(pb::LinkRecord::CHILD, child, kMillisecond)};
  const auto get_parent = [&] {
    const std::vector<pb::Manifest> manifests = build_manifests();
    EXPECT_EQ(manifests.size(), 2u);
    return std::ranges::max(manifests, {}, &pb::Manifest::legs_size).legs(1).parent_call_id();
  };
  EXPECT_EQ(get_parent(), "a@host");
  *records.emplace_back(make_record(child.get_id(), "", child.start)).mutable_seal()->mutable_parent() =
      to_proto(second.get_id());
  EXPECT_EQ(get_parent(), "second");
}

TEST_F(ManifestTest, SealOfALegThatPrecedesItsParentKeepsItOutOfThePreviousCall) {
  const TestLeg next{leg.call_id, get_time(128)};
  const TestLeg child{"child", get_time(100)};
  records = {leg.make_state("proxy", get_time(1), get_time(3)), next.make_state("proxy"),
             child.make_state("proxy"), child.make_link(pb::LinkRecord::PARENT, next)};
  *records.emplace_back(make_record(child.get_id(), "", child.start)).mutable_seal()->mutable_parent() =
      to_proto(next.get_id());
  const std::vector<pb::Manifest> manifests = build_manifests();
  ASSERT_EQ(manifests.size(), 2u);
  EXPECT_EQ(std::ranges::min(manifests, {}, &pb::Manifest::start).legs_size(), 1);
}

TEST_F(ManifestTest, DialogThatIsKnownByBothTagsIsInOneCall) {
  const TestLeg outgoing{"outgoing", get_time(0)};
  const pb::LegId reversed_id = to_proto(LegId{leg.get_id().call_id_hash, 1});
  records = {leg.make_state("b2bua"), leg.make_link(pb::LinkRecord::PARENT, outgoing),
             leg.make_link(pb::LinkRecord::PARENT, leg, kMillisecond)};
  records[0].mutable_leg_state()->set_is_start_missed(true);
  for (pb::Record& record : records) *record.mutable_leg() = reversed_id;
  records.insert(records.end(), {leg.make_state("proxy"), outgoing.make_state("gateway")});
  EXPECT_EQ(from_proto(build_single_manifest().legs(0).id()), leg.get_id());
}

TEST_F(ManifestTest, RootThatOnlyARelayReportsHasTheOutcomeOfItsChild) {
  const TestLeg child{"child", get_time(0)};
  records = {leg.make_fragment("relay", get_time(0)), child.make_state("gateway", get_time(2), get_time(30)),
             child.make_link(pb::LinkRecord::PARENT, leg)};
  set_coverage("gateway", {{-100, 1000}});
  const pb::Manifest manifest = build_single_manifest();
  EXPECT_EQ(manifest.legs(0).state().answered_at(), get_time(2));
  EXPECT_EQ(manifest.end(), get_time(30));
  for (const pb::ManifestGap& gap : manifest.gaps())
    EXPECT_FALSE(gap.node() == "gateway" && gap.reason() == "node_down");
}

TEST_F(ManifestTest, ReversedTagsJoinOnlyALegThatExists) {
  const TestLeg reversed{leg.call_id, get_time(20)};
  records = {reversed.make_state("proxy"), reversed.make_link(pb::LinkRecord::RELATED, leg)};
  records[0].mutable_leg_state()->set_is_start_missed(true);
  records[1].mutable_link()->set_evidence("reversed_tags");
  for (pb::Record& record : records) record.mutable_leg()->set_tag_hash(1);
  EXPECT_EQ(build_single_manifest().related_calls_size(), 0);
  records.push_back(leg.make_state("gateway"));
  EXPECT_EQ(from_proto(build_single_manifest().legs(0).id()), leg.get_id());
  EXPECT_EQ(build_single_manifest().legs_size(), 2);
}

TEST_F(ManifestTest, CyclicLinksGiveOneRoot) {
  const TestLeg child{"child", get_time(1)};
  records = {leg.make_state("proxy"), child.make_state("proxy"), child.make_link(pb::LinkRecord::PARENT, leg),
             leg.make_link(pb::LinkRecord::PARENT, child, 1), leg.make_link(pb::LinkRecord::PARENT, leg)};
  EXPECT_EQ(build_single_manifest().legs(0).state().call_id(), "a@host");
}

TEST_F(ManifestTest, ReusedCallIdAndTagGiveSeparateCalls) {
  add_answered_call(30);
  add_bye(30, {"proxy"});
  const TestLeg reuse{leg.call_id, get_time(31)};
  records.insert(records.end(), {reuse.make_state("proxy", get_time(32), get_time(40)),
                                 reuse.make_fragment("relay", get_time(36), 7)});
  const std::vector<pb::Manifest> manifests = build_manifests();
  ASSERT_EQ(manifests.size(), 2u);
  EXPECT_EQ(manifests[0].packet_count(), 1500u);
  EXPECT_EQ(manifests[1].packet_count(), 7u);
  EXPECT_NE(manifests[0].id(), manifests[1].id());
}

TEST_F(ManifestTest, ReuseThatOnlyARelayReportsIsASeparateCall) {
  add_answered_call(30);
  add_bye(30);
  const TestLeg reuse{leg.call_id, get_time(35)};
  records.push_back(reuse.make_fragment("relay", get_time(36), 7));
  records.emplace_back(reuse.make_expectation("relay", "proxy", 0))
      .mutable_expectation()
      ->set_call_id(leg.call_id);
  const std::vector<pb::Manifest> manifests = build_manifests();
  ASSERT_EQ(manifests.size(), 2u);
  EXPECT_EQ(manifests[0].packet_count(), 1500u);
  EXPECT_EQ(manifests[1].legs(0).state().call_id(), leg.call_id);
  // A standby relay gets the commands for retransmissions. Only a loss after the BYE can hide an offer.
  records.back().mutable_expectation()->set_lacks_offer_since(get_time(33));
  EXPECT_EQ(build_manifests().size(), 2u);
  records.back().mutable_expectation()->set_lacks_offer_since(get_time(15));
  EXPECT_EQ(build_single_manifest().packet_count(), 1507u);
  records.back().mutable_expectation()->clear_lacks_offer_since();
  records.back().mutable_expectation()->set_lacks_offer(true);
  EXPECT_EQ(build_single_manifest().packet_count(), 1507u);
}

TEST_F(ManifestTest, RetryOnAnotherNodeContinuesTheCall) {
  const TestLeg retry{leg.call_id, get_time(3)};
  records = {leg.make_state("proxy", 0, get_time(1)), retry.make_state("gateway", get_time(4), get_time(50))};
  EXPECT_EQ(describe_end(), "bye 50");
  EXPECT_EQ(build_single_manifest().legs(0).state().final_status(), 200u);
}

TEST_F(ManifestTest, MissingByeEndsAtLastMediaOnlyIfSilenceIsCovered) {
  add_answered_call(30);
  EXPECT_EQ(describe_end(), "media_timeout 30");
  set_coverage("relay", {{0, 35}});
  set_coverage("proxy", {{0, 500}});
  set_coverage("gateway", {{0, 500}});
  EXPECT_EQ(describe_end(), "capture_lost 500");
  set_coverage("relay", {{0, 35}, {100, 500}});
  EXPECT_EQ(describe_end(), "capture_lost 30");
  EXPECT_EQ(build_manifests(0).at(0).end(), 0);
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("relay end_missed 30 86430"));
  set_coverage("gateway", {{0, 40}});
  EXPECT_EQ(describe_end(), "capture_lost 30");
  add_bye(400);
  EXPECT_EQ(describe_end(), "bye 400");
}

TEST_F(ManifestTest, SingleWithheldPacketAfterAPauseIsAGapButNotTheEnd) {
  add_answered_call(30);
  pb::GapRecord& gap = add_relay_gap(48, 59);
  gap.set_reason("ambiguous");
  EXPECT_EQ(describe_end(), "media_timeout 59");
  gap.mutable_range()->set_end(get_time(48) + 50);
  EXPECT_EQ(describe_end(), "media_timeout 30");
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains(testing::StartsWith("relay ambiguous 48")));
}

TEST_F(ManifestTest, GapsThatCannotHideMediaDoNotDelayAMediaTimeout) {
  add_answered_call(30);
  for (const auto& [reason, start] : {std::pair("capture_overflow", 20), {"ambiguous", 80}}) {
    pb::GapRecord& gap = *records.emplace_back(make_record(leg.get_id(), "gateway", leg.start)).mutable_gap();
    *gap.mutable_range() = to_proto(TimeRange{get_time(start), get_time(100)});
    gap.set_reason(reason);
  }
  EXPECT_EQ(describe_end(), "media_timeout 30");
}

TEST_F(ManifestTest, CallKnownOnlyByItsMediaMayHaveSignalingOnAnyNode) {
  records = {leg.make_fragment("relay", get_time(5))};
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("proxy signaling_outage -86400 86405"));
}

TEST_F(ManifestTest, DirectMediaGatewayThatMissedTheEndHasAGapThroughTheTail) {
  records = {leg.make_expectation("proxy", "gateway", 7), leg.make_receipt("gateway", 7),
             leg.make_state("gateway", get_time(2)), leg.make_fragment("gateway", get_time(20))};
  add_bye(30, {"proxy"});
  set_coverage("gateway", {{-1000, 25}, {35, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("gateway end_missed 30 67"));
}

TEST_F(ManifestTest, CallWithoutStartAndMediaEndsAtItsLastSignaling) {
  records.emplace_back(leg.make_state("proxy", get_time(2))).mutable_leg_state()->set_is_start_missed(true);
  EXPECT_EQ(describe_end(), "capture_lost 2");
}

TEST_F(ManifestTest, CallWithAMissedSetupStartsWithItsFirstLegUnlessItWasSealedOtherwise) {
  const TestLeg root{"root@host", get_time(30)};
  records = {root.make_state("proxy", 0, get_time(30)), leg.make_state("gateway", get_time(2), get_time(30)),
             leg.make_link(pb::LinkRecord::PARENT, root)};
  records[0].mutable_leg_state()->set_is_start_missed(true);
  EXPECT_EQ(build_single_manifest().start(), records[1].leg_state().start());
  records.emplace_back(make_record(root.get_id(), "", root.start))
      .mutable_seal()
      ->mutable_search_entry()
      ->set_call_start(root.start);
  EXPECT_EQ(build_single_manifest().start(), root.start);
  // In a cluster with two releases, a call can have a seal of each.
  const Timestamp child_start = records[1].leg_state().start();
  records.emplace_back(make_record(root.get_id(), "", root.start))
      .mutable_seal()
      ->mutable_search_entry()
      ->set_call_start(child_start);
  EXPECT_EQ(build_single_manifest().start(), child_start);
}

TEST_F(ManifestTest, CallThatOnlyARelaySawStartsAtItsSessionDespiteAnEarlierGap) {
  records = {leg.make_expectation("relay", "proxy", 0)};
  records[0].mutable_expectation()->set_call_id(leg.call_id);
  add_relay_gap(-1, 5);
  records.back().set_time(get_time(-1));
  EXPECT_EQ(build_single_manifest().start(), leg.start);
}

TEST_F(ManifestTest, ReceiversGapFromATakeoverIsVoidOnlyIfTheRelaysLogContinues) {
  add_answered_call(30);
  add_bye(30);
  for (const char* node : {"relay", "other"}) {
    pb::GapRecord& gap = add_relay_gap(35, 38);
    gap.set_reason("ambiguous");
    gap.set_key(1);
    gap.set_log_end(get_time(38));
    records.back().set_node(node);
  }
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  set_coverage("relay", {{-1000, 38}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("other ambiguous 35 38"));
}

TEST_F(ManifestTest, ByeLongAfterMediaThatEndedInAnOutageDoesNotDelayTheSeal) {
  records = {leg.make_state("proxy", get_time(2), get_time(58)), leg.make_fragment("relay", get_time(30))};
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(58));
  set_coverage("proxy", {{-1000, 25}, {55, 20000}});
  EXPECT_EQ(find_call_end(get_calls().at(0), coverage).earliest_time, get_time(30) - kMediaTrailDuration);
}

TEST_F(ManifestTest, DialogWithAFailedRelayStaysOpenUntilAnotherMediaNodeCapturesSilence) {
  add_answered_call(0);
  records[1].mutable_leg_state()->add_media_nodes("relay");
  set_coverage("relay", {{-1000, -10}});
  EXPECT_EQ(describe_end(), "dialog_timeout 14402");
  records[1].mutable_leg_state()->add_media_nodes("gateway");
  EXPECT_EQ(describe_end(), "capture_lost 2");
}

TEST_F(ManifestTest, ProxyThatTheByeMayBypassDoesNotKeepTheCallOfAFailedGatewayOpen) {
  records = {leg.make_state("proxy", get_time(2)), leg.make_state("gateway", get_time(2)),
             leg.make_fragment("gateway", get_time(30))};
  set_coverage("gateway", {{-1000, 31}});
  EXPECT_EQ(describe_end(), "capture_lost 30");
}

TEST_F(ManifestTest, CallWhoseOnlyMediaNodeNeverReportedEndsAtItsAnswer) {
  add_answered_call(0);
  set_coverage("relay", {{-1000, -10}});
  EXPECT_EQ(describe_end(), "capture_lost 2");
}

TEST_F(ManifestTest, HoldDoesNotCountOnANodeThatMissedLaterSignaling) {
  add_answered_call(30);
  records.emplace_back(leg.make_state("gateway", get_time(2))).set_time(get_time(10));
  records.back().mutable_leg_state()->set_is_on_hold(true);
  records.emplace_back(leg.make_state("proxy", get_time(2))).set_time(get_time(15));
  EXPECT_EQ(describe_end(), "hold_timeout 14430");
  set_coverage("gateway", {{-1000, 14}, {16, 20000}});
  EXPECT_EQ(describe_end(), "media_timeout 30");
}

TEST_F(ManifestTest, ShedCallStartsAtItsRefusalDespiteAnEarlierGapOrALaterBye) {
  records = {leg.make_shed("proxy"), make_record(leg.get_id(), "relay", get_time(-5))};
  records.back().mutable_gap()->set_reason("ambiguous");
  EXPECT_EQ(build_manifests(0).at(0).start(), leg.start);
  const TestLeg late_leg{leg.call_id, get_time(20)};
  records.emplace_back(late_leg.make_state("gateway")).mutable_leg_state()->set_is_start_missed(true);
  EXPECT_EQ(build_manifests(0).at(0).start(), leg.start);
}

TEST_F(ManifestTest, CallsWithoutMediaHaveExplicitTimeouts) {
  records = {leg.make_state("proxy")};
  EXPECT_EQ(describe_end(), "ringing_timeout 300");
  add_answered_call(0);
  EXPECT_EQ(describe_end(), "dialog_timeout 14402");
  add_answered_call(10);
  records.push_back(leg.make_state("proxy", get_time(2)));
  records.back().set_time(get_time(10));
  records.back().mutable_leg_state()->set_is_on_hold(true);
  EXPECT_EQ(describe_end(), "hold_timeout 14410");
}

TEST_F(ManifestTest, CallWhoseEndMayBeInASignalingOutageEndsThere) {
  records = {leg.make_state("proxy")};
  set_coverage("proxy", {{-1000, 10}, {13, 1000}});
  EXPECT_EQ(describe_end(), "capture_lost 10");
  add_answered_call(30);
  EXPECT_EQ(describe_end(), "media_timeout 30");
}

TEST_F(ManifestTest, RetransmittedByeAfterAnOutageDoesNotDelayTheEnd) {
  add_answered_call(30);
  add_bye(30, {"gateway"});
  add_bye(61, {"proxy"});
  EXPECT_EQ(describe_end(), "bye 61");
  set_coverage("proxy", {{-1000, 25}, {50, 1000}});
  EXPECT_EQ(describe_end(), "bye 30");
}

TEST_F(ManifestTest, RetransmittedByeAndTrailingMediaTogetherDoNotDelayTheSeal) {
  const TestLeg child{"child@host", get_time(1)};
  records = {leg.make_state("proxy", get_time(2), get_time(40)), child.make_link(pb::LinkRecord::PARENT, leg),
             child.make_state("proxy", get_time(2)), child.make_state("gateway", get_time(2), get_time(30)),
             leg.make_fragment("relay", get_time(36))};
  set_coverage("proxy", {{-1000, 25}, {35, 20000}});
  const Call call = get_calls().at(0);
  EXPECT_EQ(find_call_end(call, coverage).earliest_time, get_time(36) - kMediaTrailDuration);
}

TEST_F(ManifestTest, GapsOfThePortsNextCallDoNotDelayAnEndThatTheB2buaMissed) {
  const TestLeg child{"child", leg.start + kMillisecond};
  records = {leg.make_state("proxy", get_time(2)), child.make_state("proxy", get_time(2)),
             child.make_link(pb::LinkRecord::PARENT, leg), leg.make_fragment("relay", get_time(10)),
             child.make_state("gateway", get_time(2), get_time(10))};
  add_relay_gap(12, 40);
  set_coverage("proxy", {{-1000, 8}, {20, 1000}});
  EXPECT_EQ(describe_end(), "capture_lost 10");
  records.push_back(leg.make_fragment("relay", get_time(50)));
  EXPECT_EQ(describe_end(), "media_timeout 50");
}

TEST_F(ManifestTest, GapsOfThePortsNextCallDoNotDelayARejectionThatTheProxyMissed) {
  records = {leg.make_state("proxy"), leg.make_fragment("relay", get_time(2))};
  add_relay_gap(10, 25);
  set_coverage("proxy", {{-1000, 1}, {12, 1000}});
  EXPECT_EQ(describe_end(), "capture_lost 25");
  records.push_back(leg.make_state("gateway", 0, get_time(2)));
  EXPECT_EQ(describe_end(), "capture_lost 2");
  set_coverage("proxy", {{-1000, 1000}});
  EXPECT_EQ(describe_end(), "ringing_timeout 325");
}

TEST_F(ManifestTest, GapsOfThePortsNextCallDoNotDelayACancelThatTheB2buaMissed) {
  const TestLeg child{"child", leg.start + kMillisecond};
  records = {leg.make_state("proxy"), child.make_state("proxy"), child.make_link(pb::LinkRecord::PARENT, leg),
             leg.make_fragment("relay", get_time(2)), child.make_state("gateway", 0, get_time(2))};
  add_relay_gap(10, 25);
  set_coverage("proxy", {{-1000, 1}, {12, 1000}});
  EXPECT_EQ(describe_end(), "capture_lost 2");
  set_coverage("proxy", {{-1000, 1000}});
  EXPECT_EQ(describe_end(), "ringing_timeout 325");
}

TEST_F(ManifestTest, OutageOfANodeWithOnlyAResolvedGapIsNoGap) {
  add_bye(10);
  add_relay_gap(12, 15).set_key(7);
  set_coverage("relay", {{-1000, 20}, {30, 1000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("relay node_down 20 30"));
  pb::GapRecord& resolution = add_relay_gap(12, 15);
  resolution.set_key(7);
  resolution.set_is_resolved(true);
  EXPECT_THAT(build_single_manifest().gaps(), IsEmpty());
}

TEST_F(ManifestTest, ResolvedGapDoesNotDelayTheEnd) {
  add_answered_call(10);
  add_relay_gap(12, 30).set_key(7);
  EXPECT_EQ(describe_end(), "media_timeout 30");
  pb::GapRecord& resolution = add_relay_gap(12, 30);
  resolution.set_key(7);
  resolution.set_is_resolved(true);
  EXPECT_EQ(describe_end(), "media_timeout 10");
}

TEST_F(ManifestTest, ForeignStreamHasPacketsOfAnotherCallDuringThisOne) {
  add_answered_call(30);
  add_bye(30);
  *records.emplace_back(make_record(leg.get_id(), "relay", leg.start)).mutable_stream()->mutable_range() =
      to_proto(TimeRange{get_time(2), get_time(30)});
  pb::EventRecord& event =
      *records.emplace_back(make_record(leg.get_id(), "relay", leg.start)).mutable_event();
  const auto count_findings = [&](int start_second, int end_second, int packet_count) {
    *event.mutable_range() = to_proto(TimeRange{get_time(start_second), get_time(end_second)});
    event.set_packet_count(packet_count);
    return std::ranges::count(build_single_manifest().findings(), event.kind(), &pb::Finding::kind);
  };
  for (const char* kind : {"foreign_stream", "foreign_stream_forwarded"}) {
    event.set_kind(kind);
    EXPECT_EQ(count_findings(3, 8, 250), 1);
    EXPECT_EQ(count_findings(3, 8, 0), 0);
    EXPECT_EQ(count_findings(2, 8, 250), 0);
    EXPECT_EQ(count_findings(3, 30, 250), 0);
    EXPECT_EQ(count_findings(31, 36, 250), 0);
  }
  // A wrong latch needs the call's audio on the event's addresses.
  pb::StreamRecord& audio = *records[records.size() - 2].mutable_stream();
  audio.set_protocol("rtp");
  audio.set_packet_count(1400);
  audio.set_sender(pb::StreamRecord::CALLER);
  audio.set_source(*event.mutable_source() = encode_endpoint(*parse_endpoint("198.18.0.1:5000")));
  audio.set_destination(*event.mutable_destination() = encode_endpoint(*parse_endpoint("198.18.0.2:6000")));
  for (const char* kind : {"foreign_stream", "foreign_stream_forwarded", "wrong_latch"}) {
    event.set_kind(kind);
    set_coverage("proxy", {{-1000, 10}, {12, 1000}});
    EXPECT_EQ(count_findings(3, 8, 250), 1);
    set_coverage("proxy", {{-1000, 1}, {3, 1000}});
    EXPECT_EQ(count_findings(3, 8, 250), 0);
  }
}

TEST_F(ManifestTest, PortsNextCallIsNoForeignStreamWhileMediaTrailsAMissedBye) {
  add_answered_call(30);
  add_bye(28, {"gateway"});
  set_coverage("proxy", {{-1000, 27}, {32, 1000}});
  pb::EventRecord& event =
      *records.emplace_back(make_record(leg.get_id(), "relay", leg.start)).mutable_event();
  event.set_kind("foreign_stream");
  event.set_packet_count(250);
  *event.mutable_range() = to_proto(TimeRange{get_time(29), get_time(34)});
  EXPECT_EQ(describe_end(), "bye 30");
  EXPECT_THAT(build_single_manifest().events(), IsEmpty());
}

TEST_F(ManifestTest, RetransmittedByeAfterAnOutageDoesNotExtendTheLeg) {
  add_answered_call(30);
  add_bye(30, {"gateway"});
  add_bye(57, {"proxy"});
  set_coverage("proxy", {{-1000, 27}, {50, 1000}});
  pb::EventRecord& event =
      *records.emplace_back(make_record(leg.get_id(), "relay", leg.start)).mutable_event();
  event.set_kind("foreign_stream_forwarded");
  event.set_packet_count(250);
  *event.mutable_range() = to_proto(TimeRange{get_time(33), get_time(50)});
  EXPECT_EQ(describe_end(), "bye 30");
  EXPECT_EQ(build_single_manifest().legs(0).state().end(), get_time(30));
  EXPECT_THAT(build_single_manifest().events(), IsEmpty());
}

TEST_F(ManifestTest, PortsNextCallIsNoForeignStreamAfterAnOutageThatCanHideTheBye) {
  add_answered_call(50);
  set_coverage("proxy", {{-1000, 27}, {35, 1000}});
  pb::EventRecord& event =
      *records.emplace_back(make_record(leg.get_id(), "relay", leg.start)).mutable_event();
  event.set_kind("foreign_stream_forwarded");
  event.set_packet_count(250);
  *event.mutable_range() = to_proto(TimeRange{get_time(20), get_time(25)});
  EXPECT_EQ(build_single_manifest().events_size(), 1);
  *event.mutable_range() = to_proto(TimeRange{get_time(33), get_time(50)});
  EXPECT_THAT(build_single_manifest().events(), IsEmpty());
  add_bye(50);
  EXPECT_EQ(build_single_manifest().events_size(), 1);
}

TEST_F(ManifestTest, OutageBeforeALegsLastStateCannotHideItsBye) {
  const TestLeg child{"child", get_time(1)};
  records = {leg.make_state("proxy", get_time(2)), child.make_state("proxy", get_time(2), get_time(10)),
             child.make_link(pb::LinkRecord::PARENT, leg), leg.make_fragment("relay", get_time(13))};
  records[0].set_time(get_time(10) - 100 * kMillisecond);
  coverage["proxy"].entries = {
      make_test_coverage("proxy", {get_time(-1000), get_time(9)}),
      make_test_coverage("proxy", {get_time(9) + 500 * kMillisecond, get_time(1000)})};
  EXPECT_EQ(describe_end(), "media_timeout 13");
}

TEST_F(ManifestTest, GapAfterATombstoneDoesNotRestoreTheCall) {
  records.emplace_back(make_record(leg.get_id(), "", leg.start)).mutable_deletion()->set_end(get_time(60));
  pb::GapRecord& gap = *records.emplace_back(make_record(leg.get_id(), "relay", get_time(61))).mutable_gap();
  *gap.mutable_range() = to_proto(TimeRange{get_time(61), get_time(62)});
  EXPECT_THAT(build_manifests(), IsEmpty());
  records.push_back(TestLeg{leg.call_id, get_time(100)}.make_state("proxy"));
  EXPECT_EQ(build_single_manifest().start(), get_time(100));
}

TEST_F(ManifestTest, ByeThatBypassesTheProxyEndsTheCall) {
  add_answered_call(0);
  add_bye(30, {"gateway"});
  EXPECT_EQ(describe_end(), "bye 30");
}

TEST_F(ManifestTest, DeadRelayHasGapThroughTheTail) {
  add_answered_call(10);
  add_bye(30);
  set_coverage("relay", {{-1000, 12}});
  EXPECT_THAT(describe_gaps(build_single_manifest()),
              ElementsAre("relay node_down 12 67", "gateway relay_outage 30 67", "other relay_outage 30 67",
                          "proxy relay_outage 30 67"));
}

TEST_F(ManifestTest, RelayOutageAffectsOtherNodesOnlyIfMediaMayContinue) {
  add_answered_call(30);
  add_bye(30);
  set_coverage("relay", {{-1000, 41}, {50, 1000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("relay node_down 41 50"));
  records.push_back(leg.make_fragment("relay", get_time(40)));
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("other relay_outage 41 67"));
}

TEST_F(ManifestTest, OutageOfANodeThatOnlyWithheldPacketsIsNotRepeatedInsideAGapOnAllNodes) {
  add_answered_call(30);
  add_bye(30);
  add_relay_gap(31, 32).set_reason("ambiguous");
  records.back().set_node("other");
  set_coverage("other", {{-1000, 45}, {46, 1000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()),
              ElementsAre("other ambiguous 31 32", "other node_down 45 46"));
  set_coverage("relay", {{-1000, 32}, {33, 1000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("other relay_outage 32 67"));
  EXPECT_THAT(describe_gaps(build_single_manifest()), testing::Not(Contains("other node_down 45 46")));
}

TEST_F(ManifestTest, RelayThatLacksABindingMayForwardStaleMediaToAnyNode) {
  add_answered_call(30);
  add_bye(30);
  records.push_back(leg.make_expectation("proxy", "relay", 8));
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("other signaling_outage 30 67"));
  records.push_back(leg.make_receipt("relay", 8));
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
}

TEST_F(ManifestTest, UnlinkedLegMayBeOnAnyNodeUntilItIsLinked) {
  add_answered_call(30);
  add_bye(30);
  const TestLeg child{"child@host", get_time(1)};
  pb::GapRecord& gap = add_relay_gap(1, 2);
  gap.set_reason("unlinked_leg");
  *gap.mutable_holder() = to_proto(child.get_id());
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("other ambiguous 1 67"));
  records.push_back(child.make_link(pb::LinkRecord::PARENT, leg));
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
}

TEST_F(ManifestTest, InviteForwardedAtTheEndOfAnOutageMayHideItsParent) {
  pb::Record proxy_state = leg.make_state("proxy", get_time(2), get_time(30));
  proxy_state.mutable_leg_state()->set_is_start_missed(true);
  records = {proxy_state, leg.make_state("gateway", get_time(2), get_time(30))};
  set_coverage("proxy", {{-1000, -8}, {-1, 1000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("other signaling_outage -308 67"));
}

TEST_F(ManifestTest, MediaThatOutlastsItsCallStaysOutOfTheNextCallWithItsLegId) {
  add_answered_call(30);
  add_bye(30);
  const TestLeg next{leg.call_id, get_time(32)};
  records.push_back(next.make_state("proxy", get_time(33), get_time(40)));
  records.push_back(next.make_fragment("relay", get_time(36)));
  records.back().mutable_fragment()->set_call_age_milliseconds(20'000);
  const std::vector<pb::Manifest> manifests = build_manifests();
  ASSERT_EQ(manifests.size(), 2u);
  EXPECT_EQ(manifests[0].packet_count(), 1750u);
  EXPECT_EQ(manifests[1].packet_count(), 0u);
}

TEST_F(ManifestTest, GapIsVoidIfAnotherLegOfTheCallHoldsItsPackets) {
  add_answered_call(30);
  add_bye(30);
  const TestLeg child{"b@host", get_time(1)};
  pb::GapRecord& gap = *records.emplace_back(make_record(leg.get_id(), "relay", leg.start)).mutable_gap();
  *gap.mutable_range() = to_proto(TimeRange{get_time(8), get_time(10)});
  *gap.mutable_holder() = to_proto(child.get_id());
  EXPECT_EQ(build_single_manifest().gaps_size(), 1);
  records.push_back(child.make_link(pb::LinkRecord::PARENT, leg));
  EXPECT_THAT(build_single_manifest().gaps(), IsEmpty());
}

TEST_F(ManifestTest, OutageWithinTheClockDifferenceOfTheStartIsAGap) {
  add_answered_call(30);
  add_bye(31);
  set_coverage("relay", {{-1000, -20}, {0, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("relay node_down 0 0"));
}

TEST_F(ManifestTest, LateBindingAtTheEndAlsoHidesTrailingMedia) {
  add_answered_call(10);
  add_bye(31);
  add_relay_gap(10, 31).set_reason("late_binding");
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("relay late_binding 10 68"));
}

TEST_F(ManifestTest, EndpointThatMissedTheOfferHasAGapThroughTheSetup) {
  records = {leg.make_state("proxy", 0, get_time(9)), leg.make_state("gateway", 0, get_time(9))};
  set_coverage("gateway", {{-1000, -5}, {1, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("gateway signaling_outage 1 11"));
}

TEST_F(ManifestTest, LegThatANodeOfUnknownRoleSendsAfterItsOutageMayHaveAParent) {
  records = {leg.make_state("other", 0, get_time(3))};
  records[0].mutable_leg_state()->set_is_originated(true);
  set_coverage("other", {{-1000, -20}, {-1, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("relay signaling_outage -320 86403"));
}

TEST_F(ManifestTest, NodeOfUnknownRoleThatMissedTheSetupMayHaveForwardedTheCall) {
  records = {leg.make_state("gateway", get_time(2), get_time(9)),
             TestLeg{"a@host", get_time(9)}.make_state("other", 0, get_time(9))};
  records[1].mutable_leg_state()->set_is_start_missed(true);
  set_coverage("other", {{-1000, -20}, {5, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("relay signaling_outage -320 46"));
}

TEST_F(ManifestTest, RetransmittedByeOnANodeThatJoinedLaterIsNotTheEnd) {
  add_answered_call(10);
  add_bye(11);
  records.push_back(TestLeg{"a@host", get_time(40)}.make_state("other", 0, get_time(41)));
  records.back().mutable_leg_state()->set_is_start_missed(true);
  EXPECT_EQ(describe_end(), "bye 11");
}

TEST_F(ManifestTest, OutagesThatCannotTouchTheCallGiveNoGap) {
  add_answered_call(30);
  add_bye(30);
  set_coverage("other", {});
  set_coverage("proxy", {{-1000, -100}, {-5, 67}});
  set_coverage("relay", {{-1, 67}});
  EXPECT_THAT(build_single_manifest().gaps(), IsEmpty());
}

TEST_F(ManifestTest, LossesLostStateAndMissingReceiptsGiveGaps) {
  add_answered_call(30);
  add_bye(30);
  records.push_back(leg.make_expectation("proxy", "other", 8));
  set_coverage("relay", {{-1000, 20}, {25, 1000}});
  coverage["relay"].entries[1].set_state_start(get_time(25));
  pb::Loss& loss = *coverage["relay"].entries[0].add_losses();
  *loss.mutable_range() = to_proto(TimeRange{get_time(5), get_time(6)});
  loss.set_reason("ring_full");
  EXPECT_THAT(
      describe_gaps(build_single_manifest()),
      ElementsAre("other binding_not_delivered 0 67", "relay ring_full 5 6", "relay node_down 20 25",
                  "relay state_lost 25 67", "gateway relay_outage 30 67", "proxy relay_outage 30 67"));
}

TEST_F(ManifestTest, GapFromTheEndOfAMirroredLogIsVoidOnceTheOwnerContinues) {
  add_answered_call(30);
  add_bye(30);
  pb::GapRecord& gap = *records.emplace_back(make_record(leg.get_id(), "relay", leg.start)).mutable_gap();
  *gap.mutable_range() = to_proto(TimeRange{get_time(8), get_time(10)});
  gap.set_reason("ambiguous");
  gap.set_log_end(get_time(10));
  EXPECT_THAT(build_single_manifest().gaps(), IsEmpty());
  set_coverage("relay", {{0, 10}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("relay ambiguous 8 10"));
}

TEST_F(ManifestTest, ResolvedGapsAreVoid) {
  add_answered_call(30);
  add_bye(30);
  for (const int key : {1, 2, 3}) {
    pb::GapRecord& gap = *records.emplace_back(make_record(leg.get_id(), "relay", leg.start)).mutable_gap();
    *gap.mutable_range() = to_proto(TimeRange{get_time(key), get_time(key + 1)});
    gap.set_reason("ambiguous");
    gap.set_key(key);
  }
  records.push_back(records.back());
  records.back().mutable_gap()->set_is_resolved(true);
  records.emplace_back(leg.make_fragment("relay", get_time(1))).mutable_fragment()->add_resolved_gap_keys(1);
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("relay ambiguous 2 3"));
  // The packets go to a leg of this call, whose fragment has not arrived yet.
  *records[records.size() - 2].mutable_gap()->add_owners() = to_proto(leg.get_id());
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("relay ambiguous 2 4"));
}

TEST_F(ManifestTest, ProxyOutageAfterTheAnswerMayHideMediaOrALegOnAnyNode) {
  add_answered_call(30);
  add_bye(30, {"gateway"});
  set_coverage("proxy", {{-1000, 10}});
  EXPECT_EQ(describe_end(), "bye 30");
  EXPECT_THAT(describe_gaps(build_single_manifest()),
              UnorderedElementsAre("proxy node_down 10 67", "relay signaling_outage 10 67",
                                   "gateway signaling_outage 10 67", "other signaling_outage 10 67"));
}

TEST_F(ManifestTest, RetryToAnotherNodeKeepsTheGapOfAMissedInvite) {
  records = {leg.make_state("proxy", get_time(2), get_time(30)),
             TestLeg{leg.call_id, get_time(1)}.make_state("gateway", get_time(2), get_time(30))};
  records[0].mutable_leg_state()->set_is_start_missed(true);
  set_coverage("proxy", {{-1000, -12}, {-10, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), testing::Contains("proxy node_down -12 -10"));
  set_coverage("proxy", {{-1000, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), testing::IsEmpty());
}

TEST_F(ManifestTest, ForkToAnotherNodeKeepsTheGapOfAMissedInvite) {
  records = {TestLeg{leg.call_id, get_time(2)}.make_state("other", 0, get_time(3)),
             leg.make_state("gateway", get_time(2), get_time(30))};
  records[0].mutable_leg_state()->set_is_start_missed(true);
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  set_coverage("other", {{-1000, -12}, {-10, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("other node_down -12 -10"));
}

TEST_F(ManifestTest, ForkOnTheSameNodeKeepsTheGapOfAMissedInvite) {
  records = {leg.make_state("gateway", get_time(2), get_time(30))};
  set_coverage("gateway", {{-1000, -52}, {-50, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  records[0].mutable_leg_state()->set_has_missed_invite(true);
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("gateway node_down -52 -50"));
}

TEST_F(ManifestTest, OutageJustBeforeTheFirstInviteMayHideAnAttemptOnThatNode) {
  records = {leg.make_state("gateway", get_time(2), get_time(30))};
  set_coverage("gateway", {{-1000, -5}, {-1, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("gateway node_down -5 -1"));
}

TEST_F(ManifestTest, GatewayOutageAffectsOnlyTheGateway) {
  add_answered_call(30);
  add_bye(30, {"proxy"});
  set_coverage("gateway", {{-1000, 10}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("gateway node_down 10 67"));
}

TEST_F(ManifestTest, GatewayOutageMayHideAReinviteThatBypassesTheProxy) {
  add_answered_call(30);
  add_bye(30, {"gateway"});
  records.push_back(leg.make_expectation("proxy", "gateway", 0));
  set_coverage("gateway", {{-1000, 10}, {13, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()),
              testing::IsSupersetOf({"gateway signaling_outage 10 67", "other signaling_outage 10 67"}));
  add_bye(30, {"proxy"});
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("gateway node_down 10 13"));
}

TEST_F(ManifestTest, NodeThatRejectedAnAttemptDoesNotObserveTheDialog) {
  records = {leg.make_state("other", 0, get_time(1)), leg.make_state("gateway", get_time(2), get_time(30))};
  set_coverage("gateway", {{-1000, 10}, {13, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("relay signaling_outage 10 67"));
}

TEST_F(ManifestTest, OutageOfANodeThatRejectedAnAttemptHidesNoReinvite) {
  records = {leg.make_state("other", 0, get_time(1)), leg.make_state("gateway", get_time(2), get_time(30))};
  set_coverage("other", {{-1000, 10}, {13, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("other node_down 10 13"));
}

TEST_F(ManifestTest, ReinviteBetweenTwoGatewaysIsHiddenOnlyWhileBothAreDown) {
  records = {leg.make_expectation("other", "gateway", 0)};
  add_bye(30, {"other", "gateway"});
  set_coverage("gateway", {{-1000, 10}, {13, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("gateway node_down 10 13"));
  set_coverage("other", {{-1000, 12}, {15, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("relay signaling_outage 12 67"));
}

TEST_F(ManifestTest, OutageAfterTheLastCapturedPacketMayHideAReinvite) {
  records = {leg.make_state("gateway", get_time(2)), leg.make_fragment("gateway", get_time(9))};
  set_coverage("gateway", {{-1000, 10}, {35, 20000}});
  EXPECT_EQ(describe_end(), "capture_lost 9");
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("relay signaling_outage 10 86409"));
}

// The node "other" has had SIP, and is down from second -5 to 20.
class FailoverTest : public ManifestTest {
 protected:
  FailoverTest() {
    set_other_coverage({{-1000, -5}, {20, 20000}});
    reject_call(503);
  }

  void set_other_coverage(std::initializer_list<std::pair<int, int>> ranges) {
    set_coverage("other", ranges);
    set_traffic("other", pb::Coverage::SIP);
  }

  void reject_call(uint32_t status) {
    records = {leg.make_state("gateway", 0, get_time(1))};
    records[0].mutable_leg_state()->set_final_status(status);
  }
};

TEST_F(FailoverTest, OutageThatMayHideARetryIsOnePossibleGap) {
  for (const uint32_t status : {302, 403, 404, 407, 408, 480, 486, 487, 488, 500, 503, 603}) {
    reject_call(status);
    EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty()) << status;
    EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down -5 20")) << status;
  }
}

TEST_F(FailoverTest, EarlierAttemptOrUnnamedHopOfAnAnsweredCallIsInAPossibleGap) {
  records.clear();
  add_bye(30, {"gateway"});
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down -5 20"));
}

TEST_F(FailoverTest, PossibleGapsSpanTheRingingTimeoutAndTheTimeForARetry) {
  set_other_coverage({{-1000, -310}, {-290, 38}, {60, 20000}});
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down -299 -290", "other node_down 38 41"));
  set_other_coverage({{-1000, -310}, {-300, 41}, {60, 20000}});
  EXPECT_THAT(describe_possible_gaps(), IsEmpty());
}

TEST_F(FailoverTest, UnusedStandbyGatewayMayHaveReceivedARetry) {
  set_traffic("other", pb::Coverage::NO_CALL);
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down -5 20"));
}

TEST_F(FailoverTest, RelayCannotHaveReceivedARetry) {
  set_traffic("other", pb::Coverage::MEDIA);
  EXPECT_THAT(describe_possible_gaps(), IsEmpty());
  coverage["other"].entries.front().set_sip_role(pb::Coverage::ENDPOINT);
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down -5 20")) << "coverage of release 0.4.0";
}

TEST_F(FailoverTest, NodeWithoutAnyCoverageMayHaveReceivedARetry) {
  set_coverage("other", {});
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down -299 41"));
}

TEST_F(FailoverTest, RelayMayHaveHadTheMediaOfAHiddenRetry) {
  set_coverage("relay", {{-1000, 10}, {25, 30}, {35, 20000}});
  set_traffic("relay", pb::Coverage::MEDIA);
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down -5 20", "relay node_down 10 25"));
}

TEST_F(FailoverTest, OutageInsideAGapIsNoPossibleGap) {
  records.push_back(leg.make_expectation("gateway", "other", 0));
  set_other_coverage({{-1000, -100}, {-90, 10}, {20, 20000}});
  EXPECT_THAT(describe_gaps(build_single_manifest()), ElementsAre("other node_down 10 20"));
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down -100 -90"));
}

TEST_F(ManifestTest, UnansweredQueryOfAnyNodeIsOnlyAPossibleGap) {
  add_answered_call(30);
  add_bye(30);
  set_coverage("idle", {{-1000, 10}, {20, 20000}});
  set_traffic("idle", pb::Coverage::MEDIA);
  for (const char* node : {"other", "relay"}) {
    pb::Loss& loss = *coverage[node].entries.front().add_losses();
    *loss.mutable_range() = to_proto(TimeRange{get_time(15), get_time(55)});
    loss.set_reason(kUnansweredQueryReason);
    loss.set_address_owner(node);
    coverage[node].entries = merge_coverage(coverage[node].entries);
  }
  EXPECT_THAT(describe_gaps(build_single_manifest()), IsEmpty());
  EXPECT_THAT(describe_possible_gaps(),
              ElementsAre("other unanswered_query 0 55", "relay unanswered_query 0 55"));
}

TEST_F(ManifestTest, SealedCallWithoutACapturedEndListsNoMuchLaterOutage) {
  add_answered_call(10);
  for (const char* node : {"proxy", "relay", "gateway"}) set_coverage(node, {{-1000, 12}});
  set_coverage("other", {{-1000, 90'000}});
  set_traffic("other", pb::Coverage::SIP);
  EXPECT_THAT(describe_possible_gaps(100'000), IsEmpty());
}

TEST_F(FailoverTest, PublicationLagIsNoPossibleGap) {
  set_other_coverage({{-1000, 30}});
  EXPECT_THAT(describe_possible_gaps(45), IsEmpty());
  EXPECT_THAT(describe_possible_gaps(46), ElementsAre("other node_down 30 41"));
}

TEST_F(FailoverTest, FirstStartOfASnifferIsAnOutageOnlyIfItIsSlow) {
  set_other_coverage({{8, 20000}});
  coverage["other"].membership.start = get_time(5);
  EXPECT_THAT(describe_possible_gaps(), IsEmpty());
  coverage["other"].membership.start = get_time(-60);
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down -60 8"));
}

TEST_F(FailoverTest, DecommissionedSnifferIsListedOnlyIfItWasDown) {
  set_other_coverage({{-1000, 0}});
  coverage["other"].membership.end = get_time(12);
  EXPECT_THAT(describe_possible_gaps(), IsEmpty());
  coverage["other"].membership.end = get_time(30);
  EXPECT_THAT(describe_possible_gaps(), ElementsAre("other node_down 0 30"));
}

TEST_F(ManifestTest, ProxyOutageDuringSetupMayHideEarlierAndLaterLegsOnAnyNode) {
  records = {leg.make_state("gateway", 0, get_time(3)), leg.make_expectation("gateway", "proxy", 0)};
  set_coverage("proxy", {{-1000, -20}});
  const std::vector<std::string> gaps = describe_gaps(build_single_manifest());
  EXPECT_THAT(gaps, Contains("proxy node_down -20 40"));
  EXPECT_THAT(gaps, Contains("other signaling_outage -320 86403"));
}

TEST_F(ManifestTest, CallWhoseNodesAllDiedEndsAtTheLastEvidence) {
  add_answered_call(10);
  for (const char* node : {"proxy", "relay", "gateway"}) set_coverage(node, {{-1000, 12}});
  EXPECT_EQ(describe_end(), "capture_lost 12");
  EXPECT_THAT(describe_gaps(build_single_manifest()),
              testing::IsSupersetOf({"relay node_down 12 49", "relay signaling_outage 12 86412"}));
}

TEST_F(ManifestTest, ShedCallIsNotCapturedUnlessAlreadySealed) {
  add_answered_call(30);
  add_bye(30);
  records.push_back(leg.make_shed("relay"));
  EXPECT_EQ(build_manifests(0).at(0).state(), pb::Manifest::NOT_CAPTURED);
  EXPECT_EQ(build_manifests(0).at(0).shed().node(), "relay");
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("relay shed -300 67"));
}

// Expected to fail: a known issue.
TEST_F(ManifestTest, LateRefusalGivesNoGapOnANodeThatCapturedTheCall) {
  add_answered_call(30);
  add_bye(30);
  records.push_back(leg.make_shed("relay"));
  const std::vector<std::string> gaps = describe_gaps(build_single_manifest());
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(gaps, testing::Not(Contains(testing::StartsWith("proxy")))),
                          "proxy shed");
}

TEST_F(ManifestTest, EndOfASealedCallWithALateRefusalDoesNotFollowTheCoverage) {
  records = {leg.make_state("proxy", get_time(2)), leg.make_shed("relay")};
  set_coverage("proxy", {{-1000, 200}});
  const std::string revision = build_single_manifest().revision();
  set_coverage("proxy", {{-1000, 300}});
  EXPECT_EQ(build_single_manifest().revision(), revision);
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("other shed -300 86402"));
}

TEST_F(ManifestTest, ExpectationOfATakeoverIsVoidOnceTheLogContinues) {
  add_answered_call(30);
  add_bye(30);
  pb::ExpectationRecord& expectation =
      *records.emplace_back(make_record(leg.get_id(), "relay", get_time(10))).mutable_expectation();
  expectation.set_expected_node("gateway");
  expectation.set_binding_key(99);
  EXPECT_FALSE(build_single_manifest().gaps().empty());
  expectation.set_log_end(get_time(11));
  EXPECT_TRUE(build_single_manifest().gaps().empty());
}

TEST_F(ManifestTest, ShedLegThatJoinsAnAnsweredCallIsAGap) {
  add_answered_call(30);
  add_bye(30);
  const TestLeg joining{"replacement", get_time(20)};
  records.insert(records.end(), {joining.make_shed("other"), joining.make_link(pb::LinkRecord::PARENT, leg)});
  EXPECT_EQ(build_manifests(0).at(0).state(), pb::Manifest::NOT_YET_SEALED);
  EXPECT_THAT(describe_gaps(build_single_manifest()), Contains("other shed 20 86430"));
}

TEST_F(ManifestTest, ByeOfAChildLegEndsTheCallOfADeadProxyDespiteLaterMedia) {
  const TestLeg child{"child", get_time(1)};
  records = {leg.make_state("proxy", get_time(2)), leg.make_link(pb::LinkRecord::CHILD, child),
             child.make_state("gateway", get_time(2), get_time(30)),
             leg.make_fragment("relay", get_time(50))};
  set_coverage("proxy", {{-1000, 10}});
  EXPECT_EQ(describe_end(), "capture_lost 30");
}

TEST_F(ManifestTest, InputEdgesGiveGapsOnlyToCallsThatTheyCut) {
  for (const char* node : {"proxy", "relay", "gateway"}) set_coverage(node, {{0, 31}});
  const auto get_gaps = [&] {
    return describe_gaps(build_input_manifests(records, coverage, {get_time(0), get_time(31)}).at(0));
  };
  add_answered_call(30);
  EXPECT_THAT(get_gaps(), Contains("relay end_of_input 31 14431"));
  add_bye(30);
  EXPECT_THAT(get_gaps(), IsEmpty());
  records = {leg.make_state("proxy", get_time(2), get_time(30))};
  records[0].mutable_leg_state()->set_is_start_missed(true);
  EXPECT_THAT(get_gaps(),
              testing::IsSupersetOf({"proxy start_of_input -14400 31", "other start_of_input -14400 31"}));
}

TEST(ManifestIdTest, ParsesOnlyItsOwnFormat) {
  const ManifestId id{get_time(0) + 42, {0xfedcba9876543210, 5}};
  const std::string text = format_manifest_id(id);
  EXPECT_EQ(text, "20270115T080000Z-000042-fedcba9876543210-0000000000000005");
  EXPECT_EQ(parse_manifest_id(text), id);
  for (const std::string& invalid : {std::string(), std::string("a-b-c-d"), text + "0", text.substr(1)}) {
    EXPECT_EQ(parse_manifest_id(invalid), std::nullopt) << invalid;
  }
}

TEST_F(ManifestTest, CallInProgressAtFirstStartOfEndpointHasGapFromBeforeThatStart) {
  set_coverage("gateway", {{-180, 1000}});
  records = {leg.make_state("gateway", 0, get_time(1))};
  records[0].mutable_leg_state()->set_is_start_missed(true);
  RangeSet gaps;
  const pb::Manifest manifest = build_single_manifest();
  for (const pb::ManifestGap& gap : manifest.gaps()) gaps.add_range(from_proto(gap.range()));
  EXPECT_TRUE(gaps.contains_range({get_time(-3600), get_time(2)}));
}

}  // namespace
}  // namespace callcap
