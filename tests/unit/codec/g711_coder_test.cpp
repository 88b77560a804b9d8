#include "codec/g711_coder.h"

#include <gtest/gtest.h>

#include "base/hash.h"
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

// Replaces the negative zero, and possibly some small magnitudes, with their neighbours.
void remove_codes(MutableByteView samples, G711Law law, std::mt19937& random) {
  const uint32_t unused_magnitudes = random() % 2 ? random() : 0;
  for (uint8_t& code : samples) {
    int magnitude = (code & 0x7f) ^ get_magnitude_mask(law);
    while (magnitude < 32 && (unused_magnitudes >> magnitude & 1) != 0) ++magnitude;
    code = (magnitude == 0 ? 0x80 : code & 0x80) | (magnitude ^ get_magnitude_mask(law));
  }
}

TEST(G711CoderTest, EverySimdTargetWritesAndReadsTheSameBytes) {
  std::mt19937 random(1);
  size_t compressed_count = 0;
  for (const G711Parameters& parameters : kAllG711Parameters) {
    const G711Coder coder(parameters);
    for (size_t size = 0; size < 60000; size += 1 + size / 6) {
      const G711Law law = random() % 2 ? G711Law::kALaw : G711Law::kMuLaw;
      Bytes samples = make_disturbed_samples(size, law, random);
      if (random() % 2) remove_codes(MutableByteView(samples).first(size / (1 + random() % 2)), law, random);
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
  EXPECT_GT(compressed_count, 150u);
}

// A different hash means that stored blocks may no longer decode.
TEST(G711CoderTest, EveryModelKeepsItsFormat) {
  std::mt19937 random(4);
  Bytes samples = make_disturbed_samples(60000, G711Law::kMuLaw, random);
  for (size_t offset = 0; offset < samples.size(); offset += 15000)
    remove_codes(MutableByteView(samples).subspan(offset, 15000), G711Law::kMuLaw, random);
  std::vector<uint64_t> hashes;
  for (const G711Parameters& parameters : kAllG711Parameters) {
    uint64_t& hash = hashes.emplace_back();
    for (const G711Law law : {G711Law::kMuLaw, G711Law::kALaw})
      hash = hash_bytes(G711Coder(parameters).encode_samples(law, samples), hash);
  }
  EXPECT_EQ(hashes,
            (std::vector<uint64_t>{8025009739456403298u, 16684479850013396848u, 12823881297202339020u,
                                   8978720627390076059u, 12695740121287760541u, 17293510118840906415u}));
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
