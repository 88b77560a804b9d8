#pragma once

#include <optional>
#include <string>

#include "base/leg_id.h"
#include "base/time.h"

namespace callcap {

// Names the call that has `leg` at time `start`. It stays valid if late records give the call another root or
// start, and so another id.
struct ManifestId {
  Timestamp start = 0;
  LegId leg;

  auto operator<=>(const ManifestId&) const = default;
};

// The text has only letters, digits and '-', and sorts by start.
std::string format_manifest_id(const ManifestId& id);
std::optional<ManifestId> parse_manifest_id(std::string_view text);

}  // namespace callcap
