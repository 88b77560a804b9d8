#pragma once

#include "signaling/link_keys.h"

// Finds the parent of a leg from its first INVITE. Each step only eliminates candidates, and a link requires
// that those of exactly one call remain.
namespace callcap::signaling {

struct ParentMatch {
  Leg* parent = nullptr;  // Null unless it is proved.
  // Without `parent`, the legs of which the sender of the INVITE continues one, if that is known.
  std::vector<Leg*> candidates;
  bool needs_outcome = false;       // For the LinkKey of `candidates`.
  Leg* failed_first_leg = nullptr;  // Without `parent`, the root of the call that the leg continues.
};

// `key` is from the INVITE in `event`.
ParentMatch match_parent(const TrackerState& state, const Leg& child, const LinkKey& key,
                         const SipEvent& event);
// The first of `keys` matches `parent`. If that may be a constant, returns a leg of another call that a later
// key matches, and that is pending with the numbers of `child` while `parent` is not. Otherwise returns null.
Leg* find_better_parent(const TrackerState& state, const Leg& child, const Leg& parent,
                        std::span<const LinkKey> keys, const SipEvent& event);
// Returns the parent that later evidence has proved among Leg::parent_candidates, or null.
Leg* resolve_parent(const TrackerState& state, const Leg& child);

// True if `key` is a value that `parent` and its child merely have in common, so that it may be a constant.
bool is_shared_value(const TrackerState& state, const LinkKey& key, const Leg& parent);
bool is_one_call(const std::vector<Leg*>& legs);
// True if unrelated calls could share `key` and the numbers that the INVITEs of the legs have in common.
bool may_be_constant(const TrackerState& state, const Leg& child, const Leg& parent, const LinkKey& key);
// True if HEP copies may yet show that `parent` had ended, and that `key` of `child` names the next call with
// its Call-ID.
bool awaits_late_copies(const TrackerState& state, const Leg& child, const Leg& parent, const LinkKey& key);
// True if `key` suggests a link although the times of a HEP copy contradict it.
bool may_link_without_times(const TrackerState& state, const Leg& child, const Leg& parent,
                            const LinkKey& key);
// True if `key` names `parent`, and no other call has had that Call-ID on this node since `start`.
bool is_only_use_of_call_id(const TrackerState& state, const Leg& parent, const LinkKey& key,
                            Timestamp start);
// True if the callee has made an offer in a response, and the caller has not answered it.
bool awaits_answer_of_caller(const Leg& leg);
// False if the relay may have given the leg's addresses to another call.
bool holds_relay_addresses(const TrackerState& state, const Leg& leg);
bool has_same_numbers(const Leg& left, const Leg& right);
// False if an INVITE from `source` to `destination` is a further call of the sender of `received`, and so no
// forwarded copy. That differs from a comparison of hosts if one host runs both client and server.
bool may_be_forwarded(const Attempt& received, const Endpoint& source, const Endpoint& destination);

}  // namespace callcap::signaling
