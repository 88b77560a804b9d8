#include "index/backup.h"
#include "index/deletion_witness.h"
#include "unit/node/kept_call_fixture.h"

namespace callcap::testing {
namespace {

// The index nodes lose the rows of a keep and of a deletion, and have their chunks.
class ForgottenKeepTest : public KeptCallFixture {
 protected:
  ForgottenKeepTest() {
    add_node("store", "store");
    cluster->run_for(30 * kSecond);
  }

  void keep_and_delete() {
    keep_call("first");
    IndexClient& index = get_roles(get_api_node()).get_index_client();
    ASSERT_TRUE(get_node(get_api_node()).run_task(index.delete_call(find_calls("second").at(0))).ok());
  }

  void replace_indexes(std::map<std::string, SimulatedDisk::Snapshot> disks) {
    const auto is_replaced = [](const auto& file) {
      return file.first.starts_with("index/") || file.first.starts_with("deletions/");
    };
    for (const std::string& name : replicas) {
      get_node(name).kill_process();
      SimulatedDisk::Snapshot disk = get_node(name).get_disk().take_snapshot();
      std::erase_if(disk, is_replaced);
      std::ranges::copy_if(disks[name], std::inserter(disk, disk.end()), is_replaced);
      get_node(name).get_disk().restore_snapshot(disk);
    }
    // The replicas run for a while before they can catch up.
    for (const std::string& name : replicas) {
      cluster->set_node_isolated(name, true);
      get_node(name).start_process();
    }
    cluster->run_for(10 * kSecond);
    for (const std::string& name : replicas) cluster->set_node_isolated(name, false);
    cluster->run_for(30 * kSecond);
  }

  void expect_only_the_kept_call() {
    EXPECT_THAT(find_calls("second"), ::testing::IsEmpty());
    cluster->run_for(10 * kMinute);
    ASSERT_TRUE(find_calls("first").at(0).is_kept());
    EXPECT_EQ(find_calls("first").at(0).packet_count(), 5u);
    expect_readable_blocks("first");
    IndexClient& index = get_roles(get_api_node()).get_index_client();
    EXPECT_EQ(get_node(get_api_node()).run_task(index.search_calls({})).value().calls.size(), 1u);
  }

  const std::vector<std::string> replicas = {"index1", "index2", "index3"};
};

// The parameter is the time from the keep to the recovery. The retention is 5 minutes.
class LateRecoveryTest : public ForgottenKeepTest, public ::testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(Delays, LateRecoveryTest, ::testing::Values(0, 15 * kMinute));

TEST_P(LateRecoveryTest, CallOutlastsTheRetentionAfterARollbackOfAllReplicas) {
  std::map<std::string, SimulatedDisk::Snapshot> disks;
  for (const std::string& name : replicas) disks[name] = get_node(name).get_disk().take_snapshot();
  keep_and_delete();
  cluster->run_for(GetParam());
  replace_indexes(disks);
  expect_only_the_kept_call();
}

TEST_P(LateRecoveryTest, CallOutlastsTheRetentionAfterTheRestoreOfAnEarlierBackup) {
  std::vector<std::string> journal_files;
  for (const auto& [path, content] : get_node("index1").get_disk().take_snapshot()) {
    if (path.starts_with("index/journal")) journal_files.emplace_back(as_text(content));
  }
  Bytes backup;
  ASSERT_TRUE(
      encode_backup(*get_node("index1").get_roles<Process>()->store, journal_files, [&](ByteView bytes) {
        backup.insert(backup.end(), bytes.begin(), bytes.end());
        return absl::OkStatus();
      }).ok());
  keep_and_delete();
  replace_indexes({});
  cluster->run_for(30 * kSecond + GetParam());
  ASSERT_TRUE(replace_file(get_node("index2").get_disk(), "index/restore/backup", backup).ok());
  cluster->run_for(20 * kSecond);
  expect_only_the_kept_call();
}

TEST_F(ForgottenKeepTest, LogOfASnifferHasNoBlockKey) {
  const pb::Manifest original = find_calls("first").at(0);
  keep_call("first");
  cluster->run_for(40 * kSecond);
  SimulatedNode& node = get_node("gateway");
  const auto page = node.run_task(read_deletion_log(node.get_context(), "gateway", {})).value();
  ASSERT_THAT(page.entries(), ::testing::Contains(::testing::Property(&pb::DeletionLogEntry::kept_blocks,
                                                                      ::testing::Ne(""))));
  for (const pb::Manifest& manifest : {original, find_calls("first").at(0)}) {
    for (const pb::Record& record : manifest.fragments())
      EXPECT_EQ(page.SerializeAsString().find(record.fragment().location().key()), std::string::npos);
  }
}

TEST_F(ForgottenKeepTest, SnifferAndStoreNodeMayNotAppendToTheLogOfAnotherNode) {
  for (const auto& [sender, receiver] : {std::pair("gateway", "store"), {"store", "index1"}}) {
    SimulatedNode& node = get_node(sender);
    EXPECT_TRUE(absl::IsPermissionDenied(
        node.run_task(node.get_context().peers.call_rpc(receiver, kAppendDeletionLog, {}, kSecond))
            .status()));
  }
}

}  // namespace
}  // namespace callcap::testing
