#pragma once

#include "codec/derivations.h"
#include "codec/track_payloads.h"

namespace callcap::codec {

// True if `tracks` differ in payload type or size, as they do after conversion or repacketization.
bool has_mixed_formats(std::span<const TrackPayloads> tracks);

// Finds the payloads of `tracks` that are a function of another track's bytes, and moves them to the section
// kCopiedIndex. `payloads` are those of the whole block.
std::vector<CopyGroup> extract_copies(std::span<const TrackPayloads> tracks,
                                      std::span<DistinctPayload> payloads);

}  // namespace callcap::codec
