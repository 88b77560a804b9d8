#pragma once

#include <span>
#include <vector>

#include "fragment/fragment.h"

namespace callcap {

// Losslessly compresses `fragments`, normally those of one call and slice from all of its nodes, into a
// self-contained block. A payload that several tracks or fragments hold is stored once. The distinct payloads
// must total less than 2 GiB. The result is the same on every CPU. Thread-safe.
Bytes encode_block(std::span<const Fragment> fragments);

// Returns the fragments of `block` in their original order, with identical tracks and frames. Payload offsets
// may differ, and all fragments share one payload buffer. Returns DataLoss for a malformed block.
// Thread-safe.
StatusOr<std::vector<Fragment>> decode_block(ByteView block);

}  // namespace callcap
