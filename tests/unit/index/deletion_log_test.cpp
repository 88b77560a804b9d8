#include "index/deletion_log.h"

#include <gtest/gtest-spi.h>

#include "cluster/credentials.h"
#include "index/change_marker.h"
#include "index/deletion_witness.h"
#include "index/logged_catalog.h"
#include "index/rpc_methods.h"
#include "proto/access.pb.h"
#include "records/conversions.h"
#include "support/temporary_directory.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class DeletionLogTest : public IndexFixture {
 protected:
  using Disks = std::map<std::string, SimulatedDisk::Snapshot>;

  static CatalogEntry make_token(Timestamp revoked_at) {
    pb::Token token;
    token.set_name("support");
    token.set_revoked_at(revoked_at);
    return {"token/hash", revoked_at == 0 ? 1u : 2u, token.SerializeAsString()};
  }

  static pb::DeletionLogEntry make_tombstone_entry(const LegId& leg, Timestamp logged_at) {
    pb::Record record = make_record(leg, "", 1);
    record.mutable_deletion()->set_end(kMaxTimestamp);
    const pb::Row row = make_record_row(record);
    return make_log_entries({row.key(), row.values()}, logged_at).at(0);
  }

  void store_calls(int index_node_count = 3, uint64_t max_log_size = kMaxDeletionLogSize) {
    start_cluster(index_node_count,
                  {.is_standalone = index_node_count == 1, .max_deletion_log_size = max_log_size});
    ASSERT_TRUE(run_task(get_client().put_entry(make_token(0))).ok());
    publish_calls("call", 3);
    cluster->run_for(2 * kMinute);
  }

  // Unless `is_confirmed`, too few observers are reachable. The requests then take effect, and say so.
  void delete_keep_and_revoke(bool is_confirmed = true) {
    const auto check_status = [&](const Status& status) {
      EXPECT_THAT(status.ToString(),
                  HasSubstr(is_confirmed ? "OK" : "UNAVAILABLE: the change has taken effect"));
    };
    check_status(run_task(get_client().delete_call(find_call("call0"))));
    check_status(run_task(get_client().keep_call(find_call("call1"), {})));
    check_status(run_task(get_client().put_entry(make_token(1))));
  }

  void put_entry(CatalogEntry entry) {
    ASSERT_EQ(run_task(get_client().put_entry(std::move(entry))), absl::OkStatus());
  }

  std::string get_value(const std::string& key) {
    const StatusOr<CatalogEntry> entry = run_task(get_client().get_entry(key));
    return entry.ok() ? entry->value : absl::StatusCodeToString(entry.status().code());
  }

  // Returns the decrypted values of the log's files, also those that a later version has replaced.
  std::string decrypt_log_files(const std::string& node) {
    std::string values;
    for (const auto& [path, content] : get_node(node).get_disk().take_snapshot()) {
      if (!path.starts_with("deletions/")) continue;
      EXPECT_THAT(std::string(as_text(content)), Not(HasSubstr("+1202")));
      read_frames(content, [&](std::string_view batch, bool /*follows_damage*/) {
        for (const auto parsed = parse_message<pb::DeletionLogBatch>(batch);
             const auto& entry : parsed.entries())
          values +=
              decrypt_catalog_row(entry, get_node(node).get_context().hash_key).value_or(pb::Row()).values();
      });
    }
    return values;
  }

  void expect_all_decisions() {
    for (const char* call_id : {"call0", "call0-b2b"}) EXPECT_THAT(find_calls(call_id).value(), IsEmpty());
    EXPECT_TRUE(find_call("call1").is_kept());
    EXPECT_EQ(run_task(get_client().get_entry("token/hash")).value().value, make_token(1).value);
    EXPECT_FALSE(find_call("call2").is_kept());
  }

  Disks take_snapshots(const std::vector<std::string>& names) {
    Disks disks;
    for (const std::string& name : names) disks[name] = get_node(name).get_disk().take_snapshot();
    return disks;
  }

  void restart_with_disks(const Disks& disks) {
    for (const auto& [name, disk] : disks) restart_with_disk(name, disk);
  }

  void append_entry(const std::string& node, const pb::DeletionLogEntry& entry) {
    pb::DeletionLogBatch batch;
    *batch.add_entries() = entry;
    call_replica(node, kAppendDeletionLog, batch);
  }

  const std::vector<std::string> replicas = {"index1", "index2", "index3"};
};

TEST_F(DeletionLogTest, ReplicasOnOldDisksNeverAnswerWithADeletedCall) {
  store_calls();
  const Disks disks = take_snapshots(replicas);
  delete_keep_and_revoke();
  // The witnesses answer after the replicas have compared their rows.
  for (const char* name : {"proxy", "relay", "client"}) get_node(name).set_paused(true);
  restart_with_disks(disks);
  cluster->run_for(500 * kMillisecond);
  for (const char* name : {"proxy", "relay", "client"}) get_node(name).set_paused(false);
  for (int step = 0; step < 100; ++step) {
    const auto calls = find_calls("call0");
    EXPECT_TRUE(!calls.ok() || calls->empty()) << step;
    cluster->run_for(20 * kMillisecond);
  }
  expect_all_decisions();
}

TEST_F(DeletionLogTest, ReplicasThatStartCutOffAskTheObserversAgainBeforeTheyCount) {
  store_calls();
  const Disks disks = take_snapshots(replicas);
  delete_keep_and_revoke();
  for (int round = 0; round < 8; ++round) {
    for (const std::string& name : replicas) cluster->set_node_isolated(name, true);
    restart_with_disks(disks);
    cluster->run_for(10 * kSecond + round * 400 * kMillisecond);
    for (const std::string& name : replicas) cluster->set_node_isolated(name, false);
    for (int step = 0; step < 100; ++step) {
      const auto calls = find_calls("call0");
      ASSERT_TRUE(!calls.ok() || calls->empty()) << round;
      cluster->run_for(50 * kMillisecond);
    }
    expect_all_decisions();
  }
}

TEST_F(DeletionLogTest, NodesThatOnlyPolledRestoreTheDecisionsWhenTheyStartLate) {
  store_calls();
  const Disks disks = take_snapshots({"index1", "index2", "index3", "client"});
  for (const char* name : {"proxy", "relay"}) get_node(name).kill_process();
  delete_keep_and_revoke(/*is_confirmed=*/false);
  for (const char* name : {"proxy", "relay"}) get_node(name).start_process();
  cluster->run_for(40 * kSecond);
  for (const char* name : {"proxy", "relay"}) get_node(name).lose_power();
  restart_with_disks(disks);
  cluster->run_for(20 * kSecond);
  ASSERT_TRUE(absl::IsUnavailable(find_calls("call0").status()));
  for (const char* name : {"proxy", "relay"}) {
    get_node(name).start_process();
    cluster->run_for(20 * kSecond);
  }
  expect_all_decisions();
}

TEST_F(DeletionLogTest, LogOfOneIndexNodeRestoresTheDecisions) {
  store_calls();
  const Disks disks = take_snapshots({"index1", "index2", "index3", "client", "proxy", "relay"});
  delete_keep_and_revoke();
  // It has the log, but the rows of the old disk.
  Disks partial_disks = disks;
  for (const auto& [path, content] : get_node("index2").get_disk().take_snapshot()) {
    if (path.starts_with("deletions/")) partial_disks["index2"][path] = content;
  }
  restart_with_disks(partial_disks);
  cluster->run_for(10 * kSecond);
  get_node("index2").kill_process();
  expect_all_decisions();
}

TEST_F(DeletionLogTest, OutdatedIndexDirectoryOfAStandaloneNodeUndoesNoDecision) {
  store_calls(1);
  const Disks old_disks = take_snapshots({"index1", "client", "proxy", "relay"});
  delete_keep_and_revoke();
  // The second time, the index has already been repaired once.
  for (int round = 0; round < 2; ++round) {
    Disks disks = old_disks;
    for (const auto& [path, content] : get_node("index1").get_disk().take_snapshot()) {
      if (path.starts_with("cluster/") || path.starts_with("deletions/")) disks["index1"][path] = content;
    }
    restart_with_disks(disks);
    wait_until_ready("index1");
    expect_all_decisions();
    EXPECT_EQ(find_call("call2").packet_count(), kCallPacketCount);
    cluster->run_for(kMinute);
  }
}

TEST_F(DeletionLogTest, EntryOfOneNodeDeletesNoCall) {
  store_calls();
  const pb::DeletionLogEntry entry = make_tombstone_entry(make_leg("call0").get_id(), 1);
  const auto restart_replicas = [&] {
    cluster->run_for(kMinute);
    restart_with_disks(take_snapshots(replicas));
    cluster->run_for(kMinute);
  };
  append_entry("proxy", entry);
  restart_replicas();
  expect_complete_calls("call", 3);
  append_entry("relay", entry);
  restart_replicas();
  EXPECT_THAT(find_calls("call0").value(), IsEmpty());
}

TEST_F(DeletionLogTest, LogTakesNoValidTokenAndNoOtherRow) {
  start_cluster();
  for (const pb::Row& row :
       {make_catalog_row(make_token(0)), make_catalog_row({"segment/1", 2, "value"}),
        make_record_row(make_leg("call").make_state("proxy", 1, 2)), make_row("", "x")}) {
    pb::DeletionLogEntry entry;
    entry.set_key(row.key());
    entry.set_values(row.values());
    append_entry("proxy", entry);
  }
  EXPECT_THAT(call_replica("proxy", kReadDeletionLog, {}).entries(), IsEmpty());
}

TEST_F(DeletionLogTest, SnifferGetsNoNumberOrCallId) {
  store_calls();
  const pb::LegRecord state = find_call("call1").legs(0).state();
  delete_keep_and_revoke();
  cluster->run_for(40 * kSecond);
  for (const char* name : {"proxy", "relay"}) {
    const pb::DeletionLogPage page = call_replica(name, kReadDeletionLog, {});
    // Two legs of each call, and the token.
    EXPECT_GE(page.entries_size(), 5);
    for (const std::string& text :
         {std::string("call"), state.from_number().substr(3), state.to_number().substr(3)})
      EXPECT_THAT(page.SerializeAsString(), Not(HasSubstr(text)));
    for (const pb::DeletionLogEntry& entry : page.entries()) {
      for (const pb::Record& record : select_records(entry.values(), {pb::Record::kKeep}))
        EXPECT_EQ(record.keep().ByteSizeLong(), 0u);
    }
  }
}

TEST_F(DeletionLogTest, DeletionAndRestartWithoutARebootNeedNoOtherNode) {
  for (const std::string& name : replicas) resident_marks[name] = 0;
  store_calls();
  for (const char* name : {"proxy", "relay"}) cluster->set_node_isolated(name, true);
  delete_keep_and_revoke(/*is_confirmed=*/false);
  restart_with_disks(take_snapshots(replicas));
  for (const std::string& name : replicas) wait_until_ready(name);
  expect_all_decisions();
}

TEST_F(DeletionLogTest, ReplicasThatRebootTogetherWaitForTheObservers) {
  store_calls();
  for (const char* name : {"proxy", "relay"}) cluster->set_node_isolated(name, true);
  delete_keep_and_revoke(/*is_confirmed=*/false);
  restart_with_disks(take_snapshots(replicas));
  cluster->run_for(kMinute);
  EXPECT_TRUE(absl::IsUnavailable(find_calls("call0").status()));

  for (const char* name : {"proxy", "relay"}) cluster->set_node_isolated(name, false);
  for (const std::string& name : replicas) wait_until_ready(name);
  expect_all_decisions();
}

TEST_F(DeletionLogTest, LogOfSeveralPagesIsReplayed) {
  store_calls();
  pb::DeletionLogBatch batch;
  for (uint64_t index = 0; index < 30000; ++index)
    *batch.add_entries() = make_tombstone_entry({hash_integer(index), 2}, 1);
  *batch.add_entries() = make_tombstone_entry(make_leg("call0").get_id(), 1);
  for (const char* name : {"proxy", "relay"}) call_replica(name, kAppendDeletionLog, batch);
  ASSERT_TRUE(call_replica("proxy", kReadDeletionLog, {}).has_more());
  restart_with_disks(take_snapshots(replicas));
  for (const std::string& name : replicas) wait_until_ready(name);
  EXPECT_THAT(find_calls("call0").value(), IsEmpty());
}

TEST_F(DeletionLogTest, FullLogDropsItsOldestEntriesAndSaysSo) {
  constexpr size_t kMaxSize = 16 << 10;
  constexpr uint64_t kEntryCount = 2000;
  start_cluster();
  NodeContext& context = get_node("client").get_context();
  DeletionLog log(context.loop, context.disk, kMaxSize);
  ASSERT_TRUE(run_task(log.load_entries()).ok());
  for (uint64_t index = 1; index <= kEntryCount; ++index) {
    ASSERT_TRUE(run_task(log.append_entries({make_tombstone_entry({index, 2}, index)})).ok());
    if (index == 100) EXPECT_EQ(run_task(log.read_page({})).value().dropped_until(), 0);
  }
  ASSERT_TRUE(run_task(log.append_entries({make_tombstone_entry({1, 2}, 1)})).ok());
  size_t disk_size = 0;
  for (const auto& [path, content] : get_node("client").get_disk().take_snapshot())
    disk_size += path.starts_with("deletions/") ? content.size() : 0;
  EXPECT_LT(disk_size, kMaxSize);

  DeletionLog reloaded_log(context.loop, context.disk, kMaxSize);
  ASSERT_TRUE(run_task(reloaded_log.load_entries()).ok());
  EXPECT_EQ(reloaded_log.get_digest(), log.get_digest());
  const pb::DeletionLogPage page = run_task(reloaded_log.read_page({})).value();
  ASSERT_GT(page.entries_size(), 200);
  EXPECT_EQ(page.dropped_until(), kEntryCount - page.entries_size() + 1);
  for (const pb::DeletionLogEntry& entry : page.entries()) EXPECT_GE(entry.logged_at(), page.dropped_until());
}

TEST_F(DeletionLogTest, DeletionOutlastsThoseOfAHundredThousandLaterCalls) {
  store_calls();
  delete_keep_and_revoke();
  cluster->run_for(40 * kSecond);
  for (uint64_t start = 0; start < 200'000; start += 10'000) {
    pb::DeletionLogBatch batch;
    for (uint64_t index = start; index < start + 10'000; ++index) {
      *batch.add_entries() = make_tombstone_entry({index, 2}, cluster->get_time() + kSecond);
    }
    call_replica("proxy", kAppendDeletionLog, batch);
  }
  restart_with_disks(take_snapshots({"proxy"}));
  cluster->run_for(kSecond);
  const pb::DeletionLogPage page = call_replica("proxy", kReadDeletionLog, {});
  EXPECT_EQ(page.dropped_until(), 0);
  EXPECT_THAT(page.entries(), testing::Contains(testing::Property(&pb::DeletionLogEntry::key,
                                                                  make_leg_key(make_leg("call0").get_id()))));
}

TEST_F(DeletionLogTest, ReaderGetsNoFileOfTheDaysThatItHas) {
  start_cluster();
  pb::DeletionLogBatch batch;
  for (uint64_t index = 0; index < 60'000; ++index)
    *batch.add_entries() = make_tombstone_entry({index, 2}, kDay);
  for (const char* name : {"proxy", "relay"}) {
    call_replica(name, kAppendDeletionLog, batch);
    restart_with_disk(name, get_node(name).get_disk().take_snapshot());
  }
  cluster->run_for(kSecond);
  append_entry("proxy", make_tombstone_entry({1, 3}, 2 * kDay));
  pb::ReadDeletionLogRequest request;
  request.set_is_digest_only(true);
  *request.mutable_known_day_digests() = call_replica("relay", kReadDeletionLog, request).day_digests();
  request.set_is_digest_only(false);
  const pb::DeletionLogPage page = call_replica("proxy", kReadDeletionLog, request);
  EXPECT_EQ(page.entries_size(), 1);
  EXPECT_FALSE(page.has_more());
}

TEST_F(DeletionLogTest, EntriesThatAFullDiskRefusedAreSavedLater) {
  start_cluster();
  SimulatedNode& node = get_node("client");
  DeletionLog log(node.get_context().loop, node.get_disk(), kMaxDeletionLogSize);
  ASSERT_TRUE(run_task(log.load_entries()).ok());
  for (uint64_t index = 1; index <= 6; ++index) {
    node.get_disk().set_capacity(index % 2 == 0 ? uint64_t{1} << 30 : 0);
    EXPECT_EQ(run_task(log.append_entries({make_tombstone_entry({index, 2}, index)})).ok(), index % 2 == 0);
    EXPECT_EQ(run_task(log.read_page({})).value().entries_size(), index);
  }
  DeletionLog reloaded_log(node.get_context().loop, node.get_disk(), kMaxDeletionLogSize);
  ASSERT_TRUE(run_task(reloaded_log.load_entries()).ok());
  EXPECT_EQ(reloaded_log.get_digest(), log.get_digest());
}

TEST_F(DeletionLogTest, DecommissioningTheObserversEndsTheWait) {
  store_calls();
  for (const char* name : {"proxy", "relay"}) get_node(name).lose_power();
  restart_with_disks(take_snapshots(replicas));
  ASSERT_TRUE(run_task(cluster->get_membership().decommission_node("proxy", false)).ok());
  for (const std::string& name : replicas) wait_until_ready(name);
  EXPECT_EQ(find_call("call0").packet_count(), kCallPacketCount);
}

TEST_F(DeletionLogTest, AnyHalfOfTheObserversHasADeletionAtOnce) {
  store_calls();
  std::vector<std::string> observers = {"client", "proxy", "relay"};
  for (int index = 0; index < 7; ++index) {
    pb::NodeInfo info;
    info.set_name(observers.emplace_back("store" + std::to_string(index)));
    cluster->add_node(info, [](NodeContext& context) {
      context.loop.spawn_task(serve_write_marks(context));
      return std::make_shared<int>();
    });
  }
  cluster->run_for(10 * kSecond);
  ASSERT_TRUE(run_task(get_client().put_entry(make_token(1))).ok());
  EXPECT_GT(std::ranges::count_if(observers,
                                  [&](const std::string& name) {
                                    return !call_replica(name, kReadDeletionLog, {}).entries().empty();
                                  }),
            5);
}

TEST_F(DeletionLogTest, DisksFromBeforeTheOldestEntryOfAFullLogAreRefused) {
  store_calls(3, /*max_log_size=*/16 << 10);
  const Disks old_disks = take_snapshots(replicas);
  delete_keep_and_revoke();
  for (int index = 0; index < 400; ++index) {
    CatalogEntry token = make_token(1);
    token.key += std::to_string(index);
    ASSERT_TRUE(run_task(get_client().put_entry(token)).ok());
    cluster->run_for(100 * kMillisecond);
  }
  const Disks latest_disks = take_snapshots(replicas);
  restart_with_disks(old_disks);
  cluster->run_for(kMinute);
  EXPECT_TRUE(absl::IsUnavailable(find_calls("call0").status()));
  EXPECT_THAT(get_status("index1").DebugString(), HasSubstr("the deletion log lacks the requests before"));
  restart_with_disks(latest_disks);
  cluster->run_for(kMinute);
  expect_all_decisions();
}

TEST_F(DeletionLogTest, DecisionsOfAReleaseWithoutALogEnterIt) {
  store_calls();
  const Disks old_disks = take_snapshots(replicas);
  delete_keep_and_revoke();
  put_entry({"rule/1", 1, "rule"});
  Disks disks = take_snapshots({"index1", "index2", "index3", "client", "proxy", "relay"});
  for (auto& [name, disk] : disks)
    std::erase_if(disk, [](const auto& file) { return file.first.starts_with("deletions/"); });
  restart_with_disks(disks);
  cluster->run_for(7 * kMinute);
  restart_with_disks(old_disks);
  cluster->run_for(20 * kSecond);
  expect_all_decisions();
  EXPECT_EQ(get_value("rule/1"), "rule");
}

// The parameter is the only node that keeps its log.
class SignedDeletionLogTest : public DeletionLogTest, public testing::WithParamInterface<const char*> {
 protected:
  SignedDeletionLogTest() {
    CALLCAP_CHECK(create_cluster_credentials(directory).ok());
    for (const char* name : {"index1", "index2", "index3", "proxy", "relay", "client"}) {
      CALLCAP_CHECK(
          issue_certificate(directory, name, {*parse_ip_address("198.18.0.1")}, {}, directory + "/" + name)
              .ok());
      credentials[name] =
          std::make_shared<TlsFiles>(load_node_credentials(directory + "/" + name).value().files);
    }
  }

  const TemporaryDirectory temporary_directory;
  const std::string directory = temporary_directory.get_path();
};

TEST_P(SignedDeletionLogTest, OneSurvivingNodeRestoresTheDecisions) {
  store_calls();
  Disks disks = take_snapshots({"index1", "index2", "index3", "client", "proxy", "relay"});
  delete_keep_and_revoke();
  cluster->run_for(40 * kSecond);
  disks[GetParam()] = get_node(GetParam()).get_disk().take_snapshot();
  restart_with_disks(disks);
  cluster->run_for(10 * kSecond);
  expect_all_decisions();
}

TEST_P(SignedDeletionLogTest, EntryOfOneNodeNeedsAValidSignatureOfAnother) {
  store_calls();
  ASSERT_TRUE(create_cluster_credentials(directory + "/other").ok());
  ASSERT_TRUE(issue_certificate(directory + "/other", "index1", {*parse_ip_address("198.18.0.1")}, {},
                                directory + "/foreign")
                  .ok());
  const auto make_signed_entry = [this](const TlsFiles& files, const std::string& call_id) {
    std::vector entries = {make_tombstone_entry(make_leg(call_id).get_id(), 1)};
    EXPECT_TRUE(sign_entries(files, entries).ok());
    return entries[0];
  };
  append_entry(GetParam(), make_signed_entry(*credentials[GetParam()], "call0"));
  append_entry(GetParam(),
               make_signed_entry(load_node_credentials(directory + "/foreign").value().files, "call1"));
  pb::DeletionLogEntry changed_entry = make_signed_entry(*credentials["index1"], "other");
  changed_entry.set_key(make_leg_key(make_leg("call2").get_id()));
  append_entry(GetParam(), changed_entry);
  restart_with_disks(take_snapshots(replicas));
  cluster->run_for(kMinute);
  expect_complete_calls("call", 3);
}

INSTANTIATE_TEST_SUITE_P(Survivors, SignedDeletionLogTest, testing::Values("client", "proxy", "relay"));

using ObserverQuorumTest = SignedDeletionLogTest;

TEST_F(ObserverQuorumTest, ReplicasOnOldDisksAreUnavailableWhileTheObserversWithTheLogAreDown) {
  store_calls();
  const Disks disks = take_snapshots({"index1", "index2", "index3", "client"});
  delete_keep_and_revoke();
  for (const char* name : {"proxy", "relay"}) get_node(name).lose_power();
  // The second start must not take the first one for a verification.
  for (const std::string& name : replicas) resident_marks[name] = 0;
  restart_with_disks(disks);
  for (int round = 0; round < 2; ++round) {
    cluster->run_for(20 * kSecond);
    EXPECT_TRUE(absl::IsUnavailable(find_calls("call0").status()));
    EXPECT_TRUE(absl::IsUnavailable(run_task(get_client().get_entry("token/hash")).status()));
    EXPECT_THAT(get_status("index1").DebugString(), HasSubstr("in the log of one of"));
    restart_with_disks(take_snapshots(replicas));
  }
  for (const char* name : {"proxy", "relay"}) get_node(name).start_process();
  cluster->run_for(20 * kSecond);
  expect_all_decisions();
}

// The parameter has a bit for each observer that misses the requests. The others are down at the rollback.
class MissedRequestTest : public DeletionLogTest, public testing::WithParamInterface<int> {};

TEST_P(MissedRequestTest, ConfirmedRequestIsNeverUndone) {
  store_calls();
  const Disks disks = take_snapshots(replicas);
  const std::array<std::string, 3> observers = {"proxy", "relay", "client"};
  const auto misses_requests = [](int index) { return (GetParam() >> index & 1) != 0; };
  for (int index = 0; index < 2; ++index)
    cluster->set_node_isolated(observers[index], misses_requests(index));
  const bool is_confirmed = GetParam() != 3;
  delete_keep_and_revoke(is_confirmed);
  for (int index = 0; index < 3; ++index)
    cluster->set_node_isolated(observers[index], !misses_requests(index));
  restart_with_disks(disks);
  cluster->run_for(20 * kSecond);
  SimulatedNode& node = get_node("index1");
  const auto calls = node.run_task(make_index_client(node.get_context())->find_calls("call0"));
  EXPECT_TRUE(!is_confirmed || !calls.ok() || calls->empty());
  for (const std::string& name : observers) cluster->set_node_isolated(name, false);
  cluster->run_for(20 * kSecond);
  if (is_confirmed) expect_all_decisions();
}

INSTANTIATE_TEST_SUITE_P(Observers, MissedRequestTest, testing::Values(1, 2, 3));

TEST_F(ObserverQuorumTest, KnownIssueDeletionThatTheOnlyObserverMissedIsUndone) {
  store_calls();
  for (const char* name : {"proxy", "client"})
    ASSERT_TRUE(run_task(cluster->get_membership().decommission_node(name, false)).ok());
  const Disks disks = take_snapshots(replicas);
  get_node("relay").lose_power();
  const auto find_deleted_call = [this] {
    SimulatedNode& node = get_node("index1");
    return node.run_task(make_index_client(node.get_context())->find_calls("call0")).value();
  };
  SimulatedNode& node = get_node("index1");
  ASSERT_TRUE(
      node.run_task(make_index_client(node.get_context())->delete_call(find_deleted_call().at(0))).ok());
  restart_with_disks(disks);
  get_node("relay").start_process();
  cluster->run_for(20 * kSecond);
  const size_t call_count = find_deleted_call().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(call_count, 0u), "call_count");
}

class NewAuthorityTest : public SignedDeletionLogTest {
 protected:
  // Gives every node a certificate of a new CA, and no trust in the earlier one.
  void replace_authority() {
    for (const char* file : {"/ca.pem", "/ca-key.pem"}) std::filesystem::remove(directory + file);
    ASSERT_TRUE(create_cluster_credentials(directory).ok());
    for (const auto& [name, files] : credentials) {
      ASSERT_TRUE(
          issue_certificate(directory, name, {*parse_ip_address("198.18.0.1")}, {}, directory + "/" + name)
              .ok());
    }
  }
};

TEST_F(NewAuthorityTest, OneSurvivingNodeRestoresTheDecisionsAfterTwoNewAuthorities) {
  store_calls();
  const Disks disks = take_snapshots({"index1", "index2", "index3", "client", "proxy"});
  delete_keep_and_revoke();
  put_entry({"rule/1", 1, "+12025550101"});
  for (int round = 0; round < 2; ++round) {
    cluster->run_for(40 * kSecond);
    replace_authority();
  }
  cluster->run_for(40 * kSecond);
  restart_with_disks(disks);
  cluster->run_for(10 * kSecond);
  expect_all_decisions();
  EXPECT_EQ(get_value("rule/1"), "+12025550101");
}

TEST_F(NewAuthorityTest, ObserverWhoseEntriesCannotBeVerifiedDoesNotCount) {
  store_calls();
  const Disks disks = take_snapshots({"index1", "index2", "index3", "client"});
  delete_keep_and_revoke();
  cluster->run_for(40 * kSecond);
  get_node("proxy").lose_power();
  replace_authority();
  restart_with_disks(disks);
  cluster->run_for(20 * kSecond);
  EXPECT_TRUE(absl::IsUnavailable(find_calls("call0").status()));
  EXPECT_THAT(get_status("index1").DebugString(), HasSubstr("signed under an unknown CA"));
  get_node("proxy").start_process();
  cluster->run_for(20 * kSecond);
  expect_all_decisions();
}

TEST_F(DeletionLogTest, HoldsRulesAndErasuresOutlastEarlierDisks) {
  store_calls();
  put_entry({"audit/1", 1, "+12025550101"});
  const Disks disks = take_snapshots(replicas);
  const std::array keys = {"subscriber/1", "subscriber-plan/1", "rule/1", "released/1"};
  for (const char* key : keys) put_entry({key, 1, "+12025550102"});
  put_entry({.key = "audit/1", .version = 2, .value = "[erased]", .erases_earlier_values = true});
  restart_with_disks(disks);
  cluster->run_for(20 * kSecond);
  for (const char* key : keys) EXPECT_EQ(get_value(key), "+12025550102") << key;
  EXPECT_EQ(get_value("audit/1"), "[erased]");
  for (const char* name : {"subscriber", "rule"})
    EXPECT_GT(run_task(read_change_marker(get_client(), name)).value(), 0) << name;
}

TEST_F(DeletionLogTest, FinishedActionStaysFinishedAndLeavesNoNumberInAnyLog) {
  store_calls();
  put_entry({"subscriber/1", 1, "+12025550101"});
  put_entry({"subscriber/2", 1, "+12025550102"});
  cluster->run_for(40 * kSecond);
  const Disks disks = take_snapshots({"index1", "index2", "index3", "proxy"});
  ASSERT_THAT(decrypt_log_files("proxy"), HasSubstr("+12025550101"));
  put_entry({"subscriber/1", 3, "finished", cluster->get_time() + kMinute, true});
  put_entry({"subscriber/3", 1, "+12025550103"});
  cluster->run_for(2 * kMinute);
  restart_with_disks(disks);
  cluster->run_for(kMinute);
  EXPECT_EQ(get_value("subscriber/1"), "NOT_FOUND");
  for (const char* name : {"index1", "index2", "index3", "client", "proxy", "relay"}) {
    EXPECT_THAT(decrypt_log_files(name), testing::AllOf(Not(HasSubstr("+12025550101")),
                                                        HasSubstr("+12025550102"), HasSubstr("+12025550103")))
        << name;
    EXPECT_EQ(call_replica(name, kReadDeletionLog, {}).digest(),
              call_replica("index1", kReadDeletionLog, {}).digest());
  }
}

TEST_F(DeletionLogTest, BatchOfWholeRowsWithoutATimeIsLoaded) {
  start_cluster();
  NodeContext& context = get_node("client").get_context();
  pb::RowBatch batch;
  const pb::DeletionLogEntry entry = make_tombstone_entry({1, 2}, 0);
  *batch.add_rows() = make_row(entry.key(), entry.values());
  *batch.add_rows() = make_catalog_row(make_token(1));
  Journal journal(context.disk, /*records_end=*/false, "deletions");
  ASSERT_TRUE(journal.open_journal().ok());
  ASSERT_TRUE(journal.append_batches({batch.SerializeAsString()}, kSecond).ok());
  DeletionLog log(context.loop, context.disk, kMaxDeletionLogSize);
  ASSERT_TRUE(run_task(log.load_entries()).ok());
  EXPECT_EQ(run_task(log.read_page({})).value().entries_size(), 2);
}

}  // namespace
}  // namespace callcap
