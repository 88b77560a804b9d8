#include "node/machine.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "support/temporary_directory.h"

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

TEST(MachineTest, MemoryShareFollowsTheLowestLimitOfTheEnclosingGroups) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  const auto write_file = [&](const char* path, const char* text) {
    std::filesystem::create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  };
  write_file("proc/self/cgroup", "1:cpu:/other\n0::/system.slice/callcap.service\n");
  write_file("sys/fs/cgroup/system.slice/callcap.service/memory.max", "max\n");
  EXPECT_EQ(get_memory_share(root), sysconf(_SC_PHYS_PAGES) * getpagesize() / 4);
  write_file("sys/fs/cgroup/system.slice/callcap.service/memory.max", "9000000\n");
  EXPECT_EQ(get_memory_share(root), 6'000'000);
  write_file("sys/fs/cgroup/system.slice/memory.max", "3000000\n");
  EXPECT_EQ(get_memory_share(root), 2'000'000);
}

}  // namespace
}  // namespace callcap
