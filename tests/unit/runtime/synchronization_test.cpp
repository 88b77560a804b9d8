#include "runtime/synchronization.h"

#include <gmock/gmock.h>

#include "simulator/simulated_loop.h"

namespace callcap {
namespace {

class SynchronizationTest : public testing::Test {
 protected:
  ~SynchronizationTest() override { loop.stop_process(); }

  Task<int> return_after(int seconds) {
    co_await sleep_for(loop, seconds * kSecond);
    co_return seconds;
  }

  template <typename T>
  T run_task(Task<T> task) {
    const Future<T> result = start_task(loop, std::move(task));
    CALLCAP_CHECK(scheduler.run_until([&] { return result.is_ready(); }, kHour));
    return result.get_value();
  }

  Scheduler scheduler{1};
  SimulatedClocks clocks;
  SimulatedDisk disk;
  SimulatedLoop loop{scheduler, clocks, disk};
};

TEST_F(SynchronizationTest, WaitForAllRunsTasksConcurrently) {
  std::vector<Task<int>> tasks;
  for (const int seconds : {3, 1, 2}) tasks.push_back(return_after(seconds));
  EXPECT_THAT(run_task(wait_for_all(loop, std::move(tasks))), testing::ElementsAre(3, 1, 2));
  EXPECT_EQ(scheduler.get_time(), Scheduler::kStartTime + 3 * kSecond);
}

TEST_F(SynchronizationTest, TaskGroupReturnsResultsInCompletionOrder) {
  TaskGroup<int> group(loop);
  for (const int seconds : {9, 1}) group.add_task(return_after(seconds));
  EXPECT_EQ(run_task(group.take_next()), 1);
  EXPECT_EQ(run_task(group.take_next(kSecond)), std::nullopt);
  EXPECT_EQ(run_task(group.take_next()), 9);
  EXPECT_EQ(run_task(group.take_next()), std::nullopt);
}

TEST_F(SynchronizationTest, FutureCanBeAwaitedAgainAfterATimeout) {
  const Future<int> future = start_task(loop, return_after(5));
  const auto wait_for_value = [&](Duration timeout) -> Task<bool> {
    co_return co_await future.wait_until_ready(timeout);
  };
  EXPECT_FALSE(run_task(wait_for_value(kSecond)));
  EXPECT_TRUE(run_task(wait_for_value(kMinute)));
  EXPECT_EQ(future.get_value(), 5);
}

TEST_F(SynchronizationTest, WaitersTimeOutAfterTheirConditionIsDestroyed) {
  auto condition = std::make_unique<Condition>(loop);
  const auto wait_for_notification = [&](Duration timeout) -> Task<bool> {
    co_return co_await condition->wait_for_notification(timeout);
  };
  TaskGroup<bool> group(loop);
  for (const Duration timeout : {kMinute, kSecond}) group.add_task(wait_for_notification(timeout));
  condition.reset();
  EXPECT_EQ(run_task(group.take_next()), false);
  EXPECT_EQ(run_task(group.take_next()), false);
}

TEST_F(SynchronizationTest, StoppingTheLoopDestroysSuspendedTasks) {
  const auto resource = std::make_shared<int>();
  loop.spawn_task([](EventLoop& owner, std::shared_ptr<int> /*resource*/) -> Task<> {
    co_await sleep_for(owner, kDay);
  }(loop, resource));
  EXPECT_EQ(resource.use_count(), 2);
  loop.stop_process();
  EXPECT_EQ(resource.use_count(), 1);
}

}  // namespace
}  // namespace callcap
