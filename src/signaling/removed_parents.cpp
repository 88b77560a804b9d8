#include "signaling/removed_parents.h"

#include "records/conversions.h"
#include "records/links.h"
#include "signaling/leg_records.h"
#include "signaling/outside_b2bua.h"
#include "signaling/question_hashes.h"

namespace callcap::signaling {
namespace {

// Returns the removed leg with that Call-ID if it was in progress at `time`, or null.
const RemovedLegs::Entry* find_removed_leg(const TrackerState& state, uint64_t call_id_hash, Timestamp time) {
  const RemovedLegs::Entry* entry = state.removed_legs.find_leg(call_id_hash);
  return entry && entry->lifetime.start <= time + kOrderingMargin && time < entry->end + kOrderingMargin
             ? entry
             : nullptr;
}

// The time of a record selects the use of its LegId, so the records have the time of `item`.
void publish_past_link(TrackerState& state, const pb::SignalingItem& item, const LegId& child_id,
                       const RemovedLegs::Entry& entry, pb::LinkRecord::Relation relation,
                       std::string_view evidence) {
  if (item.has_refusal() || child_id == entry.id) return;
  const Leg child{.id = child_id, .start = item.time()};
  const Leg parent{.id = entry.id, .start = entry.lifetime.start};
  const size_t first_index = state.output.records.size();
  publish_link(state, child, parent, relation, evidence);
  if (relation == pb::LinkRecord::RELATED) {
    const TimeRange range = {item.time() - kSecond, item.time() + 1};
    publish_gap(state, parent, range, kUnlinkedLegReason, kUnprovedReturnMessage, child.id);
    publish_gap(state, child, range, kUnlinkedLegReason, kUnprovedReturnMessage);
  }
  for (pb::Record& record : std::span(state.output.records).subspan(first_index))
    record.set_time(std::max(item.time(), parent.start));
}

}  // namespace

void remember_removed_leg(TrackerState& state, const Leg& leg) {
  RemovedLegs::Entry entry{leg.id, {leg.start, state.now}, leg.get_end() == 0 ? state.now : leg.get_end()};
  for (const Attempt& attempt : leg.get_attempts()) {
    if (attempt.source_host == kThisNode &&
        !state.topology->find_owner(attempt.destination.address, attempt.start))
      entry.outside_callee = attempt.destination.address;
  }
  if (!entry.outside_callee.is_unspecified()) entry.numbers_key = make_numbers_key(state, leg);
  state.removed_legs.add_leg(entry);
}

void link_to_removed_parent(TrackerState& state, const pb::SignalingItem& item) {
  const pb::ReturnedInvite& invite = item.returned_invite();
  const ReturnedInviteHashes hashes = read_returned_invite_hashes(state, item);
  for (const uint64_t call_id_hash : invite.call_id_hashes()) {
    const RemovedLegs::Entry* entry = find_removed_leg(state, call_id_hash, invite.send_time());
    if (!entry || entry->outside_callee.is_unspecified()) continue;
    const bool is_proved = entry->numbers_key == hashes.numbers_key;
    if (!is_proved && state.make_key(entry->outside_callee) != hashes.source_key) continue;
    publish_past_link(state, item, from_proto(invite.leg()), *entry,
                      is_proved ? pb::LinkRecord::PARENT : pb::LinkRecord::RELATED,
                      get_rule_name(LinkRule::kParentHeader));
  }
}

}  // namespace callcap::signaling
