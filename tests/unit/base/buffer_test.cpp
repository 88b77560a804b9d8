#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "base/bytes.h"

namespace callcap {
namespace {

TEST(BufferTest, ReusedLargeBuffersAreAlignedAndNeverShared) {
  std::mt19937 random(1);
  std::deque<std::pair<uint8_t, SharedBytes>> live_buffers;
  for (uint8_t index = 0; index < 200; ++index) {
    const Buffer buffer(kDiskAlignment * (1 + random() % (size_t{32} << index % 10)));
    ASSERT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kDiskAlignment, 0U);
    buffer.get_view().front() = buffer.get_view().back() = index;
    live_buffers.emplace_back(index, buffer.share_prefix(buffer.size()));
    if (live_buffers.size() > 12) live_buffers.pop_front();
    for (const auto& [expected, bytes] : live_buffers) {
      ASSERT_EQ(bytes.get_view().front(), expected);
      ASSERT_EQ(bytes.get_view().back(), expected);
    }
  }
}

}  // namespace
}  // namespace callcap
