#include <netinet/udp.h>

#include "capture/wall_clock_converter.h"
#include "unit/capture/kernel_source_fixture.h"

namespace callcap {
namespace {

using namespace frames;
using Scope = CaptureLoss::Scope;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class SocketSourceTest : public KernelSourceFixture {
 protected:
  SocketSourceTest() { use_packet_sockets(); }
};

TEST_F(SocketSourceTest, MergesRingsAndInterfacesInTimeOrder) {
  options.interface_names = {"receiver", "sender"};
  options.clock_offset = -80 * kMillisecond;
  reopen_source();
  const std::string tagged =
      make_ethernet(ETH_P_8021Q, encode_be16(7) + encode_be16(ETH_P_IP) +
                                     make_ipv4(IPPROTO_UDP, make_udp(1, 2, make_rtp(1))));
  const std::vector<std::string> sent = {make_udp_frame(41000, 42000, make_rtp(1)),
                                         make_udp_frame(5060, 5060, make_invite()),
                                         make_tcp_frame(41000, 5080, make_invite()),
                                         make_tcp_frame(5060, 7400, ""),
                                         make_udp_frame(1, 2, ""),
                                         make_ipv6_frame(IPPROTO_UDP, make_udp(1, 2, make_rtp(2))),
                                         tagged,
                                         make_ethernet(ETH_P_IP, make_ipv4(IPPROTO_TCP, "x", 1, 100)),
                                         make_udp_frame(1, 2, std::string(64000, 'x'))};
  const Timestamp start = get_separating_time();
  for (const std::string& frame : sent) send_frame(frame);
  const Timestamp end = get_separating_time();
  const PolledPackets polled = poll_until_complete();
  EXPECT_THAT(polled.losses, IsEmpty());
  ASSERT_EQ(polled.frames.size(), 2 * sent.size());
  for (size_t index = 0; index < polled.frames.size(); ++index) {
    const Observation& observation = polled.observations[index];
    EXPECT_EQ(polled.frames[index], sent[index / 2]);
    EXPECT_EQ(source->get_interfaces()[observation.interface_index].name, index % 2 ? "receiver" : "sender");
    EXPECT_EQ(observation.direction, index % 2 ? Direction::kIngress : Direction::kEgress);
    EXPECT_TRUE((TimeRange{start - kMillisecond, end}.contains(observation.time)));
  }
}

TEST_F(SocketSourceTest, ExcludedPortHidesCiphertextButNoSipClient) {
  const std::string invite = make_tcp_frame(7400, 5080, make_invite());
  const std::string websocket_frame = make_tcp_frame(7400, 8080, "\x81\xfe" + std::string(300, '\xaa'));
  send_frame(make_tcp_frame(7400, 41000, "\x17\x03\x03" + std::string(100, 1)));
  send_frame(make_tcp_frame(41000, 7400, std::string(100, '\xaa')));
  send_frame(make_tcp_frame(41000, 7400, ""));
  send_frame(invite);
  send_frame(websocket_frame);
  EXPECT_THAT(poll_until_complete().frames, ElementsAre(invite, websocket_frame));
}

TEST_F(SocketSourceTest, MediaFloodIsALossThatDisplacesNoSignaling) {
  constexpr size_t kPacketCount = 5000;
  options.media_ring_size = kRingSize;
  reopen_source();
  for (int round = 0; round < 2; ++round) {
    for (size_t index = 1; index < kPacketCount; ++index)
      send_frame(make_udp_frame(1, 2, make_rtp(1, index)));
    const Timestamp drop_time = get_separating_time();
    send_frame(make_udp_frame(5060, 5060, make_invite()));
    const PolledPackets polled = poll_until_complete();
    EXPECT_EQ(polled.frames.size() + polled.dropped_packet_count, kPacketCount);
    EXPECT_EQ(polled.frames.back(), make_udp_frame(5060, 5060, make_invite()));
    EXPECT_THAT(polled.get_loss_scopes(), ElementsAre(Scope::kMedia, Scope::kUnmatched));
    EXPECT_TRUE(polled.has_loss_covering(Scope::kMedia, drop_time));
  }
}

TEST_F(SocketSourceTest, RestartCoversNoEarlierTime) {
  const std::string position = poll_until_complete().position;
  const Timestamp downtime = get_separating_time();
  reopen_source();
  EXPECT_FALSE(source->seek_position(position));
  EXPECT_GT(source->get_start_time(), downtime);
}

TEST_F(SocketSourceTest, RecreatedInterfaceIsALossAndIsCapturedAgain) {
  run_command("ip link delete sender");
  create_veth_pair();
  sender = open_packet_socket("sender");
  const Timestamp missed_time = get_separating_time();
  EXPECT_TRUE(poll_until_complete().has_loss_covering(Scope::kDetached, missed_time));
  send_frame(make_udp_frame(1, 2, "x"));
  const PolledPackets polled = poll_until_complete();
  EXPECT_THAT(polled.frames, ElementsAre(make_udp_frame(1, 2, "x")));
  EXPECT_THAT(polled.losses, IsEmpty());
}

TEST_F(SocketSourceTest, SplitsALoopbackRtpAggregateIntoDatagramsSeenOnce) {
  run_command("ip link set lo up && ip address add 198.18.0.1/32 dev lo");
  options.interface_names = {"lo"};
  reopen_source();
  const FileDescriptor udp_socket(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(41000), {htonl(0xc6120001)}};
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  const int segment_size = static_cast<int>(make_rtp(7).size());
  ASSERT_EQ(bind(udp_socket.get(), generic_address, sizeof(address)), 0);
  ASSERT_EQ(setsockopt(udp_socket.get(), SOL_UDP, UDP_SEGMENT, &segment_size, sizeof(segment_size)), 0);
  const std::string payloads = make_rtp(7, 1) + make_rtp(7, 2) + make_rtp(7, 3);
  ASSERT_GT(sendto(udp_socket.get(), payloads.data(), payloads.size(), 0, generic_address, sizeof(address)),
            0);
  ASSERT_GE(recv(udp_socket.get(), nullptr, 0, 0), 0);
  using testing::EndsWith;
  EXPECT_THAT(poll_until_complete().frames,
              ElementsAre(EndsWith(make_rtp(7, 1)), EndsWith(make_rtp(7, 2)), EndsWith(make_rtp(7, 3))));
}

TEST(WallClockConverterTest, ConvertsTimesFromBeforeAndAfterAStep) {
  for (const Duration step : {kHour, -kHour}) {
    WallClockConverter converter({{1000, 1000}, kDay + 1000});
    converter.add_sample({{2000, 2000}, kDay + 2000});
    converter.add_sample({{3000, 3000}, kDay + step + 3000});
    EXPECT_EQ(converter.to_monotonic_time(kDay + 1500), 1500);
    EXPECT_EQ(converter.to_monotonic_time(kDay + 2400), 2400);
    EXPECT_EQ(converter.to_monotonic_time(kDay + step + 2600), 2600);
  }
}

TEST(CaptureMethodTest, DependsOnTheKernelAndOnItsVerifier) {
  using enum CaptureMethod;
  const auto accept_hook = [] { return absl::OkStatus(); };
  const auto reject_hook = [] { return make_bpf_error(EACCES, "invalid access"); };
  for (const char* release : {"4.18.0-553.el8_10.x86_64", "5.4.0-42-generic", "5.10.0-32-amd64"})
    EXPECT_EQ(choose_capture_method(kAutomatic, release, accept_hook).method, kPacketSocket) << release;
  for (const char* release : {"5.14.0-427.el9.x86_64", "5.15.0-91-generic", "6.0.9"}) {
    EXPECT_EQ(choose_capture_method(kAutomatic, release, accept_hook).method, kHook) << release;
    EXPECT_THAT(choose_capture_method(kAutomatic, release, reject_hook).description, HasSubstr("AF_PACKET"));
    EXPECT_EQ(choose_capture_method(kAutomatic, release, [] { return make_bpf_error(EPERM, ""); }).method,
              kHook);
  }
  for (const char* release : {"6.1.0-18-amd64", "6.12.1", "10.0"})
    EXPECT_EQ(choose_capture_method(kAutomatic, release, reject_hook).method, kHook) << release;
  EXPECT_EQ(choose_capture_method(kHook, "4.18.0", reject_hook).method, kHook);
}

// Linux 5.10 has the same limits on maps as 5.14, although it cannot load the program.
TEST(HookMapsTest, DefaultSizesNeedNoFeatureAfterLinux510) {
  if (!enter_test_namespaces()) GTEST_SKIP() << "creating BPF maps needs root";
  const KernelSourceOptions options;
  EXPECT_EQ(
      create_hook_maps({options.signaling_ring_size, options.unmatched_ring_size, options.media_ring_size})
          .status(),
      absl::OkStatus());
}

}  // namespace
}  // namespace callcap
