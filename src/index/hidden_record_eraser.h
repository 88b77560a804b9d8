#pragma once

#include "index/call_evaluation.h"
#include "manifest/scoped_erasure.h"

namespace callcap {

// Erases what a call publishes after its deletion, once that cannot belong to a later call with a deleted
// LegId. The records and `horizon` must outlive it.
class HiddenRecordEraser {
 public:
  HiddenRecordEraser(std::span<const pb::Record* const> records, const ErasureHorizon& horizon)
      : complete_until_(horizon.complete_until),
        deletions_(records),
        scoped_erasure_(records, deletions_, *horizon.progress) {}

  // Returns a result for each row that has hidden ones among `records`, with the tombstones that erase them.
  std::vector<EvaluatedCall> erase_records(std::span<const pb::Record* const> records) const;
  // Requires that `call` is the remainder of a deleted call.
  bool may_erase_call(const Call& call) const;

 private:
  Timestamp complete_until_;
  Deletions deletions_;
  ScopedErasure scoped_erasure_;
};

}  // namespace callcap
