#pragma once

#include "protocol/expiring_map.h"
#include "signaling/tracker_state.h"

// What relay control and MGCP have in common. `hop` is that of the command.
namespace callcap::signaling {

// Erases the expired transactions. One that lacks its reply stays as long as its leg, or gives it a gap
// if the table is half full.
template <typename Transaction>
void expire_transactions(TrackerState& state, ExpiringMap<Transaction>& transactions) {
  while (transactions.is_over_capacity() || transactions.has_expired_value(state.now)) {
    const auto [key, transaction] = transactions.get_oldest_entry();
    Leg* waiting_leg = transaction.has_reply ? nullptr : state.legs.find_leg(transaction.leg);
    if (waiting_leg && transactions.size() < kMaxControlTransactionCount / 2) {
      transactions.refresh_value(key, state.now);
      continue;
    }
    if (waiting_leg) state.open_gap(*waiting_leg, OpenGap::Kind::kExpiredTransaction, state.now);
    transactions.take_oldest_value();
  }
}

// Gives `leg`, which is setting up media now, a gap if this node has just exchanged H.248.
void check_unreadable_control(TrackerState& state, Leg& leg);

// Notes a command for `leg`.
void add_control_command(TrackerState& state, Leg& leg, const Hop& hop, std::string_view call_id);

// Appends `negotiation` as a control negotiation. Returns null beyond the limit.
Negotiation* add_control_negotiation(TrackerState& state, Leg& leg, const Hop& hop, Negotiation negotiation);
// Returns the control negotiation with `origin` and `tag_hash`, which it creates if necessary, or null beyond
// the limit.
Negotiation* open_control_negotiation(TrackerState& state, Leg& leg, const Hop& hop, uint64_t origin,
                                      uint64_t tag_hash);

// Commits `leg`. Without SIP, its answer and end follow from its negotiations.
// `has_new_media` may be false if those are unchanged.
void commit_control_leg(TrackerState& state, Leg& leg, bool has_new_media = true);

}  // namespace callcap::signaling
