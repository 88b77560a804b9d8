#include <netdb.h>

#include "unit/capture/kernel_source_fixture.h"

namespace callcap {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr uint16_t kHepPort = 9060;
constexpr uint16_t kOtherPort = 9061;

// The parameter is the address of the HEP listener.
class HepEndpointTest : public KernelSourceFixture, public testing::WithParamInterface<const char*> {
 protected:
  void start_and_stop_source() {
    run_command("ip link set lo mtu 1500 up");
    options.interface_names = {"lo"};
    options.hep_endpoint = frames::make_endpoint(GetParam(), kHepPort);
    reopen_source();
    stop_source();
  }

  void stop_source() {
    position = poll_until_complete().position;
    source.reset();
    downtime = get_separating_time();
  }

  PolledPackets resume_source() {
    reopen_source();
    EXPECT_TRUE(source->seek_position(position));
    return poll_until_complete();
  }
  bool is_restart_a_loss() {
    return resume_source().has_loss_covering(CaptureLoss::Scope::kSignaling, downtime);
  }

  // `set_address` is bind or connect. The result is invalid if it fails.
  static FileDescriptor open_socket(int type, uint16_t port, decltype(&connect) set_address) {
    const addrinfo hints{.ai_flags = AI_NUMERICHOST};
    addrinfo* address = nullptr;
    CALLCAP_CHECK(getaddrinfo(GetParam(), std::to_string(port).c_str(), &hints, &address) == 0);
    FileDescriptor result(socket(address->ai_family, type | SOCK_CLOEXEC, 0));
    if (set_address(result.get(), address->ai_addr, address->ai_addrlen) != 0) result = {};
    freeaddrinfo(address);
    return result;
  }

  // The thread is pinned to one CPU, so the errors of all earlier datagrams arrive first.
  static void wait_for_error_from_other_port() {
    const FileDescriptor other_sender = open_socket(SOCK_DGRAM, kOtherPort, connect);
    ASSERT_EQ(send(other_sender.get(), "x", 1, 0), 1);
    pollfd request{other_sender.get()};
    ASSERT_EQ(poll(&request, 1, /*timeout=*/60'000), 1);
  }

  std::string position;
  Timestamp downtime = 0;
};
INSTANTIATE_TEST_SUITE_P(, HepEndpointTest, testing::Values("127.0.0.1", "::1"));

TEST_P(HepEndpointTest, ConnectedUdpSenderLosesNothingInARestart) {
  start_and_stop_source();
  const FileDescriptor hep_sender = open_socket(SOCK_DGRAM, kHepPort, connect);
  // The second datagram has three fragments.
  for (const ssize_t size : {100, 4000, 100}) {
    const std::string message = "HEP3" + std::string(size, 'x');
    EXPECT_EQ(send(hep_sender.get(), message.data(), size, 0), size);
    wait_for_error_from_other_port();
  }
  const PolledPackets polled = resume_source();
  EXPECT_THAT(polled.losses, IsEmpty());
  EXPECT_THAT(polled.frames, SizeIs(5 + 3 * 2));
}

TEST_P(HepEndpointTest, AnotherProgramOnThePortReceivesTheDatagrams) {
  start_and_stop_source();
  const FileDescriptor collector = open_socket(SOCK_DGRAM, kHepPort, bind);
  ASSERT_EQ(send(open_socket(SOCK_DGRAM, kHepPort, connect).get(), "HEP3", 4, 0), 4);
  pollfd request{collector.get(), POLLIN};
  EXPECT_EQ(poll(&request, 1, /*timeout=*/60'000), 1);
}

TEST_P(HepEndpointTest, RestartIsALossFromTheFirstConnectionAttemptOn) {
  start_and_stop_source();
  ASSERT_FALSE(open_socket(SOCK_STREAM, kOtherPort, connect).is_valid());
  EXPECT_FALSE(is_restart_a_loss());
  stop_source();
  ASSERT_FALSE(open_socket(SOCK_STREAM, kHepPort, connect).is_valid());
  EXPECT_TRUE(is_restart_a_loss());
  EXPECT_THAT(poll_source().losses, IsEmpty());
  stop_source();
  EXPECT_TRUE(is_restart_a_loss());
}

TEST_P(HepEndpointTest, RestartIsALossIfTheHookDidNotKnowTheEndpoint) {
  stop_source();
  options.hep_endpoint = frames::make_endpoint(GetParam(), kHepPort);
  reopen_source();  // This process ends before its first poll.
  EXPECT_TRUE(is_restart_a_loss());
  stop_source();
  EXPECT_FALSE(is_restart_a_loss());
}

}  // namespace
}  // namespace callcap
