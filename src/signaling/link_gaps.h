#pragma once

#include "signaling/sip_event.h"

// The gaps and related calls of a leg that may have a parent, but is not linked. They are void once the leg
// joins a call.
namespace callcap::signaling {

// Adds `candidates`, the first of which `key` matched, to Leg::parent_candidates.
void defer_link(TrackerState& state, Leg& leg, const LinkKey& key, const std::vector<Leg*>& candidates);
void publish_candidate_gap(TrackerState& state, const Leg& candidate, const Leg& child, LinkRule rule);
// Call it when `child` has a parent.
void withdraw_candidate_gaps(TrackerState& state, Leg& child);
// Withdraws the gaps if `leg` merely has the From tag of established calls, and has outlasted them. A B2BUA
// would have ended it with them.
void discard_outlived_candidates(TrackerState& state, Leg& leg);

// Handles the first INVITE of a sent leg without a parent, on `hop`.
void report_parentless_leg(TrackerState& state, Leg& leg, const Hop& hop);
// Handles an initial INVITE of `leg` that the destination of `hop` receives.
void add_possible_parent(TrackerState& state, Leg& leg, const Hop& hop);
// Sets LegRecord.may_have_unlinked_parent and may_have_unlinked_child.
void set_link_doubts(const TrackerState& state, const Leg& leg, pb::LegRecord& record);
// Logs a warning if `leg`, which has ended, keeps its gap.
void warn_about_link_gap(TrackerState& state, Leg& leg);
// Gives gaps to `child`, and to those of ParentChoice::unexamined_legs that can be its parent and never get a
// child.
void report_unexamined_parents(TrackerState& state, Leg& child, std::vector<LegId> ids);

}  // namespace callcap::signaling
