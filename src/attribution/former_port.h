#pragma once

#include <functional>

#include "attribution/binding_table.h"

// A B2BUA that leaves the media path keeps its ports open, and can use them again at any time during the
// call.
namespace callcap {

// See Tracker::find_dialog_end.
using DialogEndFinder = std::function<Timestamp(const LegId& leg, Timestamp time)>;

// Returns the time until which the call of `binding` can use its pair of addresses. That is the end of the
// call if no other binding has had the local address since, and otherwise the end of `binding`.
Timestamp find_last_use_time(const BindingTable& bindings, const DialogEndFinder& find_dialog_end,
                             const MediaBinding& binding);

}  // namespace callcap
