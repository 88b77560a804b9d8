#include "index/call_evaluation.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Property;

// The calls that it adds have one Call-ID and From tag.
class CallIdentityTest : public IndexFixture {
 protected:
  CallIdentityTest() { start_cluster(3, {.retention = 10 * kMinute}); }

  void delete_call(const pb::Manifest& manifest) {
    ASSERT_TRUE(run_task(get_client().delete_call(manifest)).ok());
  }

  void keep_call(const pb::Manifest& manifest) {
    ASSERT_TRUE(
        run_task(get_client().keep_call(manifest, {manifest.fragments().begin(), manifest.fragments().end()}))
            .ok());
  }

  void publish_records(const std::vector<pb::Record>& records) {
    for (const pb::Record& record : records) get_publisher(record.node()).publish_record(record);
    cluster->run_for(kMinute);
  }

  pb::Manifest add_sealed_call() {
    publish_call(make_leg("call"));
    cluster->run_for(kMinute);
    return find_calls("call")->back();
  }

  void add_shed_call() {
    pb::Record record = make_leg("call").make_shed("proxy");
    record.mutable_shed()->set_invite_node("proxy");
    record.mutable_shed()->set_invite_time(record.time());
    publish_records({record});
  }
};

TEST_F(CallIdentityTest, RelaySessionIsASecondCallOnlyOnceTheProxyHasPublishedItsTime) {
  // The proxy's latest record is that of the INVITE, or of a challenge.
  for (const bool has_ended : {false, true}) {
    for (const bool is_retry : {true, false}) {
      const TestLeg leg = make_leg(std::to_string(has_ended + 2 * is_retry));
      pb::Record state = leg.make_state("proxy", 0, has_ended ? leg.start + kMillisecond : 0);
      state.mutable_leg_state()->set_is_instance(true);
      pb::Record session = leg.make_expectation("relay", "proxy", 0);
      session.mutable_expectation()->set_call_id(leg.call_id);
      session.mutable_expectation()->set_sees_sip(true);
      session.mutable_expectation()->set_starts_session(true);
      session.mutable_expectation()->set_is_instance(true);
      get_publisher("proxy").publish_record(state);
      get_publisher("relay").publish_record(session);
      session.set_time(cluster->get_time());
      get_publisher("relay").publish_record(session);
      cluster->run_for(1500 * kMillisecond);
      EXPECT_EQ(find_calls(leg.call_id)->size(), 1);

      state = leg.make_state("proxy", session.time());
      state.mutable_leg_state()->set_is_instance(true);
      if (is_retry) get_publisher("proxy").publish_record(state);
      cluster->run_for(15 * kSecond);
      EXPECT_EQ(find_calls(leg.call_id)->size(), is_retry ? 1 : 2);
    }
  }
}

TEST_F(CallIdentityTest, IdOfADeletedCallNamesNoOtherCall) {
  const std::vector<pb::Manifest> calls = {add_sealed_call(), add_sealed_call(), add_sealed_call()};
  for (const pb::Manifest& call : {calls[0], calls[2]}) {
    delete_call(call);
    EXPECT_THAT(find_calls(call.id()).value(), IsEmpty());
    delete_call(call);
  }
  EXPECT_EQ(find_call("call").revision(), calls[1].revision());
}

TEST_F(CallIdentityTest, ExpiringCallLeavesNeitherItsIdNorItsRecordsToTheNextCall) {
  const TestLeg first = make_leg("call");
  const std::string first_id = add_sealed_call().id();
  cluster->run_for(2 * kMinute);
  pb::Record fragment = first.make_fragment("relay", cluster->get_time());
  fragment.set_time(cluster->get_time());
  fragment.mutable_fragment()->set_call_age_milliseconds((fragment.time() - first.start) / kMillisecond);
  publish_records({fragment});
  cluster->run_for(3 * kMinute);
  const pb::Manifest second = add_sealed_call();
  while (cluster->get_time() < second.start() + 9 * kMinute) {
    ASSERT_EQ(find_call(second.id()).revision(), second.revision());
    cluster->run_for(20 * kSecond);
  }
  EXPECT_THAT(find_calls(first_id).value(), IsEmpty());
}

TEST_F(CallIdentityTest, LongerRetentionBringsBackNoPartlyExpiredCall) {
  const TestLeg leg = make_leg("call");
  publish_records(
      {leg.make_state("proxy", leg.start + kSecond, 0), leg.make_fragment("proxy", leg.start, 3)});
  while (cluster->get_time() < leg.start + 6 * kMinute) {
    for (int slice = 0; slice < 4; ++slice) {
      get_publisher("relay").publish_record(leg.make_fragment("relay", cluster->get_time()));
      cluster->run_for(kSliceDuration);
    }
  }
  publish_records({leg.make_state("proxy", leg.start + kSecond, cluster->get_time())});
  ASSERT_EQ(find_call("call").state(), pb::Manifest::SEALED);
  cluster->run_for(leg.start + 15 * kMinute - cluster->get_time());

  const auto raise_retention = [&] {
    for (const auto& [name, node] : cluster->get_nodes()) node->get_context().retention = kHour;
    cluster->run_for(30 * kSecond);
  };
  raise_retention();
  EXPECT_THAT(find_calls("call").value(), IsEmpty());
  for (const char* name : {"index1", "index2", "index3"}) {
    restart_with_disk(name, {});
    raise_retention();
    EXPECT_THAT(find_calls("call").value(), IsEmpty()) << name;
  }
  for (const char* name : {"index1", "index2", "index3"}) {
    get_node(name).kill_process();
    get_node(name).start_process();
  }
  raise_retention();
  EXPECT_THAT(find_calls("call").value(), IsEmpty());

  const pb::Manifest later_call = add_sealed_call();
  cluster->run_for(30 * kMinute);
  EXPECT_EQ(find_call(later_call.id()).revision(), later_call.revision());
}

TEST_F(CallIdentityTest, DeletionSparesACallThatIsNotIndexedYet) {
  const pb::Manifest first = add_sealed_call();
  const TestLeg second = make_leg("call");
  delete_call(first);
  publish_call(second);
  cluster->run_for(kMinute);
  EXPECT_EQ(find_call("call").packet_count(), kCallPacketCount);
}

TEST_F(CallIdentityTest, DeletionOfACallWithoutAnEndSparesLaterCalls) {
  add_shed_call();
  delete_call(find_call("call"));
  cluster->run_for(kMinute);
  publish_call(make_leg("call"));
  cluster->run_for(kMinute);
  EXPECT_EQ(find_call("call").packet_count(), kCallPacketCount);
}

TEST_F(CallIdentityTest, ShedAndCapturedCallsStaySeparate) {
  add_sealed_call();
  add_shed_call();
  add_shed_call();
  add_sealed_call();
  const auto is_exact = testing::AllOf(Property(&pb::Manifest::packet_count, kCallPacketCount),
                                       Property(&pb::Manifest::gaps_size, 0));
  const auto is_shed = Property(&pb::Manifest::state, pb::Manifest::NOT_CAPTURED);
  EXPECT_THAT(find_calls("call").value(), ElementsAre(is_exact, is_shed, is_shed, is_exact));
}

TEST_F(CallIdentityTest, LateParentOfADeletedCallIsDeleted) {
  const TestLeg parent = make_leg("call");
  const TestLeg child = make_child_leg(parent);
  const Timestamp end = cluster->get_time();
  publish_records({child.make_state("relay", end - kSecond, end)});
  delete_call(find_call(child.call_id));
  publish_records({parent.make_state("proxy", end - kSecond, end), parent.make_fragment("proxy", end),
                   parent.make_link(pb::LinkRecord::CHILD, child),
                   child.make_link(pb::LinkRecord::PARENT, parent)});
  EXPECT_THAT(find_calls("call").value(), IsEmpty());
  EXPECT_THAT(search_call_ids({}), IsEmpty());
}

TEST_F(CallIdentityTest, DeletedKeptCallStaysDeletedIfAReplicaReturnsAfterTheRetention) {
  const pb::Manifest call = add_sealed_call();
  keep_call(call);
  cluster->run_for(15 * kMinute);
  get_node("index3").kill_process();
  delete_call(call);
  cluster->run_for(15 * kMinute);
  get_node("index3").start_process();
  cluster->run_for(kMinute);
  EXPECT_THAT(find_calls_without("index1", "call"), IsEmpty());
}

TEST_F(CallIdentityTest, DeletionSparesAnEarlierCallThatIsNotIndexedYet) {
  const TestLeg first = make_leg("call");
  const Timestamp end = cluster->get_time();
  cluster->run_for(10 * kSecond);
  delete_call(add_sealed_call());
  publish_records({first.make_state("relay", end - kSecond, end), first.make_fragment("relay", end, 7)});
  EXPECT_EQ(find_call("call").packet_count(), 7u);
}

TEST_F(CallIdentityTest, LateRecordsWithAnEarlierStartAreDeleted) {
  const TestLeg upstream = make_leg("call");
  cluster->run_for(6 * kMinute);
  const Timestamp end = cluster->get_time();
  publish_records({make_leg("call").make_state("relay", end - kSecond, end)});
  delete_call(find_call("call"));
  publish_records({upstream.make_state("proxy", end - kSecond, end), upstream.make_fragment("proxy", end)});
  EXPECT_THAT(find_calls("call").value(), IsEmpty());
}

TEST_F(CallIdentityTest, KeptCallWhoseStartMovesStaysSearchableAfterTheRetention) {
  const TestLeg leg = make_leg("call");
  const Timestamp end = cluster->get_time();
  publish_records({leg.make_state("relay", end - kSecond, end)});
  keep_call(find_call("call"));
  cluster->run_for(kMinute);
  publish_records({leg.make_state("proxy", end - kSecond, end)});
  cluster->run_for(75 * kMinute);
  EXPECT_THAT(search_call_ids({.node = "proxy"}), ElementsAre("call"));
  EXPECT_EQ(get_metric("index1", "index_unsealed_legs"), 0);
}

TEST_F(CallIdentityTest, CallWithoutItsInviteExpiresWithItsFirstLeg) {
  const TestLeg child = make_leg("child");
  publish_records({child.make_state("relay", child.start + kSecond)});
  cluster->run_for(7 * kMinute);
  const TestLeg root = make_leg("call");
  pb::Record state = root.make_state("proxy", 0, root.start + kSecond);
  state.mutable_leg_state()->set_is_start_missed(true);
  publish_records(
      {state, root.make_link(pb::LinkRecord::CHILD, child), child.make_link(pb::LinkRecord::PARENT, root)});
  EXPECT_EQ(find_call("call").legs_size(), 2);
  cluster->run_for(70 * kSecond);
  EXPECT_THAT(find_calls("call").value(), IsEmpty());
}

TEST_F(CallIdentityTest, SearchFindsACallInProgressByEachOfItsSipNodes) {
  const TestLeg leg = make_leg("call");
  publish_records({leg.make_state("proxy"), leg.make_state("relay")});
  ASSERT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
  for (const char* node : {"proxy", "relay"})
    EXPECT_THAT(search_call_ids({.node = node}), ElementsAre("call"));
}

TEST_F(CallIdentityTest, SearchFindsACallInProgressBeforeItsRootLegIsPublished) {
  const TestLeg root = make_leg("call");
  cluster->run_for(kSecond);
  const TestLeg first = make_leg("first"), second = make_leg("second");
  for (const TestLeg& child : {first, second}) {
    publish_records({child.make_state("relay"), child.make_link(pb::LinkRecord::PARENT, root),
                     root.make_link(pb::LinkRecord::CHILD, child)});
  }
  ASSERT_EQ(find_call("call").legs_size(), 3);
  EXPECT_THAT(search_call_ids({}), ElementsAre("call"));
  EXPECT_THAT(search_call_ids({.node = "relay"}), ElementsAre("call"));
  publish_records({root.make_state("proxy")});
  EXPECT_THAT(search_call_ids({}), ElementsAre("call"));
}

TEST_F(CallIdentityTest, PagedSearchListsACallOnceIfItsRootLegIsPublishedBetweenThePages) {
  const TestLeg root = make_leg("call");
  for (const char* call_id : {"older", "newer"}) {
    cluster->run_for(kSecond);
    publish_records({make_leg(call_id).make_state("proxy")});
  }
  const TestLeg child = make_leg("child");
  publish_records({child.make_state("relay"), child.make_link(pb::LinkRecord::PARENT, root),
                   root.make_link(pb::LinkRecord::CHILD, child)});
  const SearchPage page = run_task(get_client().search_calls({.page_size = 1})).value();
  ASSERT_EQ(page.calls.at(0).id, find_call("call").id());
  publish_records({root.make_state("proxy")});
  EXPECT_THAT(search_call_ids({.page_size = 1, .page_token = page.next_page_token}),
              ElementsAre("newer", "older"));
  EXPECT_THAT(search_call_ids({.page_size = 1}), ElementsAre("newer", "older", "call"));
}

TEST_F(CallIdentityTest, NewOwnerOfARelaySessionsControlAddressIsNoCallAfterADeletion) {
  const TestLeg leg = make_leg("moved");
  const Timestamp end = cluster->get_time();
  publish_records({leg.make_state("proxy", leg.start + kSecond, end)});
  cluster->run_for(kMinute);
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("moved"))).ok());
  pb::Record record = leg.make_expectation("relay", "proxy", 0);
  record.set_time(end + kMillisecond);
  record.mutable_expectation()->set_call_id("moved");
  record.mutable_expectation()->mutable_range()->set_start(cluster->get_time());
  publish_records({record});
  cluster->run_for(kMinute);
  EXPECT_THAT(find_calls("moved").value(), IsEmpty());
}

using SavedHorizonTest = IndexFixture;

TEST_F(SavedHorizonTest, LongerRetentionAfterAPowerLossBringsBackNoExpiredCall) {
  start_cluster(1, {.is_standalone = true, .retention = 100 * kSecond});
  publish_calls("call", 1);
  cluster->run_for(70 * kSecond);
  // The buffered row of a call in progress delays the sync of the tables.
  get_publisher("proxy").publish_record(make_leg("open").make_state("proxy"));
  cluster->run_for(50 * kSecond);
  ASSERT_THAT(find_calls("call0").value(), IsEmpty());
  get_node("index1").lose_power();
  get_node("index1").start_process();
  for (const char* name : {"index1", "client"}) get_node(name).get_context().retention = kDay;
  wait_until_ready("index1");
  EXPECT_THAT(find_calls("call0").value(), IsEmpty());
}

TEST_F(CallIdentityTest, SearchFindsACallInProgressByItsStartIfItsRootLegBeginsWithALaterMessage) {
  const TestLeg child = make_leg("child");
  publish_records({child.make_state("relay")});
  cluster->run_for(20 * kSecond);
  const TestLeg root = make_leg("call");
  pb::Record state = root.make_state("proxy");
  state.mutable_leg_state()->set_is_start_missed(true);
  pb::Record link = child.make_link(pb::LinkRecord::PARENT, root);
  link.set_time(root.start);
  publish_records({state, link, root.make_link(pb::LinkRecord::CHILD, child)});
  ASSERT_LT(find_call("call").start(), child.start + kSecond);
  EXPECT_THAT(search_call_ids({.start_range = {child.start - kSecond, child.start + kSecond}}),
              ElementsAre("call"));
  EXPECT_THAT(search_call_ids({.start_range = {root.start - kSecond, root.start + kSecond}}), IsEmpty());
  EXPECT_THAT(search_call_ids({}), ElementsAre("call"));
  EXPECT_THAT(search_call_ids({.page_size = 1}), ElementsAre("call"));
  EXPECT_THAT(search_call_ids({.node = "proxy"}), ElementsAre("call"));
}

TEST_F(CallIdentityTest, ListedCallIdFindsACallIdThatIsNotUtf8) {
  pb::Record state = make_leg("50%25@b\xFCro").make_state("proxy");
  state.mutable_leg_state()->set_call_id("50%25@b%FCro");
  publish_records({state, make_leg("b\xC3\xBCro").make_state("proxy")});
  EXPECT_EQ(find_calls("50%25@b%FCro")->size(), 1u);
  EXPECT_THAT(find_calls("b%C3%BCro").value(), IsEmpty());
}

TEST_F(CallIdentityTest, FormerReplicaKeepsNoSearchKeys) {
  constexpr int kCallCount = 20;
  publish_calls("call", kCallCount);
  cluster->run_for(kMinute);
  for (int index = 0; index < kCallCount; ++index) keep_call(find_call("call" + std::to_string(index)));
  add_index_node("index4");
  cluster->run_for(10 * kMinute);
  ASSERT_EQ(get_metric("index4", "index_shards"), 48);
  EXPECT_THAT(search_call_ids({}), testing::SizeIs(kCallCount));
  for (int index = 0; index < kCallCount; ++index) delete_call(find_call("call" + std::to_string(index)));
  cluster->run_for(kMinute);
  for (const char* node : {"index1", "index2", "index3", "index4"})
    EXPECT_EQ(list_keys(node, "s").size(), 0u) << node;
}

TEST_F(CallIdentityTest, FormerReplicaRemovesTheRowsThatItsJournalRestores) {
  constexpr int kCallCount = 20;
  publish_calls("call", kCallCount);
  add_index_node("index4");
  cluster->run_for(30 * kSecond);
  ASSERT_EQ(get_metric("index1", "index_shards"), 48);
  get_node("index1").kill_process();
  get_node("index1").start_process();
  cluster->run_for(4 * kMinute);
  std::map<std::string, std::set<std::string>> nodes_by_row;
  for (const char* node : {"index1", "index2", "index3", "index4"}) {
    for (const std::string& key : list_keys(node, make_table_prefix(Table::kLegs)))
      nodes_by_row[key.substr(0, kLegKeySize)].insert(node);
  }
  ASSERT_THAT(nodes_by_row, testing::SizeIs(2 * kCallCount));
  for (const auto& [key, nodes] : nodes_by_row) ASSERT_THAT(nodes, testing::SizeIs(3));
}

TEST(SharedRowTest, UnreplicatedRecordsAreWrittenBackOnce) {
  TestLeg leg{"call", 1000 * kDay};
  const std::string key = make_leg_key(leg.get_id());
  std::string values;
  for (int index = 0; index < 500; ++index, leg.start += kSecond)
    append_record(values, leg.make_state("proxy", leg.start + 1, leg.start + 2));
  RowSet rows;
  rows.rows[key].values = rows.rows[key].unreplicated_values = merge_values(key, values);
  CoverageSnapshot coverage{.time = leg.start, .requested_shards = kAllShards, .shards = kAllShards};
  coverage.keys = evaluate_calls(rows, coverage, 0).coverage_keys;
  const CallEvaluation evaluation = evaluate_calls(rows, coverage, 0);
  ASSERT_EQ(evaluation.calls.size(), 500u);
  size_t written_size = 0;
  for (const EvaluatedCall& call : evaluation.calls) {
    for (const pb::Row& row : call.required_writes) written_size += row.values().size();
  }
  EXPECT_EQ(written_size, values.size());
}

}  // namespace
}  // namespace callcap
