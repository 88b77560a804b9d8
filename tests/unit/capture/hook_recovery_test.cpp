#include <sys/resource.h>

#include "capture/hook_point.h"
#include "unit/capture/kernel_source_fixture.h"

namespace callcap {
namespace {

using Scope = CaptureLoss::Scope;
using testing::ElementsAre;
using testing::IsEmpty;

// The parameter is KernelSourceOptions::allows_tcx.
class HookRecoveryTest : public KernelSourceFixture, public testing::WithParamInterface<bool> {
 protected:
  HookRecoveryTest() { options.allows_tcx = GetParam(); }

  PolledPackets poll_with_verification() {
    std::this_thread::sleep_for(std::chrono::nanoseconds(HookAttachments::kVerificationIntervalNs));
    return poll_source();
  }
  HookPoint get_ingress_point() const { return {options.bpf_directory, "receiver", false}; }

  const std::string invite = frames::make_udp_frame(5060, 5060, frames::make_invite());
};
INSTANTIATE_TEST_SUITE_P(, HookRecoveryTest, testing::Bool());

TEST_P(HookRecoveryTest, LackOfDescriptorsLeavesTheHookAttached) {
  rlimit original_limit{};
  getrlimit(RLIMIT_NOFILE, &original_limit);
  const rlimit no_descriptors{0, original_limit.rlim_max};
  // UndefinedBehaviorSanitizer needs a pipe to check a dynamic type for the first time. That includes the
  // destruction of a check, which its thread can do after the poll has returned, but before the next check.
  for (int attempt = 0, verified_count = 0; attempt < 60 && verified_count < 3; ++attempt)
    verified_count = poll_with_verification().losses.empty() ? verified_count + 1 : 0;
  const uint64_t verified_ns = get_monotonic_time_ns();
  setrlimit(RLIMIT_NOFILE, &no_descriptors);
  const PolledPackets polled = poll_with_verification();
  setrlimit(RLIMIT_NOFILE, &original_limit);
  // On a stalled machine, the hook is rightly reported as unverified.
  if (get_monotonic_time_ns() < verified_ns + 3 * HookAttachments::kVerificationIntervalNs / 2)
    EXPECT_THAT(polled.losses, IsEmpty());
  send_frame(invite);
  EXPECT_THAT(poll_source().frames, ElementsAre(invite));
}

TEST_P(HookRecoveryTest, RemovedDirectoryIsCreatedAgainWithItsRings) {
  std::filesystem::remove_all(options.bpf_directory);
  for (int attempt = 0; attempt < 30; ++attempt) {
    poll_with_verification();
    if (get_ingress_point().get_program_id().value() != 0) break;
  }
  const std::string position = poll_source().position;
  source.reset();
  send_frame(invite);
  reopen_source();
  ASSERT_TRUE(source->seek_position(position));
  EXPECT_THAT(poll_source().frames, ElementsAre(invite));
}

TEST_P(HookRecoveryTest, LossAfterARestartStartsAtThePreviousVerification) {
  const Timestamp before_last_poll = get_separating_time();
  const std::string position = poll_source().position;
  ASSERT_TRUE(get_ingress_point().detach_program().ok());
  reopen_source();
  ASSERT_TRUE(source->seek_position(position));
  EXPECT_TRUE(poll_source().has_loss_covering(Scope::kDetached, before_last_poll));
}

TEST_P(HookRecoveryTest, MissingInterfaceIsALossOnlyIfItWasInUse) {
  run_command("ip link add spare type veth peer spare-peer");
  options.interface_names.push_back("spare");
  reopen_source();
  send_frame(invite);
  poll_source();
  run_command("ip link delete spare");
  poll_source();
  const PolledPackets without_spare = poll_with_verification();
  EXPECT_THAT(without_spare.losses, IsEmpty());
  EXPECT_TRUE(without_spare.lacks_interface);

  run_command("ip link add spare type veth peer spare-peer");
  const Timestamp before_attachment = get_separating_time();
  EXPECT_TRUE(poll_source().has_loss_covering(Scope::kDetached, before_attachment));
  EXPECT_FALSE(poll_source().lacks_interface);

  run_command("ip link delete receiver");
  poll_source();
  const Timestamp while_missing = get_separating_time();
  EXPECT_TRUE(poll_source().has_loss_covering(Scope::kDetached, while_missing));
}

TEST_P(HookRecoveryTest, MissingInterfaceIsALossIfAnyUnreadPacketShowsItsUse) {
  run_command("ip link add spare type veth peer spare-peer");
  options.interface_names.push_back("spare");
  reopen_source();
  poll_source();
  send_frame(frames::make_udp_frame(1, 2, "unmatched"));
  run_command("ip link delete receiver");
  poll_source();
  const Timestamp while_missing = get_separating_time();
  EXPECT_TRUE(poll_source().has_loss_covering(Scope::kDetached, while_missing));
}

TEST_P(HookRecoveryTest, MissingInterfaceIsALossIfThePreviousProcessSawItsUse) {
  run_command("ip link add spare type veth peer spare-peer");
  options.interface_names.push_back("spare");
  send_frame(invite);
  ASSERT_THAT(poll_until_complete().frames, ElementsAre(invite));
  reopen_source();
  run_command("ip link delete receiver");
  poll_source();
  const Timestamp while_missing = get_separating_time();
  EXPECT_TRUE(poll_source().has_loss_covering(Scope::kDetached, while_missing));
}

TEST_P(HookRecoveryTest, UnusedInterfaceThatExistsOnlyBetweenTwoPollsIsALoss) {
  run_command("ip link add spare type veth peer spare-peer");
  options.interface_names.push_back("spare");
  reopen_source();
  run_command("ip link delete spare");
  poll_source();
  run_command("ip link add spare type veth peer spare-peer");
  const Timestamp while_present = get_separating_time();
  run_command("ip link delete spare");
  EXPECT_TRUE(poll_source().has_loss_covering(Scope::kDetached, while_present));
}

}  // namespace
}  // namespace callcap
