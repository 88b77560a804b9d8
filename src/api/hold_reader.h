#pragma once

#include "api/subscriber_store.h"
#include "runtime/synchronization.h"

namespace callcap {

// Reads the holds at the moment of an action. Concurrent actions share a read. Used on the event loop only.
class HoldReader {
 public:
  HoldReader(EventLoop& loop, IndexClient& index) : index_(index), read_finished_(loop) {}

  // True if a hold selects `call`, according to a read that starts after this request.
  Task<StatusOr<bool>> has_hold(const pb::Manifest& call);

 private:
  IndexClient& index_;
  Condition read_finished_;
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  StatusOr<std::vector<pb::SubscriberAction>> holds_;
};

}  // namespace callcap
