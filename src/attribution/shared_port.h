#pragma once

#include "attribution/binding_match.h"

// Some media servers use one port for all their calls. A later call then does not show that an earlier one
// has ended, and the parties of several calls can be on one host.
namespace callcap {

// True if the run starts in the time in which the first media of `binding` is expected.
bool starts_with_binding(const RangeContext& context, const MediaBinding& binding);

// True if the signaling or the streams show that several calls use the local address of `binding` at once.
bool is_port_shared(const RangeContext& context, const MediaBinding& binding);

// Returns the exclusivity of the candidate with `matches` and `facts`, given the other calls in `all_matches`
// that hold its port and lack a stream. The start and end of the run then replace the count of its host's
// streams.
Exclusivity revise_exclusivity(const RangeContext& context, const BindingMatches& matches,
                               const BindingMatches& all_matches, const CandidateFacts& facts);

}  // namespace callcap
