#pragma once

#include <functional>

#include "fragment/fragment.h"

// A packed fragment has smaller packet records, and omits the RTP payloads that it received from a node whose
// own fragment has them. Unpacking trusts its input.
namespace callcap {

// `is_sent_by_node(track)` is true if another node captured the packets of the ingress RTP `track`.
SerializedFragment pack_fragment(const Fragment& fragment,
                                 const std::function<bool(const Track&)>& is_sent_by_node,
                                 uint64_t digest_seed);

// Restores the packed fragments of one call and slice. A result is FailedPrecondition if no other fragment
// has a payload that it omits.
std::vector<StatusOr<Fragment>> unpack_fragments(std::span<const SerializedFragment> packed_fragments);

}  // namespace callcap
