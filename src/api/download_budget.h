#pragma once

#include <mutex>
#include <utility>

namespace callcap {

// Bounds the number and the memory of concurrent downloads. Each download has an allowance of its own and
// takes only the rest from the shared size, so large downloads never displace ordinary ones. Thread-safe.
class DownloadBudget {
 public:
  DownloadBudget(size_t max_count, size_t own_size, size_t shared_size)
      : max_count_(max_count), own_size_(own_size), shared_size_(shared_size) {}

  // A `size` above the whole shared size is granted while no other download uses any of that.
  bool try_reserve(size_t size) {
    const std::lock_guard lock(mutex_);
    const size_t excess = get_excess(size);
    if (count_ == max_count_ || (excess > 0 && used_size_ > 0 && used_size_ + excess > shared_size_))
      return false;
    ++count_;
    used_size_ += excess;
    return true;
  }

  void release_reservation(size_t size) {
    const std::lock_guard lock(mutex_);
    --count_;
    used_size_ -= get_excess(size);
  }

 private:
  size_t get_excess(size_t size) const { return size - std::min(size, own_size_); }

  const size_t max_count_;
  const size_t own_size_;
  const size_t shared_size_;
  std::mutex mutex_;  // Guards the following fields.
  size_t count_ = 0;
  size_t used_size_ = 0;
};

}  // namespace callcap
