#include "findings/findings.h"

#include <gmock/gmock.h>

#include "base/address.h"
#include "base/observation.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr char kCaller[] = "198.18.0.1:4000";
constexpr char kPrivateCaller[] = "198.19.0.1:7078";
constexpr char kRelayAccess[] = "198.18.0.2:30000";
constexpr char kRelayCore[] = "198.18.1.2:30002";
constexpr char kGateway[] = "198.18.1.3:6000";

std::string encode(const char* endpoint) { return encode_endpoint(*parse_endpoint(endpoint)); }

pb::TimeRange make_range(double start_seconds, double end_seconds) {
  const auto convert = [](double seconds) { return kDay + static_cast<Duration>(seconds * kSecond); };
  return to_proto(TimeRange{convert(start_seconds), convert(end_seconds)});
}

// A healthy call of 20 s from a caller through a relay to a gateway.
class FindingsTest : public testing::Test {
 protected:
  enum StreamIndex { kFromCaller, kToGateway, kAtGateway, kGatewayOutput, kFromGateway, kToCaller };

  FindingsTest() {
    leg.set_answered_at(make_range(0, 20).start());
    leg.set_end(make_range(0, 20).end());
    leg.add_media_nodes("relay");
    leg.add_attempts()->set_source(encode("198.18.0.1:5060"));
    add_stream("relay", Direction::kIngress, kCaller, kRelayAccess, pb::StreamRecord::CALLER);
    add_stream("relay", Direction::kEgress, kRelayCore, kGateway, pb::StreamRecord::CALLER);
    add_stream("gw", Direction::kIngress, kRelayCore, kGateway, pb::StreamRecord::CALLER);
    add_stream("gw", Direction::kEgress, kGateway, kRelayCore, pb::StreamRecord::CALLEE);
    add_stream("relay", Direction::kIngress, kGateway, kRelayCore, pb::StreamRecord::CALLEE);
    add_stream("relay", Direction::kEgress, kRelayAccess, kCaller, pb::StreamRecord::CALLEE);
  }

  pb::StreamRecord& add_stream(const std::string& node, Direction direction, const char* source,
                               const char* destination, pb::StreamRecord::Party sender, double start = 0,
                               double end = 20) {
    pb::Record& record = *manifest.add_streams() = make_record({}, node, 0);
    pb::StreamRecord& stream = *record.mutable_stream();
    stream.set_direction(static_cast<uint32_t>(direction));
    stream.set_source(encode(source));
    stream.set_destination(encode(destination));
    stream.set_sender(sender);
    stream.set_ssrc(sender);
    stream.set_protocol("rtp");
    stream.set_codec("PCMU");
    set_period({manifest.streams_size() - 1}, start, end);
    return stream;
  }

  pb::StreamRecord& get_stream(int index) { return *manifest.mutable_streams(index)->mutable_stream(); }

  void set_period(std::initializer_list<int> indexes, double start, double end) {
    for (const int index : indexes) {
      pb::StreamRecord& stream = get_stream(index);
      *stream.mutable_range() = make_range(start, end);
      stream.set_packet_count(static_cast<uint64_t>((end - start) * 50));
      if (manifest.streams(index).node() == "relay") stream.set_forwarded_packet_count(stream.packet_count());
    }
  }

  void remove_streams(std::initializer_list<int> indexes) { set_period(indexes, 0, 0); }

  void lose_packets(std::initializer_list<int> indexes, uint64_t count) {
    for (const int index : indexes) {
      pb::StreamRecord& stream = get_stream(index);
      stream.set_lost_packet_count(count);
      stream.set_packet_count(stream.packet_count() - count);
      stream.set_forwarded_packet_count(std::min(stream.forwarded_packet_count(), stream.packet_count()));
    }
  }

  void set_icmp_errors(int index, std::initializer_list<double> times) {
    get_stream(index).set_icmp_error_count(times.size() + 5);
    get_stream(index).clear_icmp_times();
    for (const double time : times) get_stream(index).add_icmp_times(make_range(time, time).start());
  }

  void add_gap(const char* node, double start, double end) {
    pb::ManifestGap& gap = *manifest.add_gaps();
    gap.set_node(node);
    *gap.mutable_range() = make_range(start, end);
  }

  pb::EventRecord& add_event(const char* kind) {
    pb::EventRecord& event = *(*manifest.add_events() = make_record({}, "relay", 0)).mutable_event();
    event.set_kind(kind);
    return event;
  }

  void latch_wrongly_until(double end) {
    set_period({kToCaller}, end, 20);
    const pb::StreamRecord& stream = add_stream("relay", Direction::kEgress, kRelayAccess, "198.18.0.9:4000",
                                                pb::StreamRecord::CALLEE, 0, end);
    pb::EventRecord& event = add_event("wrong_latch");
    event.set_source(stream.source());
    event.set_destination(stream.destination());
    event.set_packet_count(stream.packet_count());
    *event.mutable_range() = stream.range();
  }

  std::vector<std::string> list_findings() {
    add_findings(manifest);
    std::vector<std::string> findings;
    for (const pb::Finding& finding : manifest.findings())
      findings.push_back(finding.kind() + ' ' + finding.node() + ' ' + finding.direction());
    return findings;
  }

  pb::Manifest manifest;
  pb::LegRecord& leg = *manifest.add_legs()->mutable_state();
};

TEST_F(FindingsTest, HealthyCallHasAPathAndNoFinding) {
  EXPECT_THAT(list_findings(), IsEmpty());
  std::vector<std::string> hops;
  for (const pb::MediaHop& hop : manifest.media_path())
    hops.push_back(hop.sent().node() + '>' + hop.received().node());
  EXPECT_THAT(hops, ElementsAre(">relay", "relay>gw", "gw>relay", "relay>"));
}

TEST_F(FindingsTest, JoinsAHopAcrossAnAdvertisedAddress) {
  get_stream(kAtGateway).set_source(encode("198.19.1.2:30002"));
  get_stream(kGatewayOutput).set_destination(encode("198.19.1.2:30002"));
  EXPECT_THAT(list_findings(), IsEmpty());
  EXPECT_EQ(manifest.media_path_size(), 4);
}

TEST_F(FindingsTest, ReportsAudioSentToAPrivateAddress) {
  get_stream(kFromCaller).set_sdp_address(encode(kPrivateCaller));
  get_stream(kToCaller).set_destination(encode(kPrivateCaller));
  add_event("relay_flag").set_message("asymmetric");
  ASSERT_THAT(list_findings(), ElementsAre("one_way_audio relay callee_to_caller",
                                           "media_to_private_address relay callee_to_caller"));
  EXPECT_THAT(manifest.findings(0).message(), HasSubstr(kPrivateCaller));
  EXPECT_THAT(manifest.findings(0).evidence(), HasSubstr("asymmetric"));
  EXPECT_TRUE(manifest.media_path(3).is_broken());
}

TEST_F(FindingsTest, AcceptsLatchingAfterAFewPackets) {
  get_stream(kFromCaller).set_sdp_address(encode(kPrivateCaller));
  add_stream("relay", Direction::kEgress, kRelayAccess, kPrivateCaller, pb::StreamRecord::CALLEE, -5, 0.1);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, AcceptsAPartyThatSendsFromAnotherPort) {
  get_stream(kFromCaller).set_source(encode("198.18.0.1:4444"));
  get_stream(kFromCaller).set_sdp_address(encode(kCaller));
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, ReportsARelayThatIgnoresNatRebinding) {
  set_period({kFromCaller}, 0, 8);
  add_stream("relay", Direction::kIngress, "198.18.0.1:4444", kRelayAccess, pb::StreamRecord::CALLER, 8, 20)
      .set_sdp_address(encode(kPrivateCaller));
  ASSERT_THAT(list_findings(), ElementsAre("one_way_audio relay callee_to_caller",
                                           "media_to_wrong_address relay callee_to_caller"));
  EXPECT_EQ(from_proto(manifest.findings(0).range()), from_proto(make_range(8, 20)));
}

TEST_F(FindingsTest, ReportsAudioThatARelayDoesNotForward) {
  get_stream(kFromCaller).set_forwarded_packet_count(0);
  remove_streams({kToGateway, kAtGateway});
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio relay caller_to_callee",
                                           "media_not_forwarded relay caller_to_callee"));
}

TEST_F(FindingsTest, ReportsAudioLostBetweenNodesUnlessAGapExplainsIt) {
  set_period({kAtGateway}, 0, 5);
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio gw caller_to_callee",
                                           "media_lost_between_nodes gw caller_to_callee"));
  add_gap("gw", 5, 30);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, ReportsASilentPartyUnlessItIsOnHold) {
  remove_streams({kGatewayOutput, kFromGateway, kToCaller});
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio gw callee_to_caller"));
  *leg.add_holds() = make_range(0, 20);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, ReportsAudioThatDoesNotResumeAfterHold) {
  *leg.add_holds() = make_range(3, 6);
  set_period({kFromCaller, kToGateway, kAtGateway}, 0, 3);
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio relay caller_to_callee"));
}

TEST_F(FindingsTest, AcceptsSilenceSuppression) {
  set_period({kFromCaller, kToGateway, kAtGateway}, 1, 2);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, ReportsSilenceAfterEarlyMediaOnlyIfItIsLong) {
  set_period({kFromCaller, kToGateway, kAtGateway}, -3, -1);
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio relay caller_to_callee"));
  leg.set_end(make_range(0, 8).end());
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, AcceptsSilenceSuppressionWhileMediaMoves) {
  set_period({kToGateway, kAtGateway}, 0, 5);
  add_stream("relay", Direction::kEgress, kRelayCore, "198.18.1.4:6000", pb::StreamRecord::CALLER, 19, 20);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, AcceptsASilentPartyThatResumesAfterTheCall) {
  set_period({kFromCaller, kToGateway, kAtGateway}, 0, 5);
  *get_stream(kFromCaller).mutable_range() = make_range(0, 24);
  get_stream(kFromCaller).set_packet_count(400);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, ReportsNoAudioOnlyIfACoveredNodeShouldHaveSeenIt) {
  manifest.clear_streams();
  EXPECT_THAT(list_findings(),
              ElementsAre("no_audio relay caller_to_callee", "no_audio relay callee_to_caller"));
  add_gap("relay", -1, 30);
  EXPECT_THAT(list_findings(), IsEmpty());
  manifest.clear_gaps();
  leg.clear_media_nodes();
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, AcceptsOneWayEarlyMedia) {
  remove_streams({kFromCaller, kToGateway, kAtGateway});
  leg.set_answered_at(0);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, ReportsIcmpErrorsOnlyIfTheyPersist) {
  set_icmp_errors(kToCaller, {0, 1, 10, 19.8, 21, 22, 23, 24});
  EXPECT_THAT(list_findings(), IsEmpty());
  set_icmp_errors(kToCaller, {0, 4, 8, 12, 16});
  EXPECT_THAT(list_findings(),
              ElementsAre("one_way_audio relay callee_to_caller", "icmp_unreachable relay callee_to_caller"));
}

TEST_F(FindingsTest, ReportsASingleIcmpErrorDuringTheCallIfRtcpConfirmsIt) {
  pb::StreamRecord& rtcp =
      add_stream("gw", Direction::kEgress, kGateway, kRelayCore, pb::StreamRecord::CALLEE);
  rtcp.set_protocol("rtcp");
  rtcp.mutable_rtcp()->set_report_count(1);
  set_icmp_errors(kToGateway, {0, 19.8});
  EXPECT_THAT(list_findings(), IsEmpty());
  set_icmp_errors(kToGateway, {8});
  EXPECT_THAT(list_findings(),
              ElementsAre("one_way_audio relay caller_to_callee", "icmp_unreachable relay caller_to_callee"));
  rtcp.mutable_rtcp()->set_report_block_count(1);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, StreamThatReturnsToItsOldDestinationIsMisdirectedOnlyDuringTheCall) {
  constexpr char kMovedCaller[] = "198.18.0.1:4002";
  set_period({kFromCaller, kToCaller}, 0, 5);
  add_stream("relay", Direction::kIngress, kMovedCaller, kRelayAccess, pb::StreamRecord::CALLER, 5, 20);
  add_stream("relay", Direction::kEgress, kRelayAccess, kMovedCaller, pb::StreamRecord::CALLEE, 5, 7);
  get_stream(kToCaller).set_packet_count(450);
  *get_stream(kToCaller).mutable_range() = make_range(0, 25);
  EXPECT_THAT(list_findings(), IsEmpty());
  *get_stream(kToCaller).mutable_range() = make_range(0, 20);
  EXPECT_THAT(list_findings(), testing::Contains("media_to_wrong_address relay callee_to_caller"));
}

TEST_F(FindingsTest, ShortWrongLatchIsNotOneWayAudio) {
  latch_wrongly_until(0.5);
  EXPECT_THAT(list_findings(), ElementsAre("wrong_latch relay callee_to_caller"));
}

TEST_F(FindingsTest, LastingWrongLatchIsOneWayAudio) {
  latch_wrongly_until(20);
  EXPECT_THAT(list_findings(),
              ElementsAre("one_way_audio relay callee_to_caller", "wrong_latch relay callee_to_caller"));
}

TEST_F(FindingsTest, ReportsLossOnlyWhereItOriginates) {
  lose_packets({kFromGateway, kToCaller}, 50);
  ASSERT_THAT(list_findings(), ElementsAre("packet_loss relay callee_to_caller"));
  EXPECT_EQ(manifest.findings(0).message(), "5.0% of the callee's audio is lost between gw and relay");
}

TEST_F(FindingsTest, ReportsLossInsideARelay) {
  lose_packets({kToGateway, kAtGateway}, 100);
  get_stream(kFromCaller).set_forwarded_packet_count(900);
  ASSERT_THAT(list_findings(), ElementsAre("packet_loss relay caller_to_callee"));
  EXPECT_THAT(manifest.findings(0).message(), HasSubstr("inside relay"));
}

TEST_F(FindingsTest, PacketsDroppedAfterTheCallAreNotRelayLoss) {
  set_period({kFromCaller, kToGateway, kAtGateway}, 0, 30);
  lose_packets({kToGateway, kAtGateway}, 400);
  get_stream(kFromCaller).set_forwarded_packet_count(1100);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, AcceptsAStreamThatIsReportedInManyRanges) {
  remove_streams({kToGateway});
  for (int index = 0; index < 500; ++index) {
    add_stream("relay", Direction::kEgress, kRelayCore, kGateway, pb::StreamRecord::CALLER, index * 0.04,
               index * 0.04 + 0.021);
  }
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, CaptureGapIsNotNetworkLoss) {
  lose_packets({kFromCaller, kToGateway, kFromGateway, kToCaller}, 251);
  add_gap("relay", 5, 10);
  EXPECT_THAT(list_findings(), IsEmpty());
  EXPECT_EQ(get_stream_quality(manifest, manifest.streams(kFromCaller)).network_lost_count, 0);
}

TEST(EstimateMos, FollowsTheEModel) {
  EXPECT_NEAR(estimate_mos("PCMU", 0, 0), 4.40, 0.01);
  EXPECT_NEAR(estimate_mos("G729", 0, 0), 4.09, 0.01);
  EXPECT_NEAR(estimate_mos("PCMA", 0.05, 0), 3.90, 0.01);
  EXPECT_LT(estimate_mos("PCMA", 0, 80 * kMillisecond), 3.6);
}

TEST_F(FindingsTest, AudioThatB2buaConsumesBeforeItBridgesIsNotLost) {
  pb::ManifestLeg& child = *manifest.add_legs();
  leg.set_call_id("parent");
  child.set_parent_call_id("parent");
  child.mutable_state()->add_attempts();
  child.mutable_state()->set_answered_at(make_range(12, 20).start());
  set_period({kToGateway, kAtGateway, kGatewayOutput, kFromGateway}, 12, 20);
  get_stream(kFromCaller).set_forwarded_packet_count(400);
  EXPECT_THAT(list_findings(), IsEmpty());
  child.mutable_state()->set_answered_at(leg.answered_at());
  EXPECT_THAT(list_findings(), testing::Contains("media_not_forwarded relay caller_to_callee"));
}

}  // namespace
}  // namespace callcap
