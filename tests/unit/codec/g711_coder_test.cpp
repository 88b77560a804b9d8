#include "codec/g711_coder.h"

#include <gtest/gtest.h>

#include "codec/g711_lanes.h"
#include "unit/codec/sample_call.h"

namespace callcap::codec {
namespace {

// Returns audio with runs of random, constant and periodic bytes, which drive the model to its limits.
Bytes make_disturbed_samples(size_t size, G711Law law, std::mt19937& random) {
  Bytes samples = make_g711_samples(size, law == G711Law::kALaw, random);
  for (size_t start = random() % 4000; start < size; start += random() % 8000) {
    const Bytes pattern = make_random_bytes(size_t{1} << random() % 9, random);
    for (const size_t end = std::min(size, start + random() % 4000); start < end; ++start)
      samples[start] = pattern[start % pattern.size()];
  }
  return samples;
}

TEST(G711CoderTest, EverySimdTargetWritesAndReadsTheSameBytes) {
  std::mt19937 random(1);
  size_t compressed_count = 0;
  for (const G711Parameters& parameters : {kNoiseParameters, kSpeechParameters}) {
    const G711Coder coder(parameters);
    for (size_t size = 0; size < 60000; size += 1 + size / 6) {
      const G711Law law = random() % 2 ? G711Law::kALaw : G711Law::kMuLaw;
      const Bytes samples = make_disturbed_samples(size, law, random);
      const Bytes expected = coder.encode_samples(law, samples);
      compressed_count += expected.size() < size;
      for (const LaneKernels* kernels : list_supported_kernels()) {
        SCOPED_TRACE(testing::Message() << kernels->name << ", size " << size);
        const G711Coder target_coder(parameters, *kernels);
        EXPECT_TRUE(target_coder.encode_samples(law, samples) == expected);
        Bytes decoded(size);
        EXPECT_TRUE(target_coder.decode_samples(law, expected, decoded) && decoded == samples);
      }
    }
  }
  EXPECT_GT(compressed_count, 50u);
}

TEST(G711CoderTest, StoresRandomBytesUnchanged) {
  std::mt19937 random(2);
  const Bytes samples = make_random_bytes(5000, random);
  EXPECT_EQ(G711Coder(kSpeechParameters).encode_samples(G711Law::kMuLaw, samples), samples);
}

TEST(G711CoderTest, RejectsRandomInput) {
  std::mt19937 random(3);
  const G711Coder coder(kSpeechParameters);
  Bytes samples(2000);
  for (size_t size = 0; size < 400; ++size) {
    EXPECT_FALSE(coder.decode_samples(G711Law::kMuLaw, make_random_bytes(size, random), samples));
  }
}

}  // namespace
}  // namespace callcap::codec
