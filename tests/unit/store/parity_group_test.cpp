#include <random>

#include "store/erasure_code.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

std::vector<Bytes> encode_pieces(const ErasureCode& code, size_t size) {
  std::vector<Bytes> pieces;
  std::vector<uint8_t*> addresses;
  for (size_t index = 0; index < code.chunk_count; ++index)
    addresses.push_back(pieces.emplace_back(make_random_bytes(size, index)).data());
  compute_parity(code, addresses, size);
  return pieces;
}

Bytes reconstruct_from(const ErasureCode& code, const std::vector<Bytes>& pieces, const ChunkSet& available,
                       size_t index) {
  std::vector<CodedPiece> sources;
  for (size_t source = 0; source < code.chunk_count; ++source) {
    if (available[source]) sources.push_back({source, pieces[source]});
  }
  Bytes result(pieces[index].size());
  reconstruct_piece(code, sources, index, result.data());
  return result;
}

std::vector<ErasureCode> list_grouped_codes() {
  std::vector<ErasureCode> codes;
  for (size_t group_size = kMinParityGroupSize; group_size <= kMaxParityGroupSize; ++group_size) {
    for (size_t group_count = 1; group_count * group_size <= kMaxChunkCount; ++group_count)
      codes.push_back(make_grouped_code(group_count, group_size));
  }
  return codes;
}

TEST(ParityGroupTest, EveryCodeSatisfiesTheSpecifiedEquations) {
  for (const ErasureCode& code : list_grouped_codes()) {
    ASSERT_TRUE(is_code_valid(code));
    const std::vector<Bytes> pieces = encode_pieces(code, 1);
    Bytes group_sums(code.group_count);
    for (size_t index = 0; index < code.chunk_count; ++index) {
      group_sums[index % code.group_count] ^= pieces[index][0];
      if (index < code.data_count) ASSERT_EQ(pieces[index], make_random_bytes(1, index));
    }
    EXPECT_EQ(group_sums, Bytes(code.group_count));
    for (size_t row = 1; row <= 3; ++row) {
      unsigned sum = 0;
      for (size_t index = code.chunk_count; index-- > 0;) {
        for (size_t step = 0; step < row; ++step) sum = sum << 1 ^ (sum >> 7) * 0x11d;
        sum ^= pieces[index][0];
      }
      EXPECT_EQ(sum, 0);
    }
  }
}

TEST(ParityGroupTest, RestOfTheGroupGivesEachPiece) {
  const ErasureCode code = make_grouped_code(6, 20);
  const std::vector<Bytes> pieces = encode_pieces(code, 100);
  for (size_t index = 0; index < code.chunk_count; ++index) {
    const ChunkSet group = get_group_chunks(code, index).reset(index);
    ASSERT_EQ(group.count(), 19);
    ASSERT_TRUE(can_reconstruct(code, group, index));
    ASSERT_EQ(reconstruct_from(code, pieces, group, index), pieces[index]);
  }
}

TEST(ParityGroupTest, RecoversAnyFourLossesAndWhateverElseItClaims) {
  std::mt19937_64 random(1);
  for (const ErasureCode& code : list_grouped_codes()) {
    const std::vector<Bytes> pieces = encode_pieces(code, 40);
    for (size_t trial = 0; trial < 60; ++trial) {
      // Losses in few groups are the hard cases.
      const size_t lost_count = 1 + trial % 7;
      const size_t group_count = std::min<size_t>(code.group_count, 1 + trial % 4);
      ChunkSet available = get_all_chunks(code);
      while (code.chunk_count - available.count() < lost_count)
        available.reset(random() % (code.chunk_count / code.group_count) * code.group_count +
                        random() % group_count);
      ASSERT_TRUE(is_recoverable(code, available) || lost_count > 4);
      for (size_t index = 0; index < code.chunk_count; ++index) {
        if (!available[index] && can_reconstruct(code, available, index))
          ASSERT_EQ(reconstruct_from(code, pieces, available, index), pieces[index]);
      }
    }
  }
}

// A call is in up to three segments.
TEST(ParityGroupTest, EightOf400MachinesMakeUnderOneIn2000SegmentsUnreadable) {
  const ErasureCode code = make_grouped_code(6, 20);
  std::mt19937_64 random(1);
  size_t unreadable_count = 0;
  for (int trial = 0; trial < 200'000; ++trial) {
    std::bitset<400> failed;
    ChunkSet available = get_all_chunks(code);
    while (failed.count() < 8) {
      const size_t machine = random() % failed.size();
      failed.set(machine);
      if (machine < code.chunk_count) available.reset(machine);
    }
    unreadable_count += !is_recoverable(code, available);
  }
  EXPECT_GT(unreadable_count, 0);
  EXPECT_LT(unreadable_count, 100);
}

}  // namespace
}  // namespace callcap
