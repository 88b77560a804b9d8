#include "unit/capture/kernel_source_fixture.h"

namespace callcap {
namespace {

class InterfaceUsageTest : public KernelSourceFixture, public testing::WithParamInterface<CaptureMethod> {
 protected:
  InterfaceUsageTest() {
    if (GetParam() == CaptureMethod::kPacketSocket) use_packet_sockets();
  }

  void capture_spare_interface() {
    run_command("ip link add spare type veth peer spare-peer");
    options.interface_names.push_back("spare");
    reopen_source();
  }

  bool is_loss_ongoing() {
    poll_until_complete();
    const Timestamp time = get_separating_time();
    return poll_until_complete().has_loss_covering(CaptureLoss::Scope::kDetached, time);
  }
};
INSTANTIATE_TEST_SUITE_P(, InterfaceUsageTest,
                         testing::Values(CaptureMethod::kHook, CaptureMethod::kPacketSocket));

TEST_P(InterfaceUsageTest, LossEndsAtTheRemovalOfAnUnusedInterface) {
  capture_spare_interface();
  run_command("ip link delete spare");
  EXPECT_FALSE(is_loss_ongoing());
  EXPECT_TRUE(poll_source().lacks_interface);
}

TEST_P(InterfaceUsageTest, UnreadPacketShowsUse) {
  capture_spare_interface();
  send_frame(frames::make_udp_frame(1, 2, "unmatched"));
  run_command("ip link delete receiver");
  EXPECT_TRUE(is_loss_ongoing());
}

TEST_P(InterfaceUsageTest, InterfaceThatExistsOnlyBetweenTwoPollsCountsAsUsed) {
  capture_spare_interface();
  run_command("ip link delete spare");
  poll_until_complete();
  run_command("ip link add spare type veth peer spare-peer && ip link delete spare");
  EXPECT_TRUE(is_loss_ongoing());
}

TEST_P(InterfaceUsageTest, NewRingsDoNotMakeAnInterfaceUnused) {
  send_frame(frames::make_udp_frame(5060, 5060, frames::make_invite()));
  poll_until_complete();
  options.media_ring_size *= 2;
  options.has_earlier_process = true;
  capture_spare_interface();
  reopen_source();
  run_command("ip link delete receiver");
  EXPECT_TRUE(is_loss_ongoing());
}

TEST_P(InterfaceUsageTest, OnlyPinnedRingsShowThatAnInterfaceWasUnusedBeforeARestart) {
  capture_spare_interface();
  options.has_earlier_process = true;
  reopen_source();
  run_command("ip link delete spare");
  EXPECT_EQ(is_loss_ongoing(), GetParam() == CaptureMethod::kPacketSocket);
}

}  // namespace
}  // namespace callcap
