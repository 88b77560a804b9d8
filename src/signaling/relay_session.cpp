#include "signaling/relay_session.h"

#include <ranges>

#include "signaling/control_session.h"
#include "signaling/linking.h"

namespace callcap::signaling {

RelaySession::RelaySession(TrackerState& state, Leg& leg, const Hop& hop)
    : state_(state),
      leg_(leg),
      hop_(hop),
      caller_origin_(state.make_key(hop.destination.endpoint, DialogRole::kCaller)),
      callee_origin_(state.make_key(hop.destination.endpoint, DialogRole::kCallee)) {}

Negotiation* RelaySession::find_fork_side(const auto& predicate) const {
  for (Negotiation& side : std::views::reverse(leg_.edit_negotiations())) {
    if (side.origin == callee_origin_ && predicate(side)) return &side;
  }
  return nullptr;
}

Negotiation* RelaySession::open_side(DialogRole facing, const RelayFork& fork) {
  if (facing == DialogRole::kCaller) return open_control_negotiation(state_, leg_, hop_, caller_origin_, 0);
  const std::span<Negotiation> sides = leg_.edit_negotiations();
  if (Negotiation* known = find_fork_side([&](const Negotiation& side) {
        return side.tag_hash == fork.tag_hash && (fork.tag_hash != 0 || side.branch_hash == fork.branch_hash);
      })) {
    std::rotate(known, known + 1, sides.data() + sides.size());
    return &sides.back();
  }

  // A new tag starts from the offer of its branch, or else from the latest offer, and replaces a side without
  // a tag.
  Negotiation side{.origin = callee_origin_, .tag_hash = fork.tag_hash, .branch_hash = fork.branch_hash};
  const Negotiation* offer =
      find_fork_side([&](const Negotiation& other) { return other.branch_hash == fork.branch_hash; });
  const bool is_branch_known = offer != nullptr;
  if (!offer) offer = find_fork_side([](const Negotiation&) { return true; });
  if (offer && fork.tag_hash != 0) {
    side.parties[0] = offer->parties[0];
    const auto is_other_branch = [&](const Negotiation& other) {
      return other.branch_hash != offer->branch_hash;
    };
    if (is_branch_known || !find_fork_side(is_other_branch)) {
      side.branch_hash = offer->branch_hash;
      leg_.remove_negotiations([&](const Negotiation& other) {
        return other.origin == callee_origin_ && other.tag_hash == 0 && other.branch_hash == side.branch_hash;
      });
    }
  }
  return add_control_negotiation(state_, leg_, hop_, std::move(side));
}

void RelaySession::delete_sides(const RelayFork& fork) {
  const auto erase_forks = [&](const auto& predicate) {
    leg_.remove_negotiations(
        [&](const Negotiation& side) { return side.origin == callee_origin_ && predicate(side); });
  };
  const auto has_branch = [&](const Negotiation& side) { return side.branch_hash == fork.branch_hash; };
  const auto has_tag = [&](const Negotiation& side) { return side.tag_hash == fork.tag_hash; };
  const Negotiation* latest = find_fork_side([](const Negotiation&) { return true; });
  if (!latest) return delete_all_sides();
  if (fork.branch_hash != 0 && find_fork_side(has_branch) && find_fork_side(std::not_fn(has_branch)))
    return erase_forks(has_branch);
  if (fork.tag_hash != 0 && !has_tag(*latest) && (latest->tag_hash != 0 || find_fork_side(has_tag)))
    return erase_forks(has_tag);
  // If no offer had a branch, the branch of a BYE looks like that of a failed fork. Media then ends the call.
  const bool may_be_other_fork = fork.branch_hash != 0 && fork.tag_hash == 0 && latest->branch_hash == 0;
  if (!may_be_other_fork || !latest->is_complete()) delete_all_sides();
}

Negotiation* RelaySession::open_subscription(uint64_t tag_hash) {
  return open_control_negotiation(state_, leg_, hop_, subscription_origin_, tag_hash);
}

std::optional<PendingOffer> RelaySession::find_pending_offer() const {
  const auto is_pending = [&](const Negotiation& side) {
    return is_side(side) &&
           (!side.parties[0].offered_media.empty() || !side.parties[1].offered_media.empty());
  };
  if (std::ranges::none_of(leg_.get_negotiations(), is_pending)) return std::nullopt;
  PendingOffer offer{leg_.relay_sdp_time};
  for (const Negotiation& side : leg_.get_negotiations()) {
    if (!is_side(side)) continue;
    const DialogRole facing = side.origin == caller_origin_ ? DialogRole::kCaller : DialogRole::kCallee;
    offer.signaling_addresses[static_cast<size_t>(facing)] = side.get_party(facing).signaling.address;
    offer.callee_tag_hashes.push_back(side.tag_hash);
    const Negotiation::Party& relay = side.get_party(get_opposite(facing));
    for (const std::vector<SdpMedia>* sections : {&relay.media, &relay.offered_media}) {
      for (const SdpMedia& section : *sections) offer.disclosed_ports.push_back(section.rtp.port);
    }
  }
  return offer;
}

void RelaySession::bind_undisclosed_ports(const PendingOffer& offer, const std::vector<RelayPorts>& ports) {
  for (const auto& [tag, relay, party] : ports) {
    // The statistics may include other calls with the Call-ID.
    const bool is_caller = state_.make_id(leg_.call_id, tag) == leg_.id;
    if ((!is_caller && std::ranges::count(offer.callee_tag_hashes, state_.make_token_key(tag)) == 0) ||
        std::ranges::count(offer.disclosed_ports, relay.rtp.port) != 0)
      continue;
    const DialogRole role = is_caller ? DialogRole::kCaller : DialogRole::kCallee;
    state_.output.bindings.push_back(
        {.id = state_.make_key(state_.options.node, leg_.id, relay.rtp, offer.time),
         .identity = leg_.get_identity(),
         .local = relay.rtp,
         .local_rtcp = relay.rtcp,
         .peer = party.rtp,
         .peer_rtcp = party.rtcp,
         .signaling_address = offer.signaling_addresses[static_cast<size_t>(role)],
         .range = {offer.time, state_.now + 1},
         .call_start = leg_.call_start,
         .is_start_missed = leg_.is_start_missed,
         .peer_role = role,
         .is_encrypted = relay.is_encrypted,
         .media_type = relay.type});
  }
}

void RelaySession::delete_all_sides() {
  release_relay_addresses(state_, leg_);
  leg_.has_relay_session = false;
  const Negotiation* latest = find_fork_side([](const Negotiation&) { return true; });
  if (!leg_.has_sip && latest && latest->is_complete()) leg_.set_dialogs({{latest->tag_hash, true}});
  leg_.remove_negotiations([&](const Negotiation& side) { return is_side(side); });
}

}  // namespace callcap::signaling
