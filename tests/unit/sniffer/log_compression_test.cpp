#include "sniffer/log_compression.h"

#include <gtest/gtest.h>

#include <random>

#include "slicing/log_encoder.h"

namespace callcap {
namespace {

class LogCompressionTest : public testing::Test {
 protected:
  LogCompressionTest() { log.take_batch(); }

  // Only the bits of `mask` vary.
  Bytes make_payload(size_t size, uint8_t mask) {
    Bytes payload(size);
    for (uint8_t& byte : payload) byte = 0xd5 ^ (random() & mask);
    return payload;
  }

  // Expects a round trip.
  static Bytes compress_pieces(const std::vector<SharedBytes>& pieces) {
    Bytes expected;
    for (const SharedBytes& piece : pieces) std::ranges::copy(piece.get_view(), std::back_inserter(expected));
    Bytes compressed(2 * expected.size() + 2000);
    compressed.resize(compress_log_batch(pieces, compressed).value());
    Bytes restored(expected.size());
    EXPECT_TRUE(decompress_log_batch(compressed, restored));
    EXPECT_TRUE(restored == expected);
    return compressed;
  }

  std::mt19937 random{1};
  BufferPool pool;
  LogEncoder log{pool};
  log_format::PrefixPredictor predictor;
};

TEST_F(LogCompressionTest, QuietAudioTakesHalfABitMoreThanItsVaryingBits) {
  constexpr uint16_t kPacketCount = 1000;
  const uint32_t track = log.add_track({}, Bytes(40), {});
  log.append_time_advance(0);
  log.append_verbatim(log.add_track({}, {}, {}), 0, Bytes(60));
  for (uint16_t index = 0; index < kPacketCount; ++index)
    log.append_rtp(track, index, {index, index, static_cast<uint16_t>(7 - index)}, predictor,
                   make_payload(160, 0x87), {});
  EXPECT_LT(compress_pieces(log.take_batch()).size(), kPacketCount * (6 + 2 + 90) + 200);
}

TEST_F(LogCompressionTest, RestoresEveryFieldWidthAndPayloadSize) {
  constexpr uint32_t kTrackCount = 70'000;
  for (uint32_t track = 0; track < kTrackCount; ++track) log.add_track({}, Bytes(40), {});
  Timestamp time = 0;
  for (size_t index = 0; index < 20'000; ++index) {
    const Bytes payload = make_payload(index == 0 ? UINT16_MAX : index % 400, random() >> 24 >> index % 9);
    LogEncoder::PayloadLocation original;
    for (size_t count = index % 3; count < 3; ++count) {
      time += random() % (1 << index % 18);
      const auto values =
          load_unaligned<std::array<uint16_t, 3>>(make_payload(6, index % 2 ? 0xff : 0).data());
      original = log.append_rtp(random() % kTrackCount, time, {random() % 2, values[0], values[1], values[2]},
                                predictor, payload, original);
    }
  }
  compress_pieces(log.take_batch());
}

TEST_F(LogCompressionTest, RestoresBytesThatAreNoEntries) {
  for (size_t size = 0; size < 2000; ++size) {
    Bytes input(size);
    for (uint8_t& byte : input) byte = random() % 2 ? 0 : random() % 9;
    compress_pieces({SharedBytes(input), SharedBytes(input)});
  }
}

TEST_F(LogCompressionTest, RefusesTruncatedInputAndWrongOutputSizes) {
  log.append_rtp(log.add_track({}, Bytes(40), {}), 0, {5}, predictor, make_payload(170, 0x83), {});
  const std::vector<SharedBytes> pieces = log.take_batch();
  const Bytes compressed = compress_pieces(pieces);
  Bytes output(log.get_byte_count());
  for (size_t size = 0; size < compressed.size(); ++size) {
    EXPECT_FALSE(decompress_log_batch(ByteView(compressed).first(size), output));
    EXPECT_FALSE(compress_log_batch(pieces, MutableByteView(output).first(size)));
  }
  for (size_t size = 0; size < 2 * output.size(); ++size) {
    Bytes resized(size);
    EXPECT_EQ(decompress_log_batch(compressed, resized), size == output.size());
  }
}

}  // namespace
}  // namespace callcap
