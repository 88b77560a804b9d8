#pragma once

#include "codec/call_keys.h"
#include "codec/derivations.h"
#include "codec/track_payloads.h"

namespace callcap::codec {

// Replaces each payload of `tracks` that one of `keys` authenticates by its plaintext, and adds its key and
// header to `derivations`. Returns the buffers that hold the plaintexts.
std::vector<Buffer> decrypt_payloads(std::span<const TrackPayloads> tracks, const CallKeys& keys,
                                     Derivations& derivations);

}  // namespace callcap::codec
