#pragma once

#include "linking/decision.h"
#include "signaling/link_keys.h"

// Collects the evidence for linking::decide_parent from a tracker's legs.
namespace callcap::signaling {

// At most one of `parent` and `related` is set.
struct ParentChoice {
  Leg* parent = nullptr;
  std::vector<Leg*> related;  // The child may continue one of these.
  LinkKey key;                // It matched `parent`, or the first of `related`.
  // Without a parent: the legs in progress that share a key with too many later ones. In no order.
  std::vector<LegId> unexamined_legs;
};

// `keys` are from the INVITE in `event`, in order of precedence.
ParentChoice choose_parent(const TrackerState& state, const Leg& child, std::span<const LinkKey> keys,
                           const SipEvent& event);
// Returns the parent that later evidence has proved among Leg::parent_candidates, or null.
Leg* resolve_parent(const TrackerState& state, const Leg& child);
// Decides whether the sender of `child` continued `parent`, given that it exchanges their media. `basis` is
// that of the media.
bool is_bridged_parent(const TrackerState& state, const Leg& child, const Leg& parent, linking::Basis basis);

// False if the host that began `child` has begun `parent` too. Both must have an attempt.
bool is_incoming_parent(const Leg& parent, const Leg& child);
// True if `parent` is incoming, and has one of the numbers of `child`.
bool is_caller_of(const Leg& parent, const Leg& child);
// True if `host` originated `parent`, which has failed.
bool is_failed_first_leg(const Leg& parent, HostId host);
bool is_one_call(const std::vector<Leg*>& legs);
// True if the INVITE of `leg` named the Call-ID of a parent that this node did not know.
bool names_unknown_parent(const Leg& leg);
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
// These compare the From and To headers. Two withheld numbers are equal.
bool has_same_numbers(const Leg& left, const Leg& right);
bool has_same_caller_or_callee(const Leg& left, const Leg& right);
// False if an INVITE from `source` to `destination` is a further call of the sender of `received`, and so no
// forwarded copy. That differs from a comparison of hosts if one host runs both client and server.
bool may_be_forwarded(const Attempt& received, const Endpoint& source, const Endpoint& destination);

}  // namespace callcap::signaling
