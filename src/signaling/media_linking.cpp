#include "signaling/media_linking.h"

#include "signaling/leg_lifetime.h"
#include "signaling/link_gaps.h"
#include "signaling/linking.h"
#include "signaling/parent_search.h"
#include "signaling/recording_selection.h"

namespace callcap::signaling {
namespace {

// A deferred link must precede the seal of the leg that ends first.
constexpr Duration kMaxHangUpDelay = 30 * kSecond;

// True if the host that began `child` has called `parent` too, or can have received it for `child`.
bool has_common_host(const Leg& parent, const Leg& child) {
  if (parent.get_attempts().empty() || child.get_attempts().empty()) return false;
  const Attempt& sent = child.get_attempts().front();
  const auto is_received = [&](const Attempt& attempt) {
    return attempt.destination_host == sent.source_host &&
           may_be_forwarded(attempt, sent.source, sent.destination);
  };
  return std::ranges::any_of(parent.get_attempts(), is_received) ||
         (parent.get_attempts().front().source_host == sent.source_host &&
          std::ranges::count(parent.get_attempts(), sent.source_host, &Attempt::destination_host) == 0);
}

// Returns the parent and the child.
std::pair<Leg&, Leg&> order_legs(Leg& first, Leg& second) {
  if (first.start - first.start_delay < second.start - second.start_delay) return {first, second};
  return {second, first};
}

void add_media_partners(Leg& first, Leg& second) {
  for (const auto& [leg, partner] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    if (leg->media_partner == LegId{}) leg->media_partner = partner->id;
    leg->has_second_partner |= leg->media_partner != partner->id;
  }
}

// True if one of the legs can be that of a dialer's operator, which stays for further calls.
bool may_be_operators_leg(const Leg& parent, const Leg& child) { return !is_caller_of(parent, child); }

// The host that began `child` connects its media to that of `parent`.
void link_bridged_legs(TrackerState& state, Leg& parent, Leg& child, LinkRule rule, linking::Basis basis) {
  if (child.ancestry.depth > 0 || parent.ancestry.root == child.id || !has_common_host(parent, child)) return;
  if (!is_bridged_parent(state, child, parent, basis)) return defer_link(state, child, {rule}, {&parent});
  state.link_history.add_unlinking_host(child.get_attempts().front().source_host, state.now);
  // The nodes on the path of direct media need the link to attribute it.
  if (rule == LinkRule::kCopiedMedia && may_be_operators_leg(parent, child)) {
    if (child.media_partner == parent.id) child.partner_rule = rule;
    return defer_link(state, child, {rule}, {&parent});
  }
  link_to_parent(state, child, parent, {rule});
  for (Leg* leg : {&child, &parent}) commit_leg(state, *leg);
}

// `host` gives the party of `leg` the address `sent`, and has the address `received` from it.
void match_address_pair(TrackerState& state, Leg& leg, HostId host, const Endpoint& sent,
                        const Endpoint& received) {
  if (sent == received || sent.address.is_unspecified() || received.address.is_unspecified()) return;
  LegIndex& index = state.legs.get_link_index();
  const auto find_active_legs = [&](uint64_t key) {
    std::vector<Leg*> legs = index.find_legs(key);
    std::erase_if(legs, std::not_fn(&Leg::is_active));
    return legs;
  };
  const uint64_t key = state.make_key(host, sent, received);
  index.add_key(leg, key);
  if (const std::vector<Leg*> sharing = find_active_legs(key); sharing.size() != 1) {
    for (Leg* other : sharing) other->has_constant_media = true;
    leg.has_constant_media = true;
  }
  const std::vector<Leg*> others = find_active_legs(state.make_key(host, received, sent));
  if (others.size() != 1 || others[0] == &leg) return;
  const auto [parent, child] = order_legs(leg, *others[0]);
  if (parent.has_constant_media || child.has_constant_media) return;
  add_media_partners(parent, child);
  if (child.get_attempts().front().source_host == host)
    link_bridged_legs(state, parent, child, LinkRule::kDirectMedia, linking::Basis::kReference);
}

}  // namespace

// A host that leaves the media path sends on each leg the address that it received on the other. An offer
// counts with the other party's present address, because the answer can change that.
void link_direct_media(TrackerState& state, Leg& leg, const SipEvent& event) {
  if (leg.get_attempts().empty()) return;
  const Hop hop = event.get_forward_hop();
  const auto is_party = [&](const HopEnd& end) {
    return (end.node == kThisNode || hop.is_tapped) &&
           (std::ranges::count(leg.get_attempts(), end.host, &Attempt::source_host) == 0 ||
            std::ranges::count(leg.get_attempts(), end.host, &Attempt::destination_host) == 0);
  };
  if (!is_party(hop.source) && !is_party(hop.destination)) return;
  const auto is_established = [](const Negotiation& entry) {
    return entry.is_confirmed && entry.is_complete();
  };
  // A tapped leg has a negotiation for each of its hops.
  auto negotiation = std::ranges::find_if(leg.get_negotiations(), [&](const Negotiation& entry) {
    return is_established(entry) && entry.parties[0].signaling.address == hop.source.endpoint.address &&
           entry.parties[1].signaling.address == hop.destination.endpoint.address;
  });
  if (negotiation == leg.get_negotiations().end())
    negotiation = std::ranges::find_if(leg.get_negotiations(), is_established);
  if (negotiation == leg.get_negotiations().end() || !negotiation->has_two_way_media()) return;
  const auto& [caller, callee] = negotiation->parties;
  for (const auto& [end, own, other] :
       {std::tie(hop.source, caller, callee), std::tie(hop.destination, callee, caller)}) {
    if (!is_party(end)) continue;
    const std::vector<SdpMedia>& sent = own.offered_media.empty() ? own.media : own.offered_media;
    match_address_pair(state, leg, end.host, sent[0].rtp, other.media[0].rtp);
  }
}

void link_by_media_bridge(TrackerState& state, const MediaBridge& bridge) {
  Leg* first = state.legs.find_leg(bridge.legs[0]);
  Leg* second = state.legs.find_leg(bridge.legs[1]);
  if (!first || !second || !first->is_active() || !second->is_active()) return;
  const auto [parent, child] = order_legs(*first, *second);
  // A customer that only hears or plays an announcement is a partner too.
  const bool is_partner = bridge.is_one_way
                              ? has_common_host(parent, child) && may_be_operators_leg(parent, child)
                              : bridge.basis != linking::Basis::kUnknown;
  if (is_partner) add_media_partners(parent, child);
  if (!state.legs.get_link_index().has_key(child, kParentlessKey)) return;
  if (!bridge.is_one_way) link_bridged_legs(state, parent, child, LinkRule::kCopiedMedia, bridge.basis);
  // A link can come later or never, but both legs have the audio already.
  if (!child.parents.empty() || !has_common_host(parent, child)) return;
  copy_selectors(state, *first, *second);
  if (!bridge.has_further_copies) copy_selectors(state, *second, *first);
}

void link_ended_partners(TrackerState& state, Leg& child) {
  if (child.partner_rule == LinkRule::kCallId || child.is_active() || child.has_second_partner) return;
  Leg* parent = state.legs.find_leg(child.media_partner);
  if (parent && parent->has_sip && !parent->is_active() && parent->media_partner == child.id &&
      !parent->has_second_partner && std::abs(parent->get_end() - child.get_end()) <= kMaxHangUpDelay)
    link_to_parent(state, child, *parent, {std::exchange(child.partner_rule, LinkRule::kCallId)});
}

}  // namespace callcap::signaling
