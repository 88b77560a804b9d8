#include "signaling/linking.h"

#include "protocol/text.h"
#include "records/links.h"
#include "signaling/call_identity.h"
#include "signaling/leg_records.h"
#include "signaling/link_keys.h"

namespace callcap::signaling {
namespace {

using enum LinkRule;

// A value that more legs share is a constant.
constexpr size_t kMaxLegsPerKey = 32;
// SIP carries a relay's address this soon after the relay allocated it.
constexpr Duration kRelayReplyWindow = 2 * kSecond;
// A B2BUA forwards a message within this time.
constexpr Duration kForwardingWindow = 500 * kMillisecond;

bool has_link_key(const Leg& leg, uint64_t key) {
  return std::ranges::count(leg.link_keys, key, &LinkKeyEntry::key) != 0;
}

// Its time does not depend on the number of legs with the key, which is all of them in a flood or a load
// test.
void remove_link_key(TrackerState& state, Leg& leg, uint64_t key) {
  const auto entry = std::ranges::find(leg.link_keys, key, &LinkKeyEntry::key);
  const auto position = state.legs_by_link_key.find(key);
  auto& legs = position->second;
  legs[entry->index] = legs.back();
  std::ranges::find(legs.back()->link_keys, key, &LinkKeyEntry::key)->index = entry->index;
  legs.pop_back();
  if (legs.empty()) state.legs_by_link_key.erase(position);
  leg.link_keys.erase(entry);
}

void add_link_key(TrackerState& state, Leg& leg, uint64_t key) {
  if (has_link_key(leg, key)) return;
  if (leg.link_keys.size() == kMaxLinkKeyCount) remove_link_key(state, leg, leg.link_keys.back().key);
  state.index_link_key(leg, leg.link_keys.emplace_back(LinkKeyEntry{key}));
}

// In order of id.
std::vector<Leg*> find_legs(const TrackerState& state, uint64_t key) {
  const auto entry = state.legs_by_link_key.find(key);
  if (entry == state.legs_by_link_key.end() || entry->second.size() > kMaxLegsPerKey) return {};
  std::vector<Leg*> legs(entry->second.begin(), entry->second.end());
  std::ranges::sort(legs, {}, &Leg::id);
  return legs;
}

void relate_legs(TrackerState& state, const Leg& leg, const Leg& other, std::string_view evidence) {
  if (leg.ancestry.root != other.ancestry.root)
    publish_link(state, leg, other, pb::LinkRecord::RELATED, evidence);
}

// Finds the leg of "<Call-ID>;from-tag=...;to-tag=...", if that dialog is in progress.
Leg* find_named_dialog(const TrackerState& state, std::string_view value) {
  if (value.empty()) return nullptr;
  // Target-Dialog has other names for the tags.
  const std::string_view from_tag =
      std::max(find_sip_parameter(value, "from-tag"), find_sip_parameter(value, "local-tag"));
  const std::string_view to_tag =
      std::max(find_sip_parameter(value, "to-tag"), find_sip_parameter(value, "remote-tag"));
  Leg* leg = state.find_dialog_leg(remove_sip_parameters(value), from_tag, to_tag);
  if (!leg || !leg->has_sip || !leg->is_active()) return nullptr;
  const auto is_named = [&](const Dialog& dialog) {
    return !dialog.is_terminated &&
           (dialog.tag_hash == state.make_key(from_tag) || dialog.tag_hash == state.make_key(to_tag));
  };
  return leg->dialogs.empty() || std::ranges::any_of(leg->dialogs, is_named) ? leg : nullptr;
}

bool has_received_invite(const Leg& leg, HostId host, bool requires_pending) {
  return std::ranges::any_of(leg.attempts, [&](const Attempt& attempt) {
    return attempt.destination_host == host && (attempt.is_pending() || !requires_pending);
  });
}

// Without a topology, a B2BUA may send from another address than it receives on. A second call from the same
// sender or to the same receiver is no such case.
bool may_continue_route(const Leg& leg, const Hop& hop) {
  return hop.source.node == kNoNode && leg.has_pending_attempt() &&
         std::ranges::none_of(leg.attempts, [&](const Attempt& attempt) {
           return attempt.source_host == hop.source.host || attempt.destination_host == hop.destination.host;
         });
}

// False if the relay may have given the leg's addresses to another call.
bool holds_relay_addresses(const TrackerState& state, const Leg& leg) {
  return leg.is_active() && leg.relay_allocation_time > state.signaling_loss_end;
}

bool has_same_numbers(const Leg& left, const Leg& right) {
  return get_number_suffix(left.from_number) == get_number_suffix(right.from_number) &&
         get_number_suffix(left.to_number) == get_number_suffix(right.to_number);
}

// Two outside peers may send the same constant to two hosts, which looks like a B2BUA with two addresses.
bool is_corroborated(const TrackerState& state, const Leg& child, const Leg& parent, const LinkKey& key,
                     const Hop& hop) {
  // A loss may hide both the rejection of `parent` and the INVITE of the next call with its Call-ID.
  if (key.rule <= kParentHeader && parent.answered_at == 0 && parent.start < state.signaling_loss_end)
    return has_same_numbers(child, parent);
  const bool is_shared_value =
      (key.rule >= kIcid && key.rule <= kCiscoGuid) ||
      (key.rule == kParentHeader && key.key != state.make_key(kCallId, parent.call_id));
  return !is_shared_value || has_received_invite(parent, hop.source.host, false) ||
         has_same_numbers(child, parent);
}

bool may_be_parent(const TrackerState& state, const Leg& candidate, LinkRule rule, const Hop& hop) {
  if (!candidate.has_sip || !candidate.is_active()) return false;
  if (rule == kRelaySession) {
    return holds_relay_addresses(state, candidate) &&
           (candidate.has_pending_attempt() ||
            state.now < candidate.relay_allocation_time + kRelayReplyWindow);
  }
  // A loss may hide the end of the candidate, whose port is then reused, or another INVITE with the same
  // value.
  const bool is_in_doubt =
      rule == kMediaAddress || state.now < state.signaling_loss_end + kTransactionTimeout;
  if (rule > kRelaySession && candidate.start < state.signaling_loss_end && is_in_doubt) return false;
  if (rule >= kFromTag) return has_received_invite(candidate, hop.source.host, true);
  return has_received_invite(candidate, hop.source.host, rule == kCallId || rule == kPrefixedFromTag) ||
         may_continue_route(candidate, hop);
}

// True if `key` is a Call-ID that all of several `legs` have.
bool is_reused_call_id(const LinkKey& key, const std::vector<Leg*>& legs) {
  return key.rule <= kParentHeader && legs.size() > 1 &&
         std::ranges::count(legs, legs[0]->call_id, &Leg::call_id) == std::ssize(legs);
}

// Returns the legs that `key` matches on the sender of `hop`.
std::vector<Leg*> find_possible_parents(const TrackerState& state, const Leg& child, const LinkKey& key,
                                        const Hop& hop) {
  std::vector<Leg*> candidates = find_legs(state, key.key);
  std::erase_if(candidates,
                [&](const Leg* leg) { return leg == &child || !may_be_parent(state, *leg, key.rule, hop); });
  return candidates;
}

// Returns the latest leg of the only call that `key` matches, or null.
Leg* find_parent(const TrackerState& state, const Leg& child, const LinkKey& key, const Hop& hop) {
  std::vector<Leg*> candidates = find_possible_parents(state, child, key, hop);
  if (candidates.empty()) return nullptr;
  const auto is_other_use = [&](const Leg* leg) {
    return !leg->has_pending_attempt() || !has_same_numbers(child, *leg);
  };
  if (is_reused_call_id(key, candidates) && !std::ranges::all_of(candidates, is_other_use))
    std::erase_if(candidates, is_other_use);
  Leg* latest = std::ranges::max(candidates, {}, &Leg::start);
  const auto is_compatible = [&](const Leg* leg) {
    const bool is_earlier_use = key.rule <= kParentHeader && leg->call_id == latest->call_id &&
                                !leg->has_pending_attempt() && latest->has_pending_attempt();
    return leg->ancestry.root == latest->ancestry.root || is_earlier_use;
  };
  return std::ranges::all_of(candidates, is_compatible) && is_corroborated(state, child, *latest, key, hop)
             ? latest
             : nullptr;
}

// A leg whose INVITE names a Call-ID belongs to one of the calls that have it.
void report_unlinked_leg(TrackerState& state, const Leg& leg, const InviteKeys& keys, const Hop& hop) {
  constexpr std::string_view kMessage =
      "a leg is not linked, because several calls in progress have its parent's Call-ID";
  for (const LinkKey& key : keys.parent_keys) {
    const std::vector<Leg*> candidates = find_possible_parents(state, leg, key, hop);
    if (!is_reused_call_id(key, candidates)) continue;
    for (const Leg* candidate : candidates)
      publish_gap(state, *candidate, {state.now, state.now + 1}, kUnlinkedLegReason, kMessage, leg.id);
    const Timestamp call_start = std::ranges::min(candidates, {}, &Leg::call_start)->call_start;
    return publish_gap(state, leg, {call_start - kSecond, state.now + 1}, kUnlinkedLegReason, kMessage);
  }
}

uint64_t make_transfer_key(const TrackerState& state, HostId transferee, std::string_view target) {
  return state.make_key("transfer", transferee, get_number_suffix(get_sip_user(target)));
}

void link_new_leg(TrackerState& state, Leg& leg, const SipEvent& event, const InviteKeys& keys) {
  // The call that it continues decides the admission, also if only another node knows that call.
  leg.is_refusable &= keys.replaced_dialog.empty();
  for (const LinkKey& key : keys.parent_keys) {
    Leg* parent = event.hop.is_sent_locally() ? find_parent(state, leg, key, event.hop) : nullptr;
    if (!parent) continue;
    if (key.rule == kNumber) {
      relate_legs(state, leg, *parent, get_rule_name(key.rule));
    } else {
      // A node that reads a backlog may know a link that a relay inferred later.
      if (leg.parents.empty()) {
        set_leg_counted(state, leg, false);
        leg.ancestry = {leg.id};
      }
      link_legs(state, leg, *parent, get_rule_name(key.rule));
      if (!std::exchange(parent->is_transit, true)) state.mark_changed(*parent);
    }
    break;
  }
  if (Leg* replaced = find_named_dialog(state, keys.replaced_dialog)) {
    // A later hop can report the link before this node reads the INVITE, and then fail to publish it.
    if (leg.parents.empty() && leg.ancestry.depth > 0 && leg.ancestry.root == replaced->ancestry.root)
      publish_link(state, leg, *replaced, pb::LinkRecord::PARENT, "replaces");
    link_legs(state, leg, *replaced, "replaces");
    relate_legs(state, leg, *replaced, "replaces");
  }
  if (event.hop.is_sent_locally() && leg.parents.empty()) report_unlinked_leg(state, leg, keys, event.hop);
  if (const Leg* joined = find_named_dialog(state, keys.related_dialog))
    relate_legs(state, leg, *joined, "conference");
  for (const Leg* referrer :
       find_legs(state, make_transfer_key(state, event.hop.source.host, event.message.to))) {
    relate_legs(state, leg, *referrer, "transfer");
  }
}

std::string decode_percent_escapes(std::string_view input) {
  std::string result;
  for (size_t index = 0; index < input.size(); ++index) {
    uint8_t byte = input[index];
    if (byte == '%' && index + 2 < input.size()) {
      std::from_chars(&input[index + 1], &input[index + 2] + 1, byte, 16);
      index += 2;
    }
    result.push_back(static_cast<char>(byte));
  }
  return result;
}

void link_by_refer(TrackerState& state, Leg& leg, const SipEvent& event) {
  std::string_view headers = event.message.headers;
  while (const std::optional<SipHeader> header = take_sip_header(headers)) {
    if (!header->has_name("refer-to", 'r')) continue;
    add_link_key(state, leg, make_transfer_key(state, event.hop.destination.host, header->value));
    std::string_view uri_headers = get_sip_uri(header->value);
    for (text::take_until(uri_headers, '?'); !uri_headers.empty();) {
      std::string_view value = text::take_until(uri_headers, '&');
      if (!text::equals_ignoring_case(text::take_until(value, '='), "replaces")) continue;
      if (const Leg* other = find_named_dialog(state, decode_percent_escapes(value)))
        relate_legs(state, leg, *other, "transfer");
    }
    return;
  }
}

// Adopts a control session that does not use the Call-ID, such as one of MGCP.
void link_control_sessions(TrackerState& state, Leg& leg, const SipEvent& event) {
  for (const SdpMedia& media : event.description.media) {
    const uint64_t key = make_relay_key(state, media.rtp);
    if (has_link_key(leg, key)) continue;
    for (Leg* session : find_legs(state, key)) {
      const bool is_current = holds_relay_addresses(state, *session) &&
                              session->last_signaling_time + kRelayReplyWindow > leg.start;
      if (!session->has_sip && is_current) link_legs(state, *session, leg, get_rule_name(kRelaySession));
    }
  }
}

// A B2BUA that leaves the media path gives both its legs the same pair of addresses.
void link_direct_media(TrackerState& state, Leg& leg, const SipEvent& event) {
  if (leg.is_transit || leg.ancestry.depth > 0 || leg.attempts.empty()) return;
  const Hop hop = event.get_forward_hop();
  const auto negotiation = std::ranges::find_if(
      leg.negotiations, [](const Negotiation& entry) { return entry.is_confirmed && entry.is_complete(); });
  if (negotiation == leg.negotiations.end() || !negotiation->has_two_way_media()) return;
  for (const bool is_child : {true, false}) {
    const HopEnd& b2bua = is_child ? hop.source : hop.destination;
    if (b2bua.node != kThisNode && !hop.is_tapped) continue;
    const auto make_pair_key = [&](bool is_for_child) {
      return state.make_key(is_for_child, b2bua.host, negotiation->parties[0].media[0].rtp,
                            negotiation->parties[1].media[0].rtp);
    };
    add_link_key(state, leg, make_pair_key(is_child));
    const std::vector<Leg*> others = find_legs(state, make_pair_key(!is_child));
    if (others.size() != 1 || find_legs(state, make_pair_key(is_child)).size() != 1) continue;
    Leg& child = is_child ? leg : *others[0];
    Leg& parent = is_child ? *others[0] : leg;
    if (state.signaling_loss_end <= parent.start && parent.start <= child.start &&
        child.start <= parent.answered_at)
      link_legs(state, child, parent, get_rule_name(kMediaAddress));
  }
}

}  // namespace

void link_legs(TrackerState& state, Leg& child, Leg& parent, std::string_view evidence) {
  if (child.ancestry.depth > 0 || !child.parents.empty() || parent.ancestry.root == child.id) return;
  inherit_identity(state, child, parent);
  publish_link(state, child, parent, pb::LinkRecord::PARENT, evidence);
}

void link_by_invite(TrackerState& state, Leg& leg, const SipEvent& event) {
  const bool is_received_locally = event.hop.is_received_locally();
  if (!leg.attempts.empty() && !is_received_locally) return;
  const InviteKeys keys = extract_invite_keys(state, event);
  for (const uint64_t key : keys.own_keys) state.legs_by_link_key.prefetch(key);
  if (leg.attempts.empty()) link_new_leg(state, leg, event, keys);
  if (!is_received_locally) return;
  leg.link_keys.reserve(std::bit_ceil(keys.own_keys.size()));
  for (const uint64_t key : keys.own_keys) add_link_key(state, leg, key);
}

void link_joined_leg(TrackerState& state, Leg& leg, const SipEvent& event) {
  // A proxy that masks the Call-ID forwards both tags and the sequence number.
  const SipMessage& message = event.message;
  if (std::min(message.from_tag.size(), message.to_tag.size()) < kMinIdentifierSize) return;
  const auto make_tags_key = [&](const HopEnd& proxy) {
    return state.make_key(proxy.host, message.from_tag, message.to_tag, message.sequence_number);
  };
  const std::vector<Leg*> candidates = find_legs(state, make_tags_key(event.hop.source));
  if (event.hop.is_sent_locally() && candidates.size() == 1)
    link_legs(state, leg, *candidates[0], get_rule_name(kFromTag));
  add_link_key(state, leg, make_tags_key(event.hop.destination));
}

bool may_lack_link(const TrackerState& state, const Leg& leg) {
  if (leg.is_start_missed) return true;
  if (!leg.has_sip || (leg.answered_at != 0 && leg.answered_at < state.signaling_loss_end && leg.is_transit))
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
      add_link_key(state, leg, key.key);
  }
  // The loss may hide the message that this one is a copy of.
  if (!hop.is_sent_locally() || state.now < state.signaling_loss_end + kForwardingWindow) return;
  for (const LinkKey& key : extract_forwarding_keys(state, event, hop.source.host)) {
    std::vector<Leg*> origins = find_legs(state, key.key);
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

// If a B2BUA's sniffer is down, its relay still has the session of one leg, and the next hop reports the same
// answer for the other.
void link_by_binding(TrackerState& state, Leg& leg, const Binding& binding) {
  const bool is_session = binding.sender.empty();
  const bool is_unreported =
      is_session ? std::ranges::all_of(leg.local_bindings, &std::string::empty, &Binding::sender) &&
                       !leg.has_outside_controller
                 : leg.start == 0;
  if (leg.has_sip || binding.peer.port == 0 || !is_unreported) return;
  const auto make_pair_key = [&](bool is_for_session) {
    return state.make_key(is_for_session, binding.peer_role, binding.local, binding.peer);
  };
  add_link_key(state, leg, make_pair_key(is_session));
  const auto is_same_answer = [&](const Binding& other) {
    return other.local == binding.local && other.peer == binding.peer && other.sender.empty() != is_session &&
           std::abs(other.range.start - binding.range.start) < kOrderingMargin;
  };
  std::vector<Leg*> others = find_legs(state, make_pair_key(!is_session));
  std::erase_if(
      others, [&](const Leg* other) { return std::ranges::none_of(other->local_bindings, is_same_answer); });
  if (others.size() != 1 || others[0]->id.call_id_hash == leg.id.call_id_hash) return;
  const bool is_child = is_session == (binding.peer_role == DialogRole::kCaller);
  link_legs(state, is_child ? leg : *others[0], is_child ? *others[0] : leg, get_rule_name(kRelaySession));
}

void link_by_dialog(TrackerState& state, Leg& leg, const SipEvent& event) {
  if (!leg.is_active()) return;
  if (event.message.is_request() && event.message.method == SipMethod::kRefer)
    link_by_refer(state, leg, event);
  if (event.description.media.empty()) return;
  if (event.hop.is_sent_locally()) link_control_sessions(state, leg, event);
  link_direct_media(state, leg, event);
}

void add_relay_addresses(TrackerState& state, Leg& leg, const std::vector<SdpMedia>& media) {
  for (const SdpMedia& section : media) {
    if (section.rtp.port == 0 || section.rtp.address.is_unspecified()) continue;
    const uint64_t key = make_relay_key(state, section.rtp);
    leg.relay_allocation_time = state.now;
    // The relay has taken the address from any earlier session.
    for (Leg* previous : find_legs(state, key)) remove_link_key(state, *previous, key);
    add_link_key(state, leg, key);
  }
}

void remove_link_keys(TrackerState& state, Leg& leg) {
  for (const LinkKeyEntry& entry : leg.link_keys) state.legs_by_link_key.prefetch(entry.key);
  while (!leg.link_keys.empty()) remove_link_key(state, leg, leg.link_keys.back().key);
  leg.link_keys.shrink_to_fit();
}

}  // namespace callcap::signaling
