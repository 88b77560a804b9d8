#include "signaling/bindings.h"

#include <absl/container/inlined_vector.h>

#include "protocol/payload_format.h"
#include "signaling/address_moves.h"
#include "signaling/binding_delivery.h"
#include "signaling/leg_lifetime.h"

namespace callcap::signaling {
namespace {

bool is_usable(const Endpoint& endpoint) { return endpoint.port != 0 && !endpoint.address.is_unspecified(); }

// One address of a media section.
struct MediaAddress {
  const SdpMedia* media = nullptr;
  Endpoint rtp;
  Endpoint rtcp;
  bool is_tcp = false;
};
using MediaAddresses = absl::InlinedVector<MediaAddress, 2>;

MediaAddresses list_addresses(const Negotiation::Party& party, size_t media_index) {
  MediaAddresses addresses;
  for (const std::vector<SdpMedia>* description : {&party.media, &party.offered_media}) {
    if (media_index >= description->size()) continue;
    const SdpMedia& media = (*description)[media_index];
    if (media.rtp.port == 0) continue;
    if (is_usable(media.rtp))
      addresses.push_back({&media, media.rtp, media.rtcp, media.transport != MediaTransport::kUdp});
    for (const IceCandidate& candidate : media.candidates) {
      addresses.push_back(
          {&media, candidate.rtp, {candidate.rtp.address, candidate.rtcp_port}, candidate.is_tcp});
    }
  }
  return addresses;
}

// Returns the index of `format` in Leg::media_formats, where it may replace one that no binding uses.
uint16_t store_media_format(Leg& leg, MediaFormat format) {
  std::vector<MediaFormat>& formats = leg.media_formats;
  if (const auto equal = std::ranges::find(formats, format); equal != formats.end())
    return equal - formats.begin();
  absl::InlinedVector<bool, 16> is_used(formats.size());
  for (const auto& bindings : {std::span(leg.derived_bindings), std::span(leg.ended_bindings)}) {
    for (const DerivedBinding& derived : bindings) is_used[derived.binding.format_index] = true;
  }
  const size_t index = std::ranges::find(is_used, false) - is_used.begin();
  if (index == formats.size()) formats.emplace_back();
  formats[index] = std::move(format);
  return index;
}

// Starts the bindings that a leg lacks, and finds those that it no longer needs.
class BindingUpdate {
 public:
  BindingUpdate(TrackerState& state, Leg& leg, const HepOrigin& hep) : state_(state), leg_(leg), hep_(hep) {
    // The index would give earlier media to the previous call with the LegId.
    if (!leg.previous_calls.empty() && state.now - hep.get_nominal_delay() < leg.call_start)
      hep_.age_milliseconds = std::max<Duration>(state.now - leg.call_start, 0) / kMillisecond;
  }

  void add_party(const Negotiation& negotiation, DialogRole role, bool is_inherited = false) {
    const Negotiation::Party& party = negotiation.get_party(role);
    const Negotiation::Party& peer = negotiation.get_party(get_opposite(role));
    for (size_t index = 0; index < std::max(party.media.size(), party.offered_media.size()); ++index) {
      MediaAddresses peer_addresses = list_addresses(peer, index);
      const bool is_rejected =
          party.offered_media.empty() && index < peer.media.size() && peer.media[index].rtp.port == 0;
      if (peer_addresses.empty() && !is_rejected) peer_addresses.emplace_back();
      for (const MediaAddress& address : list_addresses(party, index)) {
        const MediaTransport transport = address.media->transport;
        if (transport == MediaTransport::kOtherStream && index < peer.media.size() && !is_rejected)
          report_unsupported_transport(negotiation, address);
        if (transport == MediaTransport::kOtherStream || transport == MediaTransport::kChannel) continue;
        if (!address.is_tcp && can_owe_answer(negotiation, peer))
          add_binding(negotiation, role, {address.media}, address);
        // Two endpoints on one host use its loopback interface, which is normally not captured.
        const auto is_on_same_host = [&](const MediaAddress& other) {
          return other.rtp.address == address.rtp.address || other.rtp.address.is_unspecified();
        };
        if (negotiation.is_confirmed && !negotiation.is_control && !is_rejected && !is_inherited &&
            !std::ranges::all_of(peer_addresses, is_on_same_host))
          add_media_nodes(address, peer_addresses);
        for (const MediaAddress& peer_address : peer_addresses) {
          // The peer of a candidate without a counterpart has an address that is in no SDP.
          const bool is_pair = peer_address.is_tcp == address.is_tcp;
          if (is_pair || std::ranges::count(peer_addresses, address.is_tcp, &MediaAddress::is_tcp) == 0)
            add_binding(negotiation, get_opposite(role), address,
                        is_pair ? peer_address : MediaAddress{peer_address.media});
        }
      }
    }
  }

  void update_direct_media() {
    if (outside_address_count_ + cluster_address_count_ == 0) return;
    // Addresses also disappear when a dialog ends, which is no change of the media.
    leg_.media_changes.set_addresses(
        audio_address_count_, audio_address_hash_,
        {leg_.last_sdp_time == state_.now ? state_.now : 0, cluster_address_count_ == 0});
    const bool is_direct = !leg_.media_nodes.empty() && cluster_address_count_ == 0;
    if (std::exchange(leg_.has_direct_media, is_direct) != is_direct) state_.mark_changed(leg_);
    const bool can_be_direct = has_outside_candidate_pair_ && cluster_address_count_ > 0;
    if (std::exchange(leg_.has_direct_candidates, can_be_direct) != can_be_direct) state_.mark_changed(leg_);
  }

  void end_obsolete_bindings() {
    std::vector<DerivedBinding>& bindings = leg_.derived_bindings;
    const auto first_obsolete = bindings.begin() + needed_count_;
    absl::InlinedVector<DerivedBinding, 8> obsolete(std::make_move_iterator(first_obsolete),
                                                    std::make_move_iterator(bindings.end()));
    bindings.erase(first_obsolete, bindings.end());
    for (DerivedBinding& derived : obsolete) end_binding(state_, leg_, std::move(derived));
    bindings.shrink_to_fit();
    leg_.ended_bindings.shrink_to_fit();
  }

 private:
  void report_unsupported_transport(const Negotiation& negotiation, const MediaAddress& address) {
    const auto open_gap = [&](NodeId node) {
      state_.open_gap(leg_, OpenGap::Kind::kUnsupportedTransport, state_.now - kSecond, node);
    };
    if (negotiation.is_tapped || address.rtp.address.is_host_scoped()) open_gap(kThisNode);
    for (const AddressOwner* owner :
         list_possible_owners(state_, address.rtp.address, {state_.now, kMaxTimestamp}))
      open_gap(state_.get_node_id(owner->node));
  }

  // True if `party` has sent no SDP yet, and can be this node.
  bool can_owe_answer(const Negotiation& negotiation, const Negotiation::Party& party) const {
    if (!party.media.empty() || !party.offered_media.empty()) return false;
    // Control for an address looks tapped until a node has registered it.
    if (negotiation.is_control)
      return party.is_relay && !(negotiation.is_tapped && state_.topology->get_sites().empty());
    return has_owned_address(*state_.topology, state_.options.node, party.signaling.address);
  }

  bool is_outside_cluster(const MediaAddress& address) const {
    return state_.topology->get_history(address.rtp.address).empty();
  }

  void add_media_nodes(const MediaAddress& address, const MediaAddresses& peer_addresses) {
    const Topology::Owners owners =
        state_.topology->list_owners(address.rtp.address, {state_.now, state_.now + 1});
    ++(is_outside_cluster(address) ? outside_address_count_ : cluster_address_count_);
    if (!address.media->type.empty()) return;
    ++audio_address_count_;
    audio_address_hash_ += state_.make_key(address.rtp);
    const auto is_outside_candidate = [&](const MediaAddress& other) {
      return other.media && other.media->ice_session_hash != 0 && is_outside_cluster(other) &&
             other.rtp.address.is_ipv4() == address.rtp.address.is_ipv4();
    };
    has_outside_candidate_pair_ |=
        is_outside_candidate(address) && std::ranges::any_of(peer_addresses, is_outside_candidate);
    for (const AddressOwner* owner : owners) {
      const NodeId node = state_.get_node_id(owner->node);
      if (std::ranges::count(leg_.media_nodes, node) != 0) continue;
      leg_.media_nodes.push_back(node);
      // A new LegRecord counts as activity of the call, which a change of the topology is not.
      if (state_.now < leg_.last_signaling_time + kSecond) state_.mark_changed(leg_);
    }
  }

  // Returns false if the leg has no such binding.
  bool keep_binding(uint64_t address_hash) {
    const auto existing =
        std::ranges::find(leg_.derived_bindings, address_hash, &DerivedBinding::address_hash);
    if (existing == leg_.derived_bindings.end()) return false;
    const auto first_obsolete = leg_.derived_bindings.begin() + needed_count_;
    if (existing < first_obsolete) return true;
    std::rotate(first_obsolete, existing, existing + 1);
    deliver_binding(state_, leg_, leg_.derived_bindings[needed_count_++]);
    return true;
  }

  void add_binding(const Negotiation& negotiation, DialogRole peer_role, const MediaAddress& local,
                   const MediaAddress& peer) {
    // Until the answer accepts rtcp-mux, the offerer receives RTCP on both ports (RFC 5761, section 5.1.3).
    const bool has_rtcp_mux =
        local.rtp.port != 0 && local.media->has_rtcp_mux && peer.media && peer.media->has_rtcp_mux;
    // "RTP/AVP" is SRTP if both the offer and the answer have a key (RFC 8643).
    const bool has_keys = local.media->has_crypto_attribute && peer.media && peer.media->has_crypto_attribute;
    SdpBinding binding{.local = local.rtp,
                       .local_rtcp = has_rtcp_mux ? local.rtp : local.rtcp,
                       .peer = peer.rtp,
                       .peer_rtcp = has_rtcp_mux ? peer.rtp : peer.rtcp,
                       .signaling_address = negotiation.get_party(peer_role).signaling.address,
                       .range = {state_.now - hep_.get_nominal_delay(), kMaxTimestamp},
                       .hep = hep_,
                       .is_relay_port = negotiation.get_party(get_opposite(peer_role)).is_relay,
                       .is_originated = leg_.is_originated,
                       .is_start_missed = leg_.is_start_missed,
                       .peer_role = peer_role,
                       .is_encrypted = local.media->is_encrypted || has_keys,
                       .is_tcp = local.is_tcp};
    uint64_t address_hash =
        state_.make_key(std::array{binding.local, binding.local_rtcp, binding.peer, binding.peer_rtcp,
                                   Endpoint{binding.signaling_address}},
                        local.media->type, local.is_tcp);
    // An offer that outlasts the setup is replaced by one with Binding::is_sender_off_route.
    if (leg_.is_off_route && leg_.get_answer_time() != 0 && (local.rtp.port == 0 || peer.rtp.port == 0))
      address_hash = ~address_hash;
    if (keep_binding(address_hash)) return;
    if (leg_.derived_bindings.size() >= kMaxDerivedBindingCount)
      return state_.open_gap(leg_, OpenGap::Kind::kLimitExceeded, state_.now);
    binding.id = state_.make_key(state_.options.node, leg_.id, address_hash, state_.now);
    binding.format_index = store_media_format(
        leg_, {local.media->type,
               merge_rtp_maps(local.media->rtp_maps, (peer.media ? peer : local).media->rtp_maps)});
    const IpAddress& announcer = negotiation.get_party(get_opposite(peer_role)).signaling.address;
    const AddressOwner* announcing_node = state_.topology->find_owner(announcer, state_.now);
    const bool is_loopback = local.rtp.address.is_host_scoped() && announcer.is_host_scoped();
    leg_.derived_bindings.insert(
        leg_.derived_bindings.begin() + needed_count_,
        {.address_hash = address_hash,
         .binding = binding,
         .is_control = negotiation.is_control,
         .is_local_by_default = negotiation.is_tapped || is_loopback || local.rtp.port == 0,
         .is_announced_locally =
             negotiation.is_control || (announcing_node && announcing_node->node == state_.options.node)});
    deliver_binding(state_, leg_, leg_.derived_bindings[needed_count_++]);
  }

  TrackerState& state_;
  Leg& leg_;
  HepOrigin hep_;            // Of new bindings.
  size_t needed_count_ = 0;  // The elements of Leg::derived_bindings from this index on are obsolete so far.
  size_t cluster_address_count_ = 0;  // In the SDP of confirmed dialogs, as is the next.
  uint32_t audio_address_count_ = 0;
  uint32_t audio_address_hash_ = 0;
  bool has_outside_candidate_pair_ = false;
  size_t outside_address_count_ = 0;
};

}  // namespace

void update_bindings(TrackerState& state, Leg& leg, const HepOrigin& hep) {
  BindingUpdate update(state, leg, hep);
  for (const Negotiation& negotiation : leg.get_negotiations()) {
    update.add_party(negotiation, DialogRole::kCaller);
    update.add_party(negotiation, DialogRole::kCallee);
  }
  for (const Negotiation& negotiation : leg.inherited_negotiations) {
    update.add_party(negotiation, DialogRole::kCaller, /*is_inherited=*/true);
    update.add_party(negotiation, DialogRole::kCallee, /*is_inherited=*/true);
  }
  update.update_direct_media();
  update.end_obsolete_bindings();
  deliver_offers_to_relays(state, leg);
  deliver_ended_bindings(state, leg);
  expect_media_owners(state, leg);
}

void check_description(TrackerState& state, Leg& leg, const SessionDescription& description) {
  if (description.has_host_name || description.lacks_address)
    state.open_gap(leg, OpenGap::Kind::kUnreadableSdp, state.now);
  if (description.exceeds_limit) state.open_gap(leg, OpenGap::Kind::kLimitExceeded, state.now);
}

void check_announced_media(TrackerState& state, Leg& leg, const SdpMedia& media) {
  const auto is_owned = [&](const Endpoint& endpoint) {
    return endpoint.address.is_host_scoped() ||
           !list_possible_owners(state, endpoint.address, {state.now, kMaxTimestamp}).empty();
  };
  if (is_usable(media.rtp) && !is_owned(media.rtp) &&
      std::ranges::none_of(media.candidates, is_owned, &IceCandidate::rtp))
    state.open_gap(leg, OpenGap::Kind::kUnknownAddress, state.now);
}

}  // namespace callcap::signaling
