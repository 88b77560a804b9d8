#include "signaling/late_linking.h"

#include "signaling/link_gaps.h"
#include "signaling/linking.h"
#include "signaling/outside_b2bua.h"
#include "signaling/parent_search.h"

namespace callcap::signaling {
namespace {

using enum LinkRule;

// True if this node may have missed the INVITE that links `leg` to its parent or child.
bool may_lack_link(const TrackerState& state, const Leg& leg) {
  if (leg.is_start_missed) return true;
  if (!leg.has_sip ||
      (leg.get_answer_time() != 0 && leg.get_answer_time() < state.signaling_loss_end && leg.is_transit))
    return false;
  const bool may_lack_parent = leg.is_originated && leg.parents.empty();
  return state.signaling_loss_end != 0 &&
         leg.start < state.signaling_loss_end + (may_lack_parent ? kTransactionTimeout : 0);
}

void link_forwarded_message(TrackerState& state, Leg& leg, const SipEvent& event) {
  const Hop& hop = event.hop;
  if (event.message.is_initial_invite()) return;
  if (hop.is_received_locally()) {
    for (const LinkKey& key : extract_forwarding_keys(state, event, hop.destination.host))
      state.legs.get_link_index().add_key(leg, key.key);
  }
  // The loss may hide the message that this one is a copy of.
  if (!hop.is_sent_locally() || state.now < state.signaling_loss_end + kForwardingWindow) return;
  for (const LinkKey& key : extract_forwarding_keys(state, event, hop.source.host)) {
    std::vector<Leg*> origins = state.legs.get_link_index().find_legs(key.key);
    std::erase_if(origins, [&](const Leg* other) {
      return other->last_signaling_time + kForwardingWindow < state.now;
    });
    if (origins.size() != 1) continue;
    Leg& origin = *origins[0];
    if (origin.id.call_id_hash == leg.id.call_id_hash || origin.ancestry.root == leg.ancestry.root) return;
    const bool is_toward_callee = event.message.is_request() == (event.requester == DialogRole::kCaller);
    Leg& downstream = is_toward_callee ? leg : origin;
    Leg& upstream = is_toward_callee ? origin : leg;
    link_legs(state, downstream, upstream, get_rule_name(key.rule));
    // `downstream` already has a parent if another node knows it by the tag of its other party.
    if (downstream.is_start_missed) link_legs(state, upstream, downstream, get_rule_name(key.rule));
    return;
  }
}

// Returns the leg on which `sent` was just received, if its call is the only other one with `dialog_key`.
Leg* find_message_origin(const TrackerState& state, const Leg& leg, uint64_t dialog_key,
                         const ReceivedMessage& sent) {
  std::vector<Leg*> others = state.legs.get_link_index().find_legs(dialog_key);
  std::erase_if(others, [&](const Leg* other) { return other->ancestry.root == leg.ancestry.root; });
  const auto is_third_call = [&](const Leg* other) {
    return other->ancestry.root != others[0]->ancestry.root;
  };
  if (std::ranges::any_of(others, is_third_call)) return nullptr;
  const auto origin = std::ranges::find_if(others, [&](const Leg* other) {
    const ReceivedMessage& received = other->last_received;
    return received.message_hash == sent.message_hash && received.route_hash != sent.route_hash &&
           received.time + kForwardingWindow >= sent.time && other->id.call_id_hash != leg.id.call_id_hash;
  });
  return origin == others.end() ? nullptr : *origin;
}

uint64_t make_dialog_key(const TrackerState& state, const SipMessage& message) {
  return state.make_key(message.from_tag) + state.make_key(message.to_tag);
}

// A proxy that masks the Call-ID forwards both tags and the CSeq.
void link_by_tags(TrackerState& state, Leg& leg, const SipEvent& event) {
  const SipMessage& message = event.message;
  const Hop& hop = event.hop;
  const auto [min_size, max_size] = std::minmax({message.from_tag.size(), message.to_tag.size()});
  if (min_size == 0 || max_size < kMinIdentifierSize) return;
  const uint64_t from_hash = state.make_key(message.from_tag);
  const uint64_t dialog_key = make_dialog_key(state, message);
  const auto describe_message = [&](HostId proxy) {
    const Hop request_hop = message.is_request() ? hop : hop.get_reverse();
    return ReceivedMessage{
        state.make_key(std::array<uint64_t, 6>{proxy, dialog_key, from_hash, message.sequence_number,
                                               static_cast<uint64_t>(message.method), message.status}),
        hash_values(request_hop.source.host, request_hop.destination.endpoint), state.now};
  };
  LegIndex& index = state.legs.get_link_index();
  if (!index.has_key(leg, dialog_key)) {
    for (Leg* other : index.find_legs(dialog_key)) leg.has_shared_tags = other->has_shared_tags = true;
    index.add_key(leg, dialog_key);
  }
  Leg* origin = hop.is_sent_locally() && leg.has_shared_tags
                    ? find_message_origin(state, leg, dialog_key, describe_message(hop.source.host))
                    : nullptr;
  if (hop.is_received_locally()) leg.last_received = describe_message(hop.destination.host);
  if (!origin) return;
  const bool is_setup_missed = leg.is_start_missed && origin->is_start_missed;
  if (!has_same_numbers(leg, *origin) && (min_size < kMinIdentifierSize || !is_setup_missed)) return;
  const bool is_child = leg.start >= origin->start;
  link_legs(state, is_child ? leg : *origin, is_child ? *origin : leg, get_rule_name(kFromTag));
}

}  // namespace

void link_by_message(TrackerState& state, Leg& leg, const SipEvent& event) {
  link_by_tags(state, leg, event);
  if (may_lack_link(state, leg)) link_forwarded_message(state, leg, event);
}

Leg* find_masked_dialog(const TrackerState& state, const SipMessage& message, const Hop& hop) {
  const std::vector<Leg*> legs = state.legs.get_link_index().find_legs(make_dialog_key(state, message));
  if (legs.size() != 1 || legs[0]->has_shared_tags) return nullptr;
  const auto has_hosts = [&](const Attempt& attempt) {
    return std::minmax(attempt.source_host, attempt.destination_host) ==
           std::minmax(hop.source.host, hop.destination.host);
  };
  const bool has_numbers = std::minmax<std::string_view>({legs[0]->from_number, legs[0]->to_number}) ==
                           std::minmax({get_sip_user(message.from), get_sip_user(message.to)});
  return has_numbers && std::ranges::any_of(legs[0]->get_attempts(), has_hosts) ? legs[0] : nullptr;
}

Timestamp get_link_expiry_time(const TrackerState& state, const Leg& leg) {
  if (leg.is_active() || may_lack_link(state, leg)) return kMaxTimestamp;
  // The message that ended it has yet to be forwarded.
  return leg.has_sip ? leg.get_end() + kForwardingWindow : 0;
}

void expire_link_keys(TrackerState& state, Leg& leg) {
  warn_about_link_gap(state, leg);
  const bool is_proxied = leg.is_transit && leg.children.empty() && leg.unmatched_keys.empty();
  if (leg.has_sip && !is_proxied) {
    for (const uint64_t key : leg.link_keys) state.legs.get_expired_link_index().add_key(leg, key);
  }
  if (leg.has_sip && is_proxied) keep_for_returned_legs(state, leg);
  state.legs.get_link_index().remove_leg(leg);
}

}  // namespace callcap::signaling
