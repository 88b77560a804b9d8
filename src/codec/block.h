#pragma once

#include <span>
#include <vector>

#include "codec/call_keys.h"
#include "fragment/fragment.h"

namespace callcap {

inline constexpr uint32_t kBlockFormatVersion = 3;

struct BlockOptions {
  uint32_t version = kBlockFormatVersion;  // At least 1.
  // Keys of the fragments' call. The block holds those that authenticate a packet, with its plaintext.
  CallKeys srtp_keys;
};

// Losslessly compresses `fragments`, normally those of one call and slice from all of its nodes, into a
// self-contained block. A payload that several tracks or fragments hold is stored once, from version 2 also
// if a relay converted, repacketized or encrypted it. The distinct payloads must total less than 2 GiB. The
// result is the same on every CPU that has fused multiply-add. Thread-safe.
Bytes encode_block(std::span<const Fragment> fragments, const BlockOptions& options = {});

// Returns the fragments of `block` in their original order, with identical tracks and frames. Payload offsets
// may differ, and all fragments share one payload buffer. Returns DataLoss for a malformed block, and
// for one whose decoded content differs from its checksum.
// Thread-safe.
StatusOr<std::vector<Fragment>> decode_block(ByteView block);

}  // namespace callcap
