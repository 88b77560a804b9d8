#include "sniffer/log_format.h"

#include <gtest/gtest.h>

#include "simulator/simulated_disk.h"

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
  for (const size_t size : {2, 4069, 4070, 4071, 100'000}) {
    const std::string payload(size, 'x');
    const SharedBytes bytes = make_batch(7, payload);
    EXPECT_EQ(bytes.size() % kDiskAlignment, 0U);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(bytes.data()) % kDiskAlignment, 0U);
    const LogBatch batch = decode_batch(bytes).value();
    EXPECT_EQ(batch.metadata.sequence(), 7U);
    EXPECT_EQ(as_text(batch.payload.get_view()), payload);
  }
}

TEST(LogFormatTest, DetectsEveryFlippedBit) {
  const Bytes intact = concatenate_batches({make_batch(7, "payload")});
  const size_t content_size = 24 + 2 + 7;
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
