#pragma once

#include "correlate/engine_state.h"

namespace callcap {

// A binding on one of a range's addresses whose call can own the range.
struct BindingMatch {
  // The time of the binding relative to the start of the range.
  enum class Timing : uint8_t { kEnded, kUpcoming, kActive };

  const MediaBinding* binding = nullptr;
  Timing timing = Timing::kActive;
  bool has_both_addresses = false;
  bool is_source = false;      // The binding's local address is the stream's source, not its destination.
  bool is_superseded = false;  // Another call held the address at the start of the range.

  bool is_current() const { return timing != Timing::kEnded && !is_superseded; }
};
using BindingMatches = absl::InlinedVector<BindingMatch, 8>;

struct Assessment {
  Verdict verdict;
  bool is_final = false;  // Always true if the verdict attributes the range.
  // The leg that would own the range once signaling confirms its binding and links or ends the others.
  std::optional<LegId> unconfirmed_owner;
};

BindingMatches match_bindings(const EngineState& state, const Stream& stream, size_t range_index);

// True if `binding` is evidence about a range that is not attributed. A later evaluation without it could
// attribute the range to a competing call.
bool can_affect_open_verdict(const EngineState& state, const MediaBinding& binding);

// Returns the verdict that the addresses and times of a range support by themselves.
Assessment assess_addresses(const EngineState& state, const Stream& stream, size_t range_index,
                            const BindingMatches& matches);

// For a running stream from behind a NAT: returns a later call's binding for the same SDP address and public
// host, if no other stream has arrived for it. `range_index` must not be 0.
const MediaBinding* find_same_party_binding(const EngineState& state, const Stream& stream,
                                            size_t range_index, const BindingMatches& matches);

// True if another RTP stream with the same addresses and capture point runs at the same time as the range.
bool has_concurrent_stream(const EngineState& state, const Stream& stream, size_t range_index);

}  // namespace callcap
