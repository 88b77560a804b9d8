#include "api/hold_reader.h"

#include "api/subscriber_number.h"

namespace callcap {

Task<StatusOr<bool>> HoldReader::has_hold(const pb::Manifest& call) {
  for (const uint64_t required_count = started_count_ + 1; finished_count_ < required_count;) {
    if (started_count_ > finished_count_) {
      co_await read_finished_.wait_for_notification();
      continue;
    }
    ++started_count_;
    holds_ = co_await read_holds(index_);
    ++finished_count_;
    read_finished_.notify_all();
  }
  CO_RETURN_IF_ERROR(holds_.status());
  co_return find_hold(*holds_, list_parties(call)) != nullptr;
}

}  // namespace callcap
