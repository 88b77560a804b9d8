#include <gtest/gtest.h>

#include <random>

#include "slicing/fragment_builder.h"

namespace callcap {
namespace {

TEST(PayloadBufferTest, OffsetsSpanPiecesWhateverSizeWasExpected) {
  BufferPool pool;
  BufferArena arena(pool);
  std::mt19937 random(1);
  for (const bool uses_arena : {false, true}) {
    for (const size_t expected_size : {0, 1000, 1 << 20, 16 << 20}) {
      PayloadBuffer buffer;
      buffer.add_expected_size(expected_size);
      if (uses_arena) buffer.set_arena(arena);
      Bytes expected;
      for (int index = 0; index < 200; ++index) {
        const Bytes payload(random() % (size_t{1} << index % 20), index);
        ASSERT_EQ(buffer.append_payload(payload), expected.size());
        expected.insert(expected.end(), payload.begin(), payload.end());
      }
      const ByteChain payloads = buffer.take_payloads();
      EXPECT_EQ(payloads.size(), expected.size());
      EXPECT_TRUE(as_text(payloads.concatenate_pieces().get_view()) == as_text(expected));
    }
  }
}

TEST(BufferPoolTest, ChunksOfALargePoolAreDistinctAndOutliveIt) {
  std::vector<PooledBuffer> chunks;
  {
    BufferPool pool;
    for (uint8_t index = 0; index < 210; ++index) {
      chunks.emplace_back(pool.allocate_chunk()).view.back() = index;
      pool.free_unused_chunks();
    }
  }
  for (size_t index = 0; index < chunks.size(); ++index) EXPECT_EQ(chunks[index].view.back(), index);
}

}  // namespace
}  // namespace callcap
