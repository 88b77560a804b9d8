#include "records/unanswered_queries.h"

#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

// The gateway sees no SIP of the call, and its queries never arrive.
class UnansweredQueryTest : public TrackerFixture {
 protected:
  UnansweredQueryTest() {
    send_invite(incoming);
    send_response(incoming, 200);
    advance_time(5 * kSecond);
  }

  auto& get_gateway() { return *nodes.at("gateway").tracker; }

  // Runs only the gateway for a minute. Returns true if it reports a loss for the packets of the last second.
  bool is_reported_as_loss() {
    const Timestamp packet_time = now;
    for (int second = 1; second <= 60; ++second) get_gateway().advance_time(now + second * kSecond);
    return std::ranges::any_of(get_gateway().get_output().losses, [&](const pb::Loss& loss) {
      return loss.reason() == kUnansweredQueryReason && loss.address_owner() == "gateway" &&
             TimeRange{loss.range().start() - kMaxUnansweredPacketAge, loss.range().end()}.contains(
                 packet_time);
    });
  }

  void send_report(const std::string& call_id) {
    send_datagram(make_flow("198.18.1.2:9060", "198.18.0.9:9060"), encode_hep(kCarrierHop, "{}", call_id));
  }

  // A Send indication whose DATA attribute is an ICE check.
  void send_turn_data() {
    const std::string frame =
        make_flow("198.18.1.2:50000", "198.18.0.1:3478")
            .build_udp(encode_integer(0x0016, 2) + encode_integer(24, 2) + encode_integer(0x2112a442, 4) +
                       std::string(12, 't') + encode_integer(0x0013, 2) + encode_integer(20, 2) +
                       encode_integer(0x0001, 2) + encode_integer(0, 2) + encode_integer(0x2112a442, 4) +
                       std::string(12, 'd'));
    DecodedPacket packet;
    ASSERT_EQ(decode_frame(kLinkTypeRawIp, as_bytes(frame), packet), DecodeResult::kDecoded);
    get_gateway().add_turn_packet(packet);
  }
};

TEST_F(UnansweredQueryTest, HepReportWithoutAnAnswerIsALoss) {
  delays_peer_items = true;
  send_report(incoming.call_id);
  EXPECT_TRUE(is_reported_as_loss());
}

TEST_F(UnansweredQueryTest, AnsweredQueryIsNoLoss) {
  send_report(incoming.call_id);
  for (int step = 0; step < 6; ++step) advance_time(500 * kMillisecond);
  EXPECT_FALSE(is_reported_as_loss());
}

TEST_F(UnansweredQueryTest, TurnDataWithoutACallIsALoss) {
  send_turn_data();
  EXPECT_TRUE(is_reported_as_loss());
}

}  // namespace
}  // namespace callcap::test_packets
