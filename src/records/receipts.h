#pragma once

#include "base/time.h"
#include "proto/records.pb.h"

namespace callcap {

// The receipt of a binding meets the expectations with its key that start at most this long before its time.
inline constexpr Duration kReceiptTolerance = 100 * kMillisecond;

// The time of `record` must be the start of the binding.
inline void set_receipt(pb::Record& record, uint32_t binding_key) {
  record.mutable_receipt()->set_binding_key(binding_key);
  record.mutable_receipt()->set_has_binding_time(true);
}

// Returns the time from which the receipt `record` counts. One of release 0.3.0 counts for the whole call.
inline Timestamp get_receipt_start(const pb::Record& record) {
  return record.receipt().has_binding_time() ? record.time() : 0;
}

}  // namespace callcap
