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
      EXPECT_EQ(output.losses[0].range().start(), packet_time);
      return count;
    }
    return SIZE_MAX;
  }

  static constexpr size_t kMaxLegCount = 10'000;
  Timestamp now = kDay;
  Tracker tracker{{.node = "tap", .max_leg_count = kMaxLegCount}, std::make_shared<Topology>()};
};

TEST_F(TableLimitTest, FullLegTableReportsLossKeepsItsCallsAndRecovers) {
  for (size_t index = 0; index < kMaxLegCount; ++index)
    ASSERT_TRUE(add_frame(kCallerHop.build_udp(format_invite(index))).losses.empty());
  const std::string new_call = kCallerHop.build_udp(format_invite(kMaxLegCount));
  const TrackerOutput refused = add_frame(new_call);
  ASSERT_EQ(refused.losses.size(), 1u);
  EXPECT_EQ(refused.losses[0].range().start(), now);
  EXPECT_EQ(add_frame(kCallerHop.build_udp(format_invite(0))).packets.size(), 1u);

  for (const Timestamp end = now + kMinute; now < end; tracker.get_output() = {})
    tracker.advance_time(now += 10 * kMillisecond);
  EXPECT_EQ(add_frame(new_call).packets.size(), 1u);
  EXPECT_EQ(tracker.get_statistics().leg_count, 1u);
}

TEST_F(TableLimitTest, ConnectionCountLimitReportsLoss) {
  EXPECT_EQ(count_connections_until_loss(""), MessageExtractor::kMaxFlowCount);
}

TEST_F(TableLimitTest, ConnectionMemoryLimitReportsLoss) {
  const std::string payload(16'000, '#');
  EXPECT_LE(count_connections_until_loss(payload), MessageExtractor::kMaxFlowMemorySize / payload.size());
}

}  // namespace
}  // namespace callcap::test_packets
