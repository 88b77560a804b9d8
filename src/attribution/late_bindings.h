#pragma once

#include "attribution/binding_match.h"

// The times of a binding from a HEP copy are evidence only while the copy's sender is on time.
namespace callcap {

// True if no other call had the local address of `binding` at about `time`.
bool is_outside_other_calls(const BindingTable& bindings, const MediaBinding& binding, Timestamp time);

// True if the media shows that `late` covers the range only because the times of its HEP copies are wrong.
bool disproves_late_match(const RangeContext& context, const BindingMatch& match, const BindingMatch& late);

// True if the run began before the HEP copy of the SDP of `match`, stopped as long before its end, and is the
// only media that fits it. A fast clock has then hidden the delay of both copies.
bool lasts_with_delayed_call(const RangeContext& context, const BindingMatch& match);

// True if delayed copies can hide that another call had the addresses of `match` at the start of the range.
bool may_hide_other_holder(const RangeContext& context, const BindingMatch& match);

}  // namespace callcap
