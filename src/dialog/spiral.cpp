#include "dialog/spiral.h"

namespace callcap::dialog {
namespace {

using Passes = absl::InlinedVector<Negotiation*, 2>;

// Returns the passes in the order in which a request of `requester` takes them.
Passes list_passes(DialogState& state, const Negotiation& match, DialogRole requester) {
  Passes passes;
  for (Negotiation& other : state.edit_negotiations()) {
    if (!other.is_control && other.tag_hash == match.tag_hash &&
        other.parties[0].signaling.address == match.parties[0].signaling.address &&
        other.parties[1].signaling == match.parties[1].signaling)
      passes.push_back(&other);
  }
  std::ranges::sort(passes, {}, [&](const Negotiation* pass) {
    return std::pair(std::ranges::find(state.get_attempts(), pass->origin, get_origin), pass);
  });
  if (requester == DialogRole::kCallee) std::ranges::reverse(passes);
  return passes;
}

}  // namespace

Negotiation& select_spiral_pass(DialogState& state, Negotiation& match, const DialogEvent& event) {
  const Passes passes = list_passes(state, match, event.requester);
  const auto hash = static_cast<uint32_t>(event.transaction);
  for (Negotiation* pass : passes) {
    const Negotiation::Party& party = pass->get_party(event.requester);
    if (std::ranges::count(party.transactions, hash) != 0 || party.ack_transaction == hash) return *pass;
  }
  // A new transaction is of the first pass that its CSeq has not reached.
  for (Negotiation* pass : passes) {
    const Negotiation::Party& party = pass->get_party(event.requester);
    if (event.message.sequence_number >
        (event.message.method == SipMethod::kAck ? party.ack_number : party.sequence_number))
      return *pass;
  }
  return match;
}

}  // namespace callcap::dialog
