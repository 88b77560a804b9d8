#pragma once

#include "linking/decision.h"

// Decides what it proves that a host sends on each of two flows the RTP that it receives on the other.
namespace callcap::linking {

// What a sent stream has of a received one. Small values do not count as random, because many senders begin
// every stream with the same ones.
struct MediaCopy {
  bool has_random_ssrc = false;
  bool has_random_timestamp = false;
  bool has_payloads = false;
};

struct BridgeEvidence {
  MediaCopy forward;
  MediaCopy backward;
  // No other flow has the SSRC of a received stream, or matches one of the two flows in both directions.
  bool is_unique = false;
  // The received payloads vary, unlike silence or a tone.
  bool has_varying_payloads = false;
};

// Returns nothing if unrelated calls can match like this, and Basis::kUnknown if the evidence only relates
// the legs.
std::optional<Basis> decide_bridge_basis(const BridgeEvidence& evidence);

}  // namespace callcap::linking
