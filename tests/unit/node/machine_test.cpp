#include "node/machine.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace callcap {
namespace {

TEST(MachineTest, MemoryShareFollowsTheLowestLimitOfTheEnclosingGroups) {
  const TemporaryDirectory directory;
  const std::filesystem::path root = directory.get_path();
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
