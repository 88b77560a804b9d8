#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <linux/if_tun.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <atomic>
#include <numeric>

#include "base/internet_checksum.h"
#include "capture/hook_point.h"
#include "unit/capture/kernel_source_fixture.h"

namespace callcap {
namespace {

using namespace frames;
using Scope = CaptureLoss::Scope;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class KernelSourceTest : public KernelSourceFixture {
 protected:
  static std::string make_media_frame(uint16_t sequence_number, uint32_t ssrc = 1) {
    return make_udp_frame(41000, 42000, make_rtp(ssrc, sequence_number));
  }
  static std::string make_invite_frame() { return make_udp_frame(5060, 5060, make_invite()); }
  void capture_media_port() {
    update_filter({FilterUpdate::Action::kCapture, make_endpoint(kDestinationIpv4, 42000)});
  }
  void send_media_frames(size_t count) {
    for (size_t index = 0; index < count; ++index) send_frame(make_media_frame(index));
  }
  // Restarts the source as if the egress program were that of another release.
  void upgrade_program() {
    source.reset();
    const PinnedMaps pinned = open_pinned_maps();
    hook::AttachedProgram& program = pinned.state->interfaces[0].programs[1];
    const uint64_t old_id = program.id;
    program.object_hash = 0;
    reopen_source();
    EXPECT_NE(program.id, old_id);
  }
  std::string get_open_error() {
    source.reset();
    return get_message(open_kernel_source(options).status());
  }

  static constexpr size_t kRingCapacity = kRingSize / 240;
};

// The parameter is KernelSourceOptions::allows_tcx.
class AttachmentTest : public KernelSourceTest, public testing::WithParamInterface<bool> {
 protected:
  AttachmentTest() { options.allows_tcx = GetParam(); }
  HookPoint get_ingress_point() const { return {options.bpf_directory, "receiver", false}; }
};
INSTANTIATE_TEST_SUITE_P(, AttachmentTest, testing::Bool());

TEST_P(AttachmentTest, MergesRingsAndInterfacesInTimeOrder) {
  options.interface_names = {"receiver", "sender"};
  options.clock_offset = -80 * kMillisecond;
  reopen_source();
  poll_source();
  capture_media_port();
  const std::vector<std::string> sent = {make_media_frame(1), make_invite_frame(), make_udp_frame(1, 2, "x"),
                                         make_media_frame(2)};
  const Timestamp start = get_separating_time();
  for (const std::string& frame : sent) send_frame(frame);
  const PolledPackets polled = poll_source();
  EXPECT_THAT(polled.losses, IsEmpty());
  EXPECT_LT(polled.watermark, get_separating_time());
  ASSERT_EQ(polled.frames.size(), 2 * sent.size());
  for (size_t index = 0; index < polled.frames.size(); ++index) {
    const Observation& observation = polled.observations[index];
    EXPECT_EQ(polled.frames[index], sent[index / 2]);
    EXPECT_EQ(source->get_interfaces()[observation.interface_index].name, index % 2 ? "receiver" : "sender");
    EXPECT_EQ(observation.direction, index % 2 ? Direction::kIngress : Direction::kEgress);
    EXPECT_TRUE((TimeRange{start, polled.watermark}.contains(observation.time)));
  }
}

TEST_F(KernelSourceTest, CopiesEverySizeExactlyAcrossRingWraps) {
  capture_media_port();
  std::string payload(64000, 0);
  std::iota(payload.begin(), payload.end(), 0x80);
  for (size_t size = 0; size < 64000; size += size < 2100 ? 1 : 509) {
    const std::string frame = make_udp_frame(41000, 42000, payload.substr(0, size));
    send_frame(frame);
    ASSERT_TRUE(poll_source().frames == std::vector{frame}) << "payload size " << size;
  }
}

TEST_F(KernelSourceTest, CopiesExactlyAcrossTheElementsOfAShard) {
  options.media_ring_size = size_t{2} * hook::kMediaShardCount << hook::kMaxElementShift;
  reopen_source();
  capture_media_port();
  for (size_t index = 0; index < 300; ++index) {
    const std::vector sent = {make_media_frame(index),
                              make_udp_frame(41000, 42000, make_rtp(1, index) + std::string(60000, 'x'))};
    for (const std::string& frame : sent) send_frame(frame);
    ASSERT_TRUE(poll_source().frames == sent) << index;
  }
}

TEST_F(KernelSourceTest, StopsAtTheRequestedTime) {
  send_frame(make_media_frame(1));
  const Timestamp until = get_separating_time();
  send_frame(make_media_frame(2));
  const PolledPackets polled = poll_without_release(until);
  EXPECT_EQ(polled.watermark, until);
  EXPECT_THAT(polled.frames, ElementsAre(make_media_frame(1)));
  EXPECT_EQ(poll_without_release(0).watermark, until);
  EXPECT_THAT(poll_source().frames, ElementsAre(make_media_frame(2)));
}

TEST_P(AttachmentTest, ConcurrentSendersAndUpgradesLoseNothing) {
  constexpr uint32_t kSenderCount = 4;
  constexpr uint16_t kFrameCount = 20000;
  options.interface_names = {"sender"};
  options.media_ring_size = options.unmatched_ring_size = size_t{32} << 20;
  reopen_source();
  capture_media_port();
  PolledPackets previous = poll_source();
  std::atomic<uint32_t> finished_count = 0;
  std::vector<std::jthread> senders;
  for (uint32_t ssrc = 0; ssrc < kSenderCount; ++ssrc) {
    senders.emplace_back([&, ssrc] {
      unpin_thread();
      for (uint16_t index = 0; index < kFrameCount; ++index) {
        enqueue_frame(make_udp_frame(41000, 42000 + index % 2, make_rtp(ssrc, index)));
        if (index % 50 == 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
      ++finished_count;
    });
  }
  std::vector<uint16_t> received_counts(kSenderCount);
  for (bool is_last_poll = false; !is_last_poll;) {
    is_last_poll = finished_count == kSenderCount;
    for (int poll_count = 0; poll_count < 200; ++poll_count) {
      const PolledPackets polled = poll_without_release();
      ASSERT_THAT(polled.losses, IsEmpty());
      Timestamp time = previous.watermark;
      for (size_t index = 0; index < polled.frames.size(); ++index) {
        const uint8_t* rtp = as_bytes(polled.frames[index]).data() + 42;
        ASSERT_EQ(load_be16(rtp + 2), received_counts[load_be32(rtp + 8)]++);
        ASSERT_LE(time, polled.observations[index].time);
        time = polled.observations[index].time;
      }
      ASSERT_LE(time, polled.watermark);
      previous = polled;
    }
    upgrade_program();
    ASSERT_TRUE(source->seek_position(previous.position));
  }
  EXPECT_THAT(received_counts, testing::Each(kFrameCount));
}

TEST_F(KernelSourceTest, RestartWithAnOldPositionReadsTheUnreleasedPackets) {
  const std::string old_position = poll_source().position;
  poll_source();
  EXPECT_FALSE(source->seek_position(old_position)) << "the ring offsets have not changed";
  send_frame(make_media_frame(1));
  const Timestamp released_watermark = poll_source().watermark;
  send_frame(make_media_frame(2));
  poll_without_release();
  source.reset();
  send_frame(make_media_frame(3));
  reopen_source();
  EXPECT_FALSE(source->seek_position(old_position));
  EXPECT_FALSE(source->seek_position("malformed"));
  EXPECT_EQ(source->get_start_time(), released_watermark);
  EXPECT_THAT(poll_source().frames, ElementsAre(make_media_frame(2), make_media_frame(3)));
}

TEST_F(KernelSourceTest, UnmatchedFloodDisplacesNothingAndIsCounted) {
  require_filter_entries();
  send_media_frames(kRingCapacity);
  const Timestamp before_drops = get_separating_time();
  send_media_frames(1);
  const Timestamp during_drops = get_separating_time();
  send_media_frames(9);
  capture_media_port();
  send_media_frames(1);
  send_frame(make_invite_frame());
  const PolledPackets polled = poll_source();
  EXPECT_EQ(polled.frames.size(), kRingCapacity + 2);
  EXPECT_EQ(polled.dropped_packet_count, 10u);
  EXPECT_THAT(polled.get_loss_scopes(), ElementsAre(Scope::kUnmatched));
  EXPECT_FALSE(polled.has_loss_covering(Scope::kUnmatched, before_drops));
  EXPECT_TRUE(polled.has_loss_covering(Scope::kUnmatched, during_drops));
  EXPECT_THAT(poll_source().losses, IsEmpty());
}

TEST_F(KernelSourceTest, UnmatchedRtpUsesAQuarterOfItsShard) {
  send_media_frames(2 * kRingCapacity);
  const PolledPackets polled = poll_source();
  // The last record starts inside the quarter and ends after it.
  EXPECT_EQ(polled.frames.size(), kRingCapacity + kRingCapacity / hook::kMediaShardCount / 4 + 1);
  EXPECT_EQ(polled.frames.size() + polled.dropped_packet_count, 2 * kRingCapacity);
  EXPECT_THAT(polled.get_loss_scopes(), ElementsAre(Scope::kUnmatched));
}

TEST_F(KernelSourceTest, MediaOverflowsIntoTheUnmatchedRing) {
  capture_media_port();
  send_media_frames(kRingCapacity * 3 / 2);
  const PolledPackets polled = poll_source();
  EXPECT_THAT(polled.losses, IsEmpty());
  EXPECT_GT(polled.ring_fill, 0.99);
  EXPECT_EQ(polled.frames.size(), kRingCapacity * 3 / 2);
}

TEST_F(KernelSourceTest, FullShardsAreUsedAgainAfterARelease) {
  capture_media_port();
  for (int round = 0; round < 2; ++round) {
    send_media_frames(kRingCapacity * 3 / 2);
    EXPECT_EQ(poll_source().frames.size(), kRingCapacity * 3 / 2);
  }
}

TEST_F(KernelSourceTest, LockedShardsAreSkippedAndUsedAgainOnceUnlocked) {
  const PinnedMaps pinned = open_pinned_maps();
  const auto toggle_locks = [&](size_t first_shard, size_t end_shard) {
    for (size_t index = first_shard; index < end_shard; ++index)
      pinned.state->media_shards[index].write_offset ^= hook::kShardLockBit;
  };
  capture_media_port();
  toggle_locks(0, hook::kMediaShardCount);
  send_frame(make_media_frame(1));
  EXPECT_EQ(poll_without_release(0).ring_fill, 0);
  toggle_locks(0, 1);
  send_frame(make_media_frame(2));
  EXPECT_GT(poll_without_release(0).ring_fill, 0);
  EXPECT_THAT(poll_without_release().frames, ElementsAre(make_media_frame(1), make_media_frame(2)));
  toggle_locks(1, hook::kMediaShardCount);
  send_media_frames(kRingCapacity);
  EXPECT_GT(poll_source().ring_fill, 0.99);
}

TEST_F(KernelSourceTest, ReplacesTheMapsOfAbiVersion2) {
  source.reset();
  std::filesystem::rename(options.bpf_directory / "media_ring", options.bpf_directory / "media_ring_15");
  reopen_source();
  EXPECT_FALSE(std::filesystem::exists(options.bpf_directory / "media_ring_15"));
  capture_media_port();
  send_frame(make_media_frame(1));
  EXPECT_THAT(poll_source().frames, ElementsAre(make_media_frame(1)));
}

TEST_F(KernelSourceTest, MergesTheShardsOfDifferentCpusInOrder) {
  capture_media_port();
  std::vector<std::string> expected_frames;
  for (int step = 0; step < 2 * CPU_SETSIZE; ++step) {
    cpu_set_t cpus{};
    CPU_SET(step % CPU_SETSIZE, &cpus);
    if (sched_setaffinity(0, sizeof(cpus), &cpus) != 0) continue;
    send_frame(expected_frames.emplace_back(make_media_frame(step)));
  }
  EXPECT_EQ(poll_source().frames, expected_frames);
}

TEST_F(KernelSourceTest, UnloggedDropsAreReportedAgainAfterARestart) {
  capture_media_port();
  const std::string logged_position = poll_source().position;
  send_media_frames(2 * kRingCapacity);
  const Timestamp during_drops = get_separating_time();
  EXPECT_TRUE(poll_without_release().has_loss_covering(Scope::kMedia, during_drops));
  source.reset();
  send_media_frames(1);
  reopen_source();
  ASSERT_TRUE(source->seek_position(logged_position));
  const PolledPackets polled = poll_source();
  EXPECT_TRUE(polled.has_loss_covering(Scope::kMedia, during_drops));
  EXPECT_EQ(polled.frames.size() + polled.dropped_packet_count, 2 * kRingCapacity + 1);
}

TEST_P(AttachmentTest, RecreatedInterfaceIsReportedAndAttachedAgain) {
  run_command("ip link delete receiver");
  const Timestamp while_missing = get_separating_time();
  EXPECT_TRUE(poll_source().has_loss_covering(Scope::kDetached, while_missing));
  create_veth_pair();
  sender = open_packet_socket("sender");
  const Timestamp while_detached = get_separating_time();
  EXPECT_TRUE(poll_source().has_loss_covering(Scope::kDetached, while_detached));
  poll_source();
  send_frame(make_invite_frame());
  const PolledPackets polled = poll_source();
  EXPECT_THAT(polled.losses, IsEmpty());
  EXPECT_THAT(polled.frames, ElementsAre(make_invite_frame()));
}

TEST_P(AttachmentTest, DetachmentIsReportedWithOrWithoutARestart) {
  for (const bool restarts : {false, true}) {
    ASSERT_TRUE(get_ingress_point().detach_program().ok());
    const Timestamp while_detached = get_separating_time();
    if (restarts) reopen_source();
    for (int poll_count = 0; !poll_source().has_loss_covering(Scope::kDetached, while_detached);
         ++poll_count) {
      ASSERT_LE(poll_count, 10);
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    send_frame(make_invite_frame());
    EXPECT_THAT(poll_source().frames, ElementsAre(make_invite_frame()));
  }
}

TEST_F(KernelSourceTest, SplitsALoopbackAggregateIntoDatagramsSeenOnce) {
  run_command("ip link set lo up && ip address add 198.18.0.1/32 dev lo");
  options.interface_names = {"lo"};
  reopen_source();
  send_frame(make_invite_frame());  // The hook must have left the interface that is no longer configured.
  const FileDescriptor udp(socket(AF_INET, SOCK_DGRAM, 0));
  const sockaddr_in address{AF_INET, htons(42000), {inet_addr("198.18.0.1")}};
  ASSERT_EQ(bind(udp.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  ASSERT_EQ(connect(udp.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  const std::vector<std::string> payloads = {make_rtp(1, 1), make_rtp(1, 2), make_rtp(1, 3).substr(0, 33)};
  const int segment_size = 172;
  ASSERT_EQ(setsockopt(udp.get(), SOL_UDP, UDP_SEGMENT, &segment_size, sizeof(segment_size)), 0);
  const std::string aggregate = payloads[0] + payloads[1] + payloads[2];
  ASSERT_EQ(send(udp.get(), aggregate.data(), aggregate.size(), 0), std::ssize(aggregate));
  wait_for_reception();

  const PolledPackets polled = poll_source();
  ASSERT_EQ(polled.frames.size(), payloads.size());
  for (size_t index = 0; index < payloads.size(); ++index) {
    const std::string& frame = polled.frames[index];
    const std::string udp_length = encode_be16(8 + payloads[index].size());
    EXPECT_EQ(frame.substr(42), payloads[index]);
    EXPECT_EQ(frame.substr(16, 2), encode_be16(28 + payloads[index].size()));
    EXPECT_EQ(frame.substr(38, 2), udp_length);
    EXPECT_EQ(internet_checksum::sum_words(as_bytes(frame.substr(14, 20))), 0xffff);
    EXPECT_EQ(
        internet_checksum::sum_words(as_bytes(encode_be16(IPPROTO_UDP) + udp_length + frame.substr(26))),
        0xffff);
  }
}

TEST_F(KernelSourceTest, CapturesARawIpInterface) {
  const FileDescriptor tun(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
  if (!tun.is_valid()) GTEST_SKIP() << "/dev/net/tun is not available";
  ifreq request{};
  std::strcpy(request.ifr_name, "tunnel");
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  ASSERT_EQ(ioctl(tun.get(), TUNSETIFF, &request), 0);
  run_command("ip link set tunnel up");
  options.interface_names = {"tunnel"};
  reopen_source();
  const std::string packet = make_invite_frame().substr(ETH_HLEN);
  ASSERT_EQ(write(tun.get(), packet.data(), packet.size()), std::ssize(packet));
  const PolledPackets polled = poll_source();
  ASSERT_THAT(polled.frames, ElementsAre(packet));
  EXPECT_EQ(source->get_interfaces()[polled.observations[0].interface_index],
            (CaptureInterface{"tunnel", kLinkTypeRawIp}));
}

TEST_P(AttachmentTest, RemovalDetachesTheHookAndInvalidatesPositions) {
  const std::string position = poll_source().position;
  EXPECT_THAT(get_message(remove_kernel_hooks({}, options.bpf_directory)), HasSubstr("another process"));
  source.reset();
  EXPECT_NE(get_ingress_point().get_program_id().value(), 0u);
  ASSERT_TRUE(remove_kernel_hooks({"missing"}, options.bpf_directory / "").ok());
  EXPECT_EQ(get_ingress_point().get_program_id().value(), 0u);
  EXPECT_FALSE(std::filesystem::exists(options.bpf_directory));
  EXPECT_TRUE(remove_kernel_hooks({"receiver"}, options.bpf_directory).ok());
  reopen_source();
  EXPECT_FALSE(source->seek_position(position));
}

TEST_P(AttachmentTest, NeedsOnlyTheDocumentedCapabilities) {
  options.bpf_directory += "_restricted";
  std::jthread([&] {
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
    const uint32_t high_mask = CAP_TO_MASK(CAP_BPF) | CAP_TO_MASK(CAP_PERFMON);
    const __user_cap_data_struct sets[] = {{CAP_TO_MASK(CAP_NET_ADMIN), CAP_TO_MASK(CAP_NET_ADMIN)},
                                           {high_mask, high_mask}};
    ASSERT_EQ(syscall(SYS_capset, &header, sets), 0);
    ASSERT_NO_FATAL_FAILURE(reopen_source());
    ASSERT_NO_FATAL_FAILURE(upgrade_program());
    send_frame(make_invite_frame());
    EXPECT_THAT(poll_source().frames, ElementsAre(make_invite_frame()));
    source.reset();
    EXPECT_TRUE(remove_kernel_hooks({}, options.bpf_directory).ok());
  }).join();
}

TEST_P(AttachmentTest, CapturesInAnotherNetworkNamespace) {
  const FileDescriptor interface_namespace(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  options.network_namespace = "/proc/self/fd/" + std::to_string(interface_namespace.get());
  options.bpf_directory += "_outside";
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  ASSERT_NO_FATAL_FAILURE(reopen_source());
  poll_source();
  std::this_thread::sleep_for(std::chrono::seconds(1));  // The next poll verifies the attachment.
  send_frame(make_invite_frame());
  const PolledPackets polled = poll_source();
  EXPECT_THAT(polled.losses, IsEmpty());
  EXPECT_THAT(polled.frames, ElementsAre(make_invite_frame()));
  EXPECT_EQ(if_nametoindex("receiver"), 0u);
}

TEST_F(KernelSourceTest, ErrorsNameTheirCause) {
  run_command("tc qdisc add dev sender ingress");
  options.interface_names = {"sender"};
  options.allows_tcx = false;
  EXPECT_THAT(get_open_error(), HasSubstr("replace that qdisc with clsact"));

  options.bpf_directory = "/sys/fs/bpf/unprivileged";
  ASSERT_EQ(seteuid(65534), 0);
  EXPECT_THAT(get_open_error(), HasSubstr("CAP_BPF"));
  ASSERT_EQ(seteuid(0), 0);

  options.bpf_directory = "/proc/node";
  EXPECT_THAT(get_open_error(), HasSubstr("'/proc/node' is not on a bpffs"));
  options.interface_names = {"eth9"};
  EXPECT_EQ(get_open_error(), "interface 'eth9' does not exist; `ip link` lists the interfaces");
  options.media_ring_size = 100000;
  EXPECT_THAT(get_open_error(), HasSubstr("media_ring_size is 100000"));
}

constexpr const char* kAddAcceptingFilter =
    "tc filter add dev receiver ingress priority 1 handle 1 protocol all bpf da bytecode '1,6 0 0 0'";

// Returns a program that ends classification with TC_ACT_OK.
FileDescriptor load_accepting_program() {
  const bpf_insn instructions[] = {{.code = BPF_ALU64 | BPF_MOV | BPF_K}, {.code = BPF_JMP | BPF_EXIT}};
  return FileDescriptor(bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "accept", "", instructions, 2, nullptr));
}

TEST_P(AttachmentTest, RegainsFirstPositionAndReportsTheHiddenTime) {
  for (const bool restarts : {false, true}) {
    const FileDescriptor program = load_accepting_program();
    const std::string other_directory = restarts ? "/sys/fs/bpf/second" : "/sys/fs/bpf/first";
    std::filesystem::create_directory(other_directory);
    if (restarts) source.reset();
    ASSERT_TRUE(HookPoint(other_directory, "receiver", false).attach_program(program.get(), GetParam()).ok());
    const Timestamp while_hidden = get_separating_time();
    send_frame(make_media_frame(1));
    if (restarts) reopen_source();
    std::this_thread::sleep_for(std::chrono::seconds(1));
    PolledPackets polled = poll_source();
    // While other work holds the RTNL lock, only a later poll has the result of the verification.
    for (int poll_count = 0;
         has_verification_timed_out && polled.losses.empty() && polled.frames.empty() && poll_count < 600;
         ++poll_count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      polled = poll_source();
    }
    EXPECT_THAT(polled.frames, IsEmpty());
    EXPECT_TRUE(polled.has_loss_covering(Scope::kDetached, while_hidden));
    send_frame(make_invite_frame());
    EXPECT_THAT(poll_source().frames, ElementsAre(make_invite_frame()));
    EXPECT_THAT(poll_source().losses, IsEmpty());
  }
}

class TcFilterTest : public KernelSourceTest {
 protected:
  TcFilterTest() { options.allows_tcx = false; }
};

TEST_F(TcFilterTest, LaterFilterOfEqualPriorityIsALossEvenIfItIsRemovedAtOnce) {
  for (const bool is_removed : {true, false}) {
    run_command(kAddAcceptingFilter);
    const Timestamp while_hidden = get_separating_time();
    if (is_removed) run_command("tc filter delete dev receiver ingress priority 1 handle 1 protocol all bpf");
    EXPECT_TRUE(poll_source().has_loss_covering(Scope::kDetached, while_hidden));
    send_frame(make_invite_frame());
    EXPECT_THAT(poll_source().frames, ElementsAre(make_invite_frame()));
  }
}

TEST_F(TcFilterTest, FilterOfLowerPriorityIsNoLoss) {
  run_command("tc filter add dev receiver ingress priority 2 protocol all bpf da bytecode '1,6 0 0 0'");
  EXPECT_THAT(poll_source().losses, IsEmpty());
}

TEST_P(AttachmentTest, HookOfAnotherNodeIsNoLoss) {
  KernelSourceOptions other_options = options;
  other_options.bpf_directory += "_other";
  const auto other_source = open_kernel_source(other_options);
  ASSERT_TRUE(other_source.ok());
  std::this_thread::sleep_for(std::chrono::seconds(1));
  EXPECT_THAT(poll_source().losses, IsEmpty());
}

// A decrypted packet reaches the hook with the Ethernet header of its ESP packet.
TEST_F(KernelSourceTest, CapturesBothDirectionsOfAnXfrmInterface) {
  if (std::system("ip link add xfrm0 up type xfrm dev lo if_id 7") != 0)
    GTEST_SKIP() << "the kernel has no xfrm interfaces";
  const std::string tunnel = "src 198.18.1.1 dst 198.18.1.2 proto esp ";
  run_command(
      "ip link set lo up && ip address add 198.18.1.1/24 dev lo && "
      "ip address add 198.18.0.1/24 dev xfrm0 && ip xfrm state add " +
      tunnel +
      "spi 256 mode tunnel enc cipher_null '' auth sha256 0x0123456789abcdef if_id 7 && "
      "for direction in in out; do ip xfrm policy add src 198.18.0.1 dst 198.18.0.2 dir $direction "
      "if_id 7 tmpl " +
      tunnel + "mode tunnel; done");
  options.interface_names = {"xfrm0"};
  reopen_source();
  const FileDescriptor udp(socket(AF_INET, SOCK_DGRAM, 0));
  const sockaddr_in address{AF_INET, htons(42000), {inet_addr("198.18.0.2")}};
  capture_media_port();
  for (const std::string& payload : {make_invite(), make_rtp(1)}) {
    ASSERT_EQ(sendto(udp.get(), payload.data(), payload.size(), 0,
                     reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
              std::ssize(payload));
    // The packet is queued once as ESP and once after decryption.
    wait_for_reception();
    wait_for_reception();
    const PolledPackets polled = poll_source();
    ASSERT_EQ(polled.frames.size(), 2u);
    for (const std::string& frame : polled.frames) EXPECT_EQ(frame.substr(28), payload);
  }
}

}  // namespace
}  // namespace callcap
