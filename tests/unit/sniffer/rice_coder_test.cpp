#include "sniffer/rice_coder.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace callcap {
namespace {

constexpr size_t kPayloadSize = 160;

// The parameter is the code of the least positive amplitude: that of A-law or of mu-law.
class RiceCoderTest : public testing::TestWithParam<uint8_t> {
 protected:
  // `get_step` returns the signed number of quantization steps of each sample.
  static Bytes make_payload(size_t size, auto get_step) {
    Bytes payload;
    for (size_t index = 0; index < size; ++index) {
      const int step = std::clamp(static_cast<int>(std::floor(get_step(index))), -128, 127);
      payload.push_back(GetParam() ^ (step < 0 ? 0x80 | ~step : step));
    }
    return payload;
  }

  // Expects a round trip. Returns the size of `payload` if the coder refuses it.
  static size_t get_encoded_size(const Bytes& payload, RiceHistory history = {}) {
    Bytes encoded(payload.size() + kRiceOutputMargin);
    const size_t size = encode_rice_payload(payload, encoded.data(), history);
    if (size == 0) return payload.size();
    Bytes restored(payload.size());
    ByteReader reader(ByteView(encoded).first(size));
    decode_rice_payload(reader, restored);
    EXPECT_TRUE(!reader.has_failed() && reader.get_remaining().empty());
    EXPECT_EQ(restored, payload);
    EXPECT_LT(size, payload.size());
    return size;
  }

  std::mt19937 random{1};
  std::normal_distribution<double> noise;
};

INSTANTIATE_TEST_SUITE_P(Laws, RiceCoderTest, testing::Values(0xd5, 0xff));

TEST_P(RiceCoderTest, NoiseTakesUnderHalfABitMoreThanItsEntropy) {
  constexpr size_t kPayloadCount = 100;
  for (const double deviation : {1.0, 2.5, 6.0, 14.0}) {
    size_t size = 0;
    for (size_t count = 0; count < kPayloadCount; ++count)
      size += get_encoded_size(make_payload(kPayloadSize, [&](size_t) { return deviation * noise(random); }));
    EXPECT_LT(8.0 * size / (kPayloadCount * kPayloadSize), std::log2(4.133 * deviation) + 0.5) << deviation;
  }
}

TEST_P(RiceCoderTest, LoudToneIsCodedAsDifferences) {
  EXPECT_LT(
      get_encoded_size(make_payload(kPayloadSize, [](size_t index) { return 120 * std::sin(0.1 * index); })),
      kPayloadSize * 3 / 4);
}

TEST_P(RiceCoderTest, RestoresAPayloadAfterAnyOther) {
  const Bytes payload = make_payload(kPayloadSize, [&](size_t) { return 3 * noise(random); });
  for (uint8_t mode = 0; mode < 4; ++mode) get_encoded_size(payload, {mode});
}

TEST_P(RiceCoderTest, ConstantPayloadTakesTwoBytes) {
  for (int code = 0; code <= UINT8_MAX; ++code) EXPECT_LE(get_encoded_size(Bytes(kPayloadSize, code)), 2U);
}

TEST_P(RiceCoderTest, RestoresEverySizeWithBurstsOfAnyLevel) {
  for (size_t count = 0; count < 20'000; ++count) {
    const size_t size = count % 1000;
    const size_t burst_start = random() % (size + 1);
    const size_t burst_end = burst_start + random() % 40;
    const double deviation = random() % 8 * (random() % 8);
    const double burst_deviation = random() % 100;
    get_encoded_size(make_payload(size, [&](size_t index) {
      return (index >= burst_start && index < burst_end ? burst_deviation : deviation) * noise(random);
    }));
  }
}

}  // namespace
}  // namespace callcap
