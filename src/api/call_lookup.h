#pragma once

#include "api/http_message.h"
#include "index/index_client.h"

namespace callcap {

// A healthy node's coverage trails the present by a slice and the time that it takes to store it.
inline constexpr Duration kMaxNormalIndexLag = 20 * kSecond;

struct CallLookupResult {
  std::vector<pb::Manifest> manifests;  // Oldest first.
  std::vector<NodeCoverage> coverage;   // Read only if there is no manifest.
  bool is_deleted = false;              // Known only for an identifier that is a manifest id.
};

// `identifier` is the Call-ID of any leg, or a manifest id.
Task<StatusOr<CallLookupResult>> look_up_call(IndexClient& index, std::string identifier,
                                              PreviewHandler handle_preview = {});

// Returns the answer `not_found`, with the time ranges that could hide the call.
HttpResponse report_not_found(const NodeContext& node, const std::string& identifier,
                              const CallLookupResult& lookup);

}  // namespace callcap
