#pragma once

#include "proto/manifest.pb.h"

// What the parties of a leg are in the whole call.
namespace callcap {

// Returns the leg whose SDP describes the stream of `record`, or null.
const pb::ManifestLeg* find_stream_leg(const pb::Manifest& manifest, const pb::Record& record);

// True if the caller of `leg` is on the side of the call's callee.
bool is_reversed_leg(const pb::Manifest& manifest, const pb::ManifestLeg& leg);

// True if `leg` only takes copies of the conversation to a recorder, as with SIPREC.
bool is_recording_leg(const pb::Manifest& manifest, const pb::ManifestLeg& leg);

// StreamRecord::sender is a role in one leg. Returns the role in the call.
pb::StreamRecord::Party get_call_sender(const pb::Manifest& manifest, const pb::Record& record);

}  // namespace callcap
