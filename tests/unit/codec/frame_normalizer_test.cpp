#include "codec/frame_normalizer.h"

#include <gtest/gtest.h>

#include "traffic/files.h"
#include "unit/codec/sample_call.h"

namespace callcap::codec {
namespace {

TEST(FrameNormalizerTest, MakesTheLengthsAndChecksumsOfRecordedFramesConstant) {
  const auto recording = traffic::read_pcap_file("tests/data/relay-modes/unchanged.pcap");
  ASSERT_FALSE(recording.empty());
  for (const auto& [time, recorded] : recording) {
    Bytes frame(recorded.begin(), recorded.end());
    normalize_frame(frame);
    for (const auto& [offset, expected] : {std::pair(16, 0), {24, 1}, {38, 0}, {40, 2}})
      ASSERT_EQ(load_be16(&frame[offset]), expected) << offset;
    restore_frame(frame);
    ASSERT_EQ(as_text(frame), recorded);
  }
}

TEST(FrameNormalizerTest, RestoresFramesThatResembleSeveralLayouts) {
  // EtherTypes, protocol numbers and the codes of checksums.
  constexpr std::array<uint16_t, 8> kWords = {0x0800, 0x86dd, 0x1111, 0x0606, 0, 1, 2, 0xffff};
  std::mt19937 random(1);
  int changed_count = 0;
  for (int trial = 0; trial < 300'000; ++trial) {
    Bytes expected = make_random_bytes(random() % 110, random);
    for (size_t offset = 0; offset + 4 <= expected.size(); offset += 2)
      store_be16(&expected[offset], kWords[random() % kWords.size()]);
    Bytes frame = expected;
    normalize_frame(frame);
    changed_count += frame != expected;
    restore_frame(frame);
    ASSERT_EQ(frame, expected);
  }
  EXPECT_GT(changed_count, 10'000);
}

}  // namespace
}  // namespace callcap::codec
