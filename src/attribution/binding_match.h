#pragma once

#include "attribution/range_context.h"

namespace callcap {

// A stream that starts within this time after an answer starts with it.
inline constexpr Duration kAnswerWindow = 3 * kSecond;
// A party starts or stops its media within this time of the signaling that causes it.
inline constexpr Duration kMaxReactionTime = kSecond;
// A party that has not yet learned of the end of a binding starts a stream within this time.
inline constexpr Duration kMaxLateStartTime = 2 * kSecond;
// The two directions of a call's media start within this time of each other, unless one is early media.
inline constexpr Duration kMaxDirectionSkew = 500 * kMillisecond;
// The release of an address is dated back to the last time at which its owner was seen to have it.
inline constexpr Duration kMaxReleaseError = 3 * kSecond;

// A binding on one of a range's addresses whose call can own the range.
struct BindingMatch {
  // The time of the binding relative to the start of the range.
  enum class Phase : uint8_t { kEnded, kUpcoming, kActive };

  const MediaBinding* binding = nullptr;
  Phase phase = Phase::kActive;
  AddressMatch address = AddressMatch::kNone;
  bool is_source = false;      // The stream goes from the binding's local side to its peer.
  Timestamp call_time = 0;     // The latest known time during the call, up to the start of the range.
  bool is_superseded = false;  // A later call had the address at the start of the range.
  bool is_reassigned = false;  // Relay control shows that the call has lost the port.

  // Until all bindings have arrived, a failover looks like a reuse of the LegId. A binding that spans both
  // shows that it is none.
  bool has_same_call(const BindingMatch& other) const { return get_call().is_same_call(other.get_call()); }
  CallReference get_call() const {
    CallReference call = binding->call;
    call.time = call_time;
    return call;
  }
  bool is_current() const { return phase != Phase::kEnded && !is_superseded; }
  bool has_both_addresses() const { return address == AddressMatch::kBoth; }
  bool has_local_address() const { return address != AddressMatch::kPeerOnly && binding->has_local(); }
};
using BindingMatches = absl::InlinedVector<BindingMatch, 8>;

BindingMatches match_bindings(const RangeContext& context);

// True if the run starts so close to the end of `binding` that a clock error can have changed their order.
bool starts_at_remote_end(const RangeContext& context, const MediaBinding& binding);

// True if the stream's floating address moved to this node too late for it to see a packet at `time`.
bool has_just_taken_over_address(const RangeContext& context, Timestamp time);

// Returns the time of the last packet of `stream` that shows `call`, its owner at `time`, to be in progress.
// Packets after an interruption can be those of the next call until they have their own verdict.
Timestamp find_last_call_time(const StreamHistory& stream, Timestamp time, const CallReference& call);

// What other RTP streams show about a call's use of the local address of one binding.
struct MediaActivity {
  bool is_running = false;     // One continues after the start of the range.
  bool is_concurrent = false;  // One of those starts before the range's run ends.
  Timestamp last_time = 0;     // Of the call's last packet since the binding started, or 0.
};
MediaActivity find_media_activity(const RangeContext& context, const MediaBinding& binding);

// Returns the streams that can be the media of `binding`. On an address that many calls share, these are the
// streams of its peer.
StreamList list_binding_streams(const StreamIndex& streams, const MediaBinding& binding);

}  // namespace callcap
