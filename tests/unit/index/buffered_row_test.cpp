#include <gtest/gtest.h>

#include "index/row_store.h"
#include "runtime/posix_disk.h"
#include "simulator/simulated_key_value_store.h"
#include "support/temporary_directory.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

constexpr Timestamp kNow = 1'800'000'000 * kSecond;

class ObservedStore : public SimulatedKeyValueStore {
 public:
  using SimulatedKeyValueStore::SimulatedKeyValueStore;

  Status scan_range(const KeyRange& range, const Visitor& visitor) override {
    const Status status = SimulatedKeyValueStore::scan_range(range, visitor);
    leg_scan_count += is_leg_key(range.start);
    if (const auto callback = std::exchange(after_next_scan, nullptr)) callback();
    return status;
  }

  int leg_scan_count = 0;
  std::function<void()> after_next_scan;
};

class BufferedRowTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(rows.open_store(kNow).ok()); }

  void write_fragment(const std::string& node) {
    pb::RowBatch batch;
    *batch.add_rows() = make_record_row(leg.make_fragment(node, leg.start));
    ASSERT_TRUE(rows.write_batches({batch.SerializeAsString()}, kNow).ok());
  }

  void flush_rows() {
    ASSERT_TRUE(rows.flush_due_rows(kNow + kHour).ok());
    ASSERT_EQ(rows.get_buffered_size(), 0u);
  }

  size_t count_records() {
    return split_values(rows.read_row(make_leg_key(leg.get_id())).value().values()).size();
  }

  const TestLeg leg{.call_id = "call", .start = kNow};
  TemporaryDirectory directory;
  std::unique_ptr<Disk> disk = open_posix_disk(directory.get_path()).value();
  ObservedStore store{*disk};
  RowStore rows{*disk, store, kDay};
};

TEST_F(BufferedRowTest, TablesAreSearchedOnceUntilTheRowIsStored) {
  write_fragment("first");
  EXPECT_EQ(count_records(), 1u);
  write_fragment("second");
  EXPECT_EQ(count_records(), 2u);
  EXPECT_EQ(store.leg_scan_count, 1);
  flush_rows();
  write_fragment("third");
  EXPECT_EQ(count_records(), 3u);
  EXPECT_EQ(count_records(), 3u);
}

TEST_F(BufferedRowTest, FlushDuringAReadHidesNoChunkFromLaterReads) {
  write_fragment("first");
  store.after_next_scan = [&] {
    flush_rows();
    write_fragment("second");
  };
  EXPECT_EQ(count_records(), 1u);
  EXPECT_EQ(count_records(), 2u);
}

// After a restart, the journal has the values of most recently stored chunks.
TEST_F(BufferedRowTest, ChunkThatEqualsTheBufferedValuesIsNotDecoded) {
  write_fragment("first");
  flush_rows();
  const pb::Row row = make_record_row(leg.make_fragment("first", leg.start));
  const std::string chunk_key = make_chunk_key(make_row_digest(row.key(), row.values()));
  ASSERT_TRUE(store.write_batch({{Mutation::Kind::kPut, chunk_key, "malformed"}}).ok());
  write_fragment("first");
  EXPECT_EQ(count_records(), 1u);
  write_fragment("second");
  EXPECT_TRUE(absl::IsDataLoss(rows.read_row(row.key()).status()));
}

TEST(WriteBufferTest, RowThatGrowsDuringItsFlushIsNoLongerWhole) {
  const std::array keys = {make_leg_key({1, 2})};
  const std::array values = {RowView{keys[0], "\x01x"}};
  WriteBuffer buffer;
  buffer.add_rows(values, 1, kNow);
  buffer.mark_whole_row(keys[0], buffer.get_row(keys[0]).store_count);
  const std::vector<pb::Row> flushed = buffer.take_due_rows(kNow + kHour, 1);
  buffer.add_rows(values, 1, kNow);
  EXPECT_TRUE(buffer.get_row(keys[0]).is_whole);
  buffer.clear_whole_marks(keys);
  buffer.remove_rows(flushed);
  EXPECT_EQ(buffer.get_values(keys[0]), values[0].values);
  EXPECT_FALSE(buffer.get_row(keys[0]).is_whole);
}

}  // namespace
}  // namespace callcap
