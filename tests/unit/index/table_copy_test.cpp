#include "cluster/compression.h"
#include "index/chunk.h"
#include "index/row_store.h"
#include "runtime/posix_disk.h"
#include "support/temporary_directory.h"
#include "unit/index/call_record_fixture.h"

namespace callcap {
namespace {

using testing::IsEmpty;

class TableCopyTest : public CallRecordFixture {
 protected:
  void store_calls(int count) {
    start_with_edge();
    publish_failovers("call", count, kMillisecond);
    cluster->run_for(2 * kMinute);
  }

  // Those of the leg rows, the search table, the markers, and the call records with their feed.
  std::vector<std::string> list_call_keys(const std::string& node) {
    std::vector<std::string> keys = list_keys(node, "r");
    std::erase_if(keys,
                  [](const std::string& key) { return key[2] != kRecordSeries && key[2] != kFeedSeries; });
    for (const char* table : {"e", "s", "m"})
      std::ranges::move(list_keys(node, table), std::back_inserter(keys));
    return keys;
  }
};

TEST_F(TableCopyTest, EmptyReplicaGetsEachRowOnceWithoutItsJournal) {
  store_calls(1000);
  restart_with_disk("index3", {});
  wait_until_ready("index3");
  EXPECT_EQ(list_call_keys("index3"), list_call_keys("index1"));
  EXPECT_LT(get_metric("index3", "index_written_bytes_total"), 10'000);
  EXPECT_LT(get_metric("index3", "index_repaired_rows_total"), 1020);

  get_node("index1").kill_process();
  cluster->run_for(2 * kMinute);
  EXPECT_EQ(count_caller_attempts(), 1000);
  EXPECT_EQ(export_call_ids().size(), 1000u);
}

// A row whose chunk is a zstd frame shows whether it was copied or coded again.
TEST_F(TableCopyTest, RepairStoresAChunkUnchanged) {
  start_with_edge();
  cluster->run_for(kMinute);
  get_node("index3").kill_process();
  publish_failovers("call", 2, kMillisecond);
  cluster->run_for(2 * kMinute);
  const std::vector<std::string> keys = list_keys("index1", "e");
  ASSERT_EQ(keys.size(), 2u);
  const auto get_store = [&](const char* node) { return &get_node(node).get_roles<IndexProcess>()->store; };
  const std::string intact_chunk = **get_store("index2")->get_value(keys[1]);
  std::string values;
  ASSERT_TRUE(decompress_chunk(keys[0], **get_store("index1")->get_value(keys[0]), values).ok());
  const std::string frame = compress_frame(values);
  for (const char* node : {"index1", "index2"})
    ASSERT_TRUE(get_store(node)->write_batch({{Mutation::Kind::kPut, keys[0], frame}}).ok());
  get_node("index3").start_process();
  cluster->run_for(kMinute);
  EXPECT_EQ(get_store("index3")->get_value(keys[0]).value(), frame);
  EXPECT_EQ(get_store("index3")->get_value(keys[1]).value(), intact_chunk);
}

TEST_F(TableCopyTest, RepairMakesThePeerWithAMalformedChunkReplaceItsTables) {
  start_with_edge();
  cluster->run_for(kMinute);
  get_node("index3").kill_process();
  publish_failovers("call", 1, kMillisecond);
  cluster->run_for(2 * kMinute);
  const std::string key = list_keys("index1", "e").at(0);
  const auto get_store = [&](const char* node) { return &get_node(node).get_roles<IndexProcess>()->store; };
  const std::string intact_chunk = **get_store("index1")->get_value(key);
  ASSERT_TRUE(
      get_store("index1")->write_batch({{Mutation::Kind::kPut, key, intact_chunk.substr(0, 20)}}).ok());
  get_node("index2").kill_process();
  get_node("index3").start_process();
  cluster->run_for(30 * kSecond);
  EXPECT_THAT(list_keys("index3", "e"), IsEmpty());
  get_node("index2").start_process();
  cluster->run_for(2 * kMinute);
  for (const char* node : {"index1", "index3"})
    EXPECT_EQ(get_store(node)->get_value(key).value(), intact_chunk);
}

TEST_F(TableCopyTest, CopiedRowsSurviveAPowerLossAtAnyTime) {
  store_calls(300);
  for (Duration delay = 50 * kMillisecond; delay < 4 * kSecond; delay += delay / 2) {
    restart_with_disk("index3", {});
    cluster->run_for(delay);
    get_node("index3").lose_power();
    get_node("index3").start_process();
    wait_until_ready("index3");
    cluster->run_for(10 * kSecond);
    ASSERT_EQ(list_call_keys("index3"), list_call_keys("index1")) << delay;
  }
}

TEST_F(TableCopyTest, CopiedRowsAreDurableBeforeTheReplicaCounts) {
  store_calls(300);
  restart_with_disk("index3", {});
  while (!get_status("index3").is_ready()) cluster->run_for(kMillisecond);
  for (const char* node : {"index1", "index2", "index3"}) get_node(node).lose_power();
  get_node("index3").start_process();
  cluster->run_for(10 * kSecond);
  EXPECT_EQ(list_keys("index3", "e").size(), 300u);
}

TEST_F(TableCopyTest, CopiedCallsAreErasedAndTheirTombstonesAreCopied) {
  store_calls(200);
  for (int index = 0; index < 200; ++index) {
    if (index == 20) {
      cluster->run_for(kMinute);
      restart_with_disk("index3", {});
      wait_until_ready("index3");
    }
    ASSERT_TRUE(run_task(get_client().delete_call(find_call("call" + std::to_string(index)))).ok());
  }
  cluster->run_for(4 * kMinute);
  EXPECT_THAT(list_keys("index3", "s"), IsEmpty());
  EXPECT_EQ(list_keys("index3", "md").size(), 200u);
  EXPECT_EQ(list_keys("index3", "e"), list_keys("index1", "e"));
  get_node("index1").kill_process();
  EXPECT_EQ(count_caller_attempts(), 0);
}

class CopiedRowTest : public testing::Test {
 protected:
  static constexpr Timestamp kNow = 1'800'000'000 * kSecond;

  CopiedRowTest() {
    CALLCAP_CHECK(rows.open_store(kNow).ok() && rows.replay_journal(kNow).ok());
    seal.mutable_seal()->set_sealed_at(kNow);
    tombstone.mutable_deletion()->set_end(kNow);
  }

  static std::vector<CopiedRow> prepare_row(const std::vector<pb::Record>& records) {
    const std::string key = make_record_row(records[0]).key();
    std::string values;
    for (const pb::Record& record : records) append_record(values, record);
    values = merge_values(key, values);
    pb::RowDigest chunk = make_row_digest(key, values);
    chunk.set_chunk(compress_chunk(key, values));
    return prepare_copied_rows(std::array{&std::as_const(chunk)});
  }

  // Returns true if the row is stored.
  bool copy_sealed_row(Timestamp now = kNow) {
    const size_t shard = get_shard(leg.get_id().call_id_hash);
    return !rows.store_copied_rows(shard, prepare_row({state, seal}), now).value().empty();
  }

  const TestLeg leg{.call_id = "call", .start = kNow - kHour};
  const pb::Record state = leg.make_state("proxy", leg.start, leg.start + kSecond);
  pb::Record seal = make_record(leg.get_id(), "", leg.start);
  pb::Record tombstone = seal;
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = open_posix_disk(directory.get_path()).value();
  SimulatedKeyValueStore store{*disk};
  RowStore rows{*disk, store, kDay};
};

TEST_F(CopiedRowTest, PeerSendsNoContentOfUnsealedKeptAndDeletedRows) {
  pb::Record keep = make_record(leg.get_id(), "", leg.start);
  keep.mutable_keep();
  pb::RowBatch batch;
  const std::vector<std::vector<pb::Record>> legs = {
      {state, seal}, {state}, {state, seal, keep}, {tombstone}};
  for (uint64_t index = 0; index < legs.size(); ++index) {
    pb::Row& row = *batch.add_rows() = make_row(make_leg_key({2, index}), "");
    for (const pb::Record& record : legs[index]) append_record(*row.mutable_values(), record);
  }
  ASSERT_TRUE(rows.write_batches({batch.SerializeAsString()}, kNow).ok());
  ASSERT_TRUE(rows.flush_due_rows(kNow + kHour).ok());
  pb::ListDigestsRequest request;
  request.set_shards(kAllShards);
  request.set_chunk_limit(10);
  const pb::ListDigestsResponse listing = rows.list_digests(request, kNow).value();
  ASSERT_EQ(listing.digests_size(), 4);
  const std::vector<CopiedRow> copied = prepare_copied_rows({listing.digests().data(), 4});
  ASSERT_EQ(copied.size(), 1u);
  EXPECT_EQ(copied[0].key, batch.rows(0).key());
}

TEST_F(CopiedRowTest, BufferedOrStoredTombstoneRefusesTheCopyOfAPeerThatLacksIt) {
  pb::RowBatch batch;
  *batch.add_rows() = make_record_row(tombstone);
  ASSERT_TRUE(rows.write_batches({batch.SerializeAsString()}, kNow).ok());
  EXPECT_FALSE(copy_sealed_row());
  ASSERT_TRUE(rows.flush_due_rows(kNow + kMinute).ok());
  ASSERT_EQ(rows.get_buffered_size(), 0u);
  EXPECT_FALSE(copy_sealed_row());
}

TEST_F(CopiedRowTest, CopiedRowExpiresAndIsNotCopiedAgain) {
  const std::string key = make_leg_key(leg.get_id());
  ASSERT_TRUE(copy_sealed_row());
  while (rows.remove_expired_data(kNow + 22 * kHour).value()) {
  }
  EXPECT_NE(rows.read_row(key).value().values(), "");
  while (rows.remove_expired_data(kNow + kDay).value()) {
  }
  EXPECT_EQ(rows.read_row(key).value().values(), "");
  EXPECT_FALSE(copy_sealed_row(kNow + kDay));
}

}  // namespace
}  // namespace callcap
