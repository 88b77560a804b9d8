#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <gtest/gtest-spi.h>
#include <linux/if_link.h>

#include "capture/hook_point.h"
#include "unit/capture/kernel_source_fixture.h"

namespace callcap {
namespace {

using Scope = CaptureLoss::Scope;
using testing::IsEmpty;
using testing::Not;

class OtherProgramsTest : public KernelSourceFixture {
 protected:
  static FileDescriptor load_program(bpf_prog_type type, int verdict) {
    const bpf_insn instructions[] = {{.code = BPF_ALU64 | BPF_MOV | BPF_K, .imm = verdict},
                                     {.code = BPF_JMP | BPF_EXIT}};
    return FileDescriptor(bpf_prog_load(type, "other", "", instructions, 2, nullptr));
  }

  // A `descriptor` of -1 removes the program.
  static void set_xdp_program(int descriptor) {
    ASSERT_EQ(
        bpf_xdp_attach(static_cast<int>(if_nametoindex("receiver")), descriptor, XDP_FLAGS_SKB_MODE, nullptr),
        0);
  }

  // Returns false if no poll satisfies `predicate` within a minute.
  bool poll_until(const auto& predicate) {
    for (int poll_count = 0; poll_count < 600; ++poll_count) {
      if (predicate(poll_source())) return true;
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    return false;
  }
  bool wait_for_loss(Timestamp time) {
    return poll_until(
        [&](const PolledPackets& polled) { return polled.has_loss_covering(Scope::kDetached, time); });
  }
};

TEST_F(OtherProgramsTest, XdpProgramIsALossUntilItIsRemovedOrAllowed) {
  const FileDescriptor program = load_program(BPF_PROG_TYPE_XDP, XDP_DROP);
  for (const bool uses_sockets : {false, true}) {
    if (uses_sockets) use_packet_sockets();
    options.allows_xdp = false;
    reopen_source();
    set_xdp_program(program.get());
    EXPECT_TRUE(wait_for_loss(get_separating_time())) << uses_sockets;
    set_xdp_program(-1);
    EXPECT_TRUE(poll_until([](const PolledPackets& polled) { return polled.losses.empty(); }));

    set_xdp_program(program.get());
    for (const bool allows_xdp : {false, true}) {
      options.allows_xdp = allows_xdp;
      reopen_source();
      poll_source();
      EXPECT_EQ(poll_source().losses.empty(), allows_xdp) << uses_sockets;
    }
    set_xdp_program(-1);
  }
}

TEST_F(OtherProgramsTest, XdpProgramThatComesAndGoesBetweenTwoChecksIsALoss) {
  const FileDescriptor program = load_program(BPF_PROG_TYPE_XDP, XDP_DROP);
  for (const bool uses_sockets : {false, true}) {
    if (uses_sockets) use_packet_sockets();
    reopen_source();
    set_xdp_program(program.get());
    const Timestamp while_hidden = get_separating_time();
    set_xdp_program(-1);
    EXPECT_TRUE(wait_for_loss(while_hidden)) << uses_sockets;
    EXPECT_TRUE(poll_until([](const PolledPackets& polled) { return polled.losses.empty(); }));
  }
}

TEST_F(OtherProgramsTest, XdpProgramBelowACapturedInterfaceIsALoss) {
  const FileDescriptor program = load_program(BPF_PROG_TYPE_XDP, XDP_DROP);
  run_command(
      "ip link add bridge1 up type bridge && ip link set receiver master bridge1 && "
      "ip link add link bridge1 name child up type macvlan");
  set_xdp_program(program.get());
  for (const auto& [name, is_hidden] : {std::pair{"bridge1", true}, {"child", true}, {"sender", false}}) {
    options.interface_names = {name};
    reopen_source();
    poll_source();
    EXPECT_EQ(poll_source().losses.empty(), !is_hidden) << name;
  }
}

TEST_F(OtherProgramsTest, XdpProgramOnAParentInAnotherNamespaceIsALoss) {
  const FileDescriptor program = load_program(BPF_PROG_TYPE_XDP, XDP_DROP);
  set_xdp_program(program.get());
  run_command(
      "mount -t tmpfs tmpfs /run && ip netns add container && "
      "ip link add link receiver name child netns container up type macvlan");
  options.network_namespace = "/run/netns/container";
  options.bpf_directory = "/sys/fs/bpf/container";
  options.interface_names = {"child"};
  reopen_source();
  poll_source();
  EXPECT_THAT(poll_source().losses, Not(IsEmpty()));
}

TEST_F(OtherProgramsTest, KnownIssueXdpProgramThatComesAndGoesDuringARestartIsNoLoss) {
  const FileDescriptor program = load_program(BPF_PROG_TYPE_XDP, XDP_DROP);
  const std::string position = poll_source().position;
  source.reset();
  set_xdp_program(program.get());
  const Timestamp while_hidden = get_separating_time();
  set_xdp_program(-1);
  reopen_source();
  ASSERT_TRUE(source->seek_position(position));
  const bool has_loss = poll_until_complete().has_loss_covering(Scope::kDetached, while_hidden);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_loss), "has_loss");
}

TEST_F(OtherProgramsTest, TcxProgramThatComesAndGoesBetweenTwoVerificationsIsALoss) {
  const std::string other_directory = "/sys/fs/bpf/other";
  std::filesystem::create_directory(other_directory);
  const HookPoint other(other_directory, "receiver", /*is_egress=*/false);
  if (other.summarize_tcx_programs().program_count == 0) GTEST_SKIP() << "the kernel has no tcx";
  const FileDescriptor program = load_program(BPF_PROG_TYPE_SCHED_CLS, 0);
  for (const bool restarts : {false, true}) {
    const std::string position = poll_source().position;
    if (restarts) source.reset();
    ASSERT_TRUE(other.attach_program(program.get(), /*allows_tcx=*/true).ok());
    const Timestamp while_hidden = get_separating_time();
    ASSERT_TRUE(other.detach_program().ok());
    if (restarts) {
      reopen_source();
      ASSERT_TRUE(source->seek_position(position));
    }
    EXPECT_TRUE(wait_for_loss(while_hidden)) << restarts;
    poll_source();
    EXPECT_THAT(poll_source().losses, IsEmpty());
  }
}

}  // namespace
}  // namespace callcap
