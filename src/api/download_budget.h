#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

#include "api/api_server.h"

namespace callcap {

// Bounds the number and the memory of concurrent downloads, and queues the others. Each download has an
// allowance of its own and takes only the rest from the shared size, so large downloads never displace
// ordinary ones. Thread-safe.
class DownloadBudget {
 public:
  explicit DownloadBudget(ApiOptions options) : options_(std::move(options)) {}

  // Blocks until the earlier requests are served. Returns false if the queue is full or its timeout passes.
  // A `size` above the whole shared size is granted while no other download uses any of that.
  bool reserve_memory(size_t size);
  void release_reservation(size_t size);
  // True if no request waits, and another download can start.
  bool has_free_slot();

 private:
  struct Request {
    size_t shared_size = 0;
    bool is_granted = false;
    std::condition_variable granted;
  };

  size_t get_shared_size(size_t size) const;
  // Requires `mutex_`.
  void grant_requests();

  const ApiOptions options_;
  std::mutex mutex_;  // Guards the following fields.
  std::list<Request*> queue_;
  size_t count_ = 0;
  size_t used_size_ = 0;
};

}  // namespace callcap
