// Measures the CPU time that each capture method adds to a frame that crosses a veth pair. Every method has
// its own pair, and the methods take turns, so that they all see the same machine noise. Needs root. The
// optional argument is the number of sending threads.

#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <thread>

#include "../../benchmark_size.h"
#include "capture/kernel_source.h"
#include "capture/ring_reader.h"
#include "capture/tc_filter.h"
#include "unit/capture/frames.h"
#include "unit/capture/test_network.h"

namespace callcap {
namespace {

constexpr uint32_t kSsrc = 1;
constexpr uint16_t kSourcePort = 4000;
constexpr uint32_t kFirstPort = 30000;
constexpr uint32_t kStreamCount = 8000;
const size_t kRoundCount = reduce_size(301);
constexpr size_t kRingSize = size_t{256} << 20;

alignas(8) constexpr uint8_t kVariantsObject[] = {
#include "variants.bpf.inc"
};

// Empties a method's ring and returns the number of frames.
using Drain = std::function<size_t()>;

Drain attach_product(const std::string& interface_name, FilterUpdate::Action action, bool allows_tcx = true) {
  const std::shared_ptr<PacketSource> source =
      open_kernel_source({.interface_names = {interface_name},
                          .bpf_directory = kTestBpfDirectory + interface_name,
                          .unmatched_ring_size = kRingSize,
                          .allows_tcx = allows_tcx})
          .value();
  std::vector<FilterUpdate> updates;
  for (uint32_t port = kFirstPort; port < kFirstPort + kStreamCount; ++port) {
    updates.push_back({action, frames::make_endpoint(frames::kDestinationIpv4, port),
                       frames::make_endpoint(frames::kSourceIpv4, kSourcePort), kSsrc});
  }
  source->update_filters(updates);
  if (action != FilterUpdate::Action::kShed) updates.clear();
  return [source, renewals = updates] {
    source->update_filters(renewals);
    size_t count = 0;
    source->release_position(
        source->poll_packets(kMaxTimestamp, [&](auto batch) { count += batch.size(); }).position);
    return count;
  };
}

Drain attach_variant(const std::string& interface_name, const char* program_name,
                     size_t ring_size = kRingSize, bool uses_tcx = false) {
  constexpr uint32_t kTcxIngress = 46;  // Linux 6.6; newer than Debian 12's headers.
  bpf_object* object = bpf_object__open_mem(kVariantsObject, sizeof(kVariantsObject), nullptr);
  bpf_map* ring_map = bpf_object__find_map_by_name(object, "ring");
  bpf_map__set_max_entries(ring_map, ring_size);
  CALLCAP_CHECK(bpf_object__load(object) == 0);
  for (uint32_t port = kFirstPort; port < kFirstPort + kStreamCount; ++port) {
    const uint64_t endpoint = inet_addr(frames::kDestinationIpv4.data()) | uint64_t{htons(port)} << 32;
    bpf_map_update_elem(bpf_object__find_map_fd_by_name(object, "endpoint_hash"), &endpoint, &endpoint,
                        BPF_ANY);
    bpf_map_update_elem(bpf_object__find_map_fd_by_name(object, "port_array"), &port, &endpoint, BPF_ANY);
  }
  const auto ifindex = static_cast<int>(if_nametoindex(interface_name.c_str()));
  const int program = bpf_program__fd(bpf_object__find_program_by_name(object, program_name));
  if (!uses_tcx) {
    CALLCAP_CHECK(attach_tc_filter({ifindex}, program).ok());
  } else if (bpf_prog_attach(program, ifindex, std::bit_cast<bpf_attach_type>(kTcxIngress), 0) != 0) {
    fmt::print("this kernel has no tcx\n");
  }
  return [ring = std::make_shared<RingReader>(
              RingReader::open_ring_buffer(bpf_map__fd(ring_map), ring_size).value())] {
    size_t count = 0;
    for (ring->refresh_end_offset(); ring->get_record() != nullptr; ring->skip_record()) ++count;
    ring->release_offset(ring->get_read_offset());
    return count;
  };
}

Drain attach_packet_ring(const std::string& interface_name) {
  constexpr unsigned kBlockSize = 1 << 18;
  constexpr unsigned kNominalFrameSize = 2048;
  const FileDescriptor socket = open_packet_socket(interface_name.c_str(), htons(ETH_P_ALL));
  const int version = TPACKET_V3;
  const tpacket_req3 request{kBlockSize, kRingSize / kBlockSize, kNominalFrameSize,
                             kRingSize / kNominalFrameSize, 1000};
  CALLCAP_CHECK(setsockopt(socket.get(), SOL_PACKET, PACKET_VERSION, &version, sizeof(version)) == 0);
  CALLCAP_CHECK(setsockopt(socket.get(), SOL_PACKET, PACKET_RX_RING, &request, sizeof(request)) == 0);
  // The mapping keeps the socket open.
  auto* ring =
      static_cast<uint8_t*>(mmap(nullptr, kRingSize, PROT_READ | PROT_WRITE, MAP_SHARED, socket.get(), 0));
  CALLCAP_CHECK(ring != MAP_FAILED);
  return [ring, offset = size_t{0}]() mutable {
    for (size_t count = 0;; offset = (offset + kBlockSize) % kRingSize) {
      tpacket_hdr_v1& block = reinterpret_cast<tpacket_block_desc*>(ring + offset)->hdr.bh1;
      if (!(block.block_status & TP_STATUS_USER)) return count;
      count += block.num_pkts;
      block.block_status = TP_STATUS_KERNEL;
    }
  };
}

struct Method {
  std::string name;
  FileDescriptor sender;
  Drain drain;
  size_t captured_count = 0;
  std::vector<double> added_ns;
  std::vector<double> drain_ns;
};

std::vector<Method> create_methods() {
  std::vector<Method> methods;
  const auto add_method = [&](const std::string& name,
                              const std::function<Drain(const std::string&)>& attach) {
    const size_t index = methods.size();
    run_command(fmt::format(
        "ip link add tx{0} type veth peer name rx{0} && ip link set tx{0} up && ip link set rx{0} up",
        index));
    methods.push_back(
        {name, open_packet_socket(fmt::format("tx{}", index).c_str()), attach(fmt::format("rx{}", index))});
  };
  add_method("no capture", [](auto&) { return [] { return 0; }; });
  for (const char* program :
       {"do_nothing", "read_clock", "copy_unfiltered", "filter_by_hash", "filter_by_array"}) {
    add_method(program, [&](auto& name) { return attach_variant(name, program); });
  }
  add_method("copy_unfiltered, 2 MiB",
             [](auto& name) { return attach_variant(name, "copy_unfiltered", 2 << 20); });
  for (const char* program :
       {"do_nothing", "read_clock", "copy_unfiltered", "copy_unrolled", "copy_to_array"}) {
    add_method(fmt::format("{}, tcx", program),
               [&](auto& name) { return attach_variant(name, program, kRingSize, true); });
  }
  add_method("AF_PACKET", attach_packet_ring);
  add_method("callcap, captured",
             [](auto& name) { return attach_product(name, FilterUpdate::Action::kCapture); });
  add_method("callcap, tc filter",
             [](auto& name) { return attach_product(name, FilterUpdate::Action::kCapture, false); });
  add_method("callcap, shed", [](auto& name) { return attach_product(name, FilterUpdate::Action::kShed); });
  add_method("callcap, unmatched",
             [](auto& name) { return attach_product(name, FilterUpdate::Action::kRemoveCapture); });
  return methods;
}

double measure_ns_per_frame(const std::function<void()>& function) {
  const clock_t start = clock();
  function();
  return static_cast<double>(clock() - start) * 1e9 / CLOCKS_PER_SEC / kStreamCount;
}

double get_median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

void send_messages(const FileDescriptor& sender, std::span<mmsghdr> messages) {
  while (!messages.empty()) {
    const int count = sendmmsg(sender.get(), messages.data(), messages.size(), 0);
    CALLCAP_CHECK(count > 0);
    messages = messages.subspan(count);
  }
}

void send_in_parallel(const FileDescriptor& sender, std::span<mmsghdr> messages, size_t thread_count) {
  const size_t share = messages.size() / thread_count;
  std::vector<std::jthread> threads;
  for (; threads.size() + 1 < thread_count; messages = messages.subspan(share)) {
    threads.emplace_back(send_messages, std::cref(sender), messages.first(share));
  }
  send_messages(sender, messages);
}

void run_benchmark(size_t thread_count) {
  std::vector<std::string> stream_frames(kStreamCount);
  std::vector<iovec> vectors(kStreamCount);
  std::vector<mmsghdr> messages(kStreamCount);
  std::mt19937 random(1);
  for (uint32_t index = 0; index < kStreamCount; ++index) {
    stream_frames[index] =
        frames::make_udp_frame(kSourcePort, kFirstPort + random() % kStreamCount, frames::make_rtp(kSsrc));
    vectors[index] = {stream_frames[index].data(), stream_frames[index].size()};
    messages[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
  }
  std::vector<Method> methods = create_methods();
  std::vector<double> baseline_ns;
  for (size_t round = 0; round < kRoundCount; ++round) {
    for (Method& method : methods) {
      const double send_ns =
          measure_ns_per_frame([&] { send_in_parallel(method.sender, messages, thread_count); });
      if (&method == &methods.front()) baseline_ns.push_back(send_ns);
      method.added_ns.push_back(send_ns - baseline_ns.back());
      method.drain_ns.push_back(measure_ns_per_frame([&] { method.captured_count += method.drain(); }));
    }
  }
  fmt::print("{} frames per method, {:.0f} ns each without capture\n", kRoundCount * kStreamCount,
             get_median(baseline_ns));
  for (const Method& method : methods) {
    fmt::print("{:24} adds {:4.0f} ns, drains in {:3.0f} ns, captured {}\n", method.name,
               get_median(method.added_ns), get_median(method.drain_ns), method.captured_count);
  }
}

}  // namespace
}  // namespace callcap

int main(int argument_count, char** arguments) {
  if (!callcap::enter_test_namespaces()) {
    fmt::print(stderr, "creating a network namespace needs root\n");
    return 1;
  }
  callcap::run_benchmark(argument_count > 1 ? std::max(1, std::atoi(arguments[1])) : 1);
}
