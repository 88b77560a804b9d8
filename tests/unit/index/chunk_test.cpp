#include "index/chunk.h"

#include <gtest/gtest.h>

#include <random>

#include "base/files.h"
#include "cluster/compression.h"
#include "index/chunk_cache.h"
#include "index/copied_rows.h"

namespace callcap {
namespace {

struct SampleChunk {
  std::string key;
  std::string chunk;
  std::string values;
};

// The file is a value list in which each chunk follows its key. The key has the digest of the chunk's values.
std::vector<SampleChunk> read_sample_chunks(int version = 3) {
  const std::string content =
      read_text_file("tests/data/index_chunks_v" + std::to_string(version) + ".bin").value();
  const std::vector<std::string_view> parts = split_values(content);
  std::vector<SampleChunk> samples;
  for (size_t index = 0; index < parts.size(); index += 2) {
    SampleChunk& sample =
        samples.emplace_back(SampleChunk{std::string(parts[index]), std::string(parts[index + 1])});
    EXPECT_EQ(decompress_chunk(sample.key, sample.chunk, sample.values), absl::OkStatus());
  }
  return samples;
}

// Returns the size of the chunk.
size_t check_round_trip(const std::string& values) {
  const std::string key = make_chunk_key(make_row_digest(make_leg_key({1, 2}), values));
  const std::string chunk = compress_chunk(key, values);
  std::string restored = "earlier values";
  EXPECT_EQ(decompress_chunk(key, chunk, restored), absl::OkStatus());
  EXPECT_TRUE(restored == "earlier values" + values);
  return chunk.size();
}

class ChunkFormatTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Versions, ChunkFormatTest, testing::Values(2, 3));

TEST_P(ChunkFormatTest, ReadsTheSample) {
  const std::vector<SampleChunk> samples = read_sample_chunks(GetParam());
  EXPECT_EQ(samples.size(), 60u);
  for (const SampleChunk& sample : samples)
    EXPECT_EQ(make_chunk_key(make_row_digest(get_chunk_row_key(sample.key), sample.values)), sample.key);
}

TEST_P(ChunkFormatTest, CopyHasTheLastTimeAndIsRefusedUnlessItMatchesItsDigest) {
  const std::vector<SampleChunk> samples = read_sample_chunks(GetParam());
  for (const SampleChunk& sample : samples) {
    const auto prepare_rows = [&](const std::string& content) {
      pb::RowDigest chunk = make_row_digest(get_chunk_row_key(sample.key), sample.values);
      chunk.set_chunk(content);
      return prepare_copied_rows(std::array{&std::as_const(chunk)});
    };
    for (const std::string& chunk : {sample.chunk, compress_frame(sample.values)}) {
      EXPECT_EQ(prepare_rows(chunk).at(0).chunks.at(0).last_time / kMinute,
                summarize_leg_row(sample.values).last_time / kMinute);
    }
    const SampleChunk& other = samples[&sample == &samples[0]];
    for (const std::string& chunk : {other.chunk, compress_frame(other.values)})
      EXPECT_TRUE(prepare_rows(chunk).empty());
  }
}

TEST(ChunkTest, FaultOfTheCoderGivesAChunkThatStillDecodes) {
  const auto omit_last_record = [](std::string_view values, std::string& output) {
    std::vector<std::string_view> records = split_values(values);
    records.pop_back();
    return encode_row_fields(join_values(records), output);
  };
  for (const SampleChunk& sample : read_sample_chunks()) {
    std::string values;
    EXPECT_EQ(
        decompress_chunk(sample.key, compress_chunk(sample.key, sample.values, omit_last_record), values),
        absl::OkStatus());
    EXPECT_TRUE(values == sample.values);
  }
}

TEST(ChunkTest, CacheDecodesAChunkAgainOnlyAfterManyOthers) {
  const SampleChunk sample = read_sample_chunks().front();
  ChunkCache cache;
  std::string values;
  ASSERT_EQ(cache.append_values(sample.key, sample.chunk, values), absl::OkStatus());
  ASSERT_EQ(cache.append_values(sample.key, "malformed", values), absl::OkStatus());
  EXPECT_EQ(values, sample.values + sample.values);
  const std::string large_chunk = compress_frame(std::string(size_t{1} << 20, 0));
  for (uint64_t index = 0; index < 5; ++index)
    ASSERT_EQ(cache.append_values(make_leg_key({index, 0}), large_chunk, values), absl::OkStatus());
  EXPECT_TRUE(absl::IsDataLoss(cache.append_values(sample.key, "malformed", values)));
}

TEST(ChunkTest, LegRowsTakeLessThanHalfOfTheirSizeWithZstd) {
  size_t size = 0;
  size_t zstd_size = 0;
  for (const SampleChunk& sample : read_sample_chunks()) {
    size += check_round_trip(sample.values);
    zstd_size += compress_frame(sample.values).size();
  }
  EXPECT_LT(2 * size, zstd_size);
}

TEST(ChunkTest, RestoresRecordsWithUnknownFieldsAndMalformedBytes) {
  std::mt19937 random(1);
  for (const SampleChunk& sample : read_sample_chunks()) {
    for (int round = 0; round < 20; ++round) {
      const std::vector<std::string_view> views = split_values(sample.values);
      std::vector<std::string> records(views.begin(), views.end());
      for (int change = 0; change <= round % 3; ++change) {
        std::string& record = records[random() % records.size()];
        record[random() % record.size()] = static_cast<char>(random());
      }
      if (round != 0) std::ranges::sort(records);
      check_round_trip(join_values({records.begin(), records.end()}));
    }
  }
}

TEST(ChunkTest, RestoresExtremeValues) {
  std::string values;
  for (int shift = 0; shift < 64; ++shift) {
    for (const uint64_t value : {uint64_t{1} << shift, ~uint64_t{0} << shift, (uint64_t{1} << shift) - 1}) {
      pb::Record record;
      record.set_time(static_cast<int64_t>(value));
      record.set_node(std::string(value % 300, 'n'));
      pb::FragmentRecord& fragment = *record.mutable_fragment();
      fragment.set_slice(static_cast<int64_t>(~value));
      fragment.set_last_media_offset(static_cast<uint32_t>(value));
      fragment.add_resolved_gap_keys(value);
      pb::BlockLocation* location = fragment.mutable_location();
      for (int depth = 0; depth < shift / 4; ++depth) location = location->mutable_successor();
      location->set_stripe_offset(value);
      append_record(values, record);
    }
  }
  append_value(values, "");
  values = merge_values(make_leg_key({}), values);
  std::string coded;
  std::string decoded;
  EXPECT_TRUE(encode_row_fields(values, coded) && decode_row_fields(coded, decoded) && decoded == values);
  check_round_trip(values);
  check_round_trip("");
  check_round_trip(values + "\x05trun");
  check_round_trip(join_values({std::string(size_t{2} << 20, 'x')}));
}

TEST(ChunkTest, CodesUnknownFieldsOfEachWireTypeAndLongText) {
  for (const SampleChunk& sample : read_sample_chunks()) {
    std::string values;
    for (const std::string_view value : split_values(sample.values)) {
      auto record = parse_message<pb::Record>(value);
      google::protobuf::UnknownFieldSet& fields = *record.GetReflection()->MutableUnknownFields(&record);
      fields.AddVarint(200, values.size());
      fields.AddFixed32(201, values.size() / 1000);
      fields.AddFixed64(255, -values.size());
      fields.AddLengthDelimited(32, std::string(values.size() % 700, 'x') + record.node());
      fields.AddLengthDelimited(32, std::string(values.size() % 300, '\xe4'));
      append_record(values, record);
    }
    values = merge_values(get_chunk_row_key(sample.key), values);
    std::string coded;
    std::string decoded;
    EXPECT_TRUE(encode_row_fields(values, coded) && decode_row_fields(coded, decoded) && decoded == values);
  }
}

TEST(ChunkTest, RandomBytesGiveDataLoss) {
  std::mt19937 random(1);
  const std::string key = read_sample_chunks().front().key;
  for (int round = 0; round < 300; ++round) {
    std::string chunk(1 + round, 2);
    std::generate(chunk.begin() + 1, chunk.end(), [&] { return random() % 4 == 0 ? 0 : random(); });
    std::string values;
    EXPECT_TRUE(absl::IsDataLoss(decompress_chunk(key, chunk, values)));
  }
}

TEST_P(ChunkFormatTest, DamagedChunkGivesDataLossAndNeverOtherValues) {
  constexpr size_t kHeaderSize = 6;
  std::mt19937 random(1);
  for (SampleChunk& sample : read_sample_chunks(GetParam())) {
    std::string values;
    EXPECT_TRUE(absl::IsDataLoss(decompress_chunk(sample.key, sample.chunk.substr(0, 20), values)));
    sample.chunk[kHeaderSize + random() % (sample.chunk.size() - kHeaderSize - 1)] ^= 0x10;
    EXPECT_TRUE(absl::IsDataLoss(decompress_chunk(sample.key, sample.chunk, values)));
  }
}

// The digest does not cover the header, so nothing that a reader returns may depend on the header's values.
TEST_P(ChunkFormatTest, DamagedHeaderGivesDataLossOrTheSameRow) {
  constexpr size_t kHeaderBitCount = 6 * 8;
  const SampleChunk sample = read_sample_chunks(GetParam()).at(0);
  for (size_t bit = 0; bit < kHeaderBitCount; ++bit) {
    SCOPED_TRACE(bit);
    pb::RowDigest chunk = make_row_digest(get_chunk_row_key(sample.key), sample.values);
    chunk.set_chunk(sample.chunk);
    (*chunk.mutable_chunk())[bit / 8] ^= 1 << bit % 8;
    std::string values;
    const Status status = decompress_chunk(sample.key, chunk.chunk(), values);
    EXPECT_TRUE(status.ok() ? values == sample.values : absl::IsDataLoss(status));
    const auto rows = prepare_copied_rows(std::array{&std::as_const(chunk)});
    ASSERT_EQ(rows.size(), status.ok());
    if (rows.empty()) continue;
    EXPECT_EQ(rows[0].chunks.at(0).last_time / kMinute, summarize_leg_row(sample.values).last_time / kMinute);
  }
}

}  // namespace
}  // namespace callcap
