#pragma once

#include <string>
#include <vector>

#include "base/leg_id.h"
#include "base/time.h"

namespace callcap {

// All that a tracker keeps of one message of a call that it refuses without a leg. The capture log holds this
// instead of the packet.
struct SkippedMessage {
  Timestamp time = 0;
  LegId leg;
  // The next three are set for the first INVITE of `leg`.
  std::string call_id;
  std::string from_number;
  std::string to_number;
  std::string reason;                  // Set if that INVITE starts a call, and is no child of a refused one.
  std::vector<uint64_t> setup_keys;    // See RefusedCalls.
  uint64_t cookie_key = 0;             // Of a relay command.
  std::vector<std::string> neighbors;  // The other nodes of its hop, if they must be told the refusal.
  bool extends_omission = false;       // See RefusedCalls::omission_end.

  bool has_effect() const {
    return !call_id.empty() || !setup_keys.empty() || cookie_key != 0 || !neighbors.empty() ||
           extends_omission;
  }
  void serialize(auto& archive) {
    archive(time, leg, call_id, from_number, to_number, reason, setup_keys, cookie_key, neighbors,
            extends_omission);
  }
};

}  // namespace callcap
