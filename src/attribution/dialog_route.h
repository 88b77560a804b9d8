#pragma once

#include "attribution/binding_match.h"

// A BYE or re-INVITE can bypass a proxy that adds no Record-Route, so the bindings of that proxy show that
// their call continues only while the nodes on the dialog's route are covered.
namespace callcap {

// True if the sender of `match` cannot confirm that its call held the address at the start of the range.
// `matches` are those of that call.
bool is_sender_bypassed(const RangeContext& context, const BindingMatch& match,
                        const BindingMatches& matches);

// True if a call in `matches` has a binding from such a proxy, and any node can be on its route.
bool has_unknown_route(const BindingMatches& matches);

}  // namespace callcap
