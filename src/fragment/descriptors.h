#pragma once

#include "fragment/byte_stream.h"
#include "fragment/fragment.h"

namespace callcap {

// A descriptor holds every field except Fragment::tracks, Fragment::payloads and Track::packets. Descriptors
// are part of both the serialized fragment format and the block format. Errors are reported by `reader`.

void write_fragment_descriptor(const Fragment& fragment, ByteWriter& writer);
Fragment read_fragment_descriptor(ByteReader& reader);

// Writes `header` in place of track.header.
void write_track_descriptor(const Track& track, ByteView header, ByteWriter& writer);
// Also fails if the header's size does not match ip_offset.
Track read_track_descriptor(ByteReader& reader);

}  // namespace callcap
