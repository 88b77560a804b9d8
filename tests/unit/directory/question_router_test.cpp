#include "directory/question_router.h"

#include <gmock/gmock.h>

#include "base/directory_name.h"
#include "base/partition_limit.h"
#include "directory/directory_service.h"
#include "directory/rpc_methods.h"
#include "index/index_client.h"
#include "index/index_role.h"
#include "index/publisher.h"
#include "index/question_keys.h"
#include "index/row.h"
#include "index/write_marks.h"
#include "proto/signaling.pb.h"
#include "simulator/simulated_cluster.h"
#include "simulator/simulated_key_value_store.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr char kAllNodes[] = "all nodes";

struct IndexProcess {
  explicit IndexProcess(NodeContext& context)
      : store(context.disk), role(make_index_role(context, store)), client(make_index_client(context)) {
    context.loop.spawn_task(serve_write_marks(context));
    role->start_serving();
    serve_directory(context, *client);
  }

  SimulatedKeyValueStore store;
  std::unique_ptr<Role> role;
  std::unique_ptr<IndexClient> client;
};

// By the item of a question, the nodes that it has reached.
using Receivers = std::map<std::string, std::vector<std::string>>;

class SnifferProcess final : public QuestionSink {
 public:
  SnifferProcess(NodeContext& context, Receivers& receivers)
      : publisher(make_publisher(context)),
        router(context, *this, context.clock.get_time()),
        context_(context),
        receivers_(receivers) {
    context.loop.spawn_task(serve_write_marks(context));
    context.loop.spawn_task(report_progress());
  }

  void add_routes(std::vector<pb::RoutedQuestion> routes) override {
    for (const pb::RoutedQuestion& route : routes) {
      std::vector<std::string>& nodes = receivers_[route.question().item()];
      nodes.insert(nodes.end(), route.destinations().begin(), route.destinations().end());
      if (route.is_for_all_nodes()) nodes.emplace_back(kAllNodes);
      if (!route.sender().empty()) nodes.push_back(context_.name);
    }
  }
  Task<> wait_for_commit() override { co_return; }
  void acknowledge_questions(uint64_t last_number) override { acknowledged_count = last_number + 1; }

  std::unique_ptr<Publisher> publisher;
  QuestionRouter router;
  bool has_legs = false;
  uint64_t acknowledged_count = 0;

 private:
  Task<> report_progress() {
    std::map<uint64_t, Timestamp> coverage_ends;  // By sequence number.
    Timestamp covered_until = context_.clock.get_time(), published_until = covered_until;
    for (;; co_await sleep_for(context_.loop, 100 * kMillisecond)) {
      const Timestamp now = context_.clock.get_time();
      if (const Timestamp end = get_slice_start(get_slice(now - 2 * kSecond)); end > covered_until) {
        const TimeRange range = {std::exchange(covered_until, end), end};
        coverage_ends[publisher->publish_coverage(make_test_coverage(context_.name, range))] = end;
      }
      while (!coverage_ends.empty() && coverage_ends.begin()->first <= publisher->get_acknowledged_sequence())
        published_until = coverage_ends.extract(coverage_ends.begin()).mapped();
      router.report_progress(published_until, has_legs ? now : 0);
    }
  }

  NodeContext& context_;
  Receivers& receivers_;
};

class QuestionRouterTest : public testing::Test {
 protected:
  void start_cluster(uint64_t seed = 1) {
    cluster.emplace(SimulationOptions{.seed = seed});
    for (int count = 0; count < 5; ++count) add_index_node();
    pb::NodeInfo info;
    info.set_is_sniffer(true);
    for (size_t index = 0; index < kMinDirectorySnifferCount; ++index) {
      info.set_name(index == 0 ? "asker" : index == 1 ? "holder" : "sniffer" + std::to_string(index));
      cluster->add_node(info, [this](NodeContext& context) {
        return std::make_shared<SnifferProcess>(context, receivers);
      });
    }
    cluster->run_for(20 * kSecond);
  }

  void add_index_node() {
    pb::NodeInfo info;
    info.set_name("index" + std::to_string(++index_node_count));
    info.set_is_index(true);
    cluster->add_node(info, [](NodeContext& context) { return std::make_shared<IndexProcess>(context); });
  }

  SnifferProcess& get_sniffer(const std::string& name) {
    return *cluster->get_node(name).get_roles<SnifferProcess>();
  }
  TestLeg make_leg(const std::string& call_id) {
    return {call_id, cluster->get_time(), cluster->get_options().seed};
  }

  void publish_record(const std::string& node, const pb::Record& record) {
    get_sniffer(node).has_legs = true;
    get_sniffer(node).publisher->publish_record(record);
  }
  void publish_leg(const std::string& call_id, const std::string& node = "holder") {
    publish_record(node, make_leg(call_id).make_state(node));
  }

  void ask_for_leg(const std::string& call_id, bool is_final = true) {
    pb::Question question;
    question.add_call_id_hashes(make_leg(call_id).get_id().call_id_hash);
    question.set_item(call_id);
    question.set_time(cluster->get_time());
    question.set_is_final(is_final);
    get_sniffer("asker").router.add_questions(asked_count++, cluster->get_time(), {question});
  }

  SimulatedNode& get_replica(const std::string& call_id, int index) {
    const size_t shard = get_shard(make_leg(call_id).get_id().call_id_hash);
    return cluster->get_node(
        cluster->get_membership().get_view()->get_shard_map().shards(shard).nodes(index));
  }

  size_t count_stored_batches() { return list_stored_batches().size(); }

  std::vector<std::string> list_stored_batches() {
    std::vector<std::string> batches;
    for (const auto& [name, node] : cluster->get_nodes()) {
      if (!node->get_info().is_index()) continue;
      const KeyRange range = make_prefix_range(make_catalog_key(kQuestionKeyPrefix));
      EXPECT_TRUE(node->get_roles<IndexProcess>()
                      ->store
                      .scan_range(range,
                                  [&](std::string_view, std::string_view value) {
                                    batches.emplace_back(value);
                                    return true;
                                  })
                      .ok());
    }
    return batches;
  }

  enum Fault { kKill, kPause, kEmptyDisk, kPartition, kFaultCount };

  void set_fault(SimulatedNode& node, int fault, bool is_active) {
    if (fault == kPause) return node.set_paused(is_active);
    if (fault == kPartition) return cluster->set_node_isolated(node.get_info().name(), is_active);
    if (!is_active) return node.start_process();
    node.kill_process();
    if (fault == kEmptyDisk) node.get_disk().restore_snapshot({});
  }

  Receivers receivers;
  std::optional<SimulatedCluster> cluster;
  int index_node_count = 0;
  uint64_t asked_count = 0;
};

TEST_F(QuestionRouterTest, QuestionGoesAtOnceAndOnlyOnceToTheNodesWithItsLeg) {
  start_cluster();
  publish_leg("call");
  publish_leg("call", "sniffer2");
  publish_leg("other", "sniffer3");
  publish_record("sniffer4", make_leg("call").make_fragment("sniffer4", cluster->get_time()));
  cluster->run_for(10 * kSecond);
  ask_for_leg("call");
  ask_for_leg("unknown");
  for (const Duration duration : {50 * kMillisecond, kMinute}) {
    cluster->run_for(duration);
    EXPECT_EQ(receivers, (Receivers{{"call", {"holder", "sniffer2"}}}));
  }
  EXPECT_EQ(get_sniffer("asker").acknowledged_count, 2);
  EXPECT_EQ(cluster->get_links().request_counts[kReadQuestions.name], 0);
}

TEST_F(QuestionRouterTest, LegThatBeganJustBeforeTheQuestionIsFoundWithinThreeSeconds) {
  start_cluster();
  ask_for_leg("call");
  cluster->run_for(600 * kMillisecond);
  publish_leg("call");
  cluster->run_for(2400 * kMillisecond);
  EXPECT_THAT(receivers["call"], ElementsAre("holder"));
}

TEST_F(QuestionRouterTest, ShedLegIsFoundOnTheNodeOfItsInvite) {
  start_cluster();
  pb::Record record = make_record(make_leg("call").get_id(), "sniffer2", cluster->get_time());
  record.mutable_shed()->set_invite_node("holder");
  publish_record("holder", record);
  ask_for_leg("call");
  cluster->run_for(kMinute);
  EXPECT_THAT(receivers["call"], testing::Contains("holder"));
}

TEST_F(QuestionRouterTest, NodeThatWasCutOffForAnyTimeGetsTheQuestionAndIdleNodesDoNot) {
  start_cluster();
  for (const int second_count : {5, 15, 20, 22, 24, 25, 26, 27, 28, 30, 45, 300}) {
    const std::string call_id = std::to_string(second_count);
    for (const char* node : {"holder", "sniffer2"}) cluster->set_node_isolated(node, true);
    publish_leg(call_id);
    ask_for_leg(call_id);
    cluster->run_for(second_count * kSecond);
    for (const char* node : {"holder", "sniffer2"}) cluster->set_node_isolated(node, false);
    cluster->run_for(2 * kMinute);
    EXPECT_THAT(receivers[call_id], testing::AllOf(testing::Not(IsEmpty()), testing::Each("holder")))
        << call_id;
  }
}

TEST_F(QuestionRouterTest, FailureOfOneReplicaCostsNeitherTimeNorABroadcast) {
  start_cluster();
  for (int fault = 0; fault < kFaultCount; ++fault) {
    const std::string call_id = "call" + std::to_string(fault);
    publish_leg(call_id);
    cluster->run_for(3 * kSecond);
    SimulatedNode& replica = get_replica(call_id, fault % 3);
    set_fault(replica, fault, true);
    if (fault == kEmptyDisk) set_fault(replica, fault, false);
    ask_for_leg(call_id);
    for (const Duration duration : {50 * kMillisecond, kMinute}) {
      cluster->run_for(duration);
      EXPECT_THAT(receivers[call_id], ElementsAre("holder")) << fault;
    }
    if (fault != kEmptyDisk) set_fault(replica, fault, false);
    cluster->run_for(kMinute);
  }
}

TEST_F(QuestionRouterTest, QuestionGoesToAllNodesWhileItsShardHasNoQuorum) {
  start_cluster();
  publish_leg("call");
  cluster->run_for(3 * kSecond);
  get_replica("call", 0).set_paused(true);
  set_fault(get_replica("call", 1), kEmptyDisk, true);
  set_fault(get_replica("call", 1), kEmptyDisk, false);
  ask_for_leg("call");
  cluster->run_for(1100 * kMillisecond);
  EXPECT_THAT(receivers["call"], ElementsAre(kAllNodes));
}

TEST_F(QuestionRouterTest, QuestionForAConstantCallIdGoesToAllNodes) {
  start_cluster();
  for (size_t index = 0; index <= kMaxTagCount; ++index) {
    TestLeg leg = make_leg("constant");
    leg.from_tag = std::to_string(index);
    publish_record("holder", leg.make_state("holder"));
  }
  cluster->run_for(3 * kSecond);
  ask_for_leg("constant");
  cluster->run_for(kMinute);
  EXPECT_THAT(receivers["constant"], ElementsAre(kAllNodes));
}

TEST_F(QuestionRouterTest, OnlyFinalQuestionsAreStoredAndTheyAreErasedLongBeforeTheRetention) {
  start_cluster();
  ask_for_leg("repeated", /*is_final=*/false);
  cluster->run_for(3 * kMinute);
  EXPECT_EQ(count_stored_batches(), 0);
  ask_for_leg("final");
  cluster->run_for(3 * kMinute);
  EXPECT_EQ(count_stored_batches(), 3);
  for (const auto& [name, node] : cluster->get_nodes()) node->kill_process();
  cluster->run_for(kMaxPartitionDuration);
  for (const auto& [name, node] : cluster->get_nodes()) node->start_process();
  cluster->run_for(5 * kMinute);
  EXPECT_EQ(count_stored_batches(), 0);
}

// The parameter is true if a sniffer is cut off, which may have the deleted leg's parent.
class DeletedQuestionTest : public QuestionRouterTest, public testing::WithParamInterface<bool> {};

TEST_P(DeletedQuestionTest, DeletionErasesOnlyItsCallsQuestionOnceNoSnifferNeedsIt) {
  start_cluster();
  cluster->set_node_isolated("holder", GetParam());
  cluster->run_for(kSecond);
  const std::array legs = {make_leg("deleted"), make_leg("remaining")};
  for (const TestLeg& leg : legs) {
    publish_record("asker", leg.make_state("asker", 0, leg.start + kSecond));
    pb::SignalingItem item;
    *item.mutable_returned_invite()->mutable_leg() = to_proto(leg.get_id());
    ask_for_leg(item.SerializeAsString());
  }
  cluster->run_for(kMinute);
  ASSERT_EQ(count_stored_batches(), 3);
  SimulatedNode& node = cluster->get_node("index1");
  IndexClient& index = *node.get_roles<IndexProcess>()->client;
  const auto delete_call = [&](const TestLeg& leg) {
    const pb::Manifest call = node.run_task(index.find_calls(leg.call_id)).value().at(0);
    ASSERT_EQ(node.run_task(index.delete_call(call)), absl::OkStatus());
    cluster->run_for(5 * kMinute);
  };
  delete_call(legs[0]);
  const std::vector<CatalogEntry> entries =
      node.run_task(index.scan_entries(kQuestionKeyPrefix, "", 10)).value();
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0].value.find(to_proto(legs[0].get_id()).SerializeAsString()) != std::string::npos,
            GetParam());
  EXPECT_THAT(entries[0].value, testing::HasSubstr(to_proto(legs[1].get_id()).SerializeAsString()));
  delete_call(legs[1]);
  EXPECT_EQ(count_stored_batches(), GetParam() ? 3 : 0);
}

INSTANTIATE_TEST_SUITE_P(Partitions, DeletedQuestionTest, testing::Bool());

TEST_F(QuestionRouterTest, StoredQuestionsHaveNoCallIdTagNumberOrAddress) {
  start_cluster();
  pb::SignalingItem replacing, returned;
  replacing.mutable_replacing_leg();
  replacing.set_replaced_dialog("private-call-id;from-tag=private-tag");
  returned.mutable_returned_invite()->set_source("private-address");
  returned.mutable_returned_invite()->set_from_suffix("private-caller");
  returned.mutable_returned_invite()->set_to_suffix("private-callee");
  for (const pb::SignalingItem& item : {replacing, returned}) ask_for_leg(item.SerializeAsString());
  cluster->run_for(3 * kMinute);
  const std::vector<std::string> batches = list_stored_batches();
  EXPECT_THAT(batches, testing::SizeIs(3));
  EXPECT_THAT(batches, testing::Each(testing::Not(testing::HasSubstr("private"))));
}

class RandomFaultTest : public QuestionRouterTest, public testing::WithParamInterface<int> {};

TEST_P(RandomFaultTest, EveryQuestionReachesItsNodeWhileNodesFailAndShardsMove) {
  start_cluster(GetParam());
  int call_count = 0;
  const auto run_calls = [&](int second_count) {
    for (int second = 0; second < second_count; ++second) {
      publish_leg("call" + std::to_string(call_count));
      ask_for_leg("call" + std::to_string(call_count++));
      cluster->run_for(kSecond);
    }
  };
  for (int round = 0; round < 6; ++round) {
    if (round % 3 == 1) add_index_node();
    // Only the first node can lose its disk, so that no row is lost.
    const int first_index = cluster->generate_uniform(0, index_node_count - 1);
    std::vector<std::pair<SimulatedNode*, int>> faults;
    for (int count = cluster->generate_uniform(1, 2); std::ssize(faults) < count;) {
      const int number = 1 + (first_index + faults.size()) % index_node_count;
      const int fault = cluster->generate_uniform(0, kFaultCount - 1);
      faults.emplace_back(&cluster->get_node("index" + std::to_string(number)),
                          faults.empty() ? fault : kPause);
    }
    if (round % 2 == 0) faults.emplace_back(&cluster->get_node(round == 2 ? "asker" : "holder"), kPartition);
    for (const bool is_active : {true, false}) {
      for (const auto& [node, fault] : faults) {
        set_fault(*node, fault, is_active);
        run_calls(cluster->generate_uniform(0, 40));
      }
    }
    run_calls(30);
  }
  cluster->run_for(3 * kMinute);
  EXPECT_EQ(get_sniffer("asker").acknowledged_count, asked_count);
  int broadcast_count = 0;
  for (int index = 0; index < call_count; ++index) {
    const std::vector<std::string>& nodes = receivers["call" + std::to_string(index)];
    ASSERT_THAT(nodes, testing::Contains(testing::AnyOf("holder", kAllNodes))) << index;
    broadcast_count += std::ranges::count(nodes, kAllNodes);
  }
  EXPECT_LT(broadcast_count, call_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range(1, 3));

}  // namespace
}  // namespace callcap
