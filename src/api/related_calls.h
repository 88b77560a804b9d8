#pragma once

#include "api/handlers.h"
#include "dump/dump_writer.h"

// Finds the calls in a manifest's `related_calls`, and puts their packets in one file with its own.
namespace callcap {

// What the deletion of a call leaves in the index, although it may be a part of that call.
struct DeletionRemainder {
  std::vector<std::string> call_ids;  // The manifest ids of its related calls.
  bool may_have_later_part = false;   // The call can have continued beyond its capture.
};

// Call it before the deletion, so that a failure deletes nothing.
Task<StatusOr<DeletionRemainder>> find_deletion_remainder(IndexClient& index, pb::Manifest manifest);

struct RelatedCalls {
  std::vector<pb::Manifest> manifests;
  std::vector<std::string> omissions;  // Each names a call that has no packets to add, and the reason.

  // Returns null if all are sealed.
  const pb::Manifest* find_unsealed_call() const;
};

StatusOr<RelatedCalls> look_up_related_calls(ApiBackend& backend, const pb::Manifest& manifest);

// Adds the fragments, gaps and media hops of `related` to `manifest`, and sets the label and the reduced
// fragments of `options`.
void merge_related_calls(const RelatedCalls& related, pb::Manifest& manifest, DumpOptions& options);

HttpResponse report_unsealed_related_call(const pb::Manifest& unsealed);

}  // namespace callcap
