#include "api/call_retention.h"
#include "api/retention_service.h"
#include "api/subscriber_worker.h"
#include "records/conversions.h"
#include "unit/node/kept_call_fixture.h"

namespace callcap::testing {
namespace {

using Action = pb::SubscriberAction;

// The caller and the callee of every call.
constexpr char kCaller[] = "100";
constexpr char kCallee[] = "200";
constexpr int kStepCount = 16;

class SubscriberActionTest : public KeptCallFixture {
 protected:
  explicit SubscriberActionTest(Duration retention = 5 * kMinute) : KeptCallFixture(retention) {}

  Action store_action(Action action, Action::Kind kind) {
    action.set_kind(kind);
    SimulatedNode& node = get_node("index3");
    EXPECT_EQ(node.run_task(write_action(node.get_context(), get_roles("index3").get_index_client(), action)),
              absl::OkStatus());
    return action;
  }

  Action add_action(const std::string& number, Action::Kind kind = Action::HOLD) {
    Action action;
    action.set_id(std::to_string(++action_count));
    action.set_number(number);
    action.set_created_at(get_node("index3").get_context().clock.get_time());
    return store_action(action, kind);
  }

  // Makes a pass, and another after each of `delays`.
  Task<Status> run_worker(std::string node, Action action, std::vector<Duration> delays = {}) {
    NodeContext& context = get_node(node).get_context();
    SubscriberWorker worker(context, get_roles(node).get_index_client(), get_roles(node).get_store_client(),
                            action);
    Status status = co_await worker.run_pass(2 * kSecond);
    for (const Duration delay : delays) {
      co_await sleep_for(context.loop, delay);
      status = co_await worker.run_pass(2 * kSecond);
    }
    co_return status;
  }

  // Returns the duration of the pass.
  Duration run_pass(const std::string& node, const Action& action) {
    const Timestamp start = cluster->get_time();
    get_node(node).run_task(run_worker(node, action)).IgnoreError();
    return cluster->get_time() - start;
  }

  void start_worker(const std::string& node, const Action& action, std::vector<Duration> delays = {}) {
    start_task(get_node(node).get_context().loop, run_worker(node, action, std::move(delays)));
  }

  // Replaces the two calls with one that was never kept.
  std::string replace_calls() {
    for (const std::string& call_id : std::exchange(call_ids, {"call" + std::to_string(++action_count)})) {
      EXPECT_TRUE(get_node("index3")
                      .run_task(get_roles("index3").get_index_client().delete_call(find_calls(call_id).at(0)))
                      .ok());
    }
    send_call(call_ids[0], kSecond);
    cluster->run_for(kMinute);
    return call_ids[0];
  }

  int action_count = 0;
  std::vector<std::string> call_ids = {"first", "second"};
};

TEST_F(SubscriberActionTest, CallWithAFullRowIsReportedAndDelaysNoOtherErasure) {
  SimulatedNode& node = get_node("index3");
  IndexClient& index = get_roles("index3").get_index_client();
  const LegId leg = from_proto(find_calls("first").at(0).legs(0).id());
  for (int number = 0; number < 17; ++number) {
    pb::Record record = make_record(leg, "proxy", node.get_context().clock.get_time() + number);
    record.mutable_event()->set_message(std::string(1 << 20, 'x'));
    ASSERT_TRUE(node.run_task(index.add_records({record})).ok());
  }
  const SearchPage page = node.run_task(index.search_calls({})).value();
  EXPECT_EQ(page.calls.size(), 1u);
  EXPECT_TRUE(page.missing_part.has_value());
  const Action erasure = add_action(kCaller, Action::ERASURE);
  cluster->run_for(20 * kSecond);
  EXPECT_TRUE(absl::IsUnavailable(node.run_task(run_worker("index3", erasure))));
  EXPECT_TRUE(find_calls("second").empty());
  EXPECT_FALSE(node.run_task(read_action(index, erasure.id())).value().is_finished());
}

TEST_F(SubscriberActionTest, HoldThatIsAddedDuringAnotherHoldsReleaseKeepsTheCall) {
  Duration release_duration = 0;
  for (int step = 0; step <= kStepCount; ++step) {
    const Action first_hold = add_action(kCaller);
    run_pass("index2", first_hold);
    const Action release = store_action(first_hold, Action::RELEASE);
    if (step == 0) {
      release_duration = run_pass("index1", release);
      continue;
    }
    start_worker("index1", release);
    cluster->run_for(release_duration * step / kStepCount);
    get_node("index1").set_paused(true);
    const Action second_hold = add_action(kCallee);
    run_pass("index2", second_hold);
    get_node("index1").set_paused(false);
    cluster->run_for(10 * kSecond);
    // A pass that has failed is repeated.
    run_pass("index1", release);
    for (const std::string& call_id : call_ids) EXPECT_TRUE(find_calls(call_id).at(0).is_kept()) << step;
    run_pass("index2", store_action(second_hold, Action::RELEASE));
  }
}

// The node of a hold stops at each of its steps. The parameter is true if it is paused until long after the
// release. Otherwise its requests reach only its own replica until it is killed, and it restarts soon.
class StoppedHoldTest : public SubscriberActionTest, public ::testing::WithParamInterface<bool> {};

TEST_P(StoppedHoldTest, ReleaseLeavesNoCallKept) {
  const bool is_paused = GetParam();
  replace_calls();
  const Action first_hold = add_action(kCaller);
  const Duration hold_duration = run_pass("index1", first_hold);
  store_action(first_hold, Action::RELEASE);
  for (int step = 1; step < kStepCount; ++step) {
    const std::string call_id = replace_calls();
    const Action hold = add_action(kCaller);
    start_worker("index1", hold);
    cluster->run_for(hold_duration * step / kStepCount);
    get_node("index1").set_paused(is_paused);
    cluster->set_node_isolated("index1", !is_paused);
    const Action release = store_action(hold, Action::RELEASE);
    if (is_paused) {
      run_pass("index2", release);
      get_node("index1").set_paused(false);
    } else {
      get_node("index1").kill_process();
      start_worker("index2", release, {130 * kSecond});
      cluster->run_for(20 * kSecond);
      cluster->set_node_isolated("index1", false);
      get_node("index1").start_process();
      cluster->run_for(100 * kSecond);
    }
    cluster->run_for(30 * kSecond);
    EXPECT_FALSE(find_calls(call_id).at(0).is_kept()) << step;
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, StoppedHoldTest, ::testing::Bool());

TEST_F(SubscriberActionTest, ExpirySparesAReleasedCallThatAHoldHasYetToKeep) {
  const Action first_hold = add_action(kCaller);
  run_pass("index1", first_hold);
  cluster->run_for(10 * kMinute);
  run_pass("index1", store_action(first_hold, Action::RELEASE));
  const Action second_hold = add_action(kCallee);
  ReleasedCallExpiry expiry(get_node("index3").get_context(), get_roles("index3").get_index_client());
  const auto expire_calls = [&] {
    cluster->run_for(2 * kMinute);
    EXPECT_EQ(get_node("index3").run_task(expiry.delete_expired_calls()), absl::OkStatus());
  };
  expire_calls();
  EXPECT_EQ(find_calls("first").size(), 1);
  store_action(second_hold, Action::RELEASE);
  expire_calls();
  EXPECT_EQ(find_calls("first").size(), 0);
}

TEST_F(SubscriberActionTest, ErasureSparesACallForGoodOnceItHasSparedIt) {
  const Action hold = add_action(kCallee);
  const Action erasure = add_action(kCaller, Action::ERASURE);
  // The erasure waits for this sniffer.
  cluster->set_node_isolated("gateway", true);
  run_pass("index1", erasure);
  run_pass("index1", store_action(hold, Action::RELEASE));
  run_pass("index2", erasure);
  EXPECT_EQ(find_calls("first").size(), 1);
  run_pass("index2", add_action(kCaller, Action::ERASURE));
  EXPECT_EQ(find_calls("first").size(), 0);
}

TEST_F(SubscriberActionTest, HoldKeepsTheStartOfACallThatIsLongerThanTheRetention) {
  send_call("long", 8 * kMinute);
  start_worker("index1", add_action(kCaller), std::vector(60, 10 * kSecond));
  cluster->run_for(20 * kMinute);
  expect_complete_call("long");
  expect_readable_blocks("long");
}

class LongRetentionHoldTest : public SubscriberActionTest {
 protected:
  LongRetentionHoldTest() : SubscriberActionTest(kDay) {}
};

TEST_F(LongRetentionHoldTest, ReleasedCallExpiresWithALoweredRetention) {
  const Action hold = add_action(kCaller);
  run_pass("index1", hold);
  run_pass("index1", store_action(hold, Action::RELEASE));
  SimulatedNode& node = get_node("index3");
  ReleasedCallExpiry expiry(node.get_context(), get_roles("index3").get_index_client());
  for (const Duration retention : {kDay, 2 * kDay, kDay, 5 * kMinute}) {
    EXPECT_EQ(find_calls("first").size(), 1);
    cluster->run_for(2 * kMinute);
    node.get_context().retention = retention;
    EXPECT_EQ(node.run_task(expiry.delete_expired_calls()), absl::OkStatus());
  }
  EXPECT_EQ(find_calls("first").size(), 0);
}

TEST_F(LongRetentionHoldTest, ReleasedCallIsReadFromItsOriginalBlocks) {
  const auto count_copies = [this] {
    return std::ranges::count_if(find_calls("first").at(0).fragments(),
                                 [](const pb::Record& record) { return record.fragment().is_kept(); });
  };
  const std::string revision = find_calls("first").at(0).revision();
  for (int round = 0; round < 2; ++round) {
    const Action hold = add_action(kCaller);
    run_pass("index1", hold);
    EXPECT_GT(count_copies(), 0);
    run_pass("index1", store_action(hold, Action::RELEASE));
    EXPECT_EQ(count_copies(), 0);
    EXPECT_EQ(find_calls("first").at(0).revision(), revision);
    expect_readable_blocks("first");
  }
}

TEST_F(LongRetentionHoldTest, NextNodeKeepsTheCallsThatTheFirstCannotCopy) {
  class UnreachableStore : public StoreClient {
    Task<StatusOr<pb::BlockLocation>> write_fragment(uint64_t, int64_t, SerializedFragment,
                                                     FragmentOrigin) override {
      co_return absl::UnavailableError("no store node is reachable");
    }
    Task<StatusOr<SharedBytes>> read_block(pb::BlockLocation /*location*/) override {
      co_return absl::UnavailableError("no store node is reachable");
    }
    Task<StatusOr<pb::BlockLocation>> keep_block(pb::BlockLocation /*location*/) override {
      co_return absl::UnavailableError("no store node is reachable");
    }
    bool is_storage_full() const override { return false; }
  };
  static UnreachableStore unreachable_store;
  for (const std::string name : {"index1", "index2", "index3"}) {
    NodeContext& context = get_node(name).get_context();
    context.loop.spawn_task(
        run_retention_service(context, get_roles(name).get_index_client(),
                              name == "index1" ? unreachable_store : get_roles(name).get_store_client()));
  }
  add_action(kCaller);
  cluster->run_for(15 * kSecond);
  EXPECT_TRUE(find_calls("first").at(0).is_kept());
}

TEST_F(LongRetentionHoldTest, HoldFindsAnOldCallWithinSecondsOfItsPublication) {
  start_worker("index1", add_action(kCaller), std::vector(400, 2 * kSecond));
  cluster->set_node_isolated("gateway", true);
  send_call("late", kSecond);
  cluster->run_for(6 * kMinute);
  cluster->set_node_isolated("gateway", false);
  cluster->run_for(kMinute);
  EXPECT_TRUE(find_calls("late").at(0).is_kept());
}

}  // namespace
}  // namespace callcap::testing
