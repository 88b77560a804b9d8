#include "signaling/outside_b2bua.h"

#include "base/hash.h"
#include "records/conversions.h"
#include "records/links.h"
#include "signaling/call_identity.h"
#include "signaling/leg_lifetime.h"
#include "signaling/leg_records.h"
#include "signaling/linking.h"
#include "signaling/parent_search.h"
#include "signaling/question_hashes.h"
#include "signaling/questions.h"
#include "signaling/removed_parents.h"

namespace callcap::signaling {
namespace {

// A Call-ID can be a constant, so the host and the numbers must confirm it. Stronger values come later.
enum class ParentEvidence : uint8_t { kNone, kHost, kHostAndNumber, kBothNumbers };

struct NamedLegs {
  ParentEvidence evidence = ParentEvidence::kNone;
  std::vector<Leg*> legs;
};

// No other rule may match an ended, proxied leg by its Call-ID.
uint64_t make_proxied_key(uint64_t call_id_key) { return hash_values(call_id_key, 1); }

ParentEvidence find_evidence(const TrackerState& state, const Leg& parent, const pb::ReturnedInvite& invite,
                             const ReturnedInviteHashes& hashes) {
  using enum ParentEvidence;
  bool has_left_cluster = false, has_reached_source = false;
  for (const Attempt& attempt : parent.get_attempts()) {
    const bool was_pending = attempt.is_pending() || attempt.end + kOrderingMargin > invite.send_time();
    if (attempt.source_host != kThisNode || attempt.start > invite.send_time() + kAssumedHepDelay ||
        state.topology->find_owner(attempt.destination.address, attempt.start) ||
        !(was_pending ||
          (attempt.status / 100 == 2 && (parent.is_active() || parent.get_end() > invite.send_time()))))
      continue;
    has_left_cluster = true;
    has_reached_source |= state.make_key(attempt.destination.address) == hashes.source_key;
  }
  const bool has_same_caller = state.make_key(get_number_suffix(parent.from_number)) == hashes.caller_key;
  const bool has_same_callee = state.make_key(get_number_suffix(parent.to_number)) == hashes.callee_key;
  if (has_left_cluster && has_same_caller && has_same_callee) return kBothNumbers;
  if (!has_reached_source) return kNone;
  const bool has_common_number = has_same_callee || (has_same_caller && hashes.has_caller_number);
  const bool is_unique = is_generated(parent.call_id) && parent.previous_calls.empty() &&
                         state.legs.get_alias_index().count_legs(parent.id.call_id_hash) == 1;
  return has_common_number && is_unique ? kHostAndNumber : kHost;
}

// Returns the legs with the strongest evidence.
NamedLegs find_candidates(const TrackerState& state, const pb::ReturnedInvite& invite,
                          const ReturnedInviteHashes& hashes) {
  NamedLegs candidates;
  for (const uint64_t key : invite.call_id_keys()) {
    std::vector<Leg*> legs = state.legs.get_link_index().find_legs(key);
    for (const uint64_t expired_key : {key, make_proxied_key(key)})
      std::ranges::copy(state.legs.get_expired_link_index().find_legs(expired_key), std::back_inserter(legs));
    for (Leg* leg : legs) {
      if (leg->id == from_proto(invite.leg()) || state.make_key(LinkRule::kCallId, leg->call_id) != key)
        continue;
      const ParentEvidence evidence = find_evidence(state, *leg, invite, hashes);
      if (evidence > candidates.evidence) candidates = {evidence};
      if (evidence == candidates.evidence && evidence != ParentEvidence::kNone)
        candidates.legs.push_back(leg);
    }
  }
  return candidates;
}

// The gaps are void in the call that `leg` joins later.
void apply_candidates(TrackerState& state, Leg& leg, const NamedLegs& candidates, Timestamp send_time) {
  if (candidates.evidence > ParentEvidence::kHost && is_one_call(candidates.legs)) {
    Leg& parent = *candidates.legs.front();
    link_legs(state, leg, parent, get_rule_name(LinkRule::kParentHeader));
    if (!std::exchange(parent.is_transit, true)) state.mark_changed(parent);
    return commit_leg(state, parent);
  }
  for (Leg* candidate : candidates.legs) {
    if (candidate->admission != Admission::kShed)
      publish_gap(state, *candidate, {send_time - kSecond, state.now + 1}, kUnlinkedLegReason,
                  kUnprovedReturnMessage, leg.id);
    publish_link(state, leg, *candidate, pb::LinkRecord::RELATED, get_rule_name(LinkRule::kParentHeader));
  }
  publish_gap(state, leg, {send_time - kSecond, state.now + 1}, kUnlinkedLegReason, kUnprovedReturnMessage);
}

}  // namespace

void link_returned_leg(TrackerState& state, Leg& leg, const SipEvent& event, const InviteKeys& keys) {
  if (event.hop.is_sent_locally() || event.hop.source.node != kNoNode || leg.ancestry.depth > 0) return;
  pb::ReturnedInvite invite;
  for (const LinkKey& key : keys.parent_keys) {
    if ((key.rule == LinkRule::kCallIdSuffix || key.rule == LinkRule::kParentHeader) && !key.is_placeholder &&
        key.key != state.make_key(LinkRule::kCallId, leg.call_id)) {
      invite.add_call_id_keys(key.key);
      invite.add_call_id_hashes(key.call_id_hash);
    }
  }
  if (invite.call_id_keys().empty()) return;
  *invite.mutable_leg() = to_proto(leg.id);
  invite.set_source(encode_endpoint(event.hop.source.endpoint));
  invite.set_from_suffix(get_number_suffix(leg.from_number));
  invite.set_to_suffix(get_number_suffix(leg.to_number));
  invite.set_send_time(event.hop.send_time.get_nominal_time());
  if (const NamedLegs candidates = find_candidates(state, invite, hash_returned_invite(state, invite));
      !candidates.legs.empty())
    apply_candidates(state, leg, candidates, invite.send_time());
  if (leg.ancestry.depth > 0) return;
  pb::SignalingItem item = make_peer_item(state, leg);
  item.clear_leg();
  *item.mutable_returned_invite() = invite;
  send_question(state, std::move(item), invite.call_id_hashes(), state.now);
}

void keep_for_returned_legs(TrackerState& state, Leg& leg) {
  const auto leaves_cluster = [&](const Attempt& attempt) {
    return !state.topology->find_owner(attempt.destination.address, attempt.start);
  };
  if (!leg.link_keys.empty() && std::ranges::any_of(leg.get_attempts(), leaves_cluster)) {
    state.legs.get_expired_link_index().add_key(
        leg, make_proxied_key(state.make_key(LinkRule::kCallId, leg.call_id)));
  }
}

void link_remote_returned_leg(TrackerState& state, NodeId sender, const pb::SignalingItem& item) {
  const pb::ReturnedInvite& invite = item.returned_invite();
  if (!TimeRange{0, kMaxTimestamp - kAssumedHepDelay}.contains(invite.send_time())) return;
  NamedLegs candidates = find_candidates(state, invite, read_returned_invite_hashes(state, item));
  // A later call can have the Call-ID.
  std::erase_if(candidates.legs,
                [&](const Leg* leg) { return leg->call_start > item.time() + kOrderingMargin; });
  if (candidates.legs.empty()) return link_to_removed_parent(state, item);
  state.removed_legs.add_query();
  Leg* leg = state.open_leg(from_proto(invite.leg()));
  if (!leg) return;
  // The sender has started another instance since the link.
  if (!leg->has_sip && !leg->parents.empty() && leg->ancestry.link_time < invite.send_time())
    reset_identity(state, *leg, item.time() - item.call_age());
  if (!leg->has_sip) leg->last_signaling_time = state.now;
  apply_peer_identity(state, *leg, sender, item);
  apply_candidates(state, *leg, candidates, invite.send_time());
  send_peer_item(state, sender, make_peer_item(state, *leg));
  commit_leg(state, *leg);
}

}  // namespace callcap::signaling
