#pragma once

#include <gmock/gmock.h>
#include <poll.h>

#include <set>
#include <thread>

#include "capture/capture_method.h"
#include "capture/hook_attachments.h"
#include "unit/capture/frames.h"
#include "unit/capture/test_network.h"

namespace callcap {

struct PolledPackets : PollResult {
  std::vector<std::string> frames;
  std::vector<Observation> observations;  // Without their frames.

  std::set<CaptureLoss::Scope> get_loss_scopes() const {
    std::set<CaptureLoss::Scope> scopes;
    for (const CaptureLoss& loss : losses) scopes.insert(loss.scope);
    return scopes;
  }
  bool has_loss_covering(CaptureLoss::Scope scope, Timestamp time) const {
    return std::ranges::any_of(
        losses, [&](const CaptureLoss& loss) { return loss.scope == scope && loss.range.contains(time); });
  }
};

// Runs the real hook on the `receiver` end of a veth pair.
class KernelSourceFixture : public testing::Test {
 protected:
  static constexpr size_t kRingSize = size_t{1} << 18;

  void SetUp() override {
    if (!enter_test_namespaces()) GTEST_SKIP() << "creating a network namespace needs root";
    ASSERT_EQ(sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus), 0);
    cpu_set_t current_cpu{};
    CPU_SET(sched_getcpu(), &current_cpu);
    ASSERT_EQ(sched_setaffinity(0, sizeof(current_cpu), &current_cpu), 0);
    marker_receiver = FileDescriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, htons(ETH_P_LLDP)));
    create_veth_pair();
    sender = open_packet_socket("sender");
    ASSERT_NO_FATAL_FAILURE(reopen_source());
    poll_source();
  }

  void TearDown() override { unpin_thread(); }
  void unpin_thread() const { sched_setaffinity(0, sizeof(allowed_cpus), &allowed_cpus); }

  void reopen_source() {
    source.reset();
    has_verification_timed_out = false;
    StatusOr<std::unique_ptr<PacketSource>> opened =
        open_packet_source(options, choose_capture_method(options.method));
    ASSERT_TRUE(opened.ok()) << opened.status();
    source = *std::move(opened);
  }

  // Returns a time that is later than all earlier events and earlier than all later ones.
  Timestamp get_separating_time() const {
    std::this_thread::sleep_for(std::chrono::microseconds(2));
    const auto time = static_cast<Timestamp>(get_monotonic_time_ns() / 1000);
    std::this_thread::sleep_for(std::chrono::microseconds(2));
    return time + options.clock_offset;
  }

  void enqueue_frame(const std::string& frame) const {
    ASSERT_EQ(send(sender.get(), frame.data(), frame.size(), 0), std::ssize(frame));
  }

  // The kernel may defer reception. The thread is pinned to one CPU, whose receive queue keeps the order, so
  // all earlier frames have passed the hook once a marker frame arrives.
  void wait_for_reception() const {
    enqueue_frame(frames::make_ethernet(ETH_P_LLDP, "marker"));
    pollfd request{marker_receiver.get(), POLLIN};
    ASSERT_EQ(poll(&request, 1, /*timeout=*/60'000), 1);
    ASSERT_GE(recv(marker_receiver.get(), nullptr, 0, 0), 0);
  }

  void send_frame(const std::string& frame) const {
    enqueue_frame(frame);
    wait_for_reception();
  }

  PolledPackets poll_without_release(Timestamp until = kMaxTimestamp) {
    get_separating_time();
    const auto start = std::chrono::steady_clock::now();
    PolledPackets polled;
    static_cast<PollResult&>(polled) = source->poll_packets(until, [&](std::span<Observation> observations) {
      for (Observation& observation : observations) {
        polled.frames.emplace_back(as_text(std::exchange(observation.frame, {})));
        polled.observations.push_back(observation);
      }
    });
    has_verification_timed_out |=
        std::chrono::steady_clock::now() - start >= HookAttachments::kPeriodicCheckTimeout;
    return polled;
  }

  PolledPackets poll_source() {
    PolledPackets polled = poll_without_release();
    source->release_position(polled.position);
    return polled;
  }

  // Repeats polls until the watermark reaches the present, and returns their combined result.
  PolledPackets poll_until_complete() {
    PolledPackets total;
    for (const Timestamp end = get_separating_time(); total.watermark < end;) {
      const PolledPackets polled = poll_source();
      total.watermark = polled.watermark;
      total.position = polled.position;
      total.dropped_packet_count += polled.dropped_packet_count;
      std::ranges::copy(polled.losses, std::back_inserter(total.losses));
      std::ranges::copy(polled.frames, std::back_inserter(total.frames));
      std::ranges::copy(polled.observations, std::back_inserter(total.observations));
    }
    return total;
  }

  void use_packet_sockets() {
    options.method = CaptureMethod::kPacketSocket;
    options.signaling_ring_size = options.media_ring_size = options.unmatched_ring_size = size_t{1} << 22;
  }

  PinnedMaps open_pinned_maps() const { return **callcap::open_pinned_maps(options.bpf_directory); }
  // Until the next filter update, the hook classifies RTP as it does when a quarter of the shard is used.
  void require_filter_entries() const {
    const PinnedMaps pinned = open_pinned_maps();
    for (hook::MediaShard& shard : pinned.state->media_shards) shard.accepts_unfiltered_rtp = 0;
  }
  void update_filter(const FilterUpdate& update) { source->update_filters({&update, 1}); }

  KernelSourceOptions options{.interface_names = {"receiver"},
                              .method = CaptureMethod::kHook,
                              .bpf_directory = kTestBpfDirectory,
                              .signaling_ring_size = kRingSize,
                              .media_ring_size = kRingSize,
                              .unmatched_ring_size = kRingSize,
                              .excluded_tcp_ports = {7400}};
  std::unique_ptr<PacketSource> source;
  bool has_verification_timed_out = false;  // A poll of `source` took long enough to leave one pending.
  FileDescriptor sender;
  FileDescriptor marker_receiver;
  cpu_set_t allowed_cpus{};
};

}  // namespace callcap
