#include "runtime/epoll_loop.h"

#include <gtest/gtest.h>

namespace callcap {
namespace {

TEST(EpollLoop, RunsADeferredCompletionWithoutAnyOtherEvent) {
  EpollLoop loop;
  std::thread::id job_thread;
  std::thread::id completion_thread;
  loop.post_job(
      WorkerPool::kLog, [&] { job_thread = std::this_thread::get_id(); },
      [&] {
        completion_thread = std::this_thread::get_id();
        loop.request_stop();
      },
      JobCompletion::kDeferred);
  loop.run_until_stopped();
  EXPECT_NE(job_thread, completion_thread);
  EXPECT_EQ(completion_thread, std::this_thread::get_id());
}

}  // namespace
}  // namespace callcap
