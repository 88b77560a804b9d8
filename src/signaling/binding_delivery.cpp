#include "signaling/binding_delivery.h"

#include "base/send_time.h"
#include "signaling/call_identity.h"
#include "signaling/linking.h"

namespace callcap::signaling {
namespace {

// Bounds the error of the times at which an ownership starts and ends.
constexpr Duration kOwnershipMargin = 5 * kSecond;
// An address that has no new owner this long after its release has moved to an unknown node.
constexpr Duration kTakeoverTimeout = 10 * kSecond;
// A new owner needs an ended binding also to recognize a sender that outlasts its call.
constexpr Duration kEndedBindingRetention = 30 * kSecond;
// A node keeps media without a binding for at most this long.
constexpr Duration kMaxEndedBindingRetention = 5 * kMinute;
// A leg that had no packet for this long may have ended unnoticed.
constexpr Duration kActivityTimeout = 15 * kSecond;
// Exceeds the time for which EvidenceCoverage trusts an endpoint's binding without a watermark.
constexpr Duration kNewBindingAge = kSecond + kOrderingMargin;

uint32_t get_binding_key(const TrackerState& state, const auto& binding) {
  return make_binding_key(binding.local, state.options.hash_key);
}

// The fields of a Binding that are known at its end.
struct BindingEnd {
  Timestamp time = 0;
  Timestamp answer_time = 0;
  bool is_ended_by_message = false;
};

void end_local_bindings(TrackerState& state, Leg& leg, const BindingEnd& end, const auto& predicate) {
  std::erase_if(leg.local_bindings, [&](const Binding& binding) {
    if (!predicate(binding)) return false;
    Binding& ended = state.output.bindings.emplace_back(binding);
    ended.range.end = std::max(end.time, binding.range.start + 1);
    ended.answer_time = end.answer_time;
    ended.is_ended_by_message = end.is_ended_by_message;
    ended.is_forwarded = leg.is_transit || !leg.parents.empty() || !leg.children.empty();
    if (!binding.sender.empty() && leg.ended_binding_ids.size() < kMaxBindingCount)
      leg.ended_binding_ids.push_back(binding.id);
    if (binding.is_shared) state.shared_bindings.erase({binding.local, leg.id, binding.id});
    return true;
  });
  if (leg.local_bindings.empty()) leg.local_bindings.shrink_to_fit();
}

// What SIP ends also ends for other senders, which may have missed the message or be outside its route.
void end_local_binding(TrackerState& state, Leg& leg, uint64_t id, const BindingEnd& end, bool is_from_sip) {
  const auto position = std::ranges::find(leg.local_bindings, id, &Binding::id);
  if (position == leg.local_bindings.end()) return;
  const auto is_ended = [&, ended = *position](const Binding& other) {
    return other.id == id || (is_from_sip && ended.peer.port != 0 && other.sender != ended.sender &&
                              other.local == ended.local && other.peer == ended.peer &&
                              other.range.start + kOrderingMargin < end.time);
  };
  end_local_bindings(state, leg, end, is_ended);
}

// True if `leg` uses a shared address on this node, so that `other` uses it on another of its owners.
bool displaces_leg(const TrackerState& state, const Leg& leg, const Leg& other, const IpAddress& address) {
  // This node may have missed the end of `leg` while the address was elsewhere.
  const AddressOwner* owner = state.topology->find_owner(address, state.now);
  if (!owner || owner->node != state.options.node || owner->range.start > leg.start) return false;
  const auto is_sent_by_neighbor = [&](const Expectation& neighbor) {
    return neighbor.sees_sip && neighbor.alternatives.empty() &&
           std::ranges::count(other.peers, neighbor.node, &LegPeer::node) != 0;
  };
  return leg.start != 0 && other.start == 0 && leg.ancestry.root != other.ancestry.root &&
         state.now < std::max({leg.start, leg.last_signaling_time, leg.last_media_time}) + kActivityTimeout &&
         std::ranges::none_of(leg.expectations, is_sent_by_neighbor);
}

// Ends the bindings on the shared `endpoint` that `leg` displaces. Returns false if another leg displaces
// `leg`.
bool acquire_shared_endpoint(TrackerState& state, const Leg& leg, const Endpoint& endpoint) {
  std::vector<Leg*> others;
  for (auto entry = state.shared_bindings.lower_bound({endpoint, {}, 0});
       entry != state.shared_bindings.end() && std::get<Endpoint>(*entry) == endpoint; ++entry) {
    others.push_back(state.legs.find_leg(std::get<LegId>(*entry)));
    if (displaces_leg(state, *others.back(), leg, endpoint.address)) return false;
  }
  for (Leg* other : others) {
    if (!displaces_leg(state, leg, *other, endpoint.address)) continue;
    end_local_bindings(state, *other, {other->last_media_time == 0 ? 0 : state.now},
                       [&](const Binding& binding) { return binding.local == endpoint; });
  }
  return true;
}

void start_local_binding(TrackerState& state, Leg& leg, Binding binding) {
  if (std::ranges::count(leg.local_bindings, binding.id, &Binding::id) != 0) return;
  if (leg.local_bindings.size() >= kMaxBindingCount)
    return state.open_gap(leg, OpenGap::Kind::kLimitExceeded, binding.range.start);
  if (binding.is_shared) state.shared_bindings.emplace(binding.local, leg.id, binding.id);
  add_answer_binding(state, leg, binding);
  leg.has_encrypted_media |= binding.is_encrypted;
  binding.identity = leg.get_packet_identity();
  binding.call_start = leg.call_start;
  state.output.bindings.push_back(binding);
  leg.local_bindings.push_back(std::move(binding));
}

// `time` is that of the start or end, which a late owner learns afterwards.
pb::SignalingItem make_binding_item(const TrackerState& state, const Leg& leg, Timestamp time) {
  pb::SignalingItem item = make_peer_item(state, leg);
  item.set_call_age(item.call_age() - (item.time() - time));
  item.set_time(time);
  return item;
}

// True if the identity in an item of `leg` cannot change what the receiver captures or stores.
bool has_neutral_identity(const Leg& leg) {
  return leg.admission != Admission::kShed && leg.selection.is_empty();
}

// True if `delivery` is only a copy, in case its node or another sniffer has missed the SDP.
bool is_redundant_delivery(const Leg& leg, const Delivery& delivery) {
  return !delivery.has_watermarks && std::ranges::any_of(leg.peers, &LegPeer::sees_sdp);
}

void send_binding_start(TrackerState& state, const Leg& leg, const Binding& binding,
                        const Delivery& delivery) {
  pb::SignalingItem item = make_binding_item(state, leg, binding.range.start);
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
  start.set_is_tcp(binding.is_tcp);
  start.set_is_start_missed(binding.is_start_missed);
  start.set_is_shared(binding.is_shared);
  start.set_route_node(binding.route_node);
  start.set_is_sender_off_route(binding.is_sender_off_route);
  start.set_hep_sender_key(binding.hep.sender_key);
  if (binding.hep.is_late) start.set_hep_delay_milliseconds(binding.hep.age_milliseconds);
  start.set_media_type(binding.media_type);
  start.set_rtp_maps(binding.rtp_maps);
  // An SDP after the answer can bypass the other sniffers.
  const bool is_after_answer = leg.get_answer_time() != 0 && leg.get_answer_time() < state.now;
  const bool may_wait = has_neutral_identity(leg) && !item.has_ancestry() &&
                        is_redundant_delivery(leg, delivery) && (leg.is_transit || !is_after_answer);
  send_peer_item(state, delivery.node, item, delivery.has_watermarks,
                 may_wait ? get_send_time(state.now) : 0);
  if (delivery.has_watermarks) ++state.watermarked_binding_counts[delivery.node];
}

void release_watermarks(TrackerState& state, const Delivery& delivery) {
  if (delivery.has_watermarks && --state.watermarked_binding_counts[delivery.node] == 0)
    state.watermarked_binding_counts.erase(delivery.node);
}

void end_delivery(TrackerState& state, Leg& leg, const SdpBinding& binding, const Delivery& delivery) {
  release_watermarks(state, delivery);
  if (delivery.node == kThisNode)
    return end_local_binding(state, leg, binding.id,
                             {binding.range.end, binding.answer_time, binding.is_ended_by_message},
                             leg.has_sip);
  pb::SignalingItem item = make_binding_item(state, leg, binding.range.end);
  item.set_ended_binding_id(binding.id);
  item.set_answer_time(binding.answer_time);
  item.set_is_ended_by_message(binding.is_ended_by_message);
  // The receiver draws no conclusion from a missing end before it has a watermark, except in a new binding.
  const bool may_wait =
      has_neutral_identity(leg) &&
      (delivery.has_watermarks ||
       (is_redundant_delivery(leg, delivery) && binding.range.end > binding.range.start + kNewBindingAge));
  send_peer_item(state, delivery.node, item, delivery.has_watermarks,
                 may_wait ? get_send_time(state.now) : 0);
}

Binding expand_binding(const Leg& leg, const SdpBinding& binding) {
  const MediaFormat& format = leg.media_formats.at(binding.format_index);
  // A proxy sees the answer to an offer in the INVITE, but not the PRACK or ACK that answers a later offer.
  const Endpoint& callee = binding.peer_role == DialogRole::kCallee ? binding.peer : binding.local;
  const bool is_pending_offer = leg.get_answer_time() == 0 && callee.port == 0;
  return {.id = binding.id,
          .local = binding.local,
          .local_rtcp = binding.local_rtcp,
          .peer = binding.peer,
          .peer_rtcp = binding.peer_rtcp,
          .signaling_address = binding.signaling_address,
          .range = binding.range,
          .answer_time = binding.answer_time,
          .is_relay_port = binding.is_relay_port,
          .is_originated = binding.is_originated,
          .is_start_missed = binding.is_start_missed,
          .peer_role = binding.peer_role,
          .is_encrypted = binding.is_encrypted,
          .is_tcp = binding.is_tcp,
          .is_sender_off_route = leg.is_off_route && !is_pending_offer,
          .hep = binding.hep,
          .media_type = format.media_type,
          .rtp_maps = format.rtp_maps};
}

// `binding` is that of `derived`, with the addresses that it has on `node`.
void start_delivery(TrackerState& state, Leg& leg, DerivedBinding& derived, Binding binding, NodeId node) {
  Delivery& delivery = derived.deliveries.emplace_back(Delivery{node});
  binding.range.end = kMaxTimestamp;
  if (leg.is_off_route && leg.route_node != kNoNode && leg.route_node != node)
    binding.route_node = state.node_names[leg.route_node];
  if (node == kThisNode) {
    if (binding.is_shared) acquire_shared_endpoint(state, leg, binding.local);
    start_local_binding(state, leg, std::move(binding));
  } else {
    // Watermarks to or from every endpoint would grow with the square of the cluster size. Its bindings
    // only matter when the other node missed the SDP.
    const bool sees_sdp = add_leg_peer(state, leg, node, true).sees_sdp;
    delivery.has_watermarks = !sees_sdp && (leg.is_transit || !leg.parents.empty());
    send_binding_start(state, leg, binding, delivery);
  }
  if (derived.binding.range.end != kMaxTimestamp) end_delivery(state, leg, derived.binding, delivery);
}

// Gives `relay` the unanswered offers of `leg` that were rewritten to `relay_port`.
void deliver_offers(TrackerState& state, Leg& leg, const SdpBinding& relay_port, NodeId relay) {
  for (DerivedBinding& offer : leg.derived_bindings) {
    const SdpBinding& binding = offer.binding;
    if (binding.local.port == 0 && binding.peer.address != relay_port.local.address &&
        leg.relay_allocation_time == 0 && std::ranges::count(offer.deliveries, relay, &Delivery::node) == 0) {
      const Topology::Owners owners = list_possible_owners(state, relay_port.local.address, relay_port.range);
      state.add_expectation(leg, {relay, get_binding_key(state, binding)}, owners);
      start_delivery(state, leg, offer, expand_binding(leg, binding), relay);
    }
  }
}

Binding translate_binding(Binding binding, const AddressOwner& owner) {
  if (owner.local_address.is_unspecified()) return binding;
  if (binding.local_rtcp.address == binding.local.address) binding.local_rtcp.address = owner.local_address;
  binding.local.address = owner.local_address;
  return binding;
}

void check_released_address(TrackerState& state, Leg& leg, const SdpBinding& binding) {
  Timestamp release_time = 0;
  for (const AddressOwner& owner : state.topology->get_history(binding.local.address))
    release_time = std::max(release_time, owner.range.end);
  if (release_time == 0 || release_time >= binding.range.end ||
      release_time + Topology::kReleasedAddressTimeout < binding.range.start)
    return;
  if (state.now < release_time + kTakeoverTimeout)
    return state.legs.schedule_timer(leg, release_time + kTakeoverTimeout);
  state.open_gap(leg, OpenGap::Kind::kReleasedAddress,
                 std::max(release_time - kOwnershipMargin, leg.call_start));
}

}  // namespace

Topology::Owners list_possible_owners(const TrackerState& state, const IpAddress& address, TimeRange range) {
  Topology::Owners owners = state.topology->list_owners(
      address, {range.start - kOwnershipMargin, std::min(range.end + kEndedBindingRetention, kMaxTimestamp)});
  if (owners.size() <= Topology::kMaxSharingNodeCount) return owners;
  const auto local = std::ranges::find(owners, state.options.node, &AddressOwner::node);
  return local == owners.end() ? owners : Topology::Owners{*local};
}

void deliver_binding(TrackerState& state, Leg& leg, DerivedBinding& derived) {
  // Senders can outlast the binding.
  const TimeRange use = {derived.binding.range.start, derived.binding.range.end + kOwnershipMargin};
  const Topology::Owners owners = list_possible_owners(state, derived.binding.local.address, use);
  if (owners.empty() && derived.deliveries.empty() && derived.is_local_by_default)
    start_delivery(state, leg, derived, expand_binding(leg, derived.binding), kThisNode);
  for (const AddressOwner* owner : owners) {
    const NodeId node = state.get_node_id(owner->node);
    // A relay sees its own control, and the parties' nodes get their bindings from SIP. Only a relay whose
    // controller is outside the cluster has to inform the other owners of its address.
    const bool is_informed_by_sip =
        derived.is_control && node != kThisNode &&
        !(leg.has_outside_controller &&
          std::ranges::count(owners, state.options.node, &AddressOwner::node) != 0);
    if (is_informed_by_sip || std::ranges::count(derived.deliveries, node, &Delivery::node) != 0) continue;
    Binding binding = translate_binding(expand_binding(leg, derived.binding), *owner);
    binding.is_shared = std::ranges::count(owners, kMaxTimestamp,
                                           [](const AddressOwner* other) { return other->range.end; }) > 1;
    const Timestamp start = std::clamp(owner->range.start - kOwnershipMargin, binding.range.start, state.now);
    state.add_expectation(leg, {node, get_binding_key(state, binding), false, start}, owners);
    start_delivery(state, leg, derived, std::move(binding), node);
  }
  if (!derived.is_control || leg.has_outside_controller) check_released_address(state, leg, derived.binding);
}

void expect_successors(TrackerState& state, Leg& leg, const Binding& binding) {
  if (binding.sender.empty() || binding.is_shared || binding.local.port == 0) return;
  const Topology::Owners owners = list_possible_owners(state, binding.local.address, binding.range);
  const auto is_local = [&](const AddressOwner& owner) { return owner.node == state.options.node; };
  const AddressOwner* current = state.topology->find_owner(binding.local.address, state.now);
  if ((current && is_local(*current)) ||
      std::ranges::none_of(state.topology->get_history(binding.local.address), is_local))
    return;
  for (const AddressOwner* owner : owners) {
    if (is_local(*owner)) continue;
    const Timestamp start =
        std::max(std::min(owner->range.start - kOwnershipMargin, state.now), binding.range.start);
    state.add_expectation(
        leg, {state.get_node_id(owner->node), get_binding_key(state, binding), false, start}, owners);
  }
}

void deliver_offers_to_relays(TrackerState& state, Leg& leg) {
  if (leg.relay_allocation_time != 0) return;
  for (const DerivedBinding& derived : leg.derived_bindings) {
    if (derived.binding.peer.port != 0) continue;
    for (const Delivery& delivery : derived.deliveries) {
      if (!delivery.has_watermarks) continue;
      deliver_offers(state, leg, derived.binding, delivery.node);
      for (const auto& relatives : {std::span(leg.parents), std::span(leg.children)}) {
        for (const LegId& id : relatives) {
          if (Leg* relative = state.legs.find_leg(id))
            deliver_offers(state, *relative, derived.binding, delivery.node);
        }
      }
    }
  }
}

void end_binding(TrackerState& state, Leg& leg, DerivedBinding derived) {
  derived.binding.range.end = state.now;
  // A relay cannot tell the SDP of a provisional response from that of the answer.
  if (leg.has_sip) derived.binding.answer_time = leg.get_answer_time();
  const bool is_inherited = !leg.previous_calls.empty() && derived.binding.range.start < leg.call_start;
  derived.binding.is_ended_by_message = leg.has_sip && leg.last_signaling_time == state.now && !is_inherited;
  for (const Delivery& delivery : derived.deliveries) end_delivery(state, leg, derived.binding, delivery);
  // A binding that replaces this one covers its media, and an address that is new gets its owner early in the
  // call.
  const auto has_same_endpoint = [&](const DerivedBinding& other) {
    return other.binding.local == derived.binding.local;
  };
  const bool is_answered_offer =
      derived.binding.peer.port == 0 && std::ranges::any_of(leg.derived_bindings, has_same_endpoint);
  const bool is_outside =
      derived.deliveries.empty() && derived.binding.range.start + kTakeoverTimeout < state.now;
  if (is_answered_offer || is_outside) return;
  if (leg.ended_bindings.size() == kMaxDerivedBindingCount)
    leg.ended_bindings.erase(leg.ended_bindings.begin());
  leg.ended_bindings.push_back(std::move(derived));
}

Timestamp get_retention_end(const TrackerState& state, const Leg& leg, const DerivedBinding& ended) {
  const Timestamp end = ended.binding.range.end;
  // An unanswered leg that stayed longer would take the next call with its identifiers for a further attempt.
  if (leg.get_answer_time() == 0 || state.get_leg_table_use().get_utilization() > 0.5)
    return end + kEndedBindingRetention;
  // The new owner of a released address may be cut off.
  if (std::ranges::count(leg.gaps, OpenGap::Kind::kReleasedAddress, &OpenGap::kind) != 0)
    return end + kMaxEndedBindingRetention;
  // An isolated node cannot learn of a new owner.
  return std::min(std::max(end, state.last_isolation_time) + kEndedBindingRetention,
                  end + kMaxEndedBindingRetention);
}

void deliver_ended_bindings(TrackerState& state, Leg& leg) {
  const size_t expired_count = std::erase_if(leg.ended_bindings, [&](const DerivedBinding& derived) {
    return get_retention_end(state, leg, derived) <= state.now;
  });
  if (expired_count > 0) leg.ended_bindings.shrink_to_fit();
  for (DerivedBinding& derived : leg.ended_bindings) deliver_binding(state, leg, derived);
  if (!leg.ended_bindings.empty())
    state.legs.schedule_timer(leg, get_retention_end(state, leg, leg.ended_bindings.front()));
}

void apply_peer_binding(TrackerState& state, Leg& leg, const std::string& sender,
                        const pb::SignalingItem& item) {
  if (item.has_ended_binding_id())
    end_local_binding(state, leg, item.ended_binding_id(),
                      {item.time(), item.answer_time(), item.is_ended_by_message()}, true);
  const pb::SignalingItem::BindingStart& start = item.binding_start();
  if (!item.has_binding_start() || std::ranges::count(leg.ended_binding_ids, start.id()) != 0) return;
  Binding binding{
      .id = start.id(),
      .local = decode_endpoint(start.local()),
      .local_rtcp = decode_endpoint(start.local_rtcp()),
      .peer = decode_endpoint(start.peer()),
      .peer_rtcp = decode_endpoint(start.peer_rtcp()),
      .signaling_address = decode_endpoint(start.signaling_address()).address,
      .range = {item.time(), kMaxTimestamp},
      .is_start_missed = start.is_start_missed(),
      .peer_role = start.is_peer_callee() ? DialogRole::kCallee : DialogRole::kCaller,
      .is_encrypted = start.is_encrypted(),
      .is_tcp = start.is_tcp(),
      .is_shared = start.is_shared(),
      .is_sender_off_route = start.is_sender_off_route(),
      .route_node = start.route_node(),
      .hep = {start.hep_sender_key(), start.hep_delay_milliseconds(), start.has_hep_delay_milliseconds()},
      .sender = sender,
      .media_type = start.media_type(),
      .rtp_maps = start.rtp_maps()};
  // Without a receipt, a displaced binding gives a gap whenever no other owner carries its media.
  if (binding.is_shared && !acquire_shared_endpoint(state, leg, binding.local)) return;
  // So does a binding whose media an earlier state of this node may have discarded.
  if (item.time() >= state.options.state_start)
    state.add_expectation(leg, {kThisNode, get_binding_key(state, binding), false, item.time()});
  expect_successors(state, leg, binding);
  start_local_binding(state, leg, std::move(binding));
}

void end_bypassed_bindings(TrackerState& state, Leg& leg) {
  if (!leg.is_start_missed || leg.get_end() == 0 || leg.get_end_reason() != EndReason::kBye) return;
  const auto is_bypassed = [&](const Binding& binding) {
    return binding.is_sender_off_route && binding.range.start + kOrderingMargin < leg.start;
  };
  Timestamp answer_time = leg.get_answer_time();
  for (const Binding& binding : leg.local_bindings) {
    if (leg.get_answer_time() == 0 && is_bypassed(binding))
      answer_time = std::max(answer_time, binding.range.start);
  }
  end_local_bindings(state, leg, {leg.get_end(), answer_time, /*is_ended_by_message=*/true}, is_bypassed);
}

void abandon_bindings(TrackerState& state, Leg& leg) {
  for (const DerivedBinding& derived : std::exchange(leg.derived_bindings, {})) {
    for (const Delivery& delivery : derived.deliveries) release_watermarks(state, delivery);
  }
  end_local_bindings(state, leg, {state.now}, [](const Binding&) { return true; });
}

void index_restored_bindings(TrackerState& state, const Leg& leg) {
  for (const DerivedBinding& derived : leg.derived_bindings) {
    for (const Delivery& delivery : derived.deliveries) {
      if (delivery.has_watermarks) ++state.watermarked_binding_counts[delivery.node];
    }
  }
  for (const Binding& binding : leg.local_bindings) {
    if (binding.is_shared) state.shared_bindings.emplace(binding.local, leg.id, binding.id);
  }
}

}  // namespace callcap::signaling
