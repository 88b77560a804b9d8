#include "unit/capture/kernel_source_fixture.h"

namespace callcap {
namespace {

using namespace frames;
using Scope = CaptureLoss::Scope;
using testing::IsEmpty;

class MirrorPortTest : public KernelSourceFixture, public testing::WithParamInterface<CaptureMethod> {
 protected:
  MirrorPortTest() {
    if (GetParam() == CaptureMethod::kPacketSocket) use_packet_sockets();
    options.mirrored_addresses = {make_endpoint(kSourceIpv4, 0).address};
  }
  // Returns a time at which the mirror port received nothing.
  Timestamp interrupt_reception(const std::string& stop_command, const std::string& start_command) const {
    run_command(stop_command);
    const Timestamp time = get_separating_time();
    run_command(start_command);
    return time;
  }
  const std::vector<std::pair<std::string, std::string>> interruptions = {
      {"ip link set sender down", "ip link set sender up"}, {"ip link set receiver promisc off", "true"}};
};
INSTANTIATE_TEST_SUITE_P(Hook, MirrorPortTest, testing::Values(CaptureMethod::kHook));
INSTANTIATE_TEST_SUITE_P(Socket, MirrorPortTest, testing::Values(CaptureMethod::kPacketSocket));

std::string make_tunnel_fragment(uint16_t offset_field, const std::string& payload) {
  return make_ipv6_frame(IPPROTO_FRAGMENT, encode_be16(IPPROTO_IPIP << 8) + encode_be16(offset_field) +
                                               encode_be32(9) + payload);
}

TEST_P(MirrorPortTest, KeepsATunnelFragmentThatPrecedesTheFirst) {
  const std::string tunnel_packet = make_ipv4(IPPROTO_UDP, make_udp(5060, 5060, make_invite()));
  const std::vector<std::string> sent = {make_tunnel_fragment(96, tunnel_packet.substr(96)),
                                         make_tunnel_fragment(1, tunnel_packet.substr(0, 96))};
  options.mirrored_addresses = {make_endpoint(kSourceIpv4, 0).address};
  reopen_source();
  for (const std::string& frame : sent) send_frame(frame);
  EXPECT_EQ(poll_until_complete().frames, sent);
}

TEST_P(MirrorPortTest, KeepsOnlyTheMirroredMachineWithItsDirections) {
  const std::string tunnel_packet = make_ipv4(IPPROTO_UDP, make_udp(5060, 5060, make_invite()));
  const std::vector<std::string> sent = {make_udp_frame(41000, 42000, make_rtp(1)),
                                         make_udp_frame(5060, 5060, make_invite()),
                                         make_tunnel_fragment(1, tunnel_packet.substr(0, 96)),
                                         make_tunnel_fragment(96, tunnel_packet.substr(96))};
  for (const auto& [address, direction] : {std::pair(kSourceIpv4, Direction::kEgress),
                                           {kDestinationIpv4, Direction::kIngress},
                                           {"198.18.0.3", Direction::kUnknown}}) {
    options.mirrored_addresses = {make_endpoint(address, 0).address};
    reopen_source();
    for (const std::string& frame : sent) send_frame(frame);
    const PolledPackets polled = poll_until_complete();
    EXPECT_EQ(polled.frames, direction == Direction::kUnknown ? std::vector<std::string>() : sent) << address;
    for (const Observation& observation : polled.observations) EXPECT_EQ(observation.direction, direction);
  }
}

TEST_P(MirrorPortTest, InterruptionBetweenTwoPollsIsALoss) {
  for (const auto& [stop_command, start_command] : interruptions) {
    EXPECT_THAT(poll_until_complete().losses, IsEmpty());
    const Timestamp time = interrupt_reception(stop_command, start_command);
    EXPECT_TRUE(poll_until_complete().has_loss_covering(Scope::kDetached, time)) << stop_command;
    poll_until_complete();
  }
  EXPECT_THAT(poll_until_complete().losses, IsEmpty());
}

TEST_P(MirrorPortTest, FrameThatOnlyRxDroppedCountsIsALoss) {
  run_command("ip link set receiver mtu 1280");
  poll_until_complete();
  const Timestamp time = get_separating_time();
  const std::string frame = make_udp_frame(5060, 5060, make_invite() + std::string(1400, ' '));
  // Some kernels report the receiver's drop to the sender.
  std::ignore = send(sender.get(), frame.data(), frame.size(), 0);
  const PolledPackets polled = poll_until_complete();
  EXPECT_THAT(polled.frames, IsEmpty());
  EXPECT_TRUE(polled.has_loss_covering(Scope::kDetached, time));
}

TEST_P(MirrorPortTest, FramesThatTheKernelHasNoProtocolForAreNoLoss) {
  constexpr uint16_t kExperimentalType = 0x88b5;
  constexpr uint16_t kBpduSize = 38;
  const std::string body(64, 'x');
  const std::string vlan_tag = encode_be16(100);
  send_frame(make_ethernet(kExperimentalType, body));
  for (int poll_count = 0; poll_count < 3; ++poll_count) poll_until_complete();
  for (const std::string& frame :
       {make_ethernet(kBpduSize, body), make_ethernet(ETH_P_SLOW, body), make_ethernet(ETH_P_MPLS_UC, body),
        make_ethernet(ETH_P_PPP_SES, body), make_ethernet(kExperimentalType, body),
        make_ethernet(ETH_P_8021Q, vlan_tag + encode_be16(ETH_P_IP) + body),
        make_ethernet(ETH_P_8021Q, vlan_tag + encode_be16(kBpduSize) + body),
        make_ethernet(ETH_P_8021AD,
                      vlan_tag + encode_be16(ETH_P_8021Q) + vlan_tag + encode_be16(ETH_P_IP) + body)}) {
    send_frame(frame);
    EXPECT_THAT(poll_until_complete().losses, IsEmpty()) << testing::PrintToString(frame.substr(12, 6));
  }
}

using MirrorPortHookTest = MirrorPortTest;
INSTANTIATE_TEST_SUITE_P(Hook, MirrorPortHookTest, testing::Values(CaptureMethod::kHook));

TEST_P(MirrorPortHookTest, RestartIsALossOnlyIfReceptionWasInterrupted) {
  for (const auto& [stop_command, start_command] : interruptions) {
    std::string position = poll_until_complete().position;
    reopen_source();
    ASSERT_TRUE(source->seek_position(position));
    const PolledPackets polled = poll_until_complete();
    EXPECT_THAT(polled.losses, IsEmpty());
    source.reset();
    const Timestamp time = interrupt_reception(stop_command, start_command);
    reopen_source();
    ASSERT_TRUE(source->seek_position(polled.position));
    EXPECT_TRUE(poll_until_complete().has_loss_covering(Scope::kDetached, time)) << stop_command;
  }
}

TEST_P(MirrorPortHookTest, RtpOfOtherMachinesFillsNoRing) {
  for (int index = 0; index < 3000; ++index)
    send_frame(make_ipv6_frame(IPPROTO_UDP, make_udp(1, 2, make_rtp(1))));
  const PolledPackets polled = poll_source();
  EXPECT_THAT(polled.losses, IsEmpty());
  EXPECT_EQ(polled.ring_fill, 0);
}

}  // namespace
}  // namespace callcap
