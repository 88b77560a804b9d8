#include "codec/g711_coder.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "codec/column_coder.h"
#include "codec/g711_filters.h"
#include "fragment/byte_stream.h"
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
                                   8978720627390076059u, 12695740121287760541u, 17293510118840906415u,
                                   795528058500627089u, 1484538441664246532u, 15859749196600444585u}));
}

TEST(G711CoderTest, StoresRandomBytesUnchanged) {
  std::mt19937 random(2);
  const Bytes samples = make_random_bytes(5000, random);
  EXPECT_EQ(G711Coder(kSpeechParameters).encode_samples(G711Law::kMuLaw, samples), samples);
}

TEST(G711CoderTest, RejectsRandomInput) {
  std::mt19937 random(3);
  Bytes samples(2000);
  for (const G711Parameters& parameters : kAllG711Parameters) {
    const G711Coder coder(parameters);
    for (size_t size = 0; size < 400; ++size)
      EXPECT_FALSE(coder.decode_samples(G711Law::kMuLaw, make_random_bytes(size, random), samples));
  }
}

// The filter of a constant or alternating signal is at the limit of stability.
TEST(G711CoderTest, StoresFiltersForDegenerateSignals) {
  const G711Coder coder(kNoiseParameters);
  for (const G711Law law : {G711Law::kMuLaw, G711Law::kALaw}) {
    for (int code = 0; code < 256; ++code) {
      for (const int toggled_bits : {0, 0x80}) {
        Bytes samples(8000);
        for (size_t index = 0; index < samples.size(); ++index)
          samples[index] = code ^ index % 2 * toggled_bits;
        const Bytes encoded = coder.encode_samples(law, samples);
        Bytes decoded(samples.size());
        ASSERT_TRUE(coder.decode_samples(law, encoded, decoded) && decoded == samples) << code;
        EXPECT_LT(encoded.size(), samples.size() / 4) << code;
      }
    }
  }
}

TEST(G711CoderTest, RejectsMalformedFilters) {
  const auto is_accepted = [](std::initializer_list<uint32_t> lane_counts, uint32_t order, int32_t code) {
    BitWriter writer;
    for (const uint32_t lane_count : lane_counts) {
      writer.write_bits(lane_count - 1, 4);
      writer.write_bits(order, 5);
      write_column(std::vector<uint32_t>(order, code), writer);
    }
    Bytes encoded;
    ByteWriter(encoded).write_sized_bytes(writer.get_bytes());
    ByteView remaining = encoded;
    LaneFilters filters;
    return take_filters(remaining, filters) && remaining.empty();
  };
  EXPECT_TRUE(is_accepted({7, 9}, 16, 64));
  EXPECT_TRUE(is_accepted({16}, 1, -64));
  EXPECT_FALSE(is_accepted({7, 10}, 16, 64));
  EXPECT_FALSE(is_accepted({7}, 16, 64));
  EXPECT_FALSE(is_accepted({16}, 17, 64));
  EXPECT_FALSE(is_accepted({16}, 16, 65));
  EXPECT_FALSE(is_accepted({16}, 16, -65));
}

}  // namespace
}  // namespace callcap::codec
