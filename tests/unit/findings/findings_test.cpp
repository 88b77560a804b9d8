#include "findings/findings.h"

#include <gmock/gmock.h>

#include "base/address.h"
#include "base/observation.h"
#include "findings/leg_roles.h"
#include "findings/media_path.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using testing::Contains;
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

  void add_callee_attempt(const char* destination, uint32_t status, double end = 0) {
    pb::Attempt& attempt = *leg.add_attempts();
    attempt.set_source(encode("198.18.1.1:5060"));
    attempt.set_destination(encode(destination));
    attempt.set_final_status(status);
    attempt.set_end(make_range(end, end).end());
  }

  // Leaves `count` packets in each stream, with pauses that are too short to be listed.
  void suppress_silence(std::initializer_list<int> indexes, uint64_t count) {
    for (const int index : indexes) {
      pb::StreamRecord& stream = get_stream(index);
      stream.set_suppresses_silence(true);
      stream.set_packet_count(count);
      stream.set_forwarded_packet_count(std::min(stream.forwarded_packet_count(), count));
    }
  }

  void add_interruption(int index, double start, double end) {
    *get_stream(index).add_interruptions()->mutable_range() = make_range(start, end);
  }

  void drop_caller_audio_in_relay() {
    get_stream(kFromCaller).set_forwarded_packet_count(0);
    remove_streams({kToGateway, kAtGateway});
  }

  // Returns the index of the standby's first stream. The others follow in the order of the relay's.
  int hand_over_to_standby(double time) {
    const int first_index = manifest.streams_size();
    for (const int index : {kFromCaller, kToGateway, kFromGateway, kToCaller}) {
      set_period({index}, time, 20);
      (*manifest.add_streams() = pb::Record(manifest.streams(index))).set_node("standby");
      set_period({index}, 0, time);
    }
    return first_index;
  }

  void add_lossless_gateway_report(double time) {
    pb::StreamRecord& rtcp =
        add_stream("gw", Direction::kEgress, kGateway, kRelayCore, pb::StreamRecord::CALLEE);
    rtcp.set_protocol("rtcp");
    rtcp.mutable_rtcp()->set_reported_ssrc(pb::StreamRecord::CALLER);
    rtcp.mutable_rtcp()->set_reception_time(make_range(time, time).start());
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

TEST_F(FindingsTest, NodeThatSeesFloodedFramesIsNotOnThePath) {
  remove_streams({kFromCaller, kToGateway, kAtGateway});
  add_stream("other", Direction::kIngress, kRelayAccess, kCaller, pb::StreamRecord::CALLEE)
      .set_is_passing(true);
  add_stream("another", Direction::kUnknown, kGateway, kRelayCore, pb::StreamRecord::CALLEE)
      .set_is_passing(true);
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio relay caller_to_callee"));
  for (const pb::MediaHop& hop : manifest.media_path())
    EXPECT_THAT(hop.received().node(), testing::AnyOf("", "relay"));
}

TEST_F(FindingsTest, FramesFloodedUntilTheSwitchLearnsAreNoLoss) {
  add_stream("other", Direction::kIngress, kRelayAccess, kCaller, pb::StreamRecord::CALLEE, 0, 1)
      .set_is_passing(true);
  add_stream("other", Direction::kIngress, kCaller, kRelayAccess, pb::StreamRecord::CALLER, 0, 1)
      .set_is_passing(true);
  EXPECT_THAT(list_findings(), IsEmpty());
}

class WindowTest : public FindingsTest {
 protected:
  WindowTest() {
    leg.set_end(make_range(0, 200).end());
    set_period({kFromCaller, kToGateway, kAtGateway, kGatewayOutput, kFromGateway, kToCaller}, 0, 200);
  }

  void add_window(std::initializer_list<int> indexes, uint32_t offset, uint32_t lost_count,
                  uint32_t stall_count = 0) {
    for (const int index : indexes) {
      pb::StreamRecord::Windows& windows = *get_stream(index).mutable_windows();
      windows.add_offsets(offset);
      windows.add_lost_counts(lost_count);
      windows.add_stall_counts(stall_count);
      windows.add_stall_milliseconds(400 * stall_count);
    }
    lose_packets(indexes, lost_count);
  }
};

TEST_F(WindowTest, BurstIsReportedOnlyWhereItOriginates) {
  add_window({kFromCaller, kToGateway, kAtGateway}, 10, 100);
  add_window({kToCaller}, 20, 100);
  get_stream(kFromGateway).set_forwarded_packet_count(9900);
  ASSERT_THAT(list_findings(),
              ElementsAre("packet_loss relay caller_to_callee", "packet_loss relay callee_to_caller"));
  EXPECT_EQ(from_proto(manifest.findings(0).range()), from_proto(make_range(50, 55)));
  EXPECT_THAT(manifest.findings(1).message(), HasSubstr("inside relay, and up to 40% in 5.0 s"));
}

TEST_F(WindowTest, StallIsReportedOnceIfTwoNodesPutItInAdjacentWindows) {
  add_window({kGatewayOutput}, 10, 0, 3);
  add_window({kFromGateway, kToCaller}, 11, 0, 3);
  EXPECT_THAT(list_findings(), ElementsAre("late_packets gw callee_to_caller"));
}

TEST_F(WindowTest, WindowInAGapIsUnknown) {
  add_window({kAtGateway}, 10, 100, 3);
  add_gap("gw", 51, 53);
  EXPECT_THAT(list_findings(), IsEmpty());
  EXPECT_THAT(manifest.media_path(1).received().windows(), IsEmpty());
}

TEST_F(WindowTest, GapUpstreamLeavesTheOriginOfAStallOpen) {
  add_window({kToGateway, kAtGateway}, 10, 0, 3);
  add_gap("relay", 51, 53);
  ASSERT_THAT(list_findings(), ElementsAre("late_packets gw caller_to_callee"));
  EXPECT_THAT(manifest.findings(0).message(), HasSubstr("before gw"));
}

TEST_F(WindowTest, BurstDuringAHoldIsNoFinding) {
  add_window({kAtGateway}, 10, 100, 3);
  *leg.add_holds() = make_range(45, 60);
  EXPECT_THAT(list_findings(), IsEmpty());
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

TEST_F(FindingsTest, ReportsAudioToAnOldPortAtOnceOnlyIfSdpReplacedIt) {
  set_period({kFromCaller}, 0, 16);
  add_stream("relay", Direction::kIngress, "198.18.0.1:4444", kRelayAccess, pb::StreamRecord::CALLER, 16, 20);
  const pb::Manifest original = manifest;
  const auto list_findings_with_sdp = [&](const char* first_address, const char* second_address) {
    manifest = original;
    if (first_address) get_stream(kFromCaller).set_sdp_address(encode(first_address));
    if (second_address) get_stream(manifest.streams_size() - 1).set_sdp_address(encode(second_address));
    return list_findings();
  };
  const auto is_reported = ElementsAre("media_to_wrong_address relay callee_to_caller");
  EXPECT_THAT(list_findings_with_sdp(nullptr, nullptr), is_reported);
  EXPECT_THAT(list_findings_with_sdp(kPrivateCaller, "198.19.0.1:7080"), is_reported);
  EXPECT_THAT(list_findings_with_sdp(kPrivateCaller, kPrivateCaller), IsEmpty());
  EXPECT_THAT(list_findings_with_sdp(nullptr, kCaller), IsEmpty());
}

TEST_F(FindingsTest, ReportsAudioThatARelayDoesNotForward) {
  drop_caller_audio_in_relay();
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio relay caller_to_callee",
                                           "media_not_forwarded relay caller_to_callee"));
  EXPECT_TRUE(manifest.media_path(0).is_not_forwarded());
  EXPECT_FALSE(manifest.media_path(0).is_broken());
}

TEST_F(FindingsTest, GatewayThatEchoesARelaysAudioIsNoRelay) {
  for (const int index : {kAtGateway, kGatewayOutput})
    get_stream(index).set_forwarded_packet_count(get_stream(index).packet_count());
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, HopWithoutAnyArrivalHasTotalLoss) {
  remove_streams({kAtGateway});
  EXPECT_THAT(list_findings(), Contains("media_lost_between_nodes gw caller_to_callee"));
  EXPECT_EQ(manifest.media_path(1).received().node(), "gw");
  EXPECT_EQ(get_loss_ratio(manifest.media_path(1).received()), 1);
}

TEST_F(FindingsTest, DoesNotJoinOppositeHopsWithEqualSsrcAndPorts) {
  manifest.clear_streams();
  add_stream("relay", Direction::kIngress, "198.18.0.1:4000", "198.18.0.2:4000", pb::StreamRecord::CALLER)
      .set_ssrc(7);
  add_stream("gw", Direction::kEgress, "198.18.1.3:4000", "198.18.1.9:4000", pb::StreamRecord::CALLEE)
      .set_ssrc(7);
  add_findings(manifest);
  EXPECT_EQ(manifest.media_path_size(), 2);
}

TEST_F(FindingsTest, DoesNotJoinTheOuterHopsOfOnePath) {
  get_stream(kFromCaller).set_source(encode("198.18.0.1:30000"));
  add_stream("gw", Direction::kEgress, "198.18.2.3:30000", "198.18.2.9:30000", pb::StreamRecord::CALLER);
  add_findings(manifest);
  EXPECT_EQ(manifest.media_path_size(), 5);
}

TEST_F(FindingsTest, StatisticsThatWereLostWithANodeAreNoSilence) {
  manifest.clear_streams();
  add_gap("relay", 15, 60);
  EXPECT_THAT(list_findings(), testing::SizeIs(2));
  for (int index = 0; index < 3; ++index) {
    pb::FragmentRecord& fragment =
        *(*manifest.add_fragments() = make_record({}, "relay", 0)).mutable_fragment();
    fragment.set_slice(kDay / (5 * kSecond) + index);
    fragment.set_last_media_offset(5 * kSecond - 1);
    fragment.add_track_packet_counts(250);
  }
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, StoredPacketsThatAwaitTheirStreamRecordAreNotLost) {
  const auto store_track = [&](const char* node, uint32_t track_key) {
    for (int index = 0; index < 4; ++index) {
      pb::FragmentRecord& fragment =
          *(*manifest.add_fragments() = make_record({}, node, 0)).mutable_fragment();
      fragment.set_slice(kDay / (5 * kSecond) + index);
      fragment.add_track_keys(track_key);
      fragment.add_track_packet_counts(250);
      if (index == 0) fragment.add_resolved_gap_keys(1);
    }
  };
  remove_streams({kAtGateway});
  store_track("gw", 2);
  EXPECT_THAT(list_findings(), testing::Contains("media_lost_between_nodes gw caller_to_callee"));
  store_track("gw", 4);
  EXPECT_THAT(list_findings(), IsEmpty());

  remove_streams({kFromCaller, kToGateway});
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, TwoVersionsOfAStoredTrackDoNotHideAFault) {
  drop_caller_audio_in_relay();
  for (const uint32_t packet_count : {250, 100}) {
    for (int index = 0; index < 4; ++index) {
      pb::FragmentRecord& fragment =
          *(*manifest.add_fragments() = make_record({}, "relay", 0)).mutable_fragment();
      fragment.set_slice(kDay / (5 * kSecond) + index);
      fragment.add_resolved_gap_keys(1);
      for (const uint32_t track_key : {2, 4, 6}) {
        fragment.add_track_keys(track_key);
        fragment.add_track_packet_counts(packet_count);
      }
    }
  }
  EXPECT_THAT(list_findings(), Contains("media_not_forwarded relay caller_to_callee"));
}

TEST_F(FindingsTest, RelayThatExchangesNoRtpWithTheCallerIsNotItsEndpoint) {
  manifest.mutable_legs(0)->add_relay_nodes("relay");
  remove_streams({kFromCaller, kToGateway, kAtGateway, kToCaller});
  get_stream(kFromGateway).set_forwarded_packet_count(0);
  const auto expected = ElementsAre("no_audio relay caller_to_callee", "no_audio relay callee_to_caller",
                                    "media_not_forwarded relay callee_to_caller");
  ASSERT_THAT(list_findings(), expected);
  EXPECT_THAT(manifest.findings(0).message(), testing::EndsWith("relay sees no RTP from the caller's side"));
  EXPECT_EQ(manifest.findings(0).source(), "");

  for (const auto& [source, destination] : {std::pair<const char*, const char*>(kRelayCore, kGateway),
                                            {"198.18.0.2:30001", "198.18.0.1:4001"},
                                            {kRelayAccess, kCaller}})
    add_stream("relay", Direction::kEgress, source, destination, pb::StreamRecord::UNKNOWN)
        .set_protocol("dtls");
  ASSERT_THAT(list_findings(), expected);
  EXPECT_EQ(manifest.findings(0).source(), encode(kCaller));
  EXPECT_EQ(manifest.findings(0).destination(), encode(kRelayAccess));
}

TEST_F(FindingsTest, RetriedInviteIsNoOutgoingLeg) {
  drop_caller_audio_in_relay();
  const auto expected_findings = list_findings();
  ASSERT_THAT(expected_findings, Contains(HasSubstr("media_not_forwarded")));
  leg.set_call_id("a");
  pb::ManifestLeg& challenged = *manifest.add_legs();
  challenged.mutable_id()->set_tag_hash(77);
  *challenged.mutable_parent() = manifest.legs(0).id();
  challenged.set_parent_call_id("a");
  challenged.mutable_state()->set_call_id("a");
  challenged.mutable_state()->set_start(leg.start() - 2);
  challenged.mutable_state()->set_end(leg.start() - 1);
  challenged.mutable_state()->add_attempts()->set_final_status(407);
  EXPECT_EQ(list_findings(), expected_findings);
}

TEST_F(FindingsTest, RelayThatPlaysAnAnnouncementNeedNotForward) {
  manifest.mutable_legs(0)->add_relay_nodes("relay");
  drop_caller_audio_in_relay();
  remove_streams({kGatewayOutput, kFromGateway});
  get_stream(kToCaller).set_forwarded_packet_count(0);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, SilentGatewayWithoutARelayIsNamedAsTheSender) {
  remove_streams({kFromCaller, kToGateway, kGatewayOutput, kFromGateway, kToCaller});
  ASSERT_THAT(list_findings(), ElementsAre("one_way_audio gw callee_to_caller"));
  EXPECT_THAT(manifest.findings(0).message(),
              HasSubstr("gw (198.18.1.3:6000) sends no RTP to 198.18.1.2:30002"));
}

TEST_F(FindingsTest, NodeWithAClosedPortIsNotNamedAsTheSender) {
  get_stream(kFromCaller).set_icmp_error_count(1000);
  get_stream(kFromCaller).add_icmp_times(make_range(0, 0).start());
  ASSERT_THAT(list_findings(), Contains("icmp_unreachable relay caller_to_callee"));
  EXPECT_THAT(manifest.findings(0).message(), HasSubstr("198.18.0.1:4000 sends the caller's audio to"));
}

TEST_F(FindingsTest, ForkWithoutAckThatOutlastsTheCallIsNoTalkTime) {
  add_stream("relay", Direction::kIngress, "198.18.1.4:6000", kRelayCore, pb::StreamRecord::CALLEE, 0, 32)
      .set_ssrc(9);
  for (const int index : {kFromCaller, kToGateway, kAtGateway})
    get_stream(index).set_suppresses_silence(false);
  leg.set_conversation_end(leg.end());
  leg.set_end(make_range(0, 32).end());
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, ReportsAudioThatOnlyAForkWithoutAckGets) {
  constexpr char kFork[] = "198.18.1.4:6000";
  add_callee_attempt("198.18.1.4:5060", 200);
  add_callee_attempt("198.18.1.3:5060", 200, 0.1);
  leg.add_unacknowledged_forks(encode("198.18.1.4:5060"));
  add_stream("relay", Direction::kIngress, kFork, kRelayCore, pb::StreamRecord::CALLEE).set_ssrc(9);
  add_stream("relay", Direction::kEgress, "198.18.1.2:30004", kFork, pb::StreamRecord::CALLER);
  EXPECT_THAT(list_findings(), IsEmpty());
  remove_streams({kToGateway, kAtGateway});
  ASSERT_THAT(list_findings(), ElementsAre("one_way_audio relay caller_to_callee",
                                           "media_to_wrong_address relay caller_to_callee"));
  EXPECT_EQ(manifest.findings(0).destination(), encode(kFork));
}

TEST_F(FindingsTest, StandbyRelayContinuesThePath) {
  hand_over_to_standby(8);
  EXPECT_THAT(list_findings(), IsEmpty());
  EXPECT_EQ(manifest.media_path(0).received().node(), "relay+standby");
  EXPECT_EQ(manifest.media_path(0).received().packet_count(), 1000);
}

TEST_F(FindingsTest, AcceptsAForkThatLostAndStillSends) {
  add_stream("gw2", Direction::kEgress, "198.18.1.4:6000", "198.18.1.2:30004", pb::StreamRecord::CALLEE, -2,
             8)
      .set_ssrc(9);
  set_icmp_errors(manifest.streams_size() - 1, {0.1, 4, 7});
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, WithheldPacketsAreNoSilence) {
  leg.add_media_nodes("gw");
  remove_streams({kFromCaller, kToGateway, kAtGateway});
  add_gap("relay", 4, 5);
  manifest.mutable_gaps(0)->set_reason("ambiguous");
  EXPECT_THAT(list_findings(), IsEmpty());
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
  get_stream(kFromCaller).set_packet_count(300);
  get_stream(kFromCaller).set_forwarded_packet_count(300);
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
  EXPECT_THAT(list_findings(), Contains("media_to_wrong_address relay callee_to_caller"));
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
  EXPECT_THAT(list_findings(), Contains("media_not_forwarded relay caller_to_callee"));
}

TEST_F(FindingsTest, FewPacketsInAShortCallAreNoOutage) {
  leg.set_end(make_range(0, 1.5).end());
  set_period({kFromCaller}, 0, 1.5);
  drop_caller_audio_in_relay();
  suppress_silence({kFromCaller}, 8);
  EXPECT_THAT(list_findings(), IsEmpty());
  suppress_silence({kFromCaller}, 50);
  EXPECT_THAT(list_findings(), Contains("media_not_forwarded relay caller_to_callee"));
  *get_stream(kFromCaller).mutable_range() = make_range(-1, 1.6);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, ReportsUnforwardedTalkspurtsOfASenderThatOutlastsTheCall) {
  set_period({kFromCaller}, 0, 28);
  suppress_silence({kFromCaller}, 300);
  drop_caller_audio_in_relay();
  EXPECT_THAT(list_findings(), Contains("one_way_audio relay caller_to_callee"));
}

TEST_F(FindingsTest, JoinsAnOutageAcrossAChangeOfSsrc) {
  set_period({kFromCaller, kToGateway}, 0, 1.5);
  remove_streams({kAtGateway});
  for (const int index : {kFromCaller, kToGateway}) {
    (*manifest.add_streams() = pb::Record(manifest.streams(index))).mutable_stream()->set_ssrc(9);
    set_period({index}, 18.5, 20);
  }
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio gw caller_to_callee",
                                           "media_lost_between_nodes gw caller_to_callee"));
}

TEST_F(FindingsTest, PauseThatOnlyTheReceiverListsIsNoOutage) {
  suppress_silence({kFromCaller, kToGateway, kAtGateway}, 400);
  lose_packets({kAtGateway}, 40);
  add_interruption(kAtGateway, 5, 7.02);
  EXPECT_THAT(list_findings(), ElementsAre("packet_loss gw caller_to_callee"));
}

TEST_F(FindingsTest, ReportsLossInSparseAudio) {
  suppress_silence({kFromCaller, kToGateway, kAtGateway}, 30);
  lose_packets({kAtGateway}, 3);
  EXPECT_THAT(list_findings(), ElementsAre("packet_loss gw caller_to_callee"));
}

TEST_F(FindingsTest, NumbersThatATranscoderSkipsAreNoLoss) {
  for (const int index : {kToGateway, kAtGateway}) {
    get_stream(index).set_codec("PCMA");
    get_stream(index).set_forwarded_packet_count(0);
    get_stream(index).set_lost_packet_count(80);
  }
  EXPECT_THAT(list_findings(), IsEmpty());
  EXPECT_EQ(get_loss_ratio(manifest.media_path(1).received()), 0);
  lose_packets({kFromCaller}, 80);
  EXPECT_THAT(list_findings(), ElementsAre("packet_loss relay caller_to_callee"));
  EXPECT_EQ(manifest.media_path(1).received().network_lost_count(), 80);
}

TEST_F(FindingsTest, SumsTheIcmpErrorsOfARelayAndItsStandby) {
  const int standby_output = hand_over_to_standby(8) + 1;
  for (const int index : {int{kToGateway}, standby_output}) {
    get_stream(index).set_icmp_error_count(get_stream(index).packet_count());
    get_stream(index).add_icmp_times(get_stream(index).range().start());
  }
  EXPECT_THAT(list_findings(), Contains("icmp_unreachable relay+standby caller_to_callee"));
}

TEST_F(FindingsTest, StandbyThatSwapsThePartiesDoesNotChangeTheDirections) {
  const int first_index = hand_over_to_standby(3);
  for (int index = first_index; index < manifest.streams_size(); ++index) {
    pb::StreamRecord& stream = get_stream(index);
    stream.set_sender(stream.sender() == pb::StreamRecord::CALLER ? pb::StreamRecord::CALLEE
                                                                  : pb::StreamRecord::CALLER);
  }
  get_stream(first_index).set_source(encode("198.18.0.1:4002"));
  get_stream(first_index + 3).set_destination(encode("198.18.0.1:4002"));
  EXPECT_THAT(list_findings(), IsEmpty());
  for (const pb::MediaHop& hop : manifest.media_path())
    EXPECT_EQ(hop.direction(), hop.ssrc() == pb::StreamRecord::CALLER ? kCallerToCallee : kCalleeToCaller);
}

TEST_F(FindingsTest, IgnoresARejectedForkWhileTheCallerIsSilent) {
  add_callee_attempt("198.18.1.4:5060", 503);
  add_callee_attempt("198.18.1.3:5060", 200);
  leg.set_end(make_range(0, 8).end());
  set_period({kFromCaller, kToGateway, kAtGateway}, -2, -1);
  add_stream("gw2", Direction::kEgress, "198.18.1.4:6000", "198.18.1.2:30004", pb::StreamRecord::CALLEE, -2,
             8)
      .set_ssrc(9);
  set_icmp_errors(manifest.streams_size() - 1, {0.1, 4, 7});
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, MediaNodeOfASecondAnswerNeedNotSeeAudio) {
  manifest.clear_streams();
  add_callee_attempt("198.18.1.4:5060", 200);
  EXPECT_THAT(list_findings(), Contains("no_audio relay caller_to_callee"));
  add_callee_attempt("198.18.1.3:5060", 200, 0.01);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, SilentPartyKeepsItsLatestAddress) {
  add_stream("relay", Direction::kIngress, "198.18.0.7:4000", kRelayAccess, pb::StreamRecord::CALLER, -0.5,
             0.3)
      .set_suppresses_silence(true);
  suppress_silence({kFromCaller, kToGateway, kAtGateway}, 200);
  for (const int index : {kFromCaller, kToGateway, kAtGateway}) add_interruption(index, 2, 18);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, LastSsrcBeforeASilenceDecidesWhetherItIsAPause) {
  set_period({kFromCaller, kToGateway, kAtGateway}, 0, 5);
  suppress_silence({kFromCaller, kToGateway, kAtGateway}, 150);
  get_stream(kFromCaller).set_ends_in_talkspurt(true);
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio relay caller_to_callee"));
  add_stream("relay", Direction::kIngress, kCaller, kRelayAccess, pb::StreamRecord::CALLER, 5.02, 5.12)
      .set_ssrc(9);
  suppress_silence({manifest.streams_size() - 1}, 5);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, GapWithoutAudioHidesNoFault) {
  drop_caller_audio_in_relay();
  add_gap("relay", 1, 80);
  manifest.mutable_gaps(0)->set_excludes_audio(true);
  EXPECT_THAT(list_findings(), Contains("media_not_forwarded relay caller_to_callee"));
}

TEST_F(FindingsTest, WithheldPacketsOfAnotherStreamHideNoLoss) {
  lose_packets({kFromCaller, kToGateway, kAtGateway}, 100);
  add_gap("relay", 5, 10);
  manifest.mutable_gaps(0)->set_reason("ambiguous");
  EXPECT_THAT(list_findings(), ElementsAre("packet_loss relay caller_to_callee"));
}

TEST_F(FindingsTest, DoesNotJoinTheHopsToTwoHostsWithEqualPorts) {
  constexpr char kCallee[] = "198.18.0.3:6000";
  remove_streams({kGatewayOutput});
  get_stream(kFromGateway).set_source(encode(kCallee));
  set_period({kToGateway}, -2, 20);
  get_stream(kToGateway).set_destination(encode(kCallee));
  add_stream("relay", Direction::kEgress, kRelayCore, kGateway, pb::StreamRecord::CALLER, -1.5, -1);
  set_period({kAtGateway}, -1.5, -1);
  get_stream(kAtGateway).set_source(encode("198.19.1.2:30002"));
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, ForkOnTheCallersHostNeedsNoCapturedAudio) {
  manifest.clear_streams();
  leg.mutable_attempts(0)->set_destination(encode("198.18.0.5:5060"));
  leg.mutable_attempts(0)->set_final_status(200);
  add_callee_attempt("198.18.0.1:5062", 200);
  EXPECT_THAT(list_findings(), Contains("no_audio relay caller_to_callee"));
  add_callee_attempt("198.18.2.3:5060", 200, 0.01);
  leg.mutable_attempts(2)->set_source(encode("198.18.2.1:5060"));
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, LatePacketsInTheirOwnRecordAreNoLoss) {
  lose_packets({kFromCaller}, 30);
  add_interruption(kFromCaller, 18, 19.98);
  get_stream(kFromCaller).mutable_interruptions(0)->set_skipped_count(30);
  EXPECT_THAT(list_findings(), ElementsAre("packet_loss relay caller_to_callee"));
  add_stream("relay", Direction::kIngress, kCaller, kRelayAccess, pb::StreamRecord::CALLER, 20, 20.001)
      .set_packet_count(30);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, SkippedNumbersOfAnAnnouncementAreNoLoss) {
  add_stream("relay", Direction::kEgress, kRelayAccess, kCaller, pb::StreamRecord::CALLEE, 5, 6).set_ssrc(9);
  get_stream(manifest.streams_size() - 1).set_forwarded_packet_count(0);
  lose_packets({manifest.streams_size() - 1}, 8);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, SparseAudioThatIsMisdirectedAndThenDroppedIsOneWay) {
  latch_wrongly_until(1);
  remove_streams({kToCaller});
  set_period({kGatewayOutput, kFromGateway}, 0, 4);
  suppress_silence({kGatewayOutput, kFromGateway}, 180);
  get_stream(kFromGateway).set_forwarded_packet_count(50);
  EXPECT_THAT(list_findings(), Contains("one_way_audio relay callee_to_caller"));
}

TEST_F(FindingsTest, GatewayWithoutAGapProvesSilence) {
  remove_streams({kGatewayOutput, kFromGateway, kToCaller});
  add_gap("relay", 0, 20);
  EXPECT_THAT(list_findings(), IsEmpty());
  leg.add_media_nodes("gw");
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio gw callee_to_caller"));
}

TEST_F(FindingsTest, RtcpDoesNotRefuteTheLossOfARestartedStream) {
  lose_packets({kAtGateway}, 100);
  add_lossless_gateway_report(19);
  EXPECT_THAT(list_findings(), IsEmpty());
  add_stream("relay", Direction::kEgress, "198.18.1.2:30008", kGateway, pb::StreamRecord::CALLER, -2, 0);
  EXPECT_THAT(list_findings(), ElementsAre("packet_loss gw caller_to_callee"));
}

TEST_F(FindingsTest, ReportsAudioToAPrivateAddressFromAnotherRelayPort) {
  get_stream(kFromCaller).set_sdp_address(encode(kPrivateCaller));
  get_stream(kToCaller).set_source(encode("198.18.0.2:30008"));
  get_stream(kToCaller).set_destination(encode(kPrivateCaller));
  EXPECT_THAT(list_findings(), Contains("media_to_private_address relay callee_to_caller"));
}

TEST_F(FindingsTest, ComfortNoiseBeforeAHandoverCountsAfterIt) {
  const int first_index = hand_over_to_standby(3);
  set_period({first_index, first_index + 1}, 3, 4);
  set_period({kAtGateway}, 0, 4);
  suppress_silence({kFromCaller}, 100);
  EXPECT_THAT(list_findings(), IsEmpty());
  get_stream(kFromCaller).set_ends_in_talkspurt(true);
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio relay+standby caller_to_callee"));
}

TEST_F(FindingsTest, StreamThatArrivesOnATranslatedPortIsDelivered) {
  get_stream(kAtGateway).set_source(encode("198.19.1.2:30002"));
  get_stream(kToGateway).set_destination(encode("198.18.1.3:34590"));
  get_stream(kFromGateway).set_source(encode("198.18.1.3:34590"));
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, HalvesOfATranslatedHopArePairedByPacketCount) {
  constexpr char kPublicRelay[] = "198.19.1.2:30002";
  constexpr char kTranslatedGateway[] = "198.18.1.3:34590";
  pb::Record sent_before_latch = manifest.streams(kToGateway);
  sent_before_latch.mutable_stream()->set_packet_count(2);
  *manifest.add_streams() = sent_before_latch;
  pb::Record received_before_latch = manifest.streams(kAtGateway);
  received_before_latch.mutable_stream()->set_packet_count(2);
  received_before_latch.mutable_stream()->set_source(encode("198.19.1.2:9351"));
  *manifest.add_streams() = received_before_latch;
  get_stream(kAtGateway).set_source(encode(kPublicRelay));
  get_stream(kToGateway).set_destination(encode(kTranslatedGateway));
  get_stream(kFromGateway).set_source(encode(kTranslatedGateway));
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, TranslatedHopIsPairedAlthoughThePathReturnsToItsSender) {
  pb::Record sent_back = manifest.streams(kToGateway);
  sent_back.mutable_stream()->set_source(encode("198.18.1.3:7000"));
  sent_back.mutable_stream()->set_destination(encode("198.18.1.2:7002"));
  sent_back.mutable_stream()->set_ssrc(9);
  sent_back.set_node("gw");
  pb::Record received_back = sent_back;
  received_back.set_node("relay");
  received_back.mutable_stream()->set_direction(get_stream(kAtGateway).direction());
  *manifest.add_streams() = sent_back;
  *manifest.add_streams() = received_back;
  get_stream(kAtGateway).set_source(encode("198.19.1.2:30002"));
  get_stream(kToGateway).set_destination(encode("198.18.1.3:34590"));
  get_stream(kFromGateway).set_source(encode("198.18.1.3:34590"));
  EXPECT_THAT(list_findings(), IsEmpty());
  const auto& hops = manifest.media_path();
  const auto hop = std::ranges::find(hops, encode("198.18.1.3:34590"), &pb::MediaHop::destination);
  ASSERT_NE(hop, hops.end());
  EXPECT_EQ(hop->received().packet_count(), hop->sent().packet_count());
}

TEST_F(FindingsTest, WrongLatchOfARejectedForkLosesNoAudio) {
  add_callee_attempt("198.18.1.4:5060", 503);
  add_callee_attempt("198.18.1.3:5060", 200);
  add_stream("relay", Direction::kIngress, "198.18.1.4:6000", kRelayCore, pb::StreamRecord::CALLEE, -2)
      .set_ssrc(9);
  latch_wrongly_until(20);
  get_stream(manifest.streams_size() - 1).set_ssrc(9);
  set_period({kToCaller}, 0, 20);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, RtcpBeforeMostTalkspurtsDoesNotRefuteLoss) {
  suppress_silence({kFromCaller, kToGateway, kAtGateway}, 200);
  lose_packets({kAtGateway}, 20);
  add_lossless_gateway_report(15);
  EXPECT_THAT(list_findings(), IsEmpty());
  for (const int index : {kFromCaller, kToGateway, kAtGateway}) add_interruption(index, 0.1, 14);
  EXPECT_THAT(list_findings(), ElementsAre("packet_loss gw caller_to_callee"));
}

// The relay is a B2BUA, and the gateway's side is a leg of its own.
class LegRoleTest : public FindingsTest {
 protected:
  LegRoleTest() {
    leg.set_call_id("root");
    leg.mutable_attempts(0)->set_final_status(200);
    leg.mutable_attempts(0)->set_destination(encode("198.18.0.2:5060"));
    for (const int index : {kToGateway, kAtGateway, kGatewayOutput, kFromGateway}) set_leg(index, 1);
    for (int index = 0; index < manifest.streams_size(); ++index)
      get_stream(index).set_suppresses_silence(false);
  }

  void set_parent(pb::ManifestLeg& child, const char* parent_call_id) const {
    child.set_parent_call_id(parent_call_id);
    for (const pb::ManifestLeg& other : manifest.legs()) {
      if (other.state().call_id() == parent_call_id) *child.mutable_parent() = other.id();
    }
  }

  pb::ManifestLeg& add_leg(const char* parent_call_id, const char* source, const char* destination) {
    const int number = manifest.legs_size();
    pb::ManifestLeg& added = *manifest.add_legs();
    added.mutable_id()->set_call_id_hash(number);
    set_parent(added, parent_call_id);
    pb::LegRecord& state = *added.mutable_state() = leg;
    state.set_call_id("leg" + std::to_string(number));
    state.set_start(leg.answered_at());
    state.mutable_attempts(0)->set_source(encode(source));
    state.mutable_attempts(0)->set_destination(encode(destination));
    return added;
  }

  void set_leg(int index, int leg_number) {
    get_stream(index).mutable_sdp_leg()->set_call_id_hash(leg_number);
  }

  void swap_senders(std::initializer_list<int> indexes) {
    for (const int index : indexes)
      get_stream(index).set_sender(static_cast<pb::StreamRecord::Party>(3 - get_stream(index).sender()));
  }

  // Returns the direction of each SSRC, or "mixed".
  std::map<uint32_t, std::string> get_directions() {
    add_findings(manifest);
    std::map<uint32_t, std::string> directions;
    for (const pb::MediaHop& hop : manifest.media_path()) {
      std::string& direction = directions.try_emplace(hop.ssrc(), hop.direction()).first->second;
      if (direction != hop.direction()) direction = "mixed";
    }
    return directions;
  }

  // Adds a leg from the relay to a party that exchanges audio with the caller from 0 to `end`.
  pb::LegRecord& add_first_callee(double end) {
    pb::LegRecord& state = *add_leg("root", "198.18.1.2:5060", "198.18.1.4:5060").mutable_state();
    add_stream("relay", Direction::kIngress, "198.18.1.4:6000", "198.18.1.2:30004", pb::StreamRecord::CALLEE,
               0, end)
        .set_ssrc(4);
    add_stream("relay", Direction::kEgress, kRelayAccess, kCaller, pb::StreamRecord::CALLEE, 0, 4)
        .set_ssrc(4);
    add_stream("relay", Direction::kEgress, "198.18.1.2:30004", "198.18.1.4:6000", pb::StreamRecord::CALLER,
               0, 4);
    for (const int offset : {1, 3}) {
      set_leg(manifest.streams_size() - offset, manifest.legs_size() - 1);
      get_stream(manifest.streams_size() - offset).set_suppresses_silence(false);
    }
    return state;
  }

  static void set_leg_period(pb::LegRecord& state, double start, double end) {
    state.set_start(make_range(start, end).start());
    state.set_answered_at(state.start());
    state.set_end(make_range(start, end).end());
  }

  void add_recorder() {
    pb::LegRecord& state = *add_leg("root", "198.18.0.2:5060", "198.18.2.1:5060").mutable_state();
    *state.add_holds() = make_range(0, 20);
    add_stream("relay", Direction::kEgress, "198.18.0.2:30004", "198.18.2.1:6000", pb::StreamRecord::CALLER)
        .set_ssrc(pb::StreamRecord::CALLEE);
    set_leg(manifest.streams_size() - 1, 2);
  }
};

using testing::Pair;

TEST_F(LegRoleTest, ClickToDialHasOneDirectionForEachParty) {
  leg.mutable_attempts(0)->set_source(encode("198.18.0.2:5060"));
  leg.mutable_attempts(0)->set_destination(encode("198.18.0.1:5060"));
  add_leg("root", "198.18.0.2:5060", "198.18.1.3:5060");
  swap_senders({kFromCaller, kToCaller});
  EXPECT_THAT(get_directions(), ElementsAre(Pair(1, kCalleeToCaller), Pair(2, kCallerToCallee)));
  EXPECT_THAT(list_findings(), IsEmpty());
  remove_streams({kFromCaller, kToGateway, kAtGateway});
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio relay callee_to_caller"));
}

TEST_F(LegRoleTest, PartyThatReplacesTheCalleeIsTheCallee) {
  add_leg("root", "198.18.1.2:5060", "198.18.1.4:5060").mutable_state()->set_end(make_range(0, 1).end());
  add_leg("leg1", "198.18.1.3:5060", "198.18.1.2:5060").set_evidence("replaces");
  for (const int index : {kToGateway, kAtGateway, kGatewayOutput, kFromGateway}) set_leg(index, 2);
  swap_senders({kToGateway, kAtGateway, kGatewayOutput, kFromGateway});
  EXPECT_THAT(get_directions(), ElementsAre(Pair(1, kCallerToCallee), Pair(2, kCalleeToCaller)));
  remove_streams({kGatewayOutput, kFromGateway, kToCaller});
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio gw callee_to_caller"));
}

TEST_F(LegRoleTest, RecordingLegIsNoHoldAndNoPartysAudio) {
  add_leg("root", "198.18.1.2:5060", "198.18.1.3:5060");
  add_recorder();
  EXPECT_THAT(get_directions(), ElementsAre(Pair(1, kCallerToCallee), Pair(2, kCalleeToCaller)));
  EXPECT_THAT(list_findings(), IsEmpty());
  remove_streams({kFromCaller, kToGateway, kAtGateway});
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio relay caller_to_callee"));
}

TEST_F(LegRoleTest, CopyForARecorderIsNotForwarding) {
  // The recorder answers before the callee, which is no losing fork.
  add_leg("root", "198.18.0.2:5060", "198.18.1.3:5060").mutable_state()->mutable_attempts(0)->set_end(kDay);
  add_recorder();
  remove_streams({kToCaller});
  EXPECT_THAT(list_findings(), Contains("media_not_forwarded relay callee_to_caller"));
}

TEST_F(LegRoleTest, OnlyTheLegWithKeysIsPlayable) {
  leg.set_last_sdp_time(leg.answered_at());
  add_leg("root", "198.18.1.2:5060", "198.18.1.3:5060").mutable_state()->set_has_srtp_keys(true);
  for (int index = 0; index < manifest.streams_size(); ++index) get_stream(index).set_is_encrypted(true);
  const auto list_playable_sources = [&] {
    std::vector<std::string> sources;
    add_findings(manifest);
    for (const pb::MediaHop& hop : manifest.media_path()) {
      if (is_playable(hop)) sources.push_back(format_endpoint(decode_endpoint(hop.source())));
    }
    return sources;
  };
  EXPECT_THAT(list_playable_sources(), ElementsAre(kRelayCore, kGateway));
  leg.set_has_srtp_keys(true);
  add_stream("relay", Direction::kIngress, kCaller, kRelayAccess, pb::StreamRecord::CALLER)
      .set_protocol("dtls");
  add_stream("relay", Direction::kEgress, kRelayAccess, kCaller, pb::StreamRecord::CALLEE)
      .set_protocol("dtls");
  EXPECT_THAT(list_playable_sources(), ElementsAre(kRelayCore, kGateway));
}

TEST_F(FindingsTest, KeepalivesControlProtocolsAndDigitsAreNoAudio) {
  remove_streams({kFromCaller, kToGateway, kAtGateway});
  pb::StreamRecord& stream =
      add_stream("relay", Direction::kIngress, kCaller, kRelayAccess, pb::StreamRecord::CALLER);
  const auto is_one_way = Contains("one_way_audio relay caller_to_callee");
  stream.set_codec("telephone-event");
  EXPECT_THAT(list_findings(), is_one_way);
  stream.set_protocol("udp");
  EXPECT_THAT(list_findings(), IsEmpty());
  stream.set_media_type("application");
  EXPECT_THAT(list_findings(), is_one_way);
  stream.clear_media_type();
  stream.set_packet_count(30);
  EXPECT_THAT(list_findings(), is_one_way);
  stream.set_media_type("image");
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, SequenceNumbersOfAnotherSsrcOnTheSamePortsAreNoLoss) {
  lose_packets({kFromCaller}, 300);
  add_interruption(kFromCaller, 5, 11);
  get_stream(kFromCaller).mutable_interruptions(0)->set_skipped_count(300);
  EXPECT_THAT(list_findings(), Contains("packet_loss relay caller_to_callee"));
  add_stream("relay", Direction::kIngress, kCaller, kRelayAccess, pb::StreamRecord::CALLER, 5, 11)
      .set_ssrc(9);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, SequenceNumbersOfEventsWithAnotherSsrcAreNoLoss) {
  lose_packets({kFromCaller}, 56);
  pb::StreamRecord& events =
      add_stream("relay", Direction::kIngress, kCaller, kRelayAccess, pb::StreamRecord::CALLER, 2, 18);
  events.set_ssrc(9);
  events.set_codec("telephone-event");
  events.set_packet_count(56);
  EXPECT_THAT(list_findings(), ElementsAre("packet_loss relay caller_to_callee"));
  events.set_lost_packet_count(700);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(FindingsTest, ReadsTheReportsOfAnSrtpReceiverWhereTheRelayHasDecryptedThem) {
  pb::StreamRecord& reports =
      add_stream("relay", Direction::kEgress, kRelayCore, kGateway, pb::StreamRecord::CALLER);
  reports.set_protocol("rtcp");
  reports.mutable_rtcp()->set_report_count(4);
  reports.mutable_rtcp()->set_reception_time(make_range(5, 5).start());
  get_stream(kToCaller).set_is_encrypted(true);
  EXPECT_THAT(list_findings(), IsEmpty());
  reports.mutable_rtcp()->set_stalled_report_count(3);
  // The relay's reports are its own unless the receiver's arrive at the same times.
  EXPECT_THAT(list_findings(), IsEmpty());
  pb::StreamRecord& encrypted_reports =
      add_stream("relay", Direction::kIngress, kCaller, kRelayAccess, pb::StreamRecord::CALLER, 2, 18);
  encrypted_reports.set_protocol("rtcp");
  encrypted_reports.mutable_rtcp();
  EXPECT_THAT(list_findings(), IsEmpty());
  // Both send an RTCP BYE at the end of the call.
  set_period({manifest.streams_size() - 1}, 2, 20);
  EXPECT_THAT(list_findings(), IsEmpty());
  // A copy cannot precede its original.
  set_period({manifest.streams_size() - 1}, 0.03, 20);
  EXPECT_THAT(list_findings(), IsEmpty());
  set_period({manifest.streams_size() - 1}, 0, 20);
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio relay callee_to_caller"));
}

TEST_F(FindingsTest, AudioDoesNotPassTheNodeThatIsItsDestination) {
  add_lossless_gateway_report(5);
  pb::RtcpSummary& reports = *get_stream(manifest.streams_size() - 1).mutable_rtcp();
  reports.set_report_count(4);
  reports.set_stalled_report_count(3);
  ASSERT_THAT(list_findings(), ElementsAre("one_way_audio gw caller_to_callee"));
  EXPECT_THAT(manifest.findings(0).message(), HasSubstr("the audio reaches gw at 198.18.1.3:6000"));
}

TEST_F(FindingsTest, CopiesForAnotherCallAreNoForwardingWhileThePartyIsBridged) {
  remove_streams({kToCaller});
  EXPECT_THAT(list_findings(), Contains("media_not_forwarded relay callee_to_caller"));
}

TEST_F(FindingsTest, CopiesForAnotherCallAreForwardingAfterATransferToIt) {
  set_period({kFromCaller, kToCaller}, 0, 10);
  EXPECT_THAT(list_findings(), testing::Not(Contains("media_not_forwarded relay callee_to_caller")));
}

TEST_F(LegRoleTest, HeldLegAndItsMusicDoNotHideOneWayAudioOfOtherLegs) {
  set_leg_period(*add_leg("root", "198.18.1.2:5060", "198.18.1.3:5060").mutable_state(), 4, 20);
  *add_first_callee(20).add_holds() = make_range(4, 20);
  set_period({kToGateway, kAtGateway, kGatewayOutput, kFromGateway, kToCaller}, 4, 20);
  EXPECT_THAT(list_findings(), IsEmpty());
  remove_streams({kGatewayOutput, kFromGateway, kToCaller});
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio gw callee_to_caller"));
  *leg.add_holds() = make_range(4, 20);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(LegRoleTest, SilenceAfterATransferIsLocatedAtTheNewParty) {
  set_leg_period(*add_leg("root", "198.18.1.2:5060", "198.18.1.3:5060").mutable_state(), 4, 20);
  set_leg_period(add_first_callee(4), 0, 4.1);
  set_period({kToGateway, kAtGateway}, 4, 20);
  remove_streams({kGatewayOutput, kFromGateway, kToCaller});
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio gw callee_to_caller"));
}

TEST_F(LegRoleTest, HoldOfALaterLegInAChainIsNoTalkTime) {
  add_leg("root", "198.18.1.2:5060", "198.18.1.3:5060");
  pb::ManifestLeg& held = add_leg("", "198.18.2.3:5060", "198.18.2.4:5060");
  *held.mutable_state()->add_holds() = make_range(2, 20);
  set_period({kGatewayOutput, kFromGateway, kToCaller}, 0, 2);
  // A B2BUA can copy the parent header that it has received.
  for (const char* parent_call_id : {"leg1", "root"}) {
    set_parent(held, parent_call_id);
    EXPECT_THAT(list_findings(), IsEmpty());
  }
}

TEST_F(LegRoleTest, TransferTargetTakesTheSideThatHasNoOtherParty) {
  set_leg_period(leg, -4, 0.1);
  add_leg("root", "198.18.1.2:5060", "198.18.1.3:5060");
  set_leg_period(*manifest.mutable_legs(1)->mutable_state(), -4, 20);
  pb::ManifestLeg& target = add_leg("", "198.18.1.2:5060", "198.18.0.1:5060");
  set_leg_period(*target.mutable_state(), 0, 20);
  for (const int index : {kFromCaller, kToCaller}) set_leg(index, 2);
  swap_senders({kFromCaller, kToCaller});
  for (const char* parent_call_id : {"leg1", "root"}) {
    set_parent(target, parent_call_id);
    EXPECT_THAT(get_directions(), ElementsAre(Pair(1, kCallerToCallee), Pair(2, kCalleeToCaller)));
    EXPECT_THAT(list_findings(), IsEmpty());
  }
  remove_streams({kGatewayOutput, kFromGateway, kToCaller});
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio gw callee_to_caller"));
}

TEST_F(LegRoleTest, LegWhoseMediaBypassesTheNodesIsNotSilent) {
  *add_first_callee(20).add_holds() = make_range(4, 20);
  set_period({kFromCaller}, 0, 4);
  remove_streams({kToGateway, kAtGateway, kGatewayOutput, kFromGateway, kToCaller});
  pb::LegRecord& target = *add_leg("root", "198.18.1.2:5060", "198.18.2.3:5060").mutable_state();
  set_leg_period(target, 4, 20);
  EXPECT_THAT(list_findings(), Contains("no_audio relay caller_to_callee"));
  target.clear_media_nodes();
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(LegRoleTest, SendrecvRecorderDoesNotReplaceAHeldParty) {
  *add_leg("root", "198.18.0.2:5060", "198.18.1.3:5060").mutable_state()->add_holds() = make_range(8, 20);
  set_period({kToGateway, kAtGateway, kGatewayOutput, kFromGateway, kToCaller}, 0, 8);
  add_recorder();
  manifest.mutable_legs(2)->mutable_state()->clear_holds();
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(LegRoleTest, SendrecvMusicServerDoesNotReplaceAHeldParty) {
  set_leg_period(*add_leg("root", "198.18.1.2:5060", "198.18.1.3:5060").mutable_state(), 4, 20);
  pb::LegRecord& first_callee = add_first_callee(4);
  *first_callee.add_holds() = make_range(4, 20);
  set_period({kGatewayOutput, kFromGateway, kToCaller}, 4, 20);
  drop_caller_audio_in_relay();
  EXPECT_THAT(list_findings(), IsEmpty());
  first_callee.clear_holds();
  set_leg_period(first_callee, 0, 4);
  EXPECT_THAT(list_findings(), Contains("media_not_forwarded relay caller_to_callee"));
}

TEST_F(LegRoleTest, MusicServerCanGetAFewPacketsThatOpenItsPath) {
  set_leg_period(*add_leg("root", "198.18.1.2:5060", "198.18.1.3:5060").mutable_state(), 4, 20);
  *add_first_callee(4).add_holds() = make_range(4, 20);
  set_period({kGatewayOutput, kFromGateway, kToCaller}, 4, 20);
  drop_caller_audio_in_relay();
  set_period({kToGateway, kAtGateway}, 4, 4.07);
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(LegRoleTest, OneWayRecordingLegDoesNotMakeAPartyAMusicServer) {
  const pb::ManifestLeg& callee = add_leg("root", "198.18.1.2:5060", "198.18.1.3:5060");
  add_recorder();
  remove_streams({kFromCaller, kToGateway, kAtGateway});
  EXPECT_FALSE(is_music_leg(manifest, callee));
  *leg.add_holds() = make_range(0, 20);
  EXPECT_TRUE(is_music_leg(manifest, callee));
}

TEST_F(FindingsTest, TalkTimeOfALegWithoutAnEndEndsWithTheCall) {
  leg.set_end(0);
  set_period({kFromCaller}, 0, 30);
  get_stream(kFromCaller).set_forwarded_packet_count(1000);
  manifest.set_end(make_range(0, 30).end());
  EXPECT_THAT(list_findings(), Contains("media_not_forwarded relay caller_to_callee"));
  manifest.set_end(make_range(0, 20).end());
  EXPECT_THAT(list_findings(), IsEmpty());
}

// The caller sends for 10 s after the BYE.
class MissedByeTest : public LegRoleTest {
 protected:
  MissedByeTest() {
    set_period({kFromCaller}, 0, 30);
    get_stream(kFromCaller).set_forwarded_packet_count(1000);
    set_end(0, 30);
  }

  void set_end(double first_leg_end, double call_end) {
    leg.set_end(first_leg_end == 0 ? 0 : make_range(0, first_leg_end).end());
    manifest.set_end(make_range(0, call_end).end());
  }

  void add_signaling_outage() {
    add_gap("proxy", 18, 28);
    manifest.mutable_gaps(0)->set_reason("signaling_outage");
  }
};

TEST_F(MissedByeTest, TalkTimeEndsWithTheCalleesLeg) {
  set_leg_period(*add_leg("root", "198.18.1.2:5060", "198.18.1.3:5060").mutable_state(), 0, 20);
  EXPECT_THAT(list_findings(), IsEmpty());
  set_end(30, 30);
  EXPECT_THAT(list_findings(), testing::Not(IsEmpty()));
  add_signaling_outage();
  EXPECT_THAT(list_findings(), IsEmpty());
}

TEST_F(MissedByeTest, TalkTimeEndsWithAnOutageThatCanHideEveryBye) {
  EXPECT_THAT(list_findings(), testing::Not(IsEmpty()));
  add_signaling_outage();
  EXPECT_THAT(list_findings(), IsEmpty());
  set_end(30, 30);
  EXPECT_THAT(list_findings(), testing::Not(IsEmpty()));
}

TEST_F(MissedByeTest, TalkTimeEndsWithTheCallBeforeARetransmittedBye) {
  set_end(30, 20);
  EXPECT_THAT(list_findings(), IsEmpty());
}

// The callee consults the gateway for 30 s and leaves at second 0.
class ConsultationTest : public LegRoleTest {
 protected:
  ConsultationTest() {
    set_leg_period(*add_leg("root", "198.18.1.2:5060", "198.18.1.3:5060").mutable_state(), -30, 20);
    set_leg_period(*add_leg("root", "198.18.1.2:5060", "198.18.1.4:5060").mutable_state(), -31, 0);
    manifest.mutable_legs()->SwapElements(1, 2);
    manifest.mutable_legs(2)->mutable_state()->mutable_attempts(0)->set_start(make_range(-30, 0).start());
    set_leg_period(leg, -31, 20);
    *leg.add_holds() = make_range(-30, 0);
  }
};

TEST_F(ConsultationTest, TargetIsTheCalleeOfAShorterTransferredCall) {
  EXPECT_THAT(get_directions(), ElementsAre(Pair(1, kCallerToCallee), Pair(2, kCalleeToCaller)));
  remove_streams({kGatewayOutput, kFromGateway, kToCaller});
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio gw callee_to_caller"));
}

TEST_F(ConsultationTest, ReportsATargetThatIsSilentOnlyDuringTheConsultation) {
  add_stream("relay", Direction::kIngress, "198.18.1.4:6000", "198.18.1.2:30004", pb::StreamRecord::CALLEE,
             -31, 0)
      .set_ssrc(4);
  set_leg(manifest.streams_size() - 1, 2);
  set_period({kToGateway, kAtGateway}, -30, 20);
  EXPECT_THAT(list_findings(), ElementsAre("one_way_audio gw callee_to_caller"));
}

}  // namespace
}  // namespace callcap
