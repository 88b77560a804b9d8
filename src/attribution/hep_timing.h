#pragma once

#include "attribution/binding_match.h"

// A HEP copy can be up to kMaxHepDelay late, and a wrong clock of its sender can hide or feign that delay.
namespace callcap {

// True if no other call had the local address of `binding` at about `time`.
bool is_outside_other_calls(const BindingTable& bindings, const MediaBinding& binding, Timestamp time);

// True if the range can belong to another call than `owner`, because only the times of HEP copies place it in
// that call and these are in doubt. `matches` are those of all calls.
bool has_doubtful_hep_times(const RangeContext& context, const BindingMatches& matches,
                            const CallReference& owner);

}  // namespace callcap
