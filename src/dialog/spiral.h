#pragma once

#include "dialog/dialog_state.h"

// In a spiral, a dialog passes between the same two hosts several times, each with its own SDP.
namespace callcap::dialog {

// Returns the negotiation of `event` among those with the dialog and the hosts of `match`.
Negotiation& select_spiral_pass(DialogState& state, Negotiation& match, const DialogEvent& event);

}  // namespace callcap::dialog
