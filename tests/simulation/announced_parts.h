#pragma once

#include <set>

#include "api/related_calls.h"
#include "records/links.h"

namespace callcap {

// The parts of one call that the answers to its deletions have said to remain.
class AnnouncedParts {
 public:
  void add_deletion(const pb::Manifest& deleted, const DeletionRemainder& remainder) {
    deleted_ids_.insert(deleted.id());
    announced_ids_.insert(remainder.call_ids.begin(), remainder.call_ids.end());
    if (remainder.may_have_later_part && deleted.end_reason() != "bye")
      open_end_ = std::min(open_end_, deleted.end());
  }

  // False for a deleted part, and for a manifest that does not state that it may be a part of another call.
  bool has_part(const pb::Manifest& manifest) const {
    return !deleted_ids_.contains(manifest.id()) &&
           (announced_ids_.contains(manifest.id()) || manifest.start() > open_end_) &&
           std::ranges::count(manifest.related_calls(), kSameIdentifiersEvidence,
                              &pb::LinkRecord::evidence) != 0;
  }

 private:
  std::set<std::string> deleted_ids_;
  std::set<std::string> announced_ids_;
  Timestamp open_end_ = kMaxTimestamp;  // A part that starts later was announced without its id.
};

}  // namespace callcap
