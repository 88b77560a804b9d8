#pragma once

#include "manifest/call_end.h"

// A sealer's seal of a call that may be in progress is tentative. The first lookup that reports the call as
// sealed makes the seal permanent. Until then, a read that finds the call in progress withdraws it.
namespace callcap {

// True if later records can show that the call continued after `end`. `manifest` is the sealed one.
bool may_continue(const Call& call, const CallEnd& end, const pb::Manifest& manifest);

// True if `call` has a seal that cannot be withdrawn.
bool has_permanent_seal(const Call& call);

// Removes the withdrawn seals and their withdrawals from `call`.
void remove_withdrawn_seals(Call& call);
// Removes the tentative seals from `call`, and returns them.
std::vector<const pb::Record*> take_tentative_seals(Call& call);
// Returns the record that withdraws the tentative `seal`.
pb::Record make_withdrawal(const pb::Record& seal);

}  // namespace callcap
