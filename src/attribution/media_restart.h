#pragma once

#include "attribution/binding_match.h"

// A capture can lack a call's end and the setup of its port's next call, although it reports no loss.
namespace callcap {

// True for RTP with a new sender, between addresses that the call of `match` has neither announced nor used.
bool is_unannounced_flow(const RangeContext& context, const BindingMatch& match);

// True if the RTP of the call with `binding` had stopped when the range's run began, no SDP followed, and new
// RTP on one of its ports has another party than the one that had sent to it.
bool has_restarted_with_other_party(const RangeContext& context, const MediaBinding& binding);

// True if new RTP runs in both directions after `end`. The party that ended a call starts no stream in it.
bool has_restarted_in_both_directions(const RangeContext& context, Timestamp end);

}  // namespace callcap
