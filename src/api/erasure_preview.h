#pragma once

#include "api/subscriber_store.h"

// What an erasure would do. Used on the event loop only.
namespace callcap {

// Each list has the newest call first. `is_kept` is also set if a hold has yet to keep the call.
struct ErasurePreview {
  std::vector<CallSummary> calls;
  std::vector<CallSummary> spared_calls;     // Because they are kept.
  std::vector<CallSummary> uncertain_calls;  // Spared, because they may be another subscriber's.
  bool is_truncated = false;

  pb::ErasurePlan make_plan() const;
};

// Omits the older calls once the monotonic `deadline` has passed.
Task<StatusOr<ErasurePreview>> preview_erasure(EventLoop& loop, IndexClient& index, std::string number,
                                               bool includes_kept, Timestamp deadline);

}  // namespace callcap
