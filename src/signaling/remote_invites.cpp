#include "signaling/remote_invites.h"

#include "records/conversions.h"
#include "records/links.h"
#include "signaling/call_identity.h"
#include "signaling/leg_records.h"
#include "signaling/link_keys.h"
#include "signaling/missing_copies.h"

namespace callcap::signaling {
namespace {

bool is_identifier(const LinkKey& key) {
  return key.rule <= LinkRule::kFromTag && key.rule != LinkRule::kRelaySession && !key.is_placeholder;
}

}  // namespace

void RemoteInvites::add_invite(const Leg& leg, const SipMessage& invite, const Hop& hop) {
  if (hop.is_tapped || leg.admission == Admission::kShed) return;
  received_invites_.expire_values(state_.now);
  for (const LinkKey& key : leg.unmatched_keys) {
    const Invite* parent = leg.start == state_.now ? received_invites_.find_value(key.key) : nullptr;
    if (parent && leg.parents.empty()) publish_gaps(leg, *parent);
  }

  const bool is_received = hop.source.is_other_node();
  const HopEnd& peer = is_received ? hop.source : hop.destination;
  if (!hop.is_hep_copy || !peer.is_other_node() || !is_encrypted_via(invite.top_via)) return;
  pb::SignalingItem item;
  *item.mutable_copied_leg() = to_proto(leg.id);
  item.set_time(leg.start);
  item.set_numbers_key(make_numbers_key(state_, leg));
  item.set_is_invite_of_receiver(is_received);
  item.set_is_media_running(true);  // As in broadcast_peer_item.
  for (const LinkKey& key : extract_invite_keys(state_, {invite, hop}).parent_keys) {
    if (is_identifier(key)) item.add_link_keys(key.key);
  }
  send_peer_item(state_, peer.node, item);
}

void RemoteInvites::add_peer_item(const pb::SignalingItem& item) {
  if (state_.unreadable.has_hep_copies(state_.now)) return;
  const Invite invite{from_proto(item.copied_leg()), item.time()};
  const bool is_sent = item.is_invite_of_receiver();
  for (const uint64_t key : item.link_keys()) {
    if (!is_sent) received_invites_.refresh_value(key, state_.now) = invite;
    const uint64_t local_key = is_sent ? key : make_orphan_key(key);
    std::vector<Leg*> legs = state_.legs.get_link_index().find_legs(local_key);
    std::ranges::copy(state_.legs.get_expired_link_index().find_legs(local_key), std::back_inserter(legs));
    for (const Leg* leg : legs) {
      if (!is_sent && (!leg->parents.empty() || leg->start + kAssumedHepDelay < invite.start)) continue;
      // A parent can have several children, but a value that several received legs have is a constant.
      const bool lacks_other_side =
          !is_sent || (legs.size() == 1 && leg->children.empty() && !leg->is_transit);
      if (key == state_.make_key(LinkRule::kCallId, leg->call_id) ||
          make_numbers_key(state_, *leg) == item.numbers_key() || lacks_other_side)
        publish_gaps(*leg, invite);
    }
  }
  received_invites_.expire_values(state_.now);
}

void RemoteInvites::publish_gaps(const Leg& leg, const Invite& invite) {
  constexpr std::string_view kMessage =
      "a leg is not linked, because its B2BUA sends no HEP copies of its TLS";
  const Leg* known = state_.legs.find_leg(invite.leg);
  if (known && known->has_sip) return;
  const Leg remote{.id = invite.leg, .start = invite.start};
  const TimeRange range = {std::min(leg.start, invite.start - kAssumedHepDelay), state_.now + 1};
  publish_gap(state_, leg, range, kUnlinkedLegReason, kMessage, remote.id);
  publish_gap(state_, remote, range, kUnlinkedLegReason, kMessage, leg.id);
}

}  // namespace callcap::signaling
