#include <gmock/gmock.h>

#include "unit/dump/test_call.h"

namespace callcap::test {
namespace {

// As on a bond and its VLAN, with the repetitions of an RFC 2833 end packet or a STUN request.
TEST(PacketMatcher, RepeatedPacketOnStackedInterfacesMovesNoTime) {
  for (const auto& [sender_count, receiver_count] : {std::pair(1, 2), {2, 1}, {2, 2}, {2, 3}}) {
    for (const Duration interval : {20 * kMillisecond, 100 * kMillisecond}) {
      TestCall call;
      std::vector<Timestamp> expected_times;
      const auto observe_packet = [&](uint8_t host, Duration offset, int interface_count) {
        for (int index = 0; index < interface_count; ++index) {
          call.observe_frame(host, host == 1 ? Direction::kEgress : Direction::kIngress, offset + 10 * index,
                             make_udp_frame(1, 2, make_rtp_payload(1, 0)), {"eth" + std::to_string(index)});
          expected_times.push_back(kCallStart + offset + 10 * index);
        }
      };
      for (const Duration offset : {interval, 2 * interval, 3 * interval}) {
        observe_packet(1, offset, sender_count);
        observe_packet(2, offset + 200, receiver_count);
      }
      std::vector<Timestamp> times;
      for (const DumpedPacket& packet : parse_pcapng(call.write_dump()).packets) times.push_back(packet.time);
      EXPECT_EQ(times, expected_times) << sender_count << " to " << receiver_count << " interfaces";
    }
  }
}

TEST(PacketMatcher, SecondInterfaceIsNotMatchedWithALostRepetition) {
  TestCall call;
  const Bytes frame = make_udp_frame(1, 2, "binding request");
  call.observe_frame(1, Direction::kEgress, 0, frame);
  call.observe_frame(2, Direction::kIngress, 200, frame);
  call.observe_frame(2, Direction::kIngress, 210, frame, {"bond0"});
  call.observe_frame(1, Direction::kEgress, 100 * kMillisecond, frame);
  std::vector<Duration> offsets;
  for (const DumpedPacket& packet : parse_pcapng(call.write_dump()).packets)
    offsets.push_back(packet.time - kCallStart);
  EXPECT_THAT(offsets, testing::ElementsAre(0, 200, 210, 100 * kMillisecond));
}

}  // namespace
}  // namespace callcap::test
