#include "api/call_retention.h"
#include "runtime/synchronization.h"
#include "unit/node/kept_call_fixture.h"

namespace callcap::testing {
namespace {

class KeptCallDeletionTest : public KeptCallFixture {
 protected:
  Task<Status> keep_after(std::string node, pb::Manifest call, Duration delay) {
    EventLoop& loop = get_node(node).get_context().loop;
    co_await sleep_for(loop, delay);
    co_return co_await copy_and_keep_call(get_node(node).get_context(), get_roles(node).get_index_client(),
                                          get_roles(node).get_store_client(), call);
  }

  Task<Status> delete_after(std::string node, pb::Manifest call, Duration delay) {
    NodeContext& context = get_node(node).get_context();
    co_await sleep_for(context.loop, delay);
    co_return co_await delete_unkept_call(context, get_roles(node).get_index_client(), call);
  }

  // Deletes the call "first" through "index2".
  Duration measure_deletion_duration() {
    const pb::Manifest call = find_calls("first").at(0);
    const Timestamp start = cluster->get_time();
    EXPECT_EQ(get_node("index2").run_task(delete_after("index2", call, 0)), absl::OkStatus());
    return cluster->get_time() - start;
  }

  static Task<> store_result(Task<Status> task, Status& result) { result = co_await std::move(task); }
};

TEST_F(KeptCallDeletionTest, DeletionWithAnEarlierManifestSeesAKeepThatOneReplicaMissed) {
  const pb::Manifest call = find_calls("first").at(0);
  ASSERT_FALSE(call.is_kept());
  cluster->set_node_isolated("index3", true);
  cluster->run_for(5 * kSecond);
  ASSERT_EQ(get_node("index1").run_task(keep_after("index1", call, 0)), absl::OkStatus());
  cluster->set_node_isolated("index3", false);
  cluster->set_node_isolated("index1", true);
  EXPECT_TRUE(absl::IsFailedPrecondition(get_node("index3").run_task(delete_after("index3", call, 0))));
  cluster->set_node_isolated("index1", false);
  cluster->run_for(10 * kSecond);
  EXPECT_TRUE(find_calls("first").at(0).is_kept());
  EXPECT_EQ(find_calls("first").at(0).revision(), call.revision());
  EXPECT_EQ(get_node("index1").run_task(keep_after("index1", call, 0)), absl::OkStatus());
}

TEST_F(KeptCallDeletionTest, ExactlyOneOfAConcurrentKeepAndDeletionSucceeds) {
  constexpr int kCallCount = 24;
  for (int index = 0; index < kCallCount; ++index) send_call("call" + std::to_string(index), kSecond);
  cluster->run_for(60 * kSecond);
  const auto keep_start = get_node("index1").get_context().loop.get_monotonic_time();
  ASSERT_TRUE(get_node("index1").run_task(keep_after("index1", find_calls("first").at(0), 0)).ok());
  // Bisection approaches the delay at which the two read each other's records.
  TimeRange delays = {0, 2 * (get_node("index1").get_context().loop.get_monotonic_time() - keep_start)};
  int kept_count = 0;
  for (int index = 0; index < kCallCount; ++index) {
    const pb::Manifest call = find_calls("call" + std::to_string(index)).at(0);
    const Duration delay = (delays.start + delays.end) / 2;
    Status keep_status = absl::UnknownError("pending");
    get_node("index1").get_context().loop.spawn_task(
        store_result(keep_after("index1", call, 0), keep_status));
    const Status deletion_status = get_node("index2").run_task(delete_after("index2", call, delay));
    while (absl::IsUnknown(keep_status)) cluster->run_for(kSecond);
    EXPECT_TRUE(keep_status.ok() ? absl::IsFailedPrecondition(deletion_status)
                                 : absl::IsNotFound(keep_status) && deletion_status.ok())
        << keep_status << ", " << deletion_status << ", delay " << delay;
    EXPECT_EQ(find_calls(call.id()).size(), keep_status.ok() ? 1 : 0);
    kept_count += keep_status.ok();
    (keep_status.ok() ? delays.end : delays.start) = delay;
  }
  EXPECT_GT(kept_count, 0);
  EXPECT_LT(kept_count, kCallCount);
}

TEST_F(KeptCallDeletionTest, PausedDeletionErasesNoCallWhoseKeepWasConfirmed) {
  constexpr int kCallCount = 12;
  for (int index = 0; index < kCallCount; ++index) send_call("call" + std::to_string(index), kSecond);
  cluster->run_for(60 * kSecond);
  SimulatedNode& deleting_node = get_node("index2");
  const Duration deletion_duration = measure_deletion_duration();
  std::set<absl::StatusCode> keep_codes;
  for (int index = 0; index < kCallCount; ++index) {
    const pb::Manifest call = find_calls("call" + std::to_string(index)).at(0);
    Status deletion_status = absl::UnknownError("pending");
    deleting_node.get_context().loop.spawn_task(
        store_result(delete_after("index2", call, 0), deletion_status));
    cluster->run_for(deletion_duration * index / kCallCount);
    deleting_node.set_paused(true);
    const Status keep_status = get_node("index1").run_task(keep_after("index1", call, 0));
    deleting_node.set_paused(false);
    while (absl::IsUnknown(deletion_status)) cluster->run_for(5 * kSecond);
    if (keep_status.ok()) EXPECT_EQ(find_calls(call.id()).size(), 1) << index;
    keep_codes.insert(keep_status.code());
  }
  EXPECT_THAT(keep_codes,
              ::testing::IsSupersetOf({absl::StatusCode::kNotFound, absl::StatusCode::kUnavailable}));
}

// The deleting node stops at each of its steps. The parameter is true if it is paused, and otherwise its
// requests reach only its own replica until it loses power.
class FailedDeletionTest : public KeptCallDeletionTest, public ::testing::WithParamInterface<bool> {};

TEST_P(FailedDeletionTest, LaterKeepEitherSucceedsForGoodOrFindsTheCallDeleted) {
  constexpr int kStepCount = 8;
  SimulatedNode& deleting_node = get_node("index2");
  const Duration deletion_duration = measure_deletion_duration();
  std::set<absl::StatusCode> keep_codes;
  for (int step = 1; step < kStepCount; ++step) {
    send_call("call" + std::to_string(step), kSecond);
    cluster->run_for(kMinute);
    const pb::Manifest call = find_calls("call" + std::to_string(step)).at(0);
    Status deletion_status;
    deleting_node.get_context().loop.spawn_task(
        store_result(delete_after("index2", call, 0), deletion_status));
    cluster->run_for(deletion_duration * step / kStepCount);
    deleting_node.set_paused(GetParam());
    cluster->set_node_isolated("index2", !GetParam());
    cluster->run_for(20 * kSecond);
    if (!GetParam()) deleting_node.lose_power();
    cluster->run_for(kMinute);
    const Status early_status = get_node("index1").run_task(keep_after("index1", call, 0));
    deleting_node.set_paused(false);
    cluster->set_node_isolated("index2", false);
    if (!GetParam()) deleting_node.start_process();
    cluster->run_for(2 * kSecond);
    const Status status = get_node("index1").run_task(keep_after("index1", call, 0));
    cluster->run_for(30 * kSecond);
    EXPECT_TRUE(status.ok() || (absl::IsNotFound(status) && !early_status.ok())) << step << ": " << status;
    EXPECT_EQ(find_calls(call.id()).size(), status.ok() ? 1 : 0) << step;
    keep_codes.insert({early_status.code(), status.code()});
  }
  EXPECT_THAT(keep_codes, ::testing::UnorderedElementsAre(absl::StatusCode::kOk, absl::StatusCode::kNotFound,
                                                          absl::StatusCode::kUnavailable));
}

INSTANTIATE_TEST_SUITE_P(Faults, FailedDeletionTest, ::testing::Bool());

TEST_F(KeptCallDeletionTest, ReplicasRefuseTombstonesAfterTheirDeadline) {
  IndexClient& index = get_roles("index2").get_index_client();
  const Status status =
      get_node("index2").run_task(index.delete_call(find_calls("first").at(0), cluster->get_time() - 1));
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_EQ(find_calls("first").size(), 1);
}

TEST_F(KeptCallDeletionTest, KeepOfACallThatWasJustDeletedFailsAndLeavesNoChunk) {
  const pb::Manifest call = find_calls("first").at(0);
  ASSERT_TRUE(get_node("index2").run_task(delete_after("index2", call, 0)).ok());
  EXPECT_TRUE(absl::IsNotFound(get_node("index1").run_task(keep_after("index1", call, 0))));
  cluster->run_for(10 * kMinute);
  EXPECT_EQ(count_chunks(), 0);
}

}  // namespace
}  // namespace callcap::testing
