#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/range_set.h"
#include "rules/rule_set.h"
#include "slicing/emitted_fragment.h"

namespace callcap {

// Finds the times in which a rule's commands pause a call: those of its SIP, and the DTMF events in this
// node's RTP (RFC 4733). One thread uses it at a time.
class PauseTracker {
 public:
  // Takes the fragments of a call in the order of their slices. If `known_since` is after the start of the
  // call, the fragments before it are missing, so the call counts as paused until its next DTMF command.
  void add_fragment(const pb::Rule& rule, const EmittedFragment& emitted, const Fragment& fragment,
                    Timestamp known_since);
  // Call it after all fragments of the slice were added.
  RangeSet get_pauses(const pb::Rule& rule, const EmittedFragment& emitted) const;
  void erase_idle_calls(Timestamp now);

 private:
  struct Command {
    Timestamp time = 0;
    bool is_pause = false;

    auto operator<=>(const Command&) const = default;
  };
  struct TrackDigits {
    std::optional<uint32_t> event_timestamp;
    std::string digits;  // For match_dtmf_digit.
  };
  struct Call {
    Timestamp last_time = 0;
    Timestamp known_since = 0;
    std::vector<Command> commands;
  };
  // The rule's id, and the hash of the leg's Call-ID or of the root's, which can change.
  using CallKey = std::pair<uint64_t, uint64_t>;

  static std::array<CallKey, 2> list_keys(const pb::Rule& rule, const EmittedFragment& emitted);

  absl::flat_hash_map<CallKey, Call> calls_;
  absl::flat_hash_map<CallKey, absl::flat_hash_map<uint32_t, TrackDigits>> tracks_;  // By leg and track key.
};

}  // namespace callcap
