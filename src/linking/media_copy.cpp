#include "linking/media_copy.h"

namespace callcap::linking {

std::optional<Basis> decide_bridge_basis(const BridgeEvidence& evidence) {
  const MediaCopy& forward = evidence.forward;
  const MediaCopy& backward = evidence.backward;
  // A busy host has calls of which one random value matches by chance (journal/media-links.md).
  const int random_count = forward.has_random_ssrc + forward.has_random_timestamp + backward.has_random_ssrc +
                           backward.has_random_timestamp;
  const bool has_payloads = forward.has_payloads && backward.has_payloads && evidence.has_varying_payloads;
  if (random_count == 0 && !has_payloads) return std::nullopt;
  if (!evidence.is_unique) return Basis::kUnknown;
  // Unrelated calls can play the same two recordings.
  return random_count + has_payloads >= 2 ? Basis::kReference : Basis::kCopiedValue;
}

}  // namespace callcap::linking
