#pragma once

#include "index/index_client.h"

namespace callcap {

// For the unsealed `manifest` of a lookup. If its end is clean, asks its sniffers to complete it, and repeats
// the lookup for about a second. With `is_urgent`, they also emit the packets of slices that are not due, and
// the wait is up to 3 s. Returns the last manifest, which can be in any state.
Task<pb::Manifest> request_early_seal(NodeContext& context, IndexClient& index, pb::Manifest manifest,
                                      bool is_urgent);

// Repeats the lookup of `manifest` for as long as its seal is early. Returns the last manifest.
Task<pb::Manifest> wait_for_final_seal(NodeContext& context, IndexClient& index, pb::Manifest manifest);

}  // namespace callcap
