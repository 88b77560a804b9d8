#include "store/backlog_window.h"

namespace callcap {

Future<Status> BacklogWindow::reserve_size(size_t size, bool is_replayed) {
  const Future<Status> result(loop_);
  queues_[is_replayed].push_back({size, result});
  grant_reservations();
  return result;
}

void BacklogWindow::release_size(size_t size) {
  reserved_size_ -= size;
  grant_reservations();
}

void BacklogWindow::add_response(const pb::WriteFragmentsResponse& response, size_t reserved_size,
                                 Duration duration) {
  granted_size_ = response.has_backlog_window() ? response.backlog_window() : SIZE_MAX;
  link_limit_.add_transfer(loop_.get_monotonic_time(), reserved_size,
                           duration - response.handling_duration());
}

void BacklogWindow::add_failure(const Status& status) {
  granted_size_ = std::min(granted_size_, AdaptiveSizeLimit::kMinSize);
  for (std::deque<Reservation>& queue : queues_) {
    for (const Reservation& reservation : std::exchange(queue, {})) reservation.result.set_value(status);
  }
}

void BacklogWindow::grant_reservations() {
  for (std::deque<Reservation>& queue : queues_) {
    for (; !queue.empty(); queue.pop_front()) {
      if (reserved_size_ > 0 && reserved_size_ + queue.front().size > get_size()) return;
      reserved_size_ += queue.front().size;
      queue.front().result.set_value(absl::OkStatus());
    }
  }
}

}  // namespace callcap
