#pragma once

#include "manifest/call.h"
#include "proto/manifest.pb.h"

// Some captures of one call equal those of two calls with its identifiers. See journal/call-instances.md.
namespace callcap {

// Ends the message of the gap for an outage in an answered call.
inline constexpr char kHiddenRedialMessage[] =
    ", or its end and the setup of another call with the same Call-ID and tags";

// Returns Manifest.may_include_other_call. `manifest` has the gaps of `call`, which lasts until `end`.
bool may_include_other_call(const Call& call, const pb::Manifest& manifest, Timestamp end);

}  // namespace callcap
