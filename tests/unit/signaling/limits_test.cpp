#include "protocol/message_extractor.h"
#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

using testing::Contains;
using testing::IsEmpty;

// The sender of `incoming` exceeds a limit that applies to its own traffic.
class SenderLimitTest : public TrackerFixture {
 protected:
  SenderLimitTest() {
    send_frame(kCallerHop, kCallerHop.build_tcp(0, incoming.format_invite()));
    send_invite(other);
  }

  void expect_gap_only_in_call_of_sender() {
    EXPECT_THAT(get_gap_reasons("proxy", incoming), Contains("limit_exceeded"));
    EXPECT_THAT(get_gap_reasons("proxy", other), IsEmpty());
    EXPECT_EQ(nodes["proxy"].loss_count, 0u);
  }

  const TestDialog other{kOtherCallerHop, "b"};
};

TEST_F(SenderLimitTest, TooManyFragments) {
  for (size_t index = 0; index <= IpReassembler::kMaxFragmentCount; ++index)
    send_frame(kCallerHop, kCallerHop.build_ip(kProtocolUdp, "fragment", 1, 8 + 8 * index, true));
  expect_gap_only_in_call_of_sender();
}

TEST_F(SenderLimitTest, TooManyHeldSegments) {
  for (size_t index = 0; index <= StreamFlow::kMaxHeldPacketCount; ++index)
    send_frame(kCallerHop, kCallerHop.build_tcp(1000 + 2 * index, "x"));
  expect_gap_only_in_call_of_sender();
}

TEST_F(SenderLimitTest, BytesThatNeedQuadraticScanning) {
  std::string headers;
  while (headers.size() < 15'000) headers += "\n\x81\x7e\xff\xff";
  send_frame(kCallerHop, kCallerHop.build_tcp(1000, headers));
  send_frame(kCallerHop, kCallerHop.build_tcp(16'000, incoming.format_message("CANCEL", 0)));
  EXPECT_EQ(count_packets("proxy", incoming), 2u);
  expect_gap_only_in_call_of_sender();
}

// One tracker without checkpoints, whose tables are filled to their limits.
class TableLimitTest : public testing::Test {
 protected:
  TrackerOutput add_frame(const std::string& frame) {
    DecodedPacket packet;
    EXPECT_EQ(decode_frame(kLinkTypeRawIp, as_bytes(frame), packet), DecodeResult::kDecoded);
    tracker.add_packet({++now, as_bytes(frame)}, packet, kLinkTypeRawIp, 0);
    return std::exchange(tracker.get_output(), {});
  }

  // As in a flood or a load test, only the Call-ID varies.
  static std::string format_invite(size_t index) {
    return "INVITE sip:h SIP/2.0\nf:<sip:1@h>;tag=constant\nt:<sip:2@h>\ni:" + std::to_string(index) + "\n\n";
  }

  static Flow make_connection(size_t index) {
    Flow flow = kOtherCallerHop;
    flow.source.port = index;
    flow.destination.port = index >> 16;
    return flow;
  }

  // Returns the number of other connections, each with `payload`, that evict a partial message.
  size_t count_connections_until_loss(const std::string& payload) {
    add_frame(kCallerHop.build_tcp(0, format_invite(0) + "BYE sip:h SIP/2.0\n"));
    const Timestamp packet_time = now;
    for (size_t count = 1; count <= MessageExtractor::kMaxFlowCount; ++count) {
      const TrackerOutput output = add_frame(make_connection(count).build_tcp(0, payload));
      if (output.losses.empty()) continue;
      EXPECT_EQ(output.losses[0].reason(), "limit_exceeded");
      EXPECT_EQ(output.losses[0].range().start(), packet_time / kSecond * kSecond);
      return count;
    }
    return SIZE_MAX;
  }

  static constexpr size_t kMaxLegCount = 10'000;
  Timestamp now = kDay;
  Tracker tracker{{.node = "tap", .max_leg_count = kMaxLegCount}, std::make_shared<Topology>()};
};

TEST_F(TableLimitTest, UnansweredInvitesShedNewCallsWithoutLossUntilTheyTimeOut) {
  const auto add_response = [&](size_t index, const std::string& status) {
    const std::string invite = format_invite(index);
    return add_frame(kCallerHop.get_reverse().build_udp("SIP/2.0 " + status + "\nCSeq: 0 INVITE" +
                                                        invite.substr(invite.find('\n'))));
  };
  constexpr size_t kCallCount = 2 * kMaxLegCount;
  for (size_t index = 0; index < kCallCount; ++index) {
    ASSERT_TRUE(add_frame(kCallerHop.build_udp(format_invite(index))).losses.empty());
    ASSERT_EQ(add_response(index, "100 Trying").packets.size(), index < kMaxLegCount * 3 / 4 ? 1u : 0u);
  }
  EXPECT_EQ(tracker.get_statistics().shed_call_count, kCallCount - kMaxLegCount * 3 / 4);
  EXPECT_STREQ(tracker.get_statistics().fullest_table.get_name(), "leg_table");
  EXPECT_EQ(tracker.get_statistics().fullest_table.get_utilization(), 1);
  EXPECT_EQ(add_response(0, "180 Ringing").packets.size(), 1u);

  for (const Timestamp end = now + 7 * kMinute; now < end; tracker.get_output() = {})
    tracker.advance_time(now += 100 * kMillisecond);
  EXPECT_EQ(add_frame(kCallerHop.build_udp(format_invite(kCallCount))).packets.size(), 1u);
  EXPECT_TRUE(add_response(kMaxLegCount, "200 OK").packets.empty()) << "an evicted call stays shed";
}

TEST_F(TableLimitTest, LegWhoseAnswerMayHaveBeenMissedHasTheTimeoutOfADialog) {
  for (size_t index = 0; index < 2; ++index) {
    const std::string invite = format_invite(index);
    add_frame(kCallerHop.build_udp(invite));
    add_frame(kCallerHop.get_reverse().build_udp("SIP/2.0 100 Trying\nCSeq: 0 INVITE" +
                                                 invite.substr(invite.find('\n'))));
    if (index == 0) tracker.add_signaling_loss({now + 1, now + kSecond});
    tracker.advance_time(now += 2 * kSecond);
  }
  tracker.advance_time(now += kHour);
  EXPECT_EQ(tracker.get_statistics().leg_count, 1u);
  tracker.advance_time(now += 4 * kHour);
  EXPECT_EQ(tracker.get_statistics().leg_count, 0u);
}

TEST_F(TableLimitTest, TableFullOfBoundCallsReportsEachSecondOnce) {
  const Timestamp start = now;
  size_t loss_count = 0;
  for (size_t index = 0; index < 2 * kMaxLegCount; ++index) {
    const TestDialog dialog{kCallerHop, std::to_string(index)};
    const std::string messages = dialog.format_invite(format_sdp("198.18.0.1:4000")) +
                                 dialog.format_message("INVITE", 200, format_sdp("198.18.1.1:6000"));
    loss_count += add_frame(kCallerHop.build_udp(messages)).losses.size();
  }
  EXPECT_EQ(tracker.get_statistics().leg_count, kMaxLegCount);
  EXPECT_GE(loss_count, 1u);
  EXPECT_LE(loss_count, static_cast<size_t>((now - start) / kSecond + 1));
}

TEST_F(TableLimitTest, ConnectionCountLimitReportsLoss) {
  EXPECT_EQ(count_connections_until_loss(""), MessageExtractor::kMaxFlowCount);
}

TEST_F(TableLimitTest, ConnectionMemoryLimitReportsLoss) {
  const std::string payload(16'000, '#');
  EXPECT_LE(count_connections_until_loss(payload), MessageExtractor::kMaxFlowMemorySize / payload.size());
}

TEST_F(TableLimitTest, CallsBeyondTheLimitOfOneCallIdAreShedAndLateMessagesKeepTheirCall) {
  const auto make_dialog = [](int index) {
    return TestDialog{kCallerHop, "a", "tag", std::to_string(index), index};
  };
  const auto send_message = [&](int index, const std::string& method, int status) {
    const Flow flow = status == 0 ? kCallerHop : kCallerHop.get_reverse();
    return add_frame(flow.build_udp(make_dialog(index).format_message(method, status))).packets;
  };
  const auto run_call = [&](int index) {
    const auto packets = add_frame(kCallerHop.build_udp(make_dialog(index).format_invite())).packets;
    send_message(index, "INVITE", 200);
    send_message(index, "BYE", 0);
    return packets;
  };
  const Timestamp first_start = run_call(1).at(0).identity.call_start;
  for (int index = 2; index <= 1024; ++index) ASSERT_EQ(run_call(index).size(), 1u);
  now += 20 * kSecond;
  for (int index = 1025; index <= 1100; ++index) ASSERT_THAT(run_call(index), IsEmpty());
  EXPECT_EQ(send_message(1, "BYE", 200).at(0).identity.call_start, first_start);
  now += 25 * kSecond;
  EXPECT_THAT(run_call(1101), IsEmpty());
  EXPECT_THAT(send_message(1050, "BYE", 200), IsEmpty());
  now += 45 * kSecond;
  EXPECT_EQ(run_call(1102).size(), 1u);
}

}  // namespace
}  // namespace callcap::test_packets
