#pragma once

#include "fragment/fragment.h"

// A packed fragment omits the RTP payloads that its encoder has in the fragment of another node. See
// docs/formats/packed-fragment.md. All functions are thread-safe.
namespace callcap {

inline constexpr size_t kTypicalPackingRatio = 10;

using DigestKey = std::array<uint8_t, 16>;

// `peer_track_keys` are the tracks whose packets the encoder has. `digest_key` must be random. Fails if
// `serialized` is malformed.
StatusOr<SerializedFragment> pack_fragment(const SerializedFragment& serialized,
                                           std::span<const uint32_t> peer_track_keys,
                                           const DigestKey& digest_key);

bool is_packed(const SerializedFragment& fragment);

// Parses the fragments of one call and slice, packed or not.
// A result is FailedPrecondition if an omitted payload is missing or does not match the digest.
std::vector<StatusOr<Fragment>> restore_fragments(std::span<const SerializedFragment> fragments);

}  // namespace callcap
