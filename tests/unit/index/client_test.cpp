#include "index/chunk.h"
#include "records/conversions.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using ClientTest = IndexFixture;
using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(ClientTest, SearchFindsSealedShedAndRunningCalls) {
  start_cluster();
  std::vector<std::string> newest_first;
  for (int index = 0; index < 30; ++index) {
    TestLeg leg = make_leg("call" + std::to_string(index));
    leg.start -= (30 - index) * 20 * kMinute;
    leg.to_number = "+44 20 " + std::to_string(100 + index);
    publish_call(leg);
    newest_first.insert(newest_first.begin(), leg.call_id);
  }
  cluster->run_for(kMinute);
  EXPECT_EQ(search_call_ids({.from_number = "15550100001", .page_size = 7}), newest_first);
  EXPECT_EQ(search_call_ids({.to_number = "4420*", .page_size = 1}), newest_first);
  EXPECT_EQ(search_call_ids({.statuses = {"200"}, .node = "relay"}), newest_first);
  EXPECT_THAT(search_call_ids({.from_number = "1555*", .to_number = "(44) 20-105"}), ElementsAre("call5"));
  EXPECT_EQ(search_call_ids({.to_number = "442011*"}).size(), 10u);
  EXPECT_THAT(search_call_ids({.to_number = "442011"}), IsEmpty());
  EXPECT_THAT(search_call_ids({.statuses = {"486"}}), IsEmpty());
  EXPECT_THAT(search_call_ids({.finding = "one_way_audio"}), IsEmpty());
  EXPECT_THAT(search_call_ids({.start_range = {find_call("call3").start(), find_call("call5").start()}}),
              ElementsAre("call4", "call3"));

  const TestLeg shed = make_leg("shed");
  get_publisher("proxy").publish_record(shed.make_shed("proxy"));
  cluster->run_for(kSecond);
  get_publisher("proxy").publish_record(make_leg("running").make_state("proxy"));
  cluster->run_for(kSecond);
  publish_call(make_leg("ended"));
  for (int second = 0; second < 70; ++second) {
    cluster->run_for(kSecond);
    ASSERT_THAT(search_call_ids({.to_number = shed.to_number}), ElementsAre("ended", "running", "shed"))
        << second;
    ASSERT_EQ(find_call("shed").state(), pb::Manifest::NOT_CAPTURED);
  }
}

TEST_F(ClientTest, SearchFindsACallThatANodeWithoutSipShed) {
  start_cluster();
  for (const Duration proxy_delay : {-kMillisecond, Duration{0}, kMillisecond}) {
    TestLeg on_relay = make_leg("shed" + std::to_string(proxy_delay));
    TestLeg on_proxy = on_relay;
    on_relay.from_number = on_relay.to_number = "";
    on_proxy.to_number = std::to_string(kSecond + proxy_delay);
    on_proxy.start += proxy_delay;
    get_publisher("relay").publish_record(on_relay.make_shed("relay"));
    get_publisher("proxy").publish_record(on_proxy.make_shed("relay"));
    for (const Duration duration : {3 * kSecond, kMinute}) {
      cluster->run_for(duration);
      EXPECT_THAT(search_call_ids({.to_number = on_proxy.to_number}), ElementsAre(on_proxy.call_id));
    }
  }
}

TEST_F(ClientTest, SearchPagesThroughManyHoursInOrder) {
  start_cluster();
  std::vector<std::string> expected;
  for (const int minutes : {0, 1, 2, 3, 60, 61, 120, 180, 240, 300, 360, 361, 362, 420, 3000, 30000}) {
    TestLeg leg = make_leg(expected.emplace_back("call" + std::to_string(minutes)));
    leg.start -= minutes * kMinute;
    get_publisher("proxy").publish_record(leg.make_state("proxy", 0, leg.start + kSecond));
  }
  cluster->run_for(20 * kSecond);
  for (const size_t page_size : {1, 2, 5, 50})
    EXPECT_EQ(search_call_ids({.to_number = "15550100002", .page_size = page_size}), expected);
}

TEST_F(ClientTest, CallWhoseProxyMissedTheSetupStartsAtItsFirstEvidence) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  get_publisher("relay").publish_record(leg.make_expectation("relay", "proxy", 0));
  cluster->run_for(20 * kSecond);
  const std::string id = find_call("call").id();
  pb::Record bye = make_leg("call").make_state("proxy", 0, cluster->get_time());
  bye.mutable_leg_state()->set_is_start_missed(true);
  get_publisher("proxy").publish_record(bye);
  for (const Duration delay : {2 * kSecond, kMinute}) {
    cluster->run_for(delay);
    EXPECT_EQ(find_call("call").id(), id);
    EXPECT_EQ(find_call(id).start(), leg.start);
    EXPECT_THAT(search_call_ids({}), ElementsAre("call"));
  }
  EXPECT_THAT(search_call_ids({.start_range = {leg.start, leg.start + kSecond}}), ElementsAre("call"));
}

TEST_F(ClientTest, SearchRefusesMalformedInput) {
  start_cluster();
  EXPECT_TRUE(absl::IsInvalidArgument(run_task(get_client().search_calls({.page_token = "xyz"})).status()));
  for (const char* number : {"+", "*5835", "44*20", "198.18.0.7", "2001:db8::7"})
    EXPECT_TRUE(
        absl::IsInvalidArgument(run_task(get_client().search_calls({.from_number = number})).status()))
        << number;
}

TEST_F(ClientTest, SearchListsThePeersWorstCallsFirst) {
  start_cluster();
  for (const int lost_count : {100, 0, 700, 50, 300}) {
    const TestLeg leg = make_leg(std::to_string(lost_count));
    pb::Record state = leg.make_state("proxy", 0, leg.start + kSecond + lost_count * kMillisecond);
    pb::Attempt& attempt = *state.mutable_leg_state()->add_attempts();
    attempt.set_source(
        encode_endpoint(*parse_endpoint(lost_count == 300 ? "[2001:db8::7]:5060" : "198.18.5.7:5060")));
    attempt.set_start(leg.start);
    attempt.set_final_status(lost_count == 0 ? 503 : 486);
    pb::Record media = make_record(from_proto(state.leg()), "proxy", leg.start);
    media.mutable_stream()->set_protocol("rtp");
    *media.mutable_stream()->mutable_range() = to_proto(TimeRange{leg.start, leg.start + kSecond});
    media.mutable_stream()->set_packet_count(1000 - lost_count);
    media.mutable_stream()->set_lost_packet_count(lost_count);
    for (const pb::Record& record : {state, media}) get_publisher("proxy").publish_record(record);
    cluster->run_for(2 * kSecond);
  }
  cluster->run_for(2 * kMinute);
  for (const size_t page_size : {1, 2, 50}) {
    EXPECT_THAT(search_call_ids({.lists_worst_first = true, .page_size = page_size}),
                ElementsAre("700", "300", "100", "50"));
  }
  EXPECT_THAT(search_call_ids({.node = "proxy", .mos = {.maximum = 3}, .lists_worst_first = true}),
              ElementsAre("700", "300"));
  for (const char* peer : {"198.18.5.7", "198.18.5.0/24", "198.18.4.0/22"})
    EXPECT_THAT(search_call_ids({.peer = *parse_ip_prefix(peer), .lists_worst_first = true}),
                ElementsAre("700", "100", "50"))
        << peer;
  EXPECT_THAT(search_call_ids({.peer = *parse_ip_prefix("2001:db8::/33")}), ElementsAre("300"));
  EXPECT_THAT(search_call_ids({.peer = *parse_ip_prefix("198.18.6.0/23")}), IsEmpty());
  EXPECT_THAT(search_call_ids({.statuses = {"5"}}), ElementsAre("0"));
  EXPECT_THAT(search_call_ids({.duration_seconds = {.minimum = 1.5}}), ElementsAre("700"));
  EXPECT_THAT(search_call_ids({.loss_percent = {5, 10}}), ElementsAre("50", "100"));
}

TEST_F(ClientTest, SearchFindsEveryFormOfEveryNumberAndAttempt) {
  start_cluster();
  TestLeg leg = make_leg("call");
  leg.from_number = "anonymous";
  leg.to_number = "+442098737214";
  pb::Record record = leg.make_state("proxy", 0, leg.start + kSecond);
  record.mutable_leg_state()->add_other_from_numbers("+15550015835");
  record.mutable_leg_state()->add_other_to_numbers("03012345678");
  record.mutable_leg_state()->add_attempts()->set_final_status(503);
  get_publisher("proxy").publish_record(record);
  for (const Duration duration : {2 * kSecond, 2 * kMinute}) {
    cluster->run_for(duration);
    for (const char* number : {"+44 (0)20 9873 7214", "020 9873 7214", "0044 20 9873 7214",
                               "011 44 20 9873 7214", "0044 20*", "+49 30 12345678"}) {
      EXPECT_THAT(search_call_ids({.to_number = number}), ElementsAre("call")) << number;
      EXPECT_THAT(search_call_ids({.either_number = number}), ElementsAre("call")) << number;
      EXPECT_THAT(search_call_ids({.from_number = number}), IsEmpty()) << number;
    }
    EXPECT_THAT(search_call_ids({.from_number = "(555) 001-5835", .statuses = {"503"}}), ElementsAre("call"));
    for (const char* number : {"(556) 001-5835", "+33 20 9873 7214", "+4 20 9873 7214", "737214"})
      EXPECT_THAT(search_call_ids({.either_number = number}), IsEmpty()) << number;
  }
}

TEST_F(ClientTest, RetentionRemovesAllButKeptCalls) {
  start_cluster(3, {.retention = 5 * kMinute});
  publish_calls("call", 10);
  cluster->run_for(kMinute);
  const pb::Manifest kept = find_call("call3");
  ASSERT_TRUE(
      run_task(get_client().keep_call(kept, {kept.fragments().begin(), kept.fragments().end()})).ok());
  cluster->run_for(4 * kMinute);
  EXPECT_THAT(find_calls("call0").value(), IsEmpty());
  cluster->run_for(70 * kMinute);
  restart_with_disk("index1", {});
  wait_until_ready("index1");
  cluster->run_for(kMinute);
  for (const char* node : {"index1", "index2"}) {
    EXPECT_LE(list_keys(node, "e").size(), 4u);
    EXPECT_EQ(list_keys(node, "s").size(), 5u);
    EXPECT_THAT(list_keys(node, "x"), IsEmpty());
    EXPECT_EQ(get_node(node).get_disk().list_files("deletions").value().size(), 1u);
    auto file_sizes = get_node(node).get_disk().get_file_sizes();
    EXPECT_LT(file_sizes.at("index/witnesses"), 200u);
    file_sizes.erase("index/witnesses");
    EXPECT_LE(file_sizes.size(), 5u);
  }
  get_node("index3").kill_process();
  EXPECT_EQ(find_call("call3-b2b").revision(), kept.revision());
  EXPECT_TRUE(find_call("call3").fragments(0).fragment().is_kept());
  EXPECT_THAT(search_call_ids({.from_number = "15550100001"}), ElementsAre("call3"));
}

TEST_F(ClientTest, CoverageExpiresUnlessAKeptCallNeedsIt) {
  start_cluster(3, {.retention = kDay});
  const auto advance_days = [&](int day_count) {
    for (const auto& [name, node] : cluster->get_nodes()) node->kill_process();
    cluster->run_for(day_count * kDay);
    for (const auto& [name, node] : cluster->get_nodes()) node->start_process();
    cluster->run_for(12 * kMinute);
  };
  const auto count_rows = [&](int64_t day) { return list_keys("index1", make_coverage_key(day, "")).size(); };
  const int64_t kept_day = cluster->get_time() / kDay;
  publish_calls("kept", 1);
  cluster->run_for(kMinute);
  const pb::Manifest kept = find_call("kept0");
  ASSERT_TRUE(
      run_task(get_client().keep_call(kept, {kept.fragments().begin(), kept.fragments().end()})).ok());
  advance_days(5);
  EXPECT_EQ(count_rows(kept_day + 5), 2u);
  restart_with_disk("index1", {});
  advance_days(5);
  EXPECT_EQ(count_rows(kept_day + 5), 0u);
  EXPECT_EQ(count_rows(kept_day + 10), 2u);
  EXPECT_EQ(count_rows(kept_day), 2u);
  EXPECT_EQ(find_call("kept0").revision(), kept.revision());

  ASSERT_TRUE(run_task(get_client().delete_call(kept)).ok());
  advance_days(1);
  EXPECT_EQ(count_rows(kept_day), 0u);
}

TEST_F(ClientTest, DeletionOutlastsTheRetentionOfItsCall) {
  start_cluster(3, {.retention = 10 * kMinute});
  const TestLeg leg = make_leg("call");
  publish_call(leg);
  cluster->run_for(kMinute);
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("call"))).ok());
  cluster->run_for(8 * kMinute);
  get_publisher("proxy").publish_record(leg.make_state("proxy"));
  cluster->run_for(10 * kSecond);
  EXPECT_THAT(find_calls("call").value(), IsEmpty());
}

TEST_F(ClientTest, ListsAnOutageThatBeganBeforeTheRetentionHorizon) {
  start_cluster(3, {.retention = kHour});
  for (const auto& [name, node] : cluster->get_nodes()) node->kill_process();
  cluster->run_for(3 * kDay);
  const Timestamp outage_end = cluster->get_time();
  for (const auto& [name, node] : cluster->get_nodes()) node->start_process();
  cluster->run_for(kMinute);
  const pb::TimeRange outage = run_task(get_client().get_coverage())->at(0).outages.at(0).range();
  EXPECT_LE(outage.start(), cluster->get_time() - kHour);
  EXPECT_EQ(outage.end(), outage_end);
}

TEST_F(ClientTest, EventAndSessionRefreshOfAnExpiredCallAreNoCall) {
  start_cluster();
  pb::Record record = make_record(make_leg("call").get_id(), "relay", cluster->get_time());
  record.mutable_event()->set_kind("foreign_stream");
  get_publisher("relay").publish_record(record);
  record = make_leg("call").make_fragment("proxy", cluster->get_time());
  record.mutable_fragment()->clear_last_media_offset();
  get_publisher("proxy").publish_record(record);
  cluster->run_for(10 * kSecond);
  EXPECT_THAT(find_calls("call").value(), IsEmpty());
}

TEST_F(ClientTest, NewAddressOwnerOfAnExpiredCallIsNoCall) {
  start_cluster();
  get_publisher("proxy").publish_record(make_leg("call").make_expectation("proxy", "relay", 7));
  cluster->run_for(10 * kSecond);
  EXPECT_THAT(find_calls("call").value(), IsEmpty());
}

TEST_F(ClientTest, CallWithoutItsInviteExpiresWithItsFirstPackets) {
  start_cluster(3, {.retention = 10 * kMinute});
  get_publisher("relay").publish_record(make_leg("call").make_fragment("relay", cluster->get_time()));
  cluster->run_for(9 * kMinute);
  pb::Record record = make_record(make_leg("call").get_id(), "proxy", cluster->get_time());
  record.mutable_leg_state()->set_call_id("call");
  record.mutable_leg_state()->set_start(record.time());
  record.mutable_leg_state()->set_is_start_missed(true);
  get_publisher("proxy").publish_record(record);
  cluster->run_for(10 * kSecond);
  EXPECT_EQ(find_calls("call")->size(), 1u);
  cluster->run_for(kMinute);
  EXPECT_THAT(find_calls("call").value(), IsEmpty());
}

TEST_F(ClientTest, DeletionErasesBlockKeysEverywhereAndRejectsLateRecords) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  publish_call(leg);
  cluster->run_for(2 * kMinute);
  get_node("index3").kill_process();
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("call"))).ok());
  EXPECT_THAT(find_calls("call-b2b").value(), IsEmpty());
  cluster->run_for(kMinute);
  get_node("index3").start_process();
  get_publisher("relay").publish_record(leg.make_fragment("relay", leg.start));
  cluster->run_for(4 * kMinute);
  EXPECT_THAT(find_calls("call").value(), IsEmpty());
  for (const char* node : {"index1", "index2", "index3"}) {
    EXPECT_THAT(list_keys(node, "s"), IsEmpty());
    std::string content;
    for (const std::string& key : list_keys(node, "e")) {
      ASSERT_TRUE(
          decompress_chunk(key, **get_node(node).get_roles<IndexProcess>()->store.get_value(key), content)
              .ok());
    }
    for (const auto& [path, bytes] : get_node(node).get_disk().take_snapshot()) content += as_text(bytes);
    EXPECT_EQ(content.find("block key"), std::string::npos) << node;
  }
  publish_call(make_leg("call"));
  cluster->run_for(kMinute);
  EXPECT_EQ(find_call("call").packet_count(), kCallPacketCount);
}

TEST_F(ClientTest, CatalogKeepsTheNewestVersionAndScansInOrder) {
  start_cluster(5);
  for (int index = 10; index < 40; ++index) {
    ASSERT_TRUE(run_task(get_client().put_entry({"a/" + std::to_string(index), 2, "new"})).ok());
    cluster->run_for(kSecond);
  }
  get_node("index2").lose_power();
  for (const CatalogEntry& entry :
       {CatalogEntry{"a/10", 1, "old"}, {"a/21", 3, "", 1}, {"b/1", 1, "other"}}) {
    ASSERT_TRUE(run_task(get_client().put_entry(entry)).ok());
  }
  EXPECT_EQ(run_task(get_client().get_entry("a/10")).value().value, "new");
  EXPECT_TRUE(absl::IsNotFound(run_task(get_client().get_entry("a/21")).status()));
  EXPECT_TRUE(absl::IsNotFound(run_task(get_client().get_entry("a/1")).status()));
  EXPECT_EQ(run_task(get_client().scan_entries("a/", "", 100)).value().size(), 29u);
  EXPECT_THAT(
      run_task(get_client().scan_entries("a/", "a/19", 2)).value(),
      ElementsAre(testing::Field(&CatalogEntry::key, "a/20"), testing::Field(&CatalogEntry::key, "a/22")));
}

TEST_F(ClientTest, CatalogRangeHasTheEntriesOfTheShardsWithAQuorum) {
  start_cluster(5);
  for (int index = 10; index < 90; ++index)
    ASSERT_TRUE(run_task(get_client().put_entry({"a/" + std::to_string(index), 1, "value"})).ok());
  const CatalogScan scan = run_task(get_client().scan_entry_range("a/", "a/19", "a/79"));
  EXPECT_TRUE(scan.error.ok());
  ASSERT_EQ(scan.entries.size(), 60);
  EXPECT_EQ(scan.entries.front().key, "a/20");
  for (const char* node : {"index1", "index2"}) get_node(node).kill_process();
  const CatalogScan partial_scan = run_task(get_client().scan_entry_range("a/", "a/19", "a/79"));
  EXPECT_TRUE(absl::IsUnavailable(partial_scan.error));
  const auto is_readable = [&](const CatalogEntry& entry) {
    return run_task(get_client().get_entry(entry.key)).ok();
  };
  EXPECT_EQ(partial_scan.entries.size(), std::ranges::count_if(scan.entries, is_readable));
  EXPECT_FALSE(partial_scan.entries.empty());
}

TEST_F(ClientTest, CoverageListsOutages) {
  start_cluster();
  get_node("relay").kill_process();
  cluster->run_for(kMinute);
  const Timestamp restart_time = cluster->get_time();
  get_node("relay").start_process();
  cluster->run_for(kMinute);
  const std::vector<NodeCoverage> coverage = run_task(get_client().get_coverage()).value();
  ASSERT_EQ(coverage.size(), 2u);
  EXPECT_THAT(coverage[0].outages, IsEmpty());
  EXPECT_GE(coverage[1].covered_until, cluster->get_time() - 11 * kSecond);
  ASSERT_EQ(coverage[1].outages.size(), 1u);
  EXPECT_EQ(coverage[1].outages[0].range().end(), restart_time);
}

}  // namespace
}  // namespace callcap
