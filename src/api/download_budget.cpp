#include "api/download_budget.h"

namespace callcap {

bool DownloadBudget::reserve_memory(size_t size) {
  std::unique_lock lock(mutex_);
  Request request{.shared_size = get_shared_size(size)};
  queue_.push_back(&request);
  grant_requests();
  if (queue_.size() <= options_.max_queued_download_count) {
    request.granted.wait_for(lock, std::chrono::milliseconds(options_.download_queue_timeout / kMillisecond),
                             [&] { return request.is_granted; });
  }
  if (request.is_granted) return true;
  queue_.remove(&request);
  grant_requests();
  return false;
}

void DownloadBudget::release_reservation(size_t size) {
  const std::lock_guard lock(mutex_);
  --count_;
  used_size_ -= get_shared_size(size);
  grant_requests();
}

bool DownloadBudget::has_free_slot() {
  const std::lock_guard lock(mutex_);
  return queue_.empty() && count_ < options_.max_download_count;
}

size_t DownloadBudget::get_shared_size(size_t size) const {
  return size - std::min(size, options_.download_memory_allowance);
}

// A request that waits for shared memory delays only the later ones that need some too.
void DownloadBudget::grant_requests() {
  bool is_memory_awaited = false;
  for (auto entry = queue_.begin(); entry != queue_.end() && count_ < options_.max_download_count;) {
    Request& request = **entry;
    const bool fits =
        used_size_ == 0 || used_size_ + request.shared_size <= options_.shared_download_memory_size;
    if (request.shared_size > 0 && (is_memory_awaited || !fits)) {
      is_memory_awaited = true;
      ++entry;
      continue;
    }
    ++count_;
    used_size_ += request.shared_size;
    request.is_granted = true;
    request.granted.notify_one();
    entry = queue_.erase(entry);
  }
}

}  // namespace callcap
