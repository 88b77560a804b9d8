#include <gmock/gmock.h>
#include <rocksdb/sst_file_reader.h>
#include <sys/resource.h>

#include <csignal>
#include <random>

#include "base/files.h"
#include "index/call_evaluation.h"
#include "index/chunk.h"
#include "index/index_role.h"
#include "index/row_store.h"
#include "index/search_table.h"
#include "index/search_terms.h"
#include "runtime/posix_disk.h"
#include "support/temporary_directory.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

constexpr Timestamp kCallStart = 1'800'000'000 * kSecond;
constexpr Timestamp kNow = kCallStart + 10 * kMinute;

class StorageTest : public testing::Test {
 protected:
  Status open_store() {
    rows.reset();
    store.reset();
    store = open_rocksdb_store(directory / kIndexTableDirectory).value();
    rows.emplace(*disk, *store, 30 * kDay);
    RETURN_IF_ERROR(rows->open_store(kNow));
    return rows->replay_journal(kMaxTimestamp).status();
  }

  static pb::Record make_seal(const TestLeg& leg) {
    pb::Record record = make_record(leg.get_id(), "", leg.start);
    record.mutable_seal()->set_sealed_at(leg.start + kMinute);
    *record.mutable_seal()->mutable_search_entry() = make_search_entry(leg.make_state("proxy"));
    return record;
  }

  void write_records(const std::vector<pb::Record>& records, Timestamp now) {
    pb::RowBatch batch;
    for (const pb::Record& record : records) *batch.add_rows() = make_record_row(record);
    ASSERT_TRUE(rows->write_batches({batch.SerializeAsString()}, now).ok());
  }

  void write_call(const TestLeg& leg, Timestamp now) {
    write_records({leg.make_state("proxy", leg.start, leg.start + kSecond),
                   leg.make_fragment("proxy", leg.start), make_seal(leg)},
                  now);
  }

  pb::SearchResponse search_calls(const SearchQuery& query) {
    pb::SearchRequest request;
    *request.mutable_conditions() = make_search_conditions(query, 0).value();
    request.set_shards(kAllShards);
    request.set_first_position(get_first_position_before(kMaxTimestamp));
    request.set_limit(query.page_size);
    return rows->search_calls(request, {}, rows->get_unsealed_legs().find_positions(request), kNow).value();
  }

  // Returns the uncompressed keys, values and chunks.
  static std::string read_table_file(const std::filesystem::path& path) {
    rocksdb::SstFileReader reader{rocksdb::Options()};
    EXPECT_TRUE(reader.Open(path).ok());
    const std::unique_ptr<rocksdb::Iterator> entry(reader.NewIterator({}));
    std::string content;
    for (entry->SeekToFirst(); entry->Valid(); entry->Next()) {
      const std::string key = entry->key().ToString();
      content += key + entry->value().ToString();
      if (get_table(key) != Table::kLegs) continue;
      EXPECT_EQ(decompress_chunk(key, entry->value().ToStringView(), content), absl::OkStatus());
    }
    return content;
  }

  bool contains_text_on_disk(std::string_view text) const {
    return std::ranges::any_of(
        std::filesystem::recursive_directory_iterator(directory.get_path()), [&](const auto& file) {
          std::string content = file.is_regular_file() ? read_text_file(file).value_or("") : "";
          if (file.path().extension() == ".sst") content += read_table_file(file.path());
          return content.find(text) != std::string::npos;
        });
  }

  TemporaryDirectory directory;
  std::unique_ptr<Disk> disk = open_posix_disk(directory.get_path()).value();
  std::unique_ptr<KeyValueStore> store;
  std::optional<RowStore> rows;
};

TEST_F(StorageTest, OpensTheSampleOfFormatVersion1) {
  std::filesystem::copy("tests/data/index-v1", directory / "index", std::filesystem::copy_options::recursive);
  ASSERT_TRUE(open_store().ok());
  const auto read_table = [&](Table table) {
    const KeyRange range = make_prefix_range(make_table_prefix(table));
    pb::RowSelection selection;
    selection.set_range_start(range.start);
    selection.set_range_end(range.end);
    selection.set_row_limit(10);
    const pb::ReadRowsResponse response = rows->read_rows(selection).value();
    RowSet result;
    for (const pb::Row& row : response.rows()) result.rows[row.key()].values = row.values();
    return result;
  };
  const CoverageSnapshot coverage{
      .time = kNow,
      .keys = {make_coverage_key(kNow / kDay, "proxy")},
      .shards = kAllShards,
      .timelines = CoverageTimelines(read_table(Table::kCoverage), ClusterView({}))};
  const RowSet legs = read_table(Table::kLegs);
  EXPECT_TRUE(legs.rows.contains(make_leg_key(TestLeg{"stored"}.get_id())));
  std::vector<std::string> call_ids;
  for (const EvaluatedCall& call : evaluate_calls(legs, coverage, 0).calls) {
    call_ids.push_back(call.manifest.legs(0).state().call_id());
    EXPECT_EQ(call.manifest.sealed_at(), call.manifest.start() + kMinute);
    EXPECT_EQ(call.manifest.packet_count(), 250u);
    // The sample's coverage starts with its first call, so only the time before that is unknown.
    EXPECT_EQ(call.manifest.gaps_size(), call_ids.back() == "stored" ? 1 : 0);
    for (const pb::ManifestGap& gap : call.manifest.gaps())
      EXPECT_EQ(gap.range().end(), call.manifest.start());
  }
  EXPECT_THAT(call_ids, testing::ElementsAre("stored", "journaled"));
  EXPECT_EQ(search_calls({.to_number = "15550100002"}).positions_size(), 2);
  const std::string entry = read_table(Table::kCatalog).rows.at(make_catalog_key("key")).values;
  EXPECT_EQ(parse_message<pb::CatalogValue>(split_values(entry).at(0)).value(), "value");
}

TEST_F(StorageTest, RowOfVersion1TakesALateRecordAndIsThenMarkedForEarlierReleasesToRefuse) {
  std::filesystem::copy("tests/data/index-v1", directory / "index", std::filesystem::copy_options::recursive);
  ASSERT_TRUE(open_store().ok());
  const TestLeg leg{.call_id = "stored", .start = kCallStart};
  const pb::Record late_record = leg.make_fragment("late", leg.start);
  const std::string key = make_leg_key(leg.get_id());
  const std::string expected =
      merge_values(key, rows->read_row(key).value().values() + make_record_row(late_record).values());
  write_records({late_record}, kNow);
  ASSERT_TRUE(rows->flush_due_rows(kNow + kHour).ok());
  ASSERT_EQ(rows->get_buffered_size(), 0u);
  EXPECT_EQ(rows->read_row(key).value().values(), expected);
  EXPECT_EQ(store->get_value("nformat_version").value(), "3");
}

TEST_F(StorageTest, RefusesAnUnknownFormatVersion) {
  ASSERT_TRUE(open_store().ok());
  ASSERT_TRUE(store->write_batch({{Mutation::Kind::kPut, "nformat_version", "99"}}).ok());
  EXPECT_THAT(get_message(open_store()), testing::HasSubstr("format version 99"));
}

TEST_F(StorageTest, CorruptFilesGiveDataLossUntilTheyAreQuarantined) {
  for (const char* name : {"CURRENT", "MANIFEST-000005", "000009.sst"}) {
    SCOPED_TRACE(name);
    const std::filesystem::path tables = directory / name;
    std::filesystem::copy("tests/data/index-v1/tables", tables);
    std::string content = read_text_file(tables / name).value();
    content[3] ^= 1;
    ASSERT_TRUE(write_text_file(tables / name, content).ok());
    store = open_rocksdb_store(tables).value();
    const auto scan_store = [&] {
      return store->scan_range({"a", "z"}, [](std::string_view, std::string_view) { return true; });
    };
    EXPECT_TRUE(absl::IsDataLoss(scan_store()));
    ASSERT_TRUE(store->quarantine_data().ok());
    EXPECT_TRUE(scan_store().ok());
    EXPECT_TRUE(std::filesystem::exists(tables.string() + ".corrupt"));
    ASSERT_TRUE(store->remove_quarantined_data().ok());
    EXPECT_FALSE(std::filesystem::exists(tables.string() + ".corrupt"));
  }
}

TEST_F(StorageTest, MissingCurrentFileGivesDataLossAndKeepsTheTables) {
  const std::filesystem::path tables = directory / "tables";
  std::filesystem::copy("tests/data/index-v1/tables", tables);
  ASSERT_TRUE(open_rocksdb_store(tables).ok());
  std::filesystem::remove(tables / "CURRENT");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_TRUE(absl::IsDataLoss(open_rocksdb_store(tables).value()->get_value("key").status()));
    EXPECT_TRUE(std::filesystem::exists(tables / "000009.sst"));
  }
}

TEST_F(StorageTest, ResumesAfterAFailedFlushAndWaitsForEachLaterOne) {
  ASSERT_TRUE(open_store().ok());
  // Incompressible, so that no compaction in the background can shrink the tables by a value's size.
  std::string value(1 << 20, 0);
  std::ranges::generate(value, std::mt19937(1));
  const auto write_and_sync = [&](const std::string& key) {
    RETURN_IF_ERROR(store->write_batch({{Mutation::Kind::kPut, key, value}}));
    return store->sync_data();
  };
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit small_limit{1000, original_limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small_limit);
  const Status failure = write_and_sync("failed");
  setrlimit(RLIMIT_FSIZE, &original_limit);
  EXPECT_THAT(get_message(failure), testing::HasSubstr("File too large"));
  store->sync_data().IgnoreError();  // It reports the error again, and resumes.

  for (const char* key : {"first", "second"}) {
    const uint64_t previous_size = store->get_disk_size();
    ASSERT_EQ(write_and_sync(key), absl::OkStatus());
    EXPECT_GT(store->get_disk_size(), previous_size + value.size() / 2) << key;
  }
  ASSERT_TRUE(open_store().ok());
  EXPECT_TRUE(store->get_value("failed").value().has_value());
}

TEST_F(StorageTest, BatchHasTheEffectOfItsMutationsInTheirOrder) {
  ASSERT_TRUE(open_store().ok());
  using enum Mutation::Kind;
  std::vector<Mutation> mutations = {{kPut, "z4", "erased"},     {kPut, "z2", "erased"},
                                     {kDeleteRange, "z3", "z5"}, {kDelete, "z2"},
                                     {kDeleteRange, "z0", "z2"}, {kPut, "z3", "kept"}};
  for (int version = 0; version < 100; ++version) mutations.push_back({kPut, "z1", std::to_string(version)});
  ASSERT_TRUE(store->write_batch(mutations).ok());
  std::string entries;
  const auto append_entry = [&](std::string_view key, std::string_view value) {
    entries.append(key).append("=").append(value).append(" ");
    return true;
  };
  ASSERT_TRUE(store->scan_range(make_prefix_range("z"), append_entry).ok());
  EXPECT_EQ(entries, "z1=99 z3=kept ");
}

TEST_F(StorageTest, DeletionLeavesNoTraceInAnyFile) {
  ASSERT_TRUE(open_store().ok());
  const std::string number = "4917263058";
  const TestLeg leg{.call_id = "call", .start = kCallStart, .to_number = number};
  write_call(leg, kNow);
  ASSERT_TRUE(rows->flush_due_rows(kNow + kMinute).ok());
  pb::Record deletion = make_record(leg.get_id(), "", leg.start);
  deletion.mutable_deletion()->set_end(kNow);
  write_records({deletion}, kNow + kMinute);
  ASSERT_TRUE(rows->trim_journal().ok());
  ASSERT_TRUE(contains_text_on_disk("block key"));
  ASSERT_TRUE(contains_text_on_disk(number));

  ASSERT_TRUE(rows->flush_due_rows(kNow + 2 * kMinute).ok());
  for (const KeyRange& range : rows->take_erased_ranges()) ASSERT_TRUE(store->purge_range(range).ok());
  EXPECT_FALSE(contains_text_on_disk("block key"));
  EXPECT_FALSE(contains_text_on_disk(number));
}

TEST_F(StorageTest, PurgeOfADeletedCallResumesAfterARestart) {
  ASSERT_TRUE(open_store().ok());
  const TestLeg leg{.call_id = "call", .start = kNow};
  write_call(leg, kNow);
  ASSERT_TRUE(rows->flush_due_rows(kNow + kMinute).ok());
  ASSERT_TRUE(store->sync_data().ok());
  pb::Record tombstone = make_record(leg.get_id(), "", leg.start);
  tombstone.mutable_deletion()->set_end(leg.start + kMinute);
  write_records({tombstone}, kNow + kMinute);
  ASSERT_TRUE(rows->flush_due_rows(kNow + 2 * kMinute).ok());
  const std::vector<KeyRange> expected_ranges = rows->take_erased_ranges();
  ASSERT_GT(expected_ranges.size(), 1);
  ASSERT_TRUE(open_store().ok());
  const std::vector<KeyRange> ranges = rows->take_erased_ranges();
  for (const KeyRange& expected : expected_ranges) {
    EXPECT_TRUE(std::ranges::any_of(ranges, [&](const KeyRange& range) {
      return range.start <= expected.start && range.end >= expected.end;
    }));
  }
}

TEST_F(StorageTest, BroadPrefixReturnsTheNewestCalls) {
  ASSERT_TRUE(open_store().ok());
  constexpr int kCallCount = 21'000;
  for (int index = 0; index < kCallCount; ++index) {
    const pb::Row row = make_record_row(make_seal(
        {.call_id = "call", .start = kCallStart + index, .to_number = std::to_string(199'999 - index)}));
    ASSERT_TRUE(store->write_batch(make_search_mutations(row.key(), row.values())).ok());
  }
  const pb::SearchResponse response = search_calls({.to_number = "1*", .page_size = 2});
  ASSERT_EQ(response.positions_size(), 2);
  EXPECT_EQ(decode_search_position(response.positions(0)).start, kCallStart + kCallCount - 1);
  EXPECT_EQ(decode_search_position(response.next_position()).start, kCallStart + kCallCount - 3);
}

}  // namespace
}  // namespace callcap
