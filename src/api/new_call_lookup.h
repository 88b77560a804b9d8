#pragma once

#include "index/index_client.h"

namespace callcap {

// For a Call-ID that the index lacks. Asks the sniffers that publish and can have SIP, by their `coverage`,
// for records of it that are on their way to the index, waits up to 3 s for those, and repeats the lookup.
Task<StatusOr<std::vector<pb::Manifest>>> look_up_new_call(NodeContext& context, IndexClient& index,
                                                           std::string call_id,
                                                           std::vector<NodeCoverage> coverage);

}  // namespace callcap
