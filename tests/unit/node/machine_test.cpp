#include "node/machine.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <thread>

namespace callcap {
namespace {

TEST(InterfaceAddresses, AreFoundByAnyLabelAndInterfaceName) {
  if (geteuid() != 0) GTEST_SKIP() << "a network namespace needs root";
  std::thread([] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(std::system("ip link add core type bridge && ip link add other type bridge && "
                          "ip link property add dev core altname voice && "
                          "ip address add 198.18.0.1/32 dev core label core-vip && "
                          "ip address add 198.18.0.2 peer 198.18.0.3 dev core && "
                          "ip address add 2001:db8::1/64 dev core && ip address add 198.18.0.4/32 dev other"),
              0);
    for (const char* name : {"core", "voice"}) {
      EXPECT_THAT(
          *list_interface_addresses({name, "absent"}),
          ::testing::UnorderedElementsAre(*parse_ip_address("198.18.0.1"), *parse_ip_address("198.18.0.2"),
                                          *parse_ip_address("2001:db8::1")));
    }
  }).join();
}

}  // namespace
}  // namespace callcap
