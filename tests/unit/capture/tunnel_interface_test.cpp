// scripts/test-on-kernel runs these tests on a kernel that has the tunnel drivers.

#include <arpa/inet.h>

#include "unit/capture/kernel_source_fixture.h"

namespace callcap {
namespace {

using namespace frames;

struct Tunnel {
  const char* name;
  const char* link_type;  // The arguments of `ip link add`.
  int family;             // Of the outer packets.
  int protocol;
  std::string header;  // Between the outer and the inner IP header.
};

std::ostream& operator<<(std::ostream& stream, const Tunnel& tunnel) { return stream << tunnel.name; }

const std::string kGreHeader("\0\0\x08\0", 4);
const std::string kKeyedGreHeader("\x20\0\x08\0\0\0\0\7", 8);
const Tunnel kTunnels[] = {
    {"Ipip", "ipip local 198.18.1.1 remote 198.18.1.2", AF_INET, IPPROTO_IPIP},
    {"Sit", "sit mode any local 198.18.1.1 remote 198.18.1.2", AF_INET, IPPROTO_IPIP},
    {"Gre", "gre local 198.18.1.1 remote 198.18.1.2", AF_INET, IPPROTO_GRE, kGreHeader},
    {"MultipointGre", "gre local 198.18.1.1 key 7", AF_INET, IPPROTO_GRE, kKeyedGreHeader},
    {"Ip6tnl", "ip6tnl mode any local 2001:db8:1::1 remote 2001:db8:1::2", AF_INET6, IPPROTO_IPIP},
    {"Ip6gre", "ip6gre local 2001:db8:1::1 remote 2001:db8:1::2 key 7", AF_INET6, IPPROTO_GRE,
     kKeyedGreHeader}};

class TunnelInterfaceTest : public KernelSourceFixture, public testing::WithParamInterface<CaptureMethod> {
 protected:
  static bool create_tunnel(const std::string& link_type) {
    run_command(
        "ip link set lo up && ip address replace 198.18.1.1/24 dev lo && "
        "ip address replace 2001:db8:1::1 dev lo nodad");
    if (std::system(("ip link add tunnel type " + link_type).c_str()) != 0) return false;
    run_command(
        "ip link set tunnel addrgenmode none; ip link set tunnel up && ip address add 198.18.0.1/24 dev "
        "tunnel");
    return true;
  }

  void capture_tunnel() {
    options.method = GetParam();
    options.interface_names = {"tunnel"};
    ASSERT_NO_FATAL_FAILURE(reopen_source());
    update_filter({FilterUpdate::Action::kCapture, make_endpoint(kDestinationIpv4, 42000)});
  }

  static void send_datagram(const std::string& payload) {
    const FileDescriptor udp(socket(AF_INET, SOCK_DGRAM, 0));
    const sockaddr_in address{AF_INET, htons(42000), {inet_addr("198.18.0.2")}};
    ASSERT_EQ(sendto(udp.get(), payload.data(), payload.size(), 0,
                     reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
              std::ssize(payload));
  }

  // Sends `packet` from the tunnel's remote end.
  static void send_encapsulated(const Tunnel& tunnel, const std::string& packet) {
    const FileDescriptor raw(socket(tunnel.family, SOCK_RAW, tunnel.protocol));
    // An IPv6 tunnel refuses packets from a local address.
    const int is_enabled = 1;
    setsockopt(raw.get(), IPPROTO_IPV6, IPV6_FREEBIND, &is_enabled, sizeof(is_enabled));
    const auto apply_address = [&](auto function, const std::string& host) {
      const sockaddr_in ipv4{AF_INET, 0, {inet_addr(("198.18.1." + host).c_str())}};
      sockaddr_in6 ipv6{AF_INET6};
      inet_pton(AF_INET6, ("2001:db8:1::" + host).c_str(), &ipv6.sin6_addr);
      const void* address = tunnel.family == AF_INET ? static_cast<const void*>(&ipv4) : &ipv6;
      ASSERT_EQ(function(raw.get(), static_cast<const sockaddr*>(address), sizeof(ipv6)), 0);
    };
    apply_address(bind, "2");
    apply_address(connect, "1");
    const std::string payload = tunnel.header + packet;
    ASSERT_EQ(send(raw.get(), payload.data(), payload.size(), 0), std::ssize(payload));
  }

  // Returns the UDP payloads of the captured IPv4 packets, with '>' before a sent one and '<' before the
  // others.
  std::multiset<std::string> poll_payloads() {
    // A packet is queued once with its outer header and once without.
    wait_for_reception();
    wait_for_reception();
    const PolledPackets polled = poll_until_complete();
    std::multiset<std::string> payloads;
    for (size_t index = 0; const std::string& frame : polled.frames) {
      const bool is_sent = polled.observations[index++].direction == Direction::kEgress;
      if (frame[0] >> 4 != 6) payloads.insert((is_sent ? '>' : '<') + frame.substr(28));
    }
    return payloads;
  }
};

TEST_P(TunnelInterfaceTest, CapturesBothDirectionsWithoutOuterHeaders) {
  for (const Tunnel& tunnel : kTunnels) {
    SCOPED_TRACE(tunnel);
    if (!create_tunnel(tunnel.link_type)) GTEST_SKIP() << "the kernel has no driver for " << tunnel;
    if (tunnel.name == std::string_view("MultipointGre"))
      run_command("ip neighbor add 198.18.0.2 lladdr 198.18.1.2 dev tunnel");
    ASSERT_NO_FATAL_FAILURE(capture_tunnel());
    for (const std::string& payload : {make_invite(), make_rtp(1), make_rtp(1) + std::string(900, 'v')}) {
      send_datagram(payload);
      send_encapsulated(tunnel, make_udp_frame(41000, 42000, payload).substr(ETH_HLEN));
      EXPECT_THAT(poll_payloads(), testing::ElementsAre('<' + payload, '>' + payload));
    }
    source.reset();
    run_command("ip link delete tunnel");
    ASSERT_TRUE(remove_kernel_hooks({}, options.bpf_directory).ok());
  }
}

TEST_P(TunnelInterfaceTest, CapturesThePlaintextOfAVti) {
  if (!create_tunnel("vti local 198.18.1.1 remote 198.18.1.1 key 7")) GTEST_SKIP() << "the kernel has no VTI";
  const std::string association = "src 198.18.1.1 dst 198.18.1.1 proto esp ";
  run_command(
      "ip xfrm state add " + association +
      "spi 256 mode tunnel enc cipher_null '' auth sha256 0x0123456789abcdef && for direction in in out; "
      "do ip xfrm policy add dir $direction src 198.18.0.1 dst 198.18.0.2 mark 7 tmpl " +
      association + "mode tunnel; done");
  ASSERT_NO_FATAL_FAILURE(capture_tunnel());
  for (const std::string& payload : {make_invite(), make_rtp(1)}) {
    send_datagram(payload);
    EXPECT_THAT(poll_payloads(), testing::ElementsAre('<' + payload, '>' + payload));
  }
}

INSTANTIATE_TEST_SUITE_P(, TunnelInterfaceTest,
                         testing::Values(CaptureMethod::kHook, CaptureMethod::kPacketSocket));

}  // namespace
}  // namespace callcap
