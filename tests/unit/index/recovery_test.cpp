#include "base/files.h"
#include "index/backup.h"
#include "index/chunk.h"
#include "index/rocksdb_salvage.h"
#include "index/row_store.h"
#include "index/rpc_methods.h"
#include "records/conversions.h"
#include "support/temporary_directory.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Property;

// The replicas have RocksDB tables on the real disk, and their journals on the simulated one.
class RecoveryTest : public IndexFixture {
 protected:
  static constexpr int kCallCount = 400;

  struct Outcomes {
    int complete_count = 0;
    int reported_count = 0;  // Unavailable, or with a gap.
  };

  RecoveryTest() {
    open_tables = [this](const std::string& node) { return open_rocksdb_store(get_tables(node)).value(); };
  }
  ~RecoveryTest() override { cluster.reset(); }

  std::filesystem::path get_tables(const std::string& node) const { return directory / node / "tables"; }

  // Leaves no row of the calls in the journal.
  void store_calls(int node_count) {
    start_cluster(node_count, {.is_standalone = node_count == 1});
    publish_calls("call", kCallCount);
    cluster->run_for(2 * kMinute);
  }

  void corrupt_tables(const std::string& node, const std::vector<double>& relative_offsets) {
    get_node(node).kill_process();
    ASSERT_TRUE(open_tables(node)->purge_range({"a", "z"}).ok());
    for (const auto& file : std::filesystem::directory_iterator(get_tables(node))) {
      if (file.path().extension() != ".sst") continue;
      std::string content = read_text_file(file).value();
      for (const double offset : relative_offsets) content[content.size() * offset] ^= '\xff';
      ASSERT_TRUE(write_text_file(file, content).ok());
    }
    get_node(node).start_process();
  }

  void erase_disk(const std::string& node) {
    get_node(node).kill_process();
    std::filesystem::remove_all(directory / node);
    restart_with_disk(node, {});
  }

  Bytes take_backup(const std::string& node) {
    std::vector<std::string> journal_files;
    for (const auto& [path, content] : get_node(node).get_disk().take_snapshot()) {
      if (path.starts_with("index/journal")) journal_files.emplace_back(as_text(content));
    }
    // As in back_up_index: a compaction in another thread can remove the files that are being opened.
    StatusOr<std::unique_ptr<KeyValueStore>> tables;
    for (int attempt = 0; attempt < kMaxSnapshotAttemptCount && !tables.ok(); ++attempt)
      tables = open_rocksdb_snapshot(get_tables(node));
    Bytes backup;
    EXPECT_TRUE(encode_backup(*tables.value(), journal_files, [&](ByteView bytes) {
                  backup.insert(backup.end(), bytes.begin(), bytes.end());
                  return absl::OkStatus();
                }).ok());
    return backup;
  }

  void restore_backup(const std::string& node, ByteView backup) {
    ASSERT_TRUE(replace_file(get_node(node).get_disk(), "index/restore/backup", backup).ok());
    cluster->run_for(20 * kSecond);
  }

  // Fails the test for each call that is not found, or that lacks packets without a gap.
  Outcomes classify_calls(const std::string& prefix = "call", int count = kCallCount) {
    Outcomes outcomes;
    for (int index = 0; index < count; ++index) {
      const auto calls = find_calls(prefix + std::to_string(index));
      if (absl::IsUnavailable(calls.status()) || (!calls.value().empty() && calls->front().gaps_size() > 0)) {
        ++outcomes.reported_count;
      } else if (!calls->empty() && calls->front().packet_count() == kCallPacketCount) {
        ++outcomes.complete_count;
      }
    }
    EXPECT_EQ(outcomes.complete_count + outcomes.reported_count, count);
    return outcomes;
  }

  std::vector<std::string> list_journal_files() {
    std::vector<std::string> paths = get_node("index1").get_disk().list_files("index/journal").value();
    for (std::string& path : paths) path.insert(0, "index/journal/");
    return paths;
  }

  std::string get_alerts(const std::string& node) {
    const pb::NodeStatus status = get_status(node);
    std::string text;
    for (const pb::Alert& alert : status.alerts()) text += alert.kind() + ": " + alert.message() + "\n";
    return text;
  }

  TemporaryDirectory directory;
};

TEST_F(RecoveryTest, EmptyReplicaIsRebuiltFromTwoCorruptOnes) {
  store_calls(3);
  corrupt_tables("index1", {0.15});
  corrupt_tables("index2", {0.4});
  erase_disk("index3");
  cluster->run_for(kMinute);
  expect_complete_calls("call", kCallCount);
  EXPECT_EQ(search_call_ids({}).size(), size_t{kCallCount});
  EXPECT_THAT(get_alerts("index1"), testing::Not(HasSubstr("index_replica_stale")));
}

TEST_F(RecoveryTest, ScrubRepairsDamageThatNoLookupReads) {
  store_calls(3);
  for (const char* node : {"index1", "index2", "index3"}) {
    corrupt_tables(node, {0.3});
    cluster->run_for(kMinute);
    EXPECT_GT(get_metric(node, "index_repaired_rows_total"), 20);
    EXPECT_THAT(get_alerts(node), IsEmpty());
    EXPECT_FALSE(std::filesystem::exists(directory / node / "tables.corrupt"));
  }
  expect_complete_calls("call", kCallCount);
}

TEST_F(RecoveryTest, StandaloneNodeSalvagesItsRowsAndRestoresTheOthers) {
  store_calls(1);
  const Bytes backup = take_backup("index1");
  corrupt_tables("index1", {0.2, 0.45});
  cluster->run_for(kMinute);
  const Outcomes outcomes = classify_calls();
  EXPECT_GT(outcomes.complete_count, kCallCount / 2);
  EXPECT_GT(outcomes.reported_count, 0);
  EXPECT_THAT(get_alerts("index1"), HasSubstr("index_rows_lost"));
  EXPECT_FALSE(std::filesystem::exists(directory / "index1/tables.corrupt"));
  publish_calls("new", 50);
  cluster->run_for(kMinute);
  expect_complete_calls("new", 50);

  restore_backup("index1", backup);
  expect_complete_calls("call", kCallCount);
}

TEST_F(RecoveryTest, NoFileHasTheRowsOfACallThatIsDeletedAfterASalvageWithLosses) {
  store_calls(1);
  corrupt_tables("index1", {0.2});
  cluster->run_for(kMinute);
  ASSERT_THAT(get_alerts("index1"), HasSubstr("index_rows_lost"));
  const pb::Manifest call = find_call(search_call_ids({}).at(0));
  ASSERT_TRUE(run_task(get_client().delete_call(call)).ok());
  cluster->run_for(2 * kMinute);
  get_node("index1").kill_process();
  const std::string key = make_leg_key(from_proto(call.legs(0).id()));
  std::string values;
  ASSERT_TRUE(open_salvage_reader(directory / "index1")
                  .value()
                  ->read_entries([&](std::string_view chunk_key, std::string_view chunk) {
                    if (chunk_key.starts_with(key)) decompress_chunk(chunk_key, chunk, values).IgnoreError();
                    return true;
                  })
                  .ok());
  EXPECT_TRUE(contains_fact(values, {pb::Record::kDeletion}));
  EXPECT_FALSE(contains_fact(values, {pb::Record::kLegState, pb::Record::kFragment, pb::Record::kSeal}));
}

TEST_F(RecoveryTest, ReplicaThatLacksOneOfItsShardsGivesNoBackup) {
  store_calls(3);
  get_node("index1").kill_process();
  const std::unique_ptr<KeyValueStore> tables = open_tables("index1");
  const auto back_up_tables = [&] {
    return encode_backup(*tables, {}, [](ByteView) { return absl::OkStatus(); });
  };
  ASSERT_EQ(back_up_tables(), absl::OkStatus());
  pb::RepairProgress progress = read_progress(*tables).value();
  progress.set_initialized_shards(progress.initialized_shards() & ~get_shard_bit(3));
  ASSERT_TRUE(RowStore(get_node("index1").get_disk(), *tables, kDay).save_progress(progress).ok());
  EXPECT_THAT(get_message(back_up_tables()), HasSubstr("has not caught up on 1 of its shards"));
}

TEST_F(RecoveryTest, StandaloneNodeReportsAChunkThatDoesNotDecode) {
  store_calls(1);
  get_node("index1").kill_process();
  std::unique_ptr<KeyValueStore> tables = open_tables("index1");
  std::vector<std::string> keys;
  ASSERT_TRUE(tables
                  ->scan_range(make_prefix_range(make_table_prefix(Table::kLegs)),
                               [&](std::string_view key, std::string_view) {
                                 keys.emplace_back(key);
                                 return true;
                               })
                  .ok());
  ASSERT_TRUE(tables->write_batch({{Mutation::Kind::kPut, keys.at(keys.size() / 2), "no chunk"}}).ok());
  ASSERT_TRUE(tables->sync_data().ok());
  tables.reset();
  get_node("index1").start_process();
  cluster->run_for(20 * kSecond);
  classify_calls();
  cluster->run_for(kMinute);
  EXPECT_THAT(get_alerts("index1"), HasSubstr("index_rows_lost"));
  EXPECT_GT(classify_calls().complete_count, kCallCount - 5);
}

TEST_F(RecoveryTest, StandaloneNodeLosesNothingWithADamagedManifest) {
  store_calls(1);
  get_node("index1").kill_process();
  const std::string current = read_text_file(get_tables("index1") / "CURRENT").value();
  const std::filesystem::path manifest = get_tables("index1") / current.substr(0, current.size() - 1);
  std::string content = read_text_file(manifest).value();
  // A record has a checksum of 4 bytes, a size of 2 bytes and a type.
  size_t offset = 0;
  for (int index = 0; index < 3; ++index)
    offset += 7 + load_unaligned<uint16_t>(&as_bytes(content)[offset + 4]);
  content[offset + 5] ^= '\xff';
  ASSERT_TRUE(write_text_file(manifest, content).ok());
  get_node("index1").start_process();
  cluster->run_for(20 * kSecond);
  expect_complete_calls("call", kCallCount);
  EXPECT_THAT(get_alerts("index1"), IsEmpty());
}

TEST_F(RecoveryTest, StandaloneNodeReportsACorruptJournalButNoTornOne) {
  start_cluster(1, {.is_standalone = true});
  const auto modify_journal = [&](const std::function<void(Bytes&)>& modify) {
    SimulatedDisk::Snapshot disk = get_node("index1").get_disk().take_snapshot();
    for (auto& [path, content] : disk) {
      if (path.starts_with("index/journal")) modify(content);
    }
    restart_with_disk("index1", disk);
    cluster->run_for(2 * kMinute);
  };
  publish_calls("torn", 20);
  cluster->run_for(15 * kSecond);
  SimulatedDisk::Snapshot torn_disk = get_node("index1").get_disk().take_snapshot();
  // An unacknowledged append has written only the start of a frame.
  Bytes& newest_file = torn_disk.at(list_journal_files().back());
  const Bytes frame_start(newest_file.begin(), newest_file.begin() + 7);
  newest_file.insert(newest_file.end(), frame_start.begin(), frame_start.end());
  restart_with_disk("index1", torn_disk);
  cluster->run_for(2 * kMinute);
  EXPECT_THAT(get_alerts("index1"), IsEmpty());
  expect_complete_calls("torn", 20);

  publish_calls("call", 20);
  cluster->run_for(15 * kSecond);
  modify_journal([](Bytes& content) {
    if (const size_t offset = as_text(content).find("block key"); offset != std::string::npos)
      content[offset] ^= 1;
  });
  EXPECT_GT(classify_calls("call", 20).reported_count, 0);
  EXPECT_THAT(get_alerts("index1"), HasSubstr("index_rows_lost"));
  expect_complete_calls("torn", 20);
}

class JournalDamageTest : public RecoveryTest, public testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(Kinds, JournalDamageTest, testing::Values("zeroed", "truncated", "missing"));

TEST_P(JournalDamageTest, StandaloneNodeReportsTheLostEndOfAnOlderFile) {
  start_cluster(1, {.is_standalone = true});
  cluster->run_for(kMinute);
  const TestLeg leg = make_leg("call");
  get_publisher("proxy").publish_record(leg.make_state("proxy", leg.start + kSecond));
  cluster->run_for(kMinute);
  SimulatedDisk::Snapshot disk = get_node("index1").get_disk().take_snapshot();
  const std::vector<std::string> paths = list_journal_files();
  const std::string& path = paths.at(paths.size() - 2);
  Bytes& content = disk.at(path);
  if (GetParam() == "zeroed") std::fill(content.end() - 20, content.end(), 0);
  if (GetParam() == "truncated") content.clear();
  if (GetParam() == "missing") disk.erase(path);
  restart_with_disk("index1", disk);
  get_publisher("proxy").publish_record(leg.make_state("proxy", leg.start + kSecond, cluster->get_time()));
  cluster->run_for(kMinute);
  EXPECT_THAT(get_alerts("index1"), HasSubstr("index_rows_lost"));
  EXPECT_THAT(find_call("call").gaps(), Contains(Property(&pb::ManifestGap::reason, "index_rows_lost")));
}

TEST_P(JournalDamageTest, StandaloneNodeReportsTheLostEndOfTheNewestFile) {
  start_cluster(1, {.is_standalone = true});
  cluster->run_for(kMinute);
  ASSERT_TRUE(run_task(get_client().put_entry({.key = "key", .value = "value"})).ok());
  SimulatedDisk::Snapshot disk = get_node("index1").get_disk().take_snapshot();
  const std::string path = list_journal_files().back();
  Bytes& content = disk.at(path);
  if (GetParam() == "zeroed") std::fill(content.end() - 20, content.end(), 0);
  if (GetParam() == "truncated") content.pop_back();
  if (GetParam() == "missing") disk.erase(path);
  restart_with_disk("index1", disk);
  cluster->run_for(kMinute);
  EXPECT_THAT(get_alerts("index1"), HasSubstr("index_rows_lost"));
}

TEST_F(RecoveryTest, StandaloneNodeReportsTheLossOfAllJournalFilesButNoPowerLoss) {
  start_cluster(1, {.is_standalone = true});
  for (int count = 0; count < 50; ++count) {
    publish_calls("call" + std::to_string(count), 1);
    cluster->run_for(cluster->generate_uniform(kMillisecond, 3 * kSecond));
    get_node("index1").lose_power();
    get_node("index1").start_process();
  }
  cluster->run_for(kMinute);
  EXPECT_THAT(get_alerts("index1"), IsEmpty());
  SimulatedDisk::Snapshot disk = get_node("index1").get_disk().take_snapshot();
  for (const std::string& path : list_journal_files()) disk.erase(path);
  restart_with_disk("index1", disk);
  cluster->run_for(kMinute);
  EXPECT_THAT(get_alerts("index1"), HasSubstr("index_rows_lost"));
}

TEST_F(RecoveryTest, StandaloneNodeReportsDamageThatAffectsOnlyTheCatalog) {
  start_cluster(1, {.is_standalone = true});
  for (int index = 0; index < 300; ++index) {
    std::string value;
    while (value.size() < 1000) value += std::to_string(cluster->generate_random());
    ASSERT_TRUE(run_task(get_client().put_entry({"segment/" + std::to_string(index), 1, value})).ok());
  }
  cluster->run_for(2 * kMinute);
  corrupt_tables("index1", {0.3});
  cluster->run_for(kMinute);
  EXPECT_LT(run_task(get_client().scan_entries("segment/", "", 1000)).value().size(), 300);
  EXPECT_THAT(get_alerts("index1"), HasSubstr("index_rows_lost"));
  EXPECT_FALSE(std::filesystem::exists(directory / "index1/tables.corrupt"));
}

TEST_F(RecoveryTest, BackupFromJustAfterALossDoesNotClearIt) {
  store_calls(3);
  for (const char* node : {"index1", "index2", "index3"}) erase_disk(node);
  cluster->run_for(20 * kSecond);
  get_node("index1").kill_process();
  {
    // The replica's comparison with its peers lags the present by some seconds.
    const std::unique_ptr<KeyValueStore> tables = open_tables("index1");
    pb::RepairProgress progress = read_progress(*tables).value();
    for (Timestamp& time : *progress.mutable_complete_times()) time = cluster->get_time() - 25 * kSecond;
    ASSERT_TRUE(
        tables->write_batch({{Mutation::Kind::kPut, "nrepair_progress", progress.SerializeAsString()}}).ok());
    ASSERT_TRUE(tables->sync_data().ok());
  }
  const Bytes backup = take_backup("index1");
  get_node("index1").start_process();
  restore_backup("index2", backup);
  EXPECT_THAT(get_node("index2").get_disk().list_files("index/restore").value(), IsEmpty());
  const Timestamp horizon = cluster->get_time() - cluster->get_options().retention;
  EXPECT_THAT(get_alerts("index2"), HasSubstr("from between " + format_time(horizon).substr(0, 10)));
}

TEST_F(RecoveryTest, BackupOfAnotherClusterIsRefused) {
  store_calls(1);
  const Bytes backup = take_backup("index1");
  cluster.reset();
  std::filesystem::remove_all(directory / "index1");
  start_cluster(1, {.seed = 2, .is_standalone = true});
  restore_backup("index1", backup);
  EXPECT_THAT(get_alerts("index1"), HasSubstr("the backup is of cluster"));
  EXPECT_THAT(search_call_ids({}), IsEmpty());
}

TEST_F(RecoveryTest, CallThatWasSealedOnTheTimeoutHasAGapIfItsLaterRecordsMayBeLost) {
  start_cluster();
  cluster->set_node_isolated("relay", true);
  publish_calls("call", 1);
  cluster->run_for(2 * kMinute);
  ASSERT_EQ(find_call("call0").state(), pb::Manifest::SEALED);
  const Bytes backup = take_backup("index1");
  cluster->set_node_isolated("relay", false);
  cluster->run_for(kMinute);
  expect_complete_calls("call", 1);
  cluster->run_for(kMinute);
  const Bytes later_backup = take_backup("index1");

  for (const char* node : {"index1", "index2", "index3"}) erase_disk(node);
  cluster->run_for(20 * kSecond);
  restore_backup("index1", backup);
  // In a larger cluster, a surviving index node has this coverage.
  get_publisher("relay").publish_coverage(
      make_test_coverage("relay", {cluster->get_time() - kHour, cluster->get_time()}));
  cluster->run_for(10 * kSecond);
  const pb::Manifest manifest = find_call("call0");
  EXPECT_LT(manifest.packet_count(), kCallPacketCount);
  EXPECT_THAT(manifest.gaps(), Contains(Property(&pb::ManifestGap::reason, "index_rows_lost")));

  restore_backup("index1", later_backup);
  expect_complete_calls("call", 1);
}

TEST_F(RecoveryTest, CallThatWasSealedOnTheTimeoutHasNoGapIfALookupHasSeenItsLaterRecords) {
  start_cluster();
  cluster->set_node_isolated("relay", true);
  publish_calls("call", 1);
  cluster->run_for(2 * kMinute);
  ASSERT_EQ(find_call("call0").state(), pb::Manifest::SEALED);
  cluster->set_node_isolated("relay", false);
  cluster->run_for(2 * kMinute);
  expect_complete_calls("call", 1);
  cluster->run_for(kSecond);

  for (const char* node : {"index1", "index2"}) erase_disk(node);
  cluster->run_for(2 * kMinute);
  EXPECT_EQ(find_call("call0").gaps_size(), 0);
}

TEST_F(RecoveryTest, BackupRestoresAClusterThatLostAllIndexDisks) {
  store_calls(3);
  const Bytes backup = take_backup("index2");
  for (const char* node : {"index1", "index2", "index3"}) erase_disk(node);
  cluster->run_for(20 * kSecond);
  EXPECT_EQ(classify_calls().reported_count, kCallCount);

  restore_backup("index1", ByteView(backup).first(backup.size() - 1));
  EXPECT_THAT(get_alerts("index1"), HasSubstr("index/restore/backup: the file is truncated or corrupt"));
  restore_backup("index1", backup);
  expect_complete_calls("call", kCallCount);
  EXPECT_EQ(search_call_ids({}).size(), size_t{kCallCount});
  EXPECT_THAT(get_node("index1").get_disk().list_files("index/restore").value(), IsEmpty());
}

class RaisedRetentionTest : public RecoveryTest {
 protected:
  void set_retention(Duration retention) {
    for (const auto& [name, node] : cluster->get_nodes()) node->get_context().retention = retention;
    cluster->run_for(20 * kSecond);
  }

  // Returns a backup with the rows of the expired call "old0" and the retained call "new0".
  Bytes back_up_expired_call(int node_count) {
    start_cluster(node_count, {.is_standalone = node_count == 1});
    publish_calls("old", 1);
    cluster->run_for(2 * kMinute);
    publish_calls("new", 1);
    set_retention(2 * kMinute);
    set_retention(kDay);
    cluster->run_for(kMinute);
    EXPECT_THAT(find_calls("old0").value(), IsEmpty());
    return take_backup("index1");
  }
};

TEST_F(RaisedRetentionTest, RestoreBringsBackNoExpiredCall) {
  const Bytes backup = back_up_expired_call(3);
  for (const char* node : {"index1", "index2", "index3"}) erase_disk(node);
  cluster->run_for(20 * kSecond);
  restore_backup("index1", backup);
  expect_complete_calls("new", 1);
  EXPECT_THAT(search_call_ids({}), testing::ElementsAre("new0"));
}

TEST_F(RaisedRetentionTest, HorizonAfterARestoreIsThatOfTheBackup) {
  const Bytes backup = back_up_expired_call(3);
  const Timestamp previous_horizon = run_task(get_client().get_coverage())->at(0).retention_horizon;
  for (const char* node : {"index1", "index2", "index3"}) erase_disk(node);
  cluster->run_for(20 * kSecond);
  restore_backup("index1", backup);
  const Timestamp horizon = run_task(get_client().get_coverage())->at(0).retention_horizon;
  EXPECT_GE(horizon, previous_horizon - kMinute);
}

TEST_F(RaisedRetentionTest, StandaloneBackupBringsNoExpiredCallIntoAClusterAndHidesNoneOfItsCalls) {
  const Bytes backup = back_up_expired_call(1);
  const Timestamp time = cluster->get_time();
  cluster.reset();
  std::filesystem::remove_all(directory / "index1");
  start_cluster(3);
  publish_calls("own", 1);
  cluster->run_for(time - cluster->get_time());
  restore_backup("index1", backup);
  expect_complete_calls("new", 1);
  expect_complete_calls("own", 1);
  for (const char* call_id : {"old0", "old0-b2b"}) EXPECT_THAT(find_calls(call_id).value(), IsEmpty());
  EXPECT_THAT(search_call_ids({}), testing::ElementsAre("new0", "own0"));
}

TEST_F(RaisedRetentionTest, RestoreHidesNoCallOfAnotherStandaloneNode) {
  const Bytes backup = back_up_expired_call(1);
  const Timestamp time = cluster->get_time();
  cluster.reset();
  std::filesystem::remove_all(directory / "index1");
  start_cluster(1, {.is_standalone = true});
  // This node has its own record of the call that has expired on the other.
  const TestLeg leg = make_leg("old0");
  get_publisher("relay").publish_record(
      leg.make_state("relay", leg.start + kSecond, leg.start + 2 * kSecond));
  publish_calls("own", 1);
  cluster->run_for(time - cluster->get_time());
  restore_backup("index1", backup);
  expect_complete_calls("new", 1);
  expect_complete_calls("own", 1);
  const pb::Manifest manifest = find_call("old0");
  EXPECT_EQ(manifest.packet_count(), 0);
  EXPECT_THAT(manifest.gaps(), Contains(Property(&pb::ManifestGap::reason, "expired")));
}

TEST_F(RaisedRetentionTest, RestoreHidesNoCallThatHadExpiredOnlyOnTheBackupsReplica) {
  start_cluster();
  publish_calls("call", 1);
  cluster->run_for(2 * kMinute);
  const std::string revision = find_call("call0").revision();
  get_node("index1").get_context().retention = 2 * kMinute;
  cluster->run_for(20 * kSecond);
  set_retention(kDay);
  cluster->run_for(kMinute);
  restore_backup("index2", take_backup("index1"));
  expect_complete_calls("call", 1);
  EXPECT_EQ(find_call("call0").revision(), revision);
}

TEST_F(RecoveryTest, RestoreBringsBackNoDeletedCall) {
  store_calls(3);
  const Bytes backup = take_backup("index1");
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("call9"))).ok());
  cluster->run_for(kMinute);
  restore_backup("index1", backup);
  EXPECT_THAT(get_node("index1").get_disk().list_files("index/restore").value(), IsEmpty());
  EXPECT_THAT(find_calls("call9").value(), IsEmpty());
  EXPECT_THAT(find_calls("call9-b2b").value(), IsEmpty());
  expect_complete_calls("call", 9);
  EXPECT_THAT(get_alerts("index1"), IsEmpty());
}

TEST_F(RecoveryTest, RestoreWaitsForTheObserversWithTheDeletionLog) {
  store_calls(3);
  const Bytes backup = take_backup("index1");
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("call9"))).ok());
  cluster->run_for(40 * kSecond);
  for (const char* node : {"proxy", "relay"}) get_node(node).lose_power();
  restart_with_disk("client", {});
  for (const char* node : {"index1", "index2", "index3"}) erase_disk(node);
  restore_backup("index1", backup);
  EXPECT_TRUE(absl::IsUnavailable(find_calls("call9").status()));
  EXPECT_THAT(get_alerts("index1"), HasSubstr("the restore of index/restore/backup waits"));
  for (const char* node : {"proxy", "relay"}) get_node(node).start_process();
  cluster->run_for(kMinute);
  EXPECT_THAT(find_calls("call9").value(), IsEmpty());
  expect_complete_calls("call", 9);
}

TEST_F(RecoveryTest, BackupDirectlyAfterADeletionHasNoRecordOfTheCall) {
  start_cluster(1, {.is_standalone = true});
  // The records are in the journal at the first age, and only in the tables at the second.
  for (const Duration age : {15 * kSecond, 4 * kMinute}) {
    publish_calls("call", 1);
    cluster->run_for(age);
    ASSERT_TRUE(run_task(get_client().delete_call(find_call("call0"))).ok());
    SimulatedDisk disk;
    const Bytes backup = take_backup("index1");
    ASSERT_TRUE(replace_file(disk, "backup", backup).ok());
    const auto file = disk.open_file("backup", Disk::OpenMode::kExisting).value();
    std::string values;
    for (uint64_t offset = 0; offset < backup.size();) {
      const pb::BackupPart part = read_backup_part(*file, offset).value();
      for (const pb::Row& row : part.rows())
        values += get_table(row.key()) == Table::kLegs ? row.values() : "";
    }
    EXPECT_TRUE(contains_fact(values, {pb::Record::kDeletion})) << age;
    EXPECT_FALSE(contains_fact(values, {pb::Record::kLegState, pb::Record::kFragment})) << age;
  }
}

TEST_F(RecoveryTest, ReplicaCopiesRepairedRowsAgainAfterTheLossOfItsNewestJournalFiles) {
  start_cluster();
  cluster->run_for(kMinute);
  get_node("index1").kill_process();
  // No sealer reads a row that has only an event, so only repair copies it.
  const LegId leg = make_leg("call").get_id();
  pb::Record record = make_record(leg, "proxy", cluster->get_time());
  record.mutable_event();
  pb::RowBatch batch;
  *batch.add_rows() = make_record_row(record);
  pb::WriteRowsRequest write;
  write.add_batches(batch.SerializeAsString());
  for (const char* node : {"index2", "index3"}) call_replica(node, kWriteRows, write);
  cluster->run_for(10 * kMinute);
  const std::string last_old_file = list_journal_files().back();
  get_node("index1").start_process();
  cluster->run_for(15 * kSecond);
  SimulatedDisk::Snapshot disk = get_node("index1").get_disk().take_snapshot();
  for (const std::string& path : list_journal_files()) {
    if (path > last_old_file) disk.erase(path);
  }
  restart_with_disk("index1", disk);
  cluster->run_for(kMinute);
  pb::ReadRowsRequest request;
  request.mutable_selection()->add_keys(make_leg_key(leg));
  EXPECT_EQ(call_replica("index1", kReadRows, request).rows_size(), 1);
  EXPECT_THAT(get_alerts("index1"), IsEmpty());
}

TEST_F(RecoveryTest, SecondSalvageDoesNotRecordTheDamageOfTheFirstAgain) {
  store_calls(1);
  corrupt_tables("index1", {0.2, 0.45});
  cluster->run_for(kMinute);
  publish_calls("new", 100);
  cluster->run_for(2 * kMinute);
  get_node("index1").kill_process();
  std::filesystem::remove(get_tables("index1") / "CURRENT");
  get_node("index1").start_process();
  cluster->run_for(kMinute);
  expect_complete_calls("new", 100);
  EXPECT_GT(classify_calls().reported_count, 0);
}

TEST_F(RecoveryTest, DecommissioningTwoDeadReplicasReportsWhatTheThirdMissed) {
  store_calls(3);
  cluster->set_node_isolated("index3", true);
  get_node("index3").kill_process();
  publish_calls("missed", 20);
  cluster->run_for(2 * kMinute);
  for (const char* node : {"index1", "index2"}) {
    get_node(node).lose_power();
    ASSERT_TRUE(run_task(cluster->get_membership().decommission_node(node)).ok());
  }
  for (const char* node : {"proxy", "relay"}) restart_with_disk(node, {});
  cluster->set_node_isolated("index3", false);
  get_node("index3").start_process();
  for (const char* node : {"index4", "index5"}) add_index_node(node);
  cluster->run_for(2 * kMinute);
  EXPECT_EQ(classify_calls("missed", 20).reported_count, 20);
  EXPECT_THAT(get_alerts("index4"), HasSubstr("index_rows_lost"));
  expect_complete_calls("call", kCallCount);
}

TEST_F(RecoveryTest, ReplicaWithoutTheIndexRoleIsReportedAtOnce) {
  start_cluster();
  pb::NodeInfo info = *cluster->get_membership().get_view()->find_node("index3");
  get_node("index3").kill_process();
  info.set_is_index(false);
  cluster->get_membership().register_node(info);
  EXPECT_THAT(get_alerts("index1"), HasSubstr("64 index shards lack a replica, because index3"));
}

TEST_F(RecoveryTest, IndexOfAStandaloneNodeIsRefusedInACluster) {
  start_cluster(1, {.is_standalone = true});
  get_node("index1").kill_process();
  EXPECT_TRUE(check_standalone_setting(*open_tables("index1"), true).ok());
  EXPECT_THAT(get_message(check_standalone_setting(*open_tables("index1"), false)),
              HasSubstr("set --standalone"));
}

TEST_F(RecoveryTest, IndexOfAClusterIsRefusedOnAStandaloneNode) {
  start_cluster();
  get_node("index1").kill_process();
  EXPECT_TRUE(check_standalone_setting(*open_tables("index1"), false).ok());
  EXPECT_FALSE(check_standalone_setting(*open_tables("index1"), true).ok());
}

}  // namespace
}  // namespace callcap
