#include "signaling/bindings.h"

#include <absl/container/inlined_vector.h>

#include "signaling/call_identity.h"
#include "signaling/linking.h"

namespace callcap::signaling {
namespace {

bool is_usable(const Endpoint& endpoint) { return endpoint.port != 0 && !endpoint.address.is_unspecified(); }

// Equal for every leg and sender, so that one receipt meets the expectations of all of them.
uint32_t get_binding_key(const TrackerState& state, const Binding& binding) {
  return state.make_key(binding.local) | 1;
}

void start_local_binding(TrackerState& state, Leg& leg, Binding binding) {
  if (std::ranges::count(leg.local_bindings, binding.id, &Binding::id) != 0) return;
  if (leg.local_bindings.size() >= kMaxBindingCount)
    return state.open_gap(leg, OpenGap::Kind::kLimitExceeded, binding.range.start);
  link_by_binding(state, leg, binding);
  binding.identity = leg.get_identity();
  binding.call_start = leg.call_start;
  state.output.bindings.push_back(binding);
  leg.local_bindings.push_back(std::move(binding));
}

void end_local_bindings(TrackerState& state, Leg& leg, Timestamp time, const auto& predicate) {
  std::erase_if(leg.local_bindings, [&](const Binding& binding) {
    if (!predicate(binding)) return false;
    state.output.bindings.emplace_back(binding).range.end = std::max(time, binding.range.start + 1);
    if (!binding.sender.empty() && leg.ended_binding_ids.size() < kMaxBindingCount)
      leg.ended_binding_ids.push_back(binding.id);
    return true;
  });
  if (leg.local_bindings.empty()) leg.local_bindings.shrink_to_fit();
}

// What SIP ends also ends for other senders, which may have missed the message or be outside its route.
void end_local_binding(TrackerState& state, Leg& leg, uint64_t id, Timestamp time, bool is_from_sip) {
  const auto position = std::ranges::find(leg.local_bindings, id, &Binding::id);
  if (position == leg.local_bindings.end()) return;
  end_local_bindings(state, leg, time, [&, ended = *position](const Binding& other) {
    return other.id == id || (is_from_sip && ended.peer.port != 0 && other.sender != ended.sender &&
                              other.local == ended.local && other.peer == ended.peer &&
                              other.range.start + kOrderingMargin < time);
  });
}

void send_binding_start(TrackerState& state, const Leg& leg, const Binding& binding,
                        const DerivedBinding& derived) {
  pb::SignalingItem item = make_peer_item(state, leg);
  pb::SignalingItem::BindingStart& start = *item.mutable_binding_start();
  start.set_id(binding.id);
  start.set_local(encode_endpoint(binding.local));
  start.set_local_rtcp(encode_endpoint(binding.local_rtcp));
  if (binding.peer.port != 0) {
    start.set_peer(encode_endpoint(binding.peer));
    start.set_peer_rtcp(encode_endpoint(binding.peer_rtcp));
  }
  if (!binding.signaling_address.is_unspecified())
    start.set_signaling_address(encode_endpoint({binding.signaling_address}));
  start.set_is_peer_callee(binding.peer_role == DialogRole::kCallee);
  start.set_is_encrypted(binding.is_encrypted);
  start.set_is_start_missed(binding.is_start_missed);
  start.set_media_type(binding.media_type);
  start.set_rtp_maps(binding.rtp_maps);
  send_peer_item(state, derived.destination, item, derived.has_watermarks);
  if (derived.has_watermarks) ++state.watermarked_binding_counts[derived.destination];
}

void release_watermarks(TrackerState& state, const DerivedBinding& derived) {
  if (derived.has_watermarks && --state.watermarked_binding_counts[derived.destination] == 0) {
    state.watermarked_binding_counts.erase(derived.destination);
  }
}

// One address of a media section.
struct MediaAddress {
  const SdpMedia* media = nullptr;
  Endpoint rtp;
  Endpoint rtcp;
};
using MediaAddresses = absl::InlinedVector<MediaAddress, 2>;

MediaAddresses list_addresses(const Negotiation::Party& party, size_t media_index) {
  MediaAddresses addresses;
  for (const std::vector<SdpMedia>* description : {&party.media, &party.offered_media}) {
    if (media_index >= description->size()) continue;
    const SdpMedia& media = (*description)[media_index];
    if (media.rtp.port == 0) continue;
    if (is_usable(media.rtp)) addresses.push_back({&media, media.rtp, media.rtcp});
    for (const Endpoint& candidate : media.candidates) {
      addresses.push_back(
          {&media, candidate, {candidate.address, static_cast<uint16_t>(candidate.port + 1)}});
    }
  }
  return addresses;
}

// Starts the bindings that a leg lacks, and finds those that it no longer needs.
class BindingUpdate {
 public:
  BindingUpdate(TrackerState& state, Leg& leg)
      : state_(state), leg_(leg), obsolete_(std::move(leg.derived_bindings)) {
    leg.derived_bindings.clear();
    leg.derived_bindings.reserve(2 * leg.negotiations.size());
  }

  void add_party(const Negotiation& negotiation, DialogRole role) {
    const Negotiation::Party& party = negotiation.get_party(role);
    const Negotiation::Party& peer = negotiation.get_party(get_opposite(role));
    for (size_t index = 0; index < std::max(party.media.size(), party.offered_media.size()); ++index) {
      MediaAddresses peer_addresses = list_addresses(peer, index);
      const bool is_rejected =
          party.offered_media.empty() && index < peer.media.size() && peer.media[index].rtp.port == 0;
      if (peer_addresses.empty() && !is_rejected) peer_addresses.emplace_back();
      for (const MediaAddress& address : list_addresses(party, index)) {
        const AddressOwner* owner = state_.topology->find_owner(address.rtp.address, state_.now);
        const NodeId node = owner ? state_.get_node_id(owner->node) : kThisNode;
        const bool is_loopback =
            address.rtp.address.is_host_scoped() && party.signaling.address.is_host_scoped();
        if (!owner && !negotiation.is_tapped && !is_loopback) continue;
        // A relay sees its own control, and the parties' nodes get their bindings from SIP.
        if (negotiation.is_control && node != kThisNode) continue;
        if (negotiation.is_confirmed && !is_rejected && address.media->type.empty() && owner)
          add_media_node(node);
        for (const MediaAddress& peer_address : peer_addresses) {
          add_binding(negotiation, get_opposite(role), translate_address(address, owner), peer_address, node);
        }
      }
    }
  }

  void end_obsolete_bindings() {
    for (const DerivedBinding& derived : obsolete_) {
      release_watermarks(state_, derived);
      if (derived.destination == kThisNode) {
        end_local_binding(state_, leg_, derived.id, state_.now, leg_.has_sip);
      } else {
        pb::SignalingItem item = make_peer_item(state_, leg_);
        item.set_ended_binding_id(derived.id);
        send_peer_item(state_, derived.destination, item, derived.has_watermarks);
      }
    }
  }

 private:
  static MediaAddress translate_address(MediaAddress address, const AddressOwner* owner) {
    if (!owner || owner->local_address.is_unspecified()) return address;
    if (address.rtcp.address == address.rtp.address) address.rtcp.address = owner->local_address;
    address.rtp.address = owner->local_address;
    return address;
  }

  void add_media_node(NodeId node) {
    if (std::ranges::count(leg_.media_nodes, node) != 0) return;
    leg_.media_nodes.push_back(node);
    state_.mark_changed(leg_);
  }

  // Returns false if the leg has no such binding.
  bool keep_binding(uint64_t address_hash) {
    if (std::ranges::count(leg_.derived_bindings, address_hash, &DerivedBinding::address_hash) != 0)
      return true;
    const auto existing = std::ranges::find(obsolete_, address_hash, &DerivedBinding::address_hash);
    if (existing == obsolete_.end()) return false;
    leg_.derived_bindings.push_back(*existing);
    obsolete_.erase(existing);
    return true;
  }

  void add_binding(const Negotiation& negotiation, DialogRole peer_role, const MediaAddress& local,
                   const MediaAddress& peer, NodeId node) {
    const bool has_rtcp_mux = local.media->has_rtcp_mux && peer.media && peer.media->has_rtcp_mux;
    Binding binding{.local = local.rtp,
                    .local_rtcp = has_rtcp_mux ? local.rtp : local.rtcp,
                    .peer = peer.rtp,
                    .peer_rtcp = has_rtcp_mux ? peer.rtp : peer.rtcp,
                    .signaling_address = negotiation.get_party(peer_role).signaling.address,
                    .range = {state_.now, kMaxTimestamp},
                    .is_start_missed = leg_.is_start_missed,
                    .peer_role = peer_role,
                    .is_encrypted = local.media->is_encrypted};
    const uint64_t address_hash =
        state_.make_key(std::array{binding.local, binding.local_rtcp, binding.peer, binding.peer_rtcp,
                                   Endpoint{binding.signaling_address}},
                        local.media->type);
    if (keep_binding(address_hash)) return;
    if (leg_.derived_bindings.size() + obsolete_.size() >= kMaxBindingCount)
      return state_.open_gap(leg_, OpenGap::Kind::kLimitExceeded, state_.now);
    binding.id = state_.make_key(state_.options.node, leg_.id, address_hash, state_.now);
    binding.media_type = local.media->type;
    binding.rtp_maps = local.media->rtp_maps;
    start_binding(std::move(binding), {.address_hash = address_hash, .destination = node},
                  negotiation.is_tapped);
  }

  void start_binding(Binding binding, DerivedBinding derived, bool is_tapped) {
    derived.id = binding.id;
    if (derived.destination == kThisNode) {
      if (!is_tapped) state_.add_expectation(leg_, kThisNode, get_binding_key(state_, binding), false);
      start_local_binding(state_, leg_, std::move(binding));
    } else {
      // Watermarks to or from every endpoint would grow with the square of the cluster size. Its bindings
      // only matter when the other node missed the SDP.
      const bool sees_sdp = add_leg_peer(state_, leg_, derived.destination, true).sees_sdp;
      derived.has_watermarks = !sees_sdp && (leg_.is_transit || !leg_.parents.empty());
      state_.add_expectation(leg_, derived.destination, get_binding_key(state_, binding), false);
      send_binding_start(state_, leg_, binding, derived);
    }
    leg_.derived_bindings.push_back(derived);
  }

  TrackerState& state_;
  Leg& leg_;
  std::vector<DerivedBinding> obsolete_;
};

}  // namespace

void update_bindings(TrackerState& state, Leg& leg) {
  BindingUpdate update(state, leg);
  for (const Negotiation& negotiation : leg.negotiations) {
    update.add_party(negotiation, DialogRole::kCaller);
    update.add_party(negotiation, DialogRole::kCallee);
  }
  update.end_obsolete_bindings();
}

void apply_peer_binding(TrackerState& state, Leg& leg, const std::string& sender,
                        const pb::SignalingItem& item) {
  if (item.has_ended_binding_id()) end_local_binding(state, leg, item.ended_binding_id(), item.time(), true);
  const pb::SignalingItem::BindingStart& start = item.binding_start();
  if (!item.has_binding_start() || std::ranges::count(leg.ended_binding_ids, start.id()) != 0) return;
  Binding binding{.id = start.id(),
                  .local = decode_endpoint(start.local()),
                  .local_rtcp = decode_endpoint(start.local_rtcp()),
                  .peer = decode_endpoint(start.peer()),
                  .peer_rtcp = decode_endpoint(start.peer_rtcp()),
                  .signaling_address = decode_endpoint(start.signaling_address()).address,
                  .range = {item.time(), kMaxTimestamp},
                  .is_start_missed = start.is_start_missed(),
                  .peer_role = start.is_peer_callee() ? DialogRole::kCallee : DialogRole::kCaller,
                  .is_encrypted = start.is_encrypted(),
                  .sender = sender,
                  .media_type = start.media_type(),
                  .rtp_maps = start.rtp_maps()};
  state.add_expectation(leg, kThisNode, get_binding_key(state, binding), false);
  start_local_binding(state, leg, std::move(binding));
}

void check_announced_media(TrackerState& state, Leg& leg, const SdpMedia& media) {
  const auto is_owned = [&](const Endpoint& endpoint) {
    return endpoint.address.is_host_scoped() || state.topology->find_owner(endpoint.address, state.now);
  };
  if (is_usable(media.rtp) && !is_owned(media.rtp) && std::ranges::none_of(media.candidates, is_owned))
    state.open_gap(leg, OpenGap::Kind::kUnknownAddress, state.now);
}

void abandon_bindings(TrackerState& state, Leg& leg) {
  for (const DerivedBinding& derived : std::exchange(leg.derived_bindings, {}))
    release_watermarks(state, derived);
  end_local_bindings(state, leg, state.now, [](const Binding&) { return true; });
}

}  // namespace callcap::signaling
