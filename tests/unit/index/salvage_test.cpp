#include <gmock/gmock.h>

#include <random>

#include "base/files.h"
#include "index/row.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

class SalvageTest : public testing::Test {
 protected:
  // Each sync writes one table file.
  void write_tables(int file_count) {
    const auto store = open_rocksdb_store(tables).value();
    for (int file = 0; file < file_count; ++file) {
      for (int index = 0; index < 1000; ++index) {
        const std::string key = (index % 10 == 0 ? "csegment/" : "e") + encode_key_integer(random());
        keys.insert(key);
        ASSERT_TRUE(store->write_batch({{Mutation::Kind::kPut, key, std::string(300, 'v')}}).ok());
      }
      ASSERT_TRUE(store->sync_data().ok());
    }
  }

  std::filesystem::path find_file(std::string_view name_part) const {
    return *std::find_if(std::filesystem::directory_iterator(tables), {}, [&](const auto& file) {
      return file.path().filename().native().find(name_part) != std::string::npos;
    });
  }

  // Expects each key to be salvaged or in a damaged range.
  size_t count_lost_keys() {
    const auto store = open_rocksdb_store(tables).value();
    EXPECT_TRUE(store->quarantine_data().ok());
    const std::unique_ptr<SalvageReader> reader = store->open_quarantined_data().value();
    std::set<std::string> lost_keys = keys;
    EXPECT_EQ(reader->read_entries([&](std::string_view key, std::string_view) {
      lost_keys.erase(std::string(key));
      return true;
    }),
              absl::OkStatus());
    const size_t lost_count = lost_keys.size();
    for (const KeyRange& range : reader->get_damaged_ranges())
      lost_keys.erase(lost_keys.lower_bound(range.start), lost_keys.upper_bound(range.end));
    EXPECT_THAT(lost_keys, testing::IsEmpty());
    return lost_count;
  }

  TemporaryDirectory directory;
  std::filesystem::path tables = directory / "tables";
  std::mt19937_64 random{1};
  std::set<std::string> keys;
};

TEST_F(SalvageTest, LosesOnlyTheDamagedBlocks) {
  constexpr size_t kBlockKeyCount = 54;
  for (int trial = 0; trial < 12; ++trial) {
    SCOPED_TRACE(trial);
    tables = directory / std::to_string(trial);
    keys.clear();
    write_tables(1);
    std::string content = read_text_file(find_file(".sst")).value();
    const size_t damage_count = 1 + trial % 4;
    for (size_t index = 0; index < damage_count; ++index) content[random() % (content.size() * 3 / 4)] ^= 1;
    ASSERT_TRUE(write_text_file(find_file(".sst"), content).ok());
    EXPECT_THAT(count_lost_keys(),
                testing::AllOf(testing::Gt(0), testing::Le(damage_count * kBlockKeyCount)));
  }
}

TEST_F(SalvageTest, ReportsAMissingFile) {
  write_tables(2);
  std::filesystem::remove(find_file(".sst"));
  EXPECT_EQ(count_lost_keys(), 1000u);
}

TEST_F(SalvageTest, ReportsATruncatedFile) {
  write_tables(2);
  std::filesystem::resize_file(find_file(".sst"), 5000);
  EXPECT_EQ(count_lost_keys(), 1000u);
}

TEST_F(SalvageTest, ManifestThatEndsEarlyGivesDataLossAndKeepsTheTables) {
  write_tables(2);
  std::filesystem::resize_file(find_file("MANIFEST"), std::filesystem::file_size(find_file("MANIFEST")) - 20);
  EXPECT_TRUE(absl::IsDataLoss(open_rocksdb_store(tables).value()->get_value("key").status()));
  EXPECT_EQ(count_lost_keys(), 0u);
}

}  // namespace
}  // namespace callcap
