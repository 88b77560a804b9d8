#pragma once

#include <array>
#include <deque>

#include "base/status.h"
#include "proto/store.pb.h"
#include "runtime/synchronization.h"
#include "store/adaptive_size_limit.h"

namespace callcap {

// Limits the bytes of backlog that a sender has at one encoder to what that encoder grants, and to what the
// link carries without delaying live fragments for long. Used on the event loop only.
class BacklogWindow {
 public:
  explicit BacklogWindow(EventLoop& loop) : loop_(loop) {}

  // The result is OK once `size` bytes are reserved. Replays come last, because live output waits for the
  // rest.
  Future<Status> reserve_size(size_t size, bool is_replayed);
  void release_size(size_t size);
  // `duration` is that of the request, at whose start get_reserved_size() was `reserved_size`.
  void add_response(const pb::WriteFragmentsResponse& response, size_t reserved_size, Duration duration);
  // Shrinks the window, and fails the reservations that wait, so that they try another encoder.
  void add_failure(const Status& status);

  size_t get_size() const { return std::min(granted_size_, link_limit_.get_size()); }
  size_t get_reserved_size() const { return reserved_size_; }

 private:
  struct Reservation {
    size_t size = 0;
    Future<Status> result;
  };

  void grant_reservations();

  EventLoop& loop_;
  size_t granted_size_ = AdaptiveSizeLimit::kMinSize;
  AdaptiveSizeLimit link_limit_{500 * kMillisecond, size_t{64} << 20};
  size_t reserved_size_ = 0;
  std::array<std::deque<Reservation>, 2> queues_;  // By `is_replayed`.
};

}  // namespace callcap
