// The engine's handling of tunnels, and of media sections that are not RTP over UDP.

#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"
#include "unit/protocol/test_packets.h"

namespace callcap::testing {
namespace {

class TunnelTest : public ::testing::Test {
 protected:
  void add_packet(double time, const std::string& frame) {
    const Observation observation{get_time(time), as_bytes(frame)};
    engine.add_observations({&observation, 1});
  }

  static size_t count_undecoded_traffic_events(const EngineOutput& output) {
    return std::ranges::count_if(output.records, [](const pb::Record& record) {
      return record.event().kind() == "undecoded_traffic";
    });
  }

  const test_packets::Flow flow;
  const std::string invite = make_sip_message("a", SipStep::kInvite, make_endpoint("198.18.0.1", 4000));
  Engine engine{{.node = "node", .interfaces = {{"eth0", kLinkTypeRawIp}}}, std::make_shared<Topology>()};
};

TEST_F(TunnelTest, ReplayReportsAnEncryptedTunnelFromOnePacketPerSecond) {
  engine.advance_time(get_time(0));
  engine.take_log_batch();
  const SharedBytes checkpoint = engine.save_checkpoint();
  add_packet(1, flow.build_udp(invite));
  for (int index = 0; index < 3000; ++index)
    add_packet(1 + index * 0.001, flow.build_ip(50, std::string(1000, 'x')));
  engine.advance_time(get_time(4.9));
  std::string log;
  for (const SharedBytes& piece : engine.take_log_batch()) log += as_text(piece.get_view());
  EXPECT_LT(log.size(), 5000);
  EXPECT_EQ(engine.get_statistics().undecoded_packet_count, 3000);
  EXPECT_EQ(count_undecoded_traffic_events(engine.take_output()), 1);

  const auto restored = Engine::restore_checkpoint(as_text(checkpoint.get_view())).value();
  const auto owner = std::make_shared<std::string>(log);
  ASSERT_TRUE(restored->replay_log_batch({owner, as_bytes(*owner)}).ok());
  EXPECT_EQ(count_undecoded_traffic_events(restored->take_output()), 1);
}

TEST_F(TunnelTest, UnmatchedOverflowIsASignalingLossAfterATunnelThatTheHookCannotEnter) {
  engine.add_capture_loss({CaptureLoss::Scope::kUnmatched, {get_time(0), get_time(1)}});
  EXPECT_TRUE(engine.take_output().losses.empty());
  add_packet(1, flow.build_ip(115, "session1" + flow.build_udp(invite)));
  engine.add_capture_loss({CaptureLoss::Scope::kUnmatched, {get_time(2), get_time(3)}});
  EXPECT_TRUE(engine.take_output().losses.at(0).affects_signaling());
}

TEST_F(TunnelTest, MsrpIsInItsCallButIsNotSignaling) {
  std::string offer = invite + "m=message 2855 TCP/MSRP *\r\na=path:msrp://a.example/1;tcp\r\n";
  offer.replace(offer.find("Content-Length"), 1, "X");
  add_packet(1, flow.build_udp(offer));
  const test_packets::Flow connection = test_packets::make_flow("198.18.0.2:40000", "198.18.0.1:2855");
  const auto make_message = [](int session) {
    return fmt::format("MSRP a786 SEND\r\nTo-Path: msrp://a.example/{};tcp\r\n\r\ntext\r\n-------a786$\r\n",
                       session);
  };
  add_packet(2, connection.build_tcp(0, make_message(1)));
  add_packet(3, connection.build_tcp(make_message(1).size(), make_message(2)));
  engine.finish_input();
  std::map<bool, size_t> packet_counts;
  for (const EmittedFragment& fragment : engine.take_output().fragments) {
    for (const Track& track : parse_tracks(fragment))
      packet_counts[track.is_signaling] += track.packets.size();
  }
  EXPECT_EQ(packet_counts, (std::map<bool, size_t>{{false, 1}, {true, 1}}));
}

}  // namespace
}  // namespace callcap::testing
