#include "sniffer/spill_writer.h"

namespace callcap {

void SpillWriter::append_polls(std::vector<BufferedPoll> polls) {
  for (BufferedPoll& poll : polls) {
    size_ += poll.get_size();
    if (size_ <= size_limit_) queued_polls_.push_back(std::move(poll));
    may_have_file_ = true;
  }
  if (!queued_polls_.empty() && !is_running_) loop_.spawn_task(run_operations());
}

void SpillWriter::remove_file() {
  if (!std::exchange(may_have_file_, false)) return;
  queued_polls_.clear();
  size_ = 0;
  is_removal_queued_ = true;
  if (!is_running_) loop_.spawn_task(run_operations());
}

Task<> SpillWriter::run_operations() {
  is_running_ = true;
  while (is_removal_queued_ || !queued_polls_.empty()) {
    const bool removes_file = std::exchange(is_removal_queued_, false);
    const std::vector<BufferedPoll> polls = std::exchange(queued_polls_, {});
    co_await run_in_worker(loop_, WorkerPool::kDisk, [&] {
      if (removes_file) spill_.remove_file();
      for (const BufferedPoll& poll : polls) spill_.append_poll(poll);
    });
  }
  is_running_ = false;
}

}  // namespace callcap
