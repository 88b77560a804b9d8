#include <filesystem>

#include "base/files.h"
#include "cluster/storage_format.h"
#include "store/erasure_code.h"
#include "store/segment_catalog.h"
#include "store/stripe.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

TEST(ErasureCodeTest, ReconstructsAnyTwoPieces) {
  for (const size_t data_count : {1, 2, 8, 18}) {
    for (const size_t size : {1, 31, 1000}) {
      std::vector<Bytes> pieces;
      std::vector<uint8_t*> addresses;
      for (size_t index = 0; index < data_count + 2; ++index)
        addresses.push_back(pieces.emplace_back(make_random_bytes(size, index)).data());
      const ErasureCode code{data_count, data_count + 2};
      compute_parity(code, addresses, size);
      for (size_t lost = 0; lost < pieces.size() * pieces.size(); ++lost) {
        const size_t first = lost / pieces.size();
        const size_t second = lost % pieces.size();
        if (first == second) continue;
        std::vector<CodedPiece> sources;
        for (size_t index = pieces.size(); index-- > 0;) {
          if (index != first && index != second) sources.push_back({index, pieces[index]});
        }
        Bytes result(size);
        reconstruct_piece(code, sources, first, result.data());
        ASSERT_EQ(result, pieces[first]);
      }
    }
  }
}

TEST(ErasureCodeTest, ReconstructsAnyThreePiecesOfTheWidestStripe) {
  constexpr size_t kDataCount = 60;
  constexpr size_t kSize = 64;
  std::vector<Bytes> pieces;
  std::vector<uint8_t*> addresses;
  for (size_t index = 0; index < kDataCount + 3; ++index)
    addresses.push_back(pieces.emplace_back(make_random_bytes(kSize, index)).data());
  const ErasureCode code{kDataCount, kDataCount + 3};
  compute_parity(code, addresses, kSize);
  const size_t count = pieces.size();
  for (size_t combination = 0; combination < count * count * count; ++combination) {
    const std::array lost = {combination % count, combination / count % count, combination / count / count};
    if (lost[0] >= lost[1] || lost[1] >= lost[2]) continue;
    std::vector<CodedPiece> sources;
    for (size_t step = 0; step < count; ++step) {
      const size_t index = (step + lost[1]) % count;
      if (std::ranges::count(lost, index) == 0) sources.push_back({index, pieces[index]});
    }
    for (const size_t index : lost) {
      Bytes result(kSize);
      reconstruct_piece(code, sources, index, result.data());
      ASSERT_EQ(result, pieces[index]);
    }
  }
}

TEST(ErasureCodeTest, ComputesTheSpecifiedParity) {
  constexpr size_t kDataCount = 60;
  Bytes pieces = make_random_bytes(kDataCount + 3, 1);
  std::vector<uint8_t*> addresses;
  for (uint8_t& piece : pieces) addresses.push_back(&piece);
  compute_parity({kDataCount, kDataCount + 3}, addresses, 1);
  for (size_t row = 0; row < 3; ++row) {
    unsigned expected = 0;
    for (size_t index = kDataCount; index-- > 0;) {
      for (size_t step = 0; step < row; ++step) expected = expected << 1 ^ (expected >> 7) * 0x11d;
      expected ^= pieces[index];
    }
    EXPECT_EQ(pieces[kDataCount + row], expected) << row;
  }
}

TEST(BlockCipherTest, RoundTripsAtEverySplitAndDetectsEveryChangedByte) {
  const Bytes plaintext = make_random_bytes(40, 1);
  const BlockKey key = {1, 2, 3};
  for (size_t split = 0; split < plaintext.size() + kBlockTagSize; ++split) {
    const Buffer first(split);
    const Buffer second(plaintext.size() + kBlockTagSize - split);
    encrypt_block(key, plaintext, std::array{first.get_view(), second.get_view()});
    const std::array parts = {first.share_prefix(first.size()), second.share_prefix(second.size())};
    EXPECT_EQ(as_text(decrypt_block(key, parts).value().get_view()), as_text(plaintext));
    EXPECT_TRUE(absl::IsDataLoss(decrypt_block({}, parts).status()));
    second.data()[0] ^= 1;
    EXPECT_TRUE(absl::IsDataLoss(decrypt_block(key, parts).status()));
  }
}

class ChunkFormatTest : public testing::Test {
 protected:
  static constexpr ChunkId kChunk{7, 1};
  static constexpr size_t kFramedSize = 50;

  ChunkFormatTest() {
    for (size_t offset = 0; offset < bytes_.size(); offset += kFramedSize) {
      write_piece_header(kChunk, offset, MutableByteView(bytes_).subspan(offset, kFramedSize));
    }
  }

  Bytes bytes_ = make_random_bytes(3 * kFramedSize, 1);
};

TEST_F(ChunkFormatTest, StopsAtPadding) {
  bytes_.resize(kDiskAlignment);
  const ValidPrefix prefix = find_valid_prefix(kChunk, 0, bytes_);
  EXPECT_EQ(prefix.size, 3 * kFramedSize);
  EXPECT_EQ(prefix.last_piece_offset, 2 * kFramedSize);
}

TEST_F(ChunkFormatTest, StopsAtTruncatedPiece) {
  for (size_t size = 0; size < bytes_.size(); ++size) {
    EXPECT_EQ(find_valid_prefix(kChunk, 0, ByteView(bytes_).first(size)).size, size - size % kFramedSize);
  }
}

TEST_F(ChunkFormatTest, StopsAtFlippedBit) {
  for (size_t offset = 0; offset < bytes_.size(); ++offset) {
    Bytes damaged = bytes_;
    damaged[offset] ^= 4;
    EXPECT_EQ(find_valid_prefix(kChunk, 0, damaged).size, offset - offset % kFramedSize);
  }
}

TEST_F(ChunkFormatTest, RejectsMisdirectedPiece) {
  EXPECT_EQ(find_valid_prefix({8, 1}, 0, bytes_).size, 0);
  EXPECT_EQ(find_valid_prefix({7, 2}, 0, bytes_).size, 0);
  EXPECT_EQ(find_valid_prefix(kChunk, kFramedSize, bytes_).size, 0);
}

TEST(SegmentFormatTest, ParsesOnlyChunkFileNames) {
  const ChunkName name = parse_chunk_name("00000000000000ff-3-1800000000000000.chunk").value();
  EXPECT_EQ(name.id, (ChunkId{255, 3}));
  EXPECT_EQ(name.retention_start, 1'800'000'000 * kSecond);
  for (const char* other :
       {"", "ff-3-1.chunk", "00000000000000ff-3-1.tmp", "00000000000000ff-3-1.chunk.bak"}) {
    EXPECT_FALSE(parse_chunk_name(other)) << other;
  }
}

TEST(SegmentFormatTest, RefusesLaterVersionAndInvalidLocation) {
  StoreCluster cluster(4);
  cluster.write_slices(1, 1);
  pb::Segment segment = cluster.get_segments().at(0);
  segment.set_format_version(kStorageFormatVersion + 1);
  EXPECT_TRUE(absl::IsUnimplemented(validate_segment(segment)));

  pb::BlockLocation location = cluster.get_writes().front().location->value();
  location.mutable_key()->at(0) ^= 1;
  EXPECT_TRUE(absl::IsDataLoss(cluster.run_task(cluster.get_client().read_block(location)).status()));
  location.set_offset(UINT32_MAX);
  EXPECT_TRUE(absl::IsInvalidArgument(cluster.run_task(cluster.get_client().read_block(location)).status()));
}

std::string read_sample_file(const std::string& name) {
  return read_text_file("tests/data/segment-v1/" + name).value();
}

// Every release must pass this test with the committed files unchanged.
TEST(SegmentFormatTest, ReadsVersion1SampleFromDataAndFromParity) {
  StoreCluster cluster(4);
  const CatalogEntry entry{"segment/0123456789abcdef", 2, read_sample_file("segment.pb")};
  ASSERT_TRUE(cluster.run_task(cluster.get_catalog().put_entry(entry)).ok());
  for (size_t index = 0; index < 4; ++index) {
    const std::string name = "0123456789abcdef-" + std::to_string(index) + "-1800000000000000.chunk";
    const std::string content = read_sample_file(name);
    SimulatedNode& node = cluster.get_store(index);
    node.kill_process();
    node.get_disk().restore_snapshot({{"segments/v1/" + name, Bytes(content.begin(), content.end())}});
    node.start_process();
  }
  cluster.run_for(kMinute);
  EXPECT_EQ(cluster.sum_metric("store_segments"), 1);
  EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);

  for (size_t lost_count = 0; lost_count <= 2; cluster.get_store(lost_count++).kill_process()) {
    for (const size_t size : {10, 9000, 333}) {
      pb::BlockLocation location;
      ASSERT_TRUE(location.ParseFromString(read_sample_file("location-" + std::to_string(size) + ".pb")));
      const StatusOr<SharedBytes> block = cluster.run_task(cluster.get_client().read_block(location));
      ASSERT_EQ(block.status(), absl::OkStatus());
      EXPECT_EQ(as_text(block->get_view()), as_text(make_random_bytes(size, size)));
    }
  }
}

}  // namespace
}  // namespace callcap
