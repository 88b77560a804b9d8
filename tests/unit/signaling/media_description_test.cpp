#include <fmt/core.h>

#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using MediaDescriptionTest = TrackerFixture;

const std::string kPlaceholder = format_sdp("0.0.0.0:9", "a=ice-ufrag:abcd\r\na=mid:0\r\n");

std::string format_candidate(const std::string& address, int port, int component = 1) {
  return fmt::format("a=candidate:1 {} udp 1 {} {} typ host\r\n", component, address, port);
}

std::string format_candidates(const std::string& address, int first_port, int count) {
  std::string lines;
  for (int index = 0; index < count; ++index) lines += format_candidate(address, first_port + 2 * index);
  return lines;
}

void trickle_candidate(TrackerFixture& test, const TestDialog& dialog, const std::string& lines) {
  TestDialog info = dialog;
  info.headers = "Content-Type: application/trickle-ice-sdpfrag\r\n";
  test.send_request(info, "INFO", "a=ice-ufrag:abcd\r\nm=audio 9 RTP/AVP 0\r\n" + lines);
}

TEST_F(MediaDescriptionTest, EveryPairOfCandidatesIsBound) {
  send_invite(outgoing, kPlaceholder + format_candidates("198.18.0.1", 4000, 12));
  send_response(outgoing, 200, kPlaceholder + format_candidates("198.18.1.2", 6000, 8));
  for (const char* node : {"gateway", "tap"}) {
    EXPECT_THAT(get_open_bindings(node), Contains("6014-4022")) << node;
    EXPECT_THAT(get_gap_reasons(node, outgoing), IsEmpty()) << node;
  }
}

TEST_F(MediaDescriptionTest, CandidatesBeyondTheLimitGiveAGap) {
  send_invite(outgoing, kPlaceholder + format_candidates("198.18.0.1", 4000, kMaxIceCandidateCount + 1));
  EXPECT_THAT(get_gap_reasons("gateway", outgoing), ElementsAre("limit_exceeded"));
}

TEST_F(MediaDescriptionTest, SecondComponentGivesTheRtcpPort) {
  send_invite(outgoing, kPlaceholder + format_candidate("198.18.1.9", 30000) +
                            format_candidate("198.18.1.9", 31111, 2));
  ASSERT_FALSE(nodes["relay"].bindings.empty());
  for (const auto& [id, binding] : nodes["relay"].bindings) EXPECT_EQ(binding.local_rtcp.port, 31111);
}

TEST_F(MediaDescriptionTest, TrickledCandidatesApplyBeforeTheAnswerAndAfterAnotherOffer) {
  send_invite(outgoing, kPlaceholder);
  send_response(outgoing, 183);
  trickle_candidate(*this, outgoing.get_reverse(), "a=mid:0\r\n" + format_candidate("198.18.1.2", 6000));
  send_response(outgoing, 200, kPlaceholder);
  trickle_candidate(*this, outgoing, "a=mid:0\r\n" + format_candidate("198.18.0.1", 4000));
  trickle_candidate(*this, outgoing, "a=mid:other\r\n" + format_candidate("198.18.0.1", 4002));
  EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6000-4000"));
  ++outgoing.sequence_number;
  send_request(outgoing, "INVITE", kPlaceholder);
  send_response(outgoing, 200, kPlaceholder);
  EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6000-4000"));
}

TEST_F(MediaDescriptionTest, MulticastGivesAGapOnEveryNodeUntilTheCallEnds) {
  send_invite(outgoing, format_sdp("233.252.0.7:5004"));
  const pb::GapRecord gap = get_records("gateway", pb::Record::kGap).at(0).gap();
  EXPECT_EQ(gap.reason(), "unknown_address");
  EXPECT_TRUE(gap.affects_all_nodes() && gap.is_open());
}

TEST_F(MediaDescriptionTest, IcePlaceholderAndFaxAreNoHold) {
  send_invite(outgoing, kPlaceholder);
  send_response(outgoing, 200, format_sdp("198.18.1.2:6000"));
  ++outgoing.sequence_number;
  send_request(outgoing, "INVITE", format_sdp("198.18.0.1:0", "m=image 4000 udptl t38\r\n"));
  send_response(outgoing, 200, format_sdp("198.18.1.2:0", "m=image 6000 udptl t38\r\n"));
  const Timestamp answer_time = now;
  send_request(outgoing, "BYE");
  const pb::LegRecord state = get_leg_state("gateway", outgoing);
  EXPECT_THAT(state.holds(), IsEmpty());
  EXPECT_EQ(state.last_sdp_time(), answer_time);
}

}  // namespace
}  // namespace callcap::test_packets
