#pragma once

#include "api/handlers.h"

// Puts the packets of a call's `related_calls` in one file with its own.
namespace callcap {

struct RelatedCalls {
  std::vector<pb::Manifest> manifests;
  std::vector<std::string> omissions;  // Each names a call that has no packets to add, and the reason.

  // Returns null if all are sealed.
  const pb::Manifest* find_unsealed_call() const;
};

StatusOr<RelatedCalls> look_up_related_calls(ApiBackend& backend, const pb::Manifest& manifest);

// Adds the fragments, gaps and media hops of `related` to `manifest`. Returns the lines that label the file.
std::string merge_related_calls(const RelatedCalls& related, pb::Manifest& manifest);

HttpResponse report_unsealed_related_call(const pb::Manifest& unsealed);

}  // namespace callcap
