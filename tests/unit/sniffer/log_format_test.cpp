#include "sniffer/log_format.h"

#include <gtest/gtest.h>

#include <random>

#include "simulator/simulated_disk.h"
#include "sniffer/checkpoint_compression.h"

namespace callcap {
namespace {

SharedBytes make_batch(uint64_t sequence, const std::string& payload, bool is_checkpoint = false) {
  pb::BatchMetadata metadata;
  metadata.set_sequence(sequence);
  if (is_checkpoint) metadata.mutable_checkpoint()->set_node("relay");
  const std::vector pieces = {SharedBytes(payload.substr(0, 2)), SharedBytes(),
                              SharedBytes(payload.substr(2))};
  return encode_batch(metadata, pieces);
}

Bytes concatenate_batches(std::initializer_list<SharedBytes> batches) {
  Bytes file;
  for (const SharedBytes& batch : batches) file.insert(file.end(), batch.data(), batch.data() + batch.size());
  return file;
}

// Returns -1 if the file has no readable checkpoint.
int count_readable_batches(const Bytes& file) {
  SimulatedDisk disk;
  disk.restore_snapshot({{"file", file}});
  StatusOr<BatchReader> reader = BatchReader::open_file(disk, "file");
  if (!reader.ok()) return -1;
  int batch_count = 0;
  while (reader->read_next().ok()) ++batch_count;
  return batch_count;
}

TEST(LogFormatTest, BatchIsAlignedAndRoundTrips) {
  for (const size_t size : {2, 4061, 4062, 4063, 100'000}) {
    const std::string payload(size, 'x');
    const SharedBytes bytes = make_batch(7, payload);
    EXPECT_EQ(bytes.size() % kDiskAlignment, 0U);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(bytes.data()) % kDiskAlignment, 0U);
    const LogBatch batch = decode_batch(bytes).value();
    EXPECT_EQ(batch.metadata.sequence(), 7U);
    EXPECT_EQ(as_text(batch.payload.get_view()), payload);
  }
}

TEST(LogFormatTest, FileIsUnreadableUntilItContinuesAfterItsOverlap) {
  const auto encode_metadata = [](uint64_t sequence, Timestamp pending_checkpoint_time) {
    pb::BatchMetadata metadata;
    metadata.set_sequence(sequence);
    metadata.set_end_time(sequence * kSecond);
    metadata.set_pending_checkpoint_time(pending_checkpoint_time);
    if (sequence == 5) metadata.mutable_checkpoint()->set_has_overlap(true);
    return encode_batch(metadata, {});
  };
  const SharedBytes checkpoint = encode_metadata(5, 0);
  const SharedBytes repeated = encode_metadata(6, 5 * kSecond);
  EXPECT_EQ(count_readable_batches(concatenate_batches({checkpoint})), -1);
  EXPECT_EQ(count_readable_batches(concatenate_batches({checkpoint, repeated})), -1);
  EXPECT_EQ(count_readable_batches(concatenate_batches({checkpoint, repeated, encode_metadata(7, 0)})), 2);
}

TEST(LogFormatTest, CompressesInputBatches) {
  const std::string payload(140'000, '\0');  // RTP entries without payloads.
  const SharedBytes bytes = make_batch(7, payload);
  EXPECT_EQ(bytes.size(), round_up(60'000, kDiskAlignment));
  EXPECT_EQ(as_text(decode_batch(bytes).value().payload.get_view()), payload);
}

// Returns `size` bytes in records of 64 bytes, of which the first `random_byte_count` are random.
std::string make_records(size_t size, size_t random_byte_count) {
  std::mt19937 generator(size);
  std::string records(size, '\0');
  for (size_t index = 0; index < size; ++index) {
    if (index % 64 < random_byte_count) records[index] = static_cast<char>(generator());
  }
  return records;
}

TEST(LogFormatTest, CompressesLargeCheckpoints) {
  for (const size_t size : {1 << 20, (1 << 20) + 3, (22 << 20) + 5}) {
    const std::string payload = make_records(size, 8);
    const SharedBytes checkpoint = make_batch(7, payload, /*is_checkpoint=*/true);
    EXPECT_LT(checkpoint.size(), size / 3);
    EXPECT_TRUE(as_text(decode_batch(checkpoint).value().payload.get_view()) == payload) << size;
    EXPECT_EQ(count_readable_batches(concatenate_batches({checkpoint, make_batch(8, "input")})), 1);
  }
}

TEST(LogFormatTest, CheckpointRoundTripsIfIncompressibleOrAboveTheMaximumRatio) {
  for (const size_t random_byte_count : {0, 64}) {
    const std::string payload = make_records(3 << 20, random_byte_count);
    const LogBatch batch = decode_batch(make_batch(7, payload, /*is_checkpoint=*/true)).value();
    EXPECT_TRUE(as_text(batch.payload.get_view()) == payload) << random_byte_count;
  }
}

TEST(LogFormatTest, CheckpointDecompressionRejectsTruncationAndWrongSizes) {
  const SharedBytes payload(make_records(3 << 20, 8));
  Bytes compressed(payload.size());
  compressed.resize(compress_checkpoint({&payload, 1}, compressed).value());
  for (const size_t size : {payload.size() - 1, payload.size(), payload.size() + 1}) {
    Bytes output(size);
    EXPECT_EQ(decompress_checkpoint(compressed, output), size == payload.size());
    EXPECT_FALSE(decompress_checkpoint(ByteView(compressed).first(compressed.size() - 1), output));
  }
}

TEST(LogFormatTest, DetectsEveryFlippedBit) {
  const Bytes intact = concatenate_batches({make_batch(7, "payload")});
  const size_t content_size = 32 + 2 + 7;
  for (size_t bit = 0; bit < content_size * 8; ++bit) {
    Bytes corrupt = intact;
    corrupt[bit / 8] ^= 1 << bit % 8;
    EXPECT_TRUE(absl::IsDataLoss(decode_batch(SharedBytes(corrupt)).status())) << bit;
  }
}

TEST(LogFormatTest, ReaderStopsAtATornOrOutOfSequenceBatch) {
  const SharedBytes checkpoint = make_batch(4, "state", true);
  Bytes file =
      concatenate_batches({checkpoint, make_batch(5, "first"), make_batch(6, std::string(9000, 'x'))});
  EXPECT_EQ(count_readable_batches(file), 2);
  file.resize(file.size() - kDiskAlignment);
  EXPECT_EQ(count_readable_batches(file), 1);
  EXPECT_EQ(count_readable_batches(concatenate_batches({checkpoint, make_batch(6, "second")})), 0);
  EXPECT_EQ(count_readable_batches(concatenate_batches({make_batch(5, "first")})), -1);
  EXPECT_EQ(count_readable_batches({}), -1);
}

TEST(LogFormatTest, ListsOnlyLogFiles) {
  SimulatedDisk disk;
  const LogName log{"logs", 0xf00000000000abcd};
  disk.restore_snapshot(
      {{log.get_path(9), {}}, {log.get_path(12), {}}, {log.get_path(13) + ".bak", {}}, {"logs/notes", {}}});
  EXPECT_EQ(list_logs(disk, "logs").value(), (std::map<uint64_t, FileSlices>{{log.id, {9, 12}}}));
}

}  // namespace
}  // namespace callcap
