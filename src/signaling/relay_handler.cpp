#include "signaling/relay_handler.h"

#include "protocol/ng_framing.h"
#include "records/conversions.h"
#include "records/gap_reason.h"
#include "signaling/address_moves.h"
#include "signaling/bindings.h"
#include "signaling/call_identity.h"
#include "signaling/control_session.h"
#include "signaling/encrypted_dialog.h"
#include "signaling/leg_lifetime.h"
#include "signaling/leg_records.h"
#include "signaling/linking.h"
#include "signaling/previous_calls.h"
#include "signaling/recording_selection.h"
#include "signaling/session_instances.h"

namespace callcap::signaling {
namespace {

constexpr char kConnectEvidence[] = "relay_connect";

// The relay reports its own control, unless it is outside the fabric.
bool reports_events(const Hop& hop) { return !hop.destination.is_other_node(); }

// True if `media` has a port of this node that no SIP of the call of `leg` names.
bool has_unannounced_port(const TrackerState& state, const Leg& leg, const std::vector<SdpMedia>& media) {
  const auto is_unannounced = [&](const SdpMedia& section) {
    const auto has_port = [&](const LegId& id) {
      const Leg* other = state.legs.find_leg(id);
      return other && std::ranges::any_of(other->derived_bindings, [&](const DerivedBinding& derived) {
               return derived.binding.local == section.rtp;
             });
    };
    const AddressOwner* owner = state.topology->find_owner(section.rtp.address, state.now);
    return section.rtp.port != 0 && owner && owner->node == state.options.node && !has_port(leg.id) &&
           std::ranges::none_of(leg.parents, has_port) && std::ranges::none_of(leg.children, has_port);
  };
  return std::ranges::any_of(media, is_unannounced);
}

// Gives each call on this node a gap for the present packet.
void report_withheld_message(TrackerState& state) {
  pb::Loss& loss = state.output.losses.emplace_back();
  // The first captured message of its call can follow it.
  *loss.mutable_range() = to_proto(TimeRange{state.now, state.now + kOrderingMargin});
  loss.set_reason(get_gap_reason_name(GapReason::kIncompleteMessage));
}

// The relay has made one call of two, and the later one joins the earlier.
void link_connected_legs(TrackerState& state, const Leg& first, const Leg& second) {
  if (first.ancestry.root == second.ancestry.root) return;
  Leg* parent = state.legs.find_leg(first.ancestry.root);
  Leg* child = state.legs.find_leg(second.ancestry.root);
  if (!child || (parent && child->call_start < parent->call_start)) std::swap(parent, child);
  if (!child) return publish_link(state, first, second, pb::LinkRecord::RELATED, kConnectEvidence);
  if (!parent) parent = state.legs.find_leg(child->id == first.ancestry.root ? second.id : first.id);
  link_legs(state, *child, *parent, kConnectEvidence);
  for (Leg* leg : {child, parent}) commit_leg(state, *leg);
}

// OpenSIPS deletes a failed branch by "<Call-ID>-<branch index>", which names no session. Such a command is a
// packet of the call without an effect.
void resolve_branch_call_id(const TrackerState& state, RelayMessage& command) {
  const size_t index = command.call_id.find_last_not_of("0123456789");
  if (command.operation != RelayOperation::kDelete || index == std::string::npos ||
      index + 1 == command.call_id.size() || command.call_id[index] != '-')
    return;
  const auto find_legs = [&](std::string_view call_id) {
    return state.legs.get_alias_index().find_legs(hash_call_id(call_id, state.options.hash_key));
  };
  std::string call_id = command.call_id.substr(0, index);
  const std::vector<Leg*> legs = find_legs(call_id);
  // A loss can hide the start of a session that has the whole Call-ID.
  if (legs.size() != 1 || !legs[0]->has_relay_session || legs[0]->get_answer_time() != 0 ||
      !find_legs(command.call_id).empty() ||
      state.now < std::max(state.signaling_loss_end, state.options.state_start) + kTransactionTimeout)
    return;
  command = {.command = command.command, .call_id = std::move(call_id)};
}

}  // namespace

std::optional<MessageOwner> RelayHandler::handle_datagram(const ControlDatagram& datagram, const Hop& hop) {
  std::optional<RelayMessage> message = parse_ng_message(datagram.body);
  const bool is_rtpproxy = !message;
  if (is_rtpproxy) message = parse_rtpproxy_command(datagram.body);

  if (message && is_rtpproxy) resolve_branch_call_id(state_, *message);
  if (message && !message->command.empty()) return handle_command(datagram, *message, hop, is_rtpproxy);

  const uint64_t key = find_transaction_key(datagram.cookie, hop);
  Transaction* transaction = transactions_.find_value(key);
  const bool has_cookie = datagram.cookie != kImplicitNgCookie;
  if (!transaction) {
    if (hop.is_egress && hop.has_floating_local_end() && (message || parse_rtpproxy_reply(datagram.body)))
      report_unmatched_reply(state_, hop.source.endpoint.address);
    if (has_cookie && (message ? datagram.body.find("6:result4:pong") == std::string_view::npos
                               : parse_rtpproxy_reply(datagram.body).has_value()))
      report_missing_command(hop, /*is_ng=*/message.has_value());
    return message && has_cookie ? std::optional(MessageOwner{}) : std::nullopt;
  }
  if (!has_cookie && (transaction->has_reply || state_.now < transaction->ambiguity_end ||
                      transaction->time < state_.signaling_loss_end)) {
    transaction->has_reply = true;
    report_ambiguous_reply(*transaction);
    return MessageOwner{};
  }
  if (transaction->is_rtpproxy) message = parse_rtpproxy_reply(datagram.body);
  if (!message) ++state_.statistics.malformed_packet_count;
  Leg* leg = state_.legs.find_leg(transaction->leg);
  const PreviousCall* previous = find_transaction_call(leg, key);
  if (message && !std::exchange(transaction->has_reply, true) && leg && !previous) {
    add_control_hop(hop);
    for (const PendingOffer& offer : transaction->pending_offers) {
      RelaySession(state_, *leg, hop.get_reverse())
          .bind_undisclosed_ports(offer, parse_ng_statistics(datagram.body));
    }
    apply_reply(*leg, *std::move(message), hop.get_reverse(), *transaction);
  }
  return make_owner(leg, previous);
}

std::optional<MessageOwner> RelayHandler::handle_command(const ControlDatagram& datagram,
                                                         const RelayMessage& command, const Hop& hop,
                                                         bool is_rtpproxy) {
  expire_transactions(state_, transactions_);
  const uint64_t key = state_.make_key(datagram.cookie, hop.source.endpoint, hop.destination.host);
  const uint64_t command_hash = hash_text(datagram.body);
  const Transaction* known = transactions_.find_value(key);
  const bool has_cookie = datagram.cookie != kImplicitNgCookie;
  if (known && known->command_hash == command_hash && (has_cookie || !known->has_reply)) {
    Leg* leg = state_.legs.find_leg(known->leg);
    const PreviousCall* previous = find_transaction_call(leg, key);
    if (!previous) transactions_.refresh_value(key, state_.now);
    return make_owner(leg, previous);
  }
  Timestamp ambiguity_end = known ? known->ambiguity_end : 0;
  if (known && !has_cookie && !known->has_reply) {
    report_ambiguous_reply(*known);
    ambiguity_end = state_.now + kTransactionLifetime;
  }
  Leg* leg = open_session_leg(command, hop, is_rtpproxy);
  // Much other text has the form of an rtpproxy command.
  if (!leg && is_rtpproxy) return std::nullopt;
  Transaction& transaction = transactions_.refresh_value(key, state_.now);
  transaction = {.command_hash = command_hash,
                 .is_rtpproxy = is_rtpproxy,
                 .time = state_.now,
                 .ambiguity_end = ambiguity_end};
  if (!leg) return MessageOwner{};
  transaction.leg = leg->id;
  if (!hop.is_egress && hop.has_floating_local_end())
    floating_commands_.push_back({key, hop.destination.endpoint.address, state_.now});
  for (const std::string* tag : {&command.to_tag, &command.from_tag}) {
    PreviousCall* previous = find_previous_call_by_key(*leg, state_.make_token_key(*tag));
    // Without SIP, an offer or answer with a reused callee tag is not known to be of the new call.
    if (!previous || (!leg->has_sip && command.operation != RelayOperation::kDelete)) continue;
    if (previous->keys.size() < kMaxPreviousCallKeyCount) previous->keys.push_back(key);
    return make_owner(leg, previous);
  }
  if (state_.find_dialog_leg(command.call_id, command.from_tag, command.to_tag))
    leg = &select_call_of_command(state_, *leg, command, hop);
  if (const Leg* connected = find_connected_leg(command)) transaction.connected_leg = connected->id;
  apply_command(*leg, command, hop, transaction);
  return make_owner(leg);
}

uint64_t RelayHandler::find_transaction_key(std::string_view cookie, const Hop& hop) {
  const auto make_key = [&](HostId relay) {
    return state_.make_key(cookie, hop.destination.endpoint, relay);
  };
  if (const uint64_t key = make_key(hop.source.host); transactions_.find_value(key)) return key;
  // The relay's address can have changed its owner since the command.
  const IpAddress& address = hop.source.endpoint.address;
  for (const AddressOwner& owner : state_.topology->get_history(address)) {
    if (const uint64_t key = make_key(state_.get_node_id(owner.node)); transactions_.find_value(key))
      return key;
  }
  return make_key(state_.make_key(address));
}

void RelayHandler::report_missing_replies(Timestamp time) {
  std::erase_if(floating_commands_, [&](const FloatingCommand& command) {
    if (command.time >= time) return false;
    const Transaction* transaction = transactions_.find_value(command.transaction_key);
    if (transaction && !transaction->has_reply)
      report_missing_reply(state_, transaction->leg, command.address, command.time);
    return true;
  });
}

uint64_t RelayHandler::make_control_hop_key(const Hop& reply_hop) const {
  return state_.make_key(reply_hop.source.endpoint, reply_hop.destination.host);
}

void RelayHandler::add_control_hop(const Hop& reply_hop) {
  const uint64_t key = make_control_hop_key(reply_hop);
  const auto next = std::ranges::lower_bound(control_hops_, key);
  if ((next == control_hops_.end() || *next != key) && control_hops_.size() < kMaxControlHopCount)
    control_hops_.insert(next, key);
}

void RelayHandler::report_missing_command(const Hop& hop, bool is_ng) {
  // Any host can send a datagram with the form of a reply.
  const bool is_control_hop = std::ranges::binary_search(control_hops_, make_control_hop_key(hop)) ||
                              (is_ng && (state_.topology->get_sites().empty() ||
                                         (hop.source.node != kNoNode && hop.destination.node != kNoNode)));
  if (!is_control_hop || hop.source.is_floating || hop.destination.is_floating ||
      state_.now < std::max(state_.signaling_loss_end, state_.options.state_start) + kTransactionLifetime)
    return;
  report_withheld_message(state_);
}

void RelayHandler::report_ambiguous_reply(const Transaction& transaction) {
  if (const Leg* leg = state_.legs.find_leg(transaction.leg)) {
    publish_gap(state_, *leg, {transaction.time, state_.now + kTransactionLifetime}, "ambiguous",
                "a relay's reply has no cookie and may answer another command");
  }
}

const PreviousCall* RelayHandler::find_transaction_call(Leg* leg, uint64_t key) {
  if (!leg || leg->previous_calls.empty()) return nullptr;
  const PreviousCall* previous = find_previous_call_by_key(*leg, key);
  return previous ? previous : find_previous_call_by_time(*leg, transactions_.find_value(key)->time);
}

std::vector<Leg*> RelayHandler::find_legs_by_alias(const RelayMessage& command, bool is_from_fabric) {
  // Two tags of which neither is the caller's name another dialog, unless one can be that of a subscriber.
  const bool has_two_tags =
      !command.from_tag.empty() && !command.to_tag.empty() && command.from_tag != command.to_tag;
  if (has_two_tags && command.operation != RelayOperation::kOther &&
      command.operation != RelayOperation::kSubscribe)
    return {};
  const bool is_offer = command.operation == RelayOperation::kOffer;
  for (const std::string* tag : {&command.from_tag, &command.to_tag}) {
    std::vector<Leg*> legs = state_.find_alias_legs(state_.make_id(command.call_id, *tag).tag_hash,
                                                    /*prefers_relay_session=*/true);
    // A session whose first command had both tags may have the callee's as its id, and the next call has not.
    std::erase_if(legs, [&](const Leg* leg) {
      return is_offer &&
             (!leg->is_active() || (command.to_tag.empty() && !leg->has_sip && leg->first_tag_hash != 0));
    });
    if (!legs.empty()) return legs;
  }
  // An unknown tag may be of another call with the Call-ID. A controller in the fabric can tell from its SIP.
  const bool has_unknown_tag = !command.from_tag.empty();
  // A subscription to all parties needs no valid tag.
  if (has_unknown_tag && (is_offer || (is_from_fabric && command.operation != RelayOperation::kSubscribe)))
    return {};
  const uint64_t call_id_hash = hash_call_id(command.call_id, state_.options.hash_key);
  std::vector<Leg*> legs = state_.find_alias_legs(call_id_hash, /*prefers_relay_session=*/true);
  if (legs.empty())
    shared_gaps_.add_call_id_gap(command.call_id, {state_.now, state_.now + kTransactionLifetime});
  if (has_unknown_tag) std::erase_if(legs, std::not_fn(&Leg::has_relay_session));
  return legs;
}

const Leg* RelayHandler::find_connected_leg(const RelayMessage& command) const {
  if (command.command != "connect" || command.to_call_id.empty()) return nullptr;
  if (const Leg* leg = state_.legs.find_leg(state_.make_id(command.to_call_id, command.to_tag))) return leg;
  const std::vector<Leg*> legs =
      state_.find_alias_legs(state_.make_id(command.to_call_id, command.to_tag).tag_hash,
                             /*prefers_relay_session=*/true);
  return legs.size() == 1 ? legs[0] : nullptr;
}

Leg* RelayHandler::open_session_leg(const RelayMessage& command, const Hop& hop, bool is_rtpproxy) {
  if (command.call_id.empty()) return nullptr;
  const bool is_offer = command.operation == RelayOperation::kOffer;
  if (Leg* leg = state_.find_dialog_leg(command.call_id, command.from_tag, command.to_tag)) return leg;
  const bool may_be_other_protocol = is_rtpproxy && command.operation == RelayOperation::kOther;
  // A node that takes over an address gets and sends commands for sessions that only its predecessor saw.
  const bool is_from_fabric =
      (hop.source.is_floating ||
       (hop.source.node != kNoNode && (hop.destination.node != kNoNode || hop.is_tapped))) &&
      !may_be_other_protocol;
  const std::vector<Leg*> candidates = find_legs_by_alias(command, is_from_fabric);
  if (candidates.size() == 1) return candidates[0];
  for (const Leg* candidate : candidates) {
    publish_gap(state_, *candidate, {state_.now, state_.now + kTransactionLifetime}, "ambiguous",
                "a relay command matches several calls with one Call-ID");
  }
  const bool has_sdp = is_offer || command.operation == RelayOperation::kAnswer;
  if (!candidates.empty() || command.from_tag.empty() || (!has_sdp && !is_from_fabric)) return nullptr;

  // A first offer with both tags is usually the callee's, in the response to an INVITE without SDP.
  const bool is_reversed = is_offer && !command.to_tag.empty();
  Leg* leg =
      state_.open_leg(state_.make_id(command.call_id, is_reversed ? command.to_tag : command.from_tag));
  if (leg && (!is_offer || is_reversed)) {
    leg->is_start_missed = !is_offer;
    leg->is_refusable = false;
    const std::string_view other_tag = is_reversed ? command.from_tag : command.to_tag;
    send_reversed_leg(state_, *leg, hop,
                      state_.make_id(command.call_id, command.from_tag == command.to_tag ? "" : other_tag));
    // The controller may be unable to say which of the two tags is the caller's.
    if (is_from_fabric && !other_tag.empty() && command.from_tag != command.to_tag)
      publish_reversed_id(state_, *leg, state_.make_id(command.call_id, other_tag));
  }
  return leg;
}

void RelayHandler::apply_command(Leg& leg, const RelayMessage& command, const Hop& hop,
                                 Transaction& transaction) {
  const auto is_caller_tag = [&](const std::string& tag) {
    return state_.make_id(command.call_id, tag) == leg.id;
  };
  const bool is_caller_first = command.from_tag.empty() || is_caller_tag(command.from_tag);
  const std::string& other_tag = is_caller_first ? command.to_tag : command.from_tag;
  LegIndex& aliases = state_.legs.get_alias_index();
  if (!other_tag.empty() && !is_caller_tag(other_tag)) {
    aliases.add_key(leg, state_.make_id(command.call_id, other_tag).tag_hash);
    transaction.fork.tag_hash = state_.make_token_key(other_tag);
    if (leg.start == 0) leg.first_tag_hash = static_cast<uint32_t>(transaction.fork.tag_hash);
    // A new owner of the relay's address may know only this tag, and be unable to ask for the caller's.
    if (leg.has_sip && !is_caller_first && hop.destination.is_floating)
      publish_reversed_id(state_, leg, state_.make_id(command.call_id, other_tag));
  }
  if (!command.via_branch.empty()) transaction.fork.branch_hash = state_.make_key(command.via_branch);
  leg.has_relay_session |= !command.media.empty();
  leg.is_relayed_locally |= !command.media.empty() && hop.destination.node == kThisNode;
  transaction.operation = command.operation;
  transaction.sender = is_caller_first == (command.operation != RelayOperation::kAnswer)
                           ? DialogRole::kCaller
                           : DialogRole::kCallee;
  transaction.media_index = command.media_index.value_or(0);

  // The relay may know a leg whose start this node missed by the tag of its other party.
  for (const uint64_t alias : leg.aliases) {
    if (leg.has_sip && leg.is_start_missed && alias != leg.id.call_id_hash)
      send_reversed_leg(state_, leg, hop, {leg.id.call_id_hash, alias});
  }
  // Another node's bindings can have created the leg.
  leg.is_start_missed |= leg.start == 0 && command.operation == RelayOperation::kDelete;
  add_control_command(state_, leg, hop, command.call_id);
  if (command.operation == RelayOperation::kOffer || command.operation == RelayOperation::kAnswer)
    select_by_relay_command(state_, leg, hop, transaction.fork.tag_hash);
  leg.is_started_by_offer |=
      leg.start == state_.now && command.operation == RelayOperation::kOffer && other_tag.empty();
  for (const std::string& flag : command.flags) {
    if (!reports_events(hop) || std::ranges::count(leg.published_relay_flags, flag) != 0) continue;
    publish_event(state_, leg, hop, "relay_flag", leg.published_relay_flags.emplace_back(flag));
  }
  const size_t negotiation_count = leg.get_negotiations().size();
  RelaySession session(state_, leg, hop);
  if (command.media.empty() && !transaction.is_rtpproxy && hop.is_received_locally()) {
    if (std::optional<PendingOffer> offer = session.find_pending_offer())
      transaction.pending_offers = {*std::move(offer)};
  }
  if (!command.media.empty()) {
    leg.relay_sdp_time = state_.now;
    leg.relay_tag_hash = static_cast<uint32_t>(transaction.fork.tag_hash);
  }
  if (command.operation == RelayOperation::kDelete) session.delete_sides(transaction.fork);
  if (hop.source.node == kThisNode) add_sent_relay_command(state_, leg, command.operation);
  Negotiation* side = update_side(leg, hop, transaction, transaction.sender, command.media);
  if (side) side->get_party(transaction.sender).signaling.address = command.signaling_address;
  if (command.operation == RelayOperation::kSubscribe)
    side = update_subscription(leg, hop, transaction, command);
  commit_control_leg(state_, leg, side || leg.get_negotiations().size() != negotiation_count);
}

void RelayHandler::apply_reply(Leg& leg, RelayMessage reply, const Hop& hop, const Transaction& transaction) {
  if (!reply.error.empty() && reports_events(hop))
    publish_event(state_, leg, hop, "relay_error", reply.error);
  if (const Leg* other = state_.legs.find_leg(transaction.connected_leg);
      other && reply.error.empty() && reports_events(hop))
    link_connected_legs(state_, leg, *other);
  if (transaction.operation == RelayOperation::kSubscribe) {
    if (hop.is_sent_locally()) add_relay_addresses(state_, leg, reply.media);
    commit_control_leg(state_, leg, update_subscription(leg, hop, transaction, reply) != nullptr);
  }
  if (transaction.operation != RelayOperation::kOffer && transaction.operation != RelayOperation::kAnswer)
    return;
  for (SdpMedia& media : reply.media) {
    if (transaction.is_rtpproxy && media.rtp.address.is_unspecified())
      media.rtp.address = media.rtcp.address = hop.destination.endpoint.address;
    if (hop.destination.node != kNoNode) check_announced_media(state_, leg, media);
  }
  if (hop.is_sent_locally()) add_relay_addresses(state_, leg, reply.media);
  const Negotiation* side =
      update_side(leg, hop, transaction, get_opposite(transaction.sender), std::move(reply.media));
  commit_control_leg(state_, leg, side != nullptr);
}

Negotiation* RelayHandler::update_subscription(Leg& leg, const Hop& hop, const Transaction& transaction,
                                               const RelayMessage& message) {
  if (message.media.empty() || !hop.is_received_locally()) return nullptr;
  const uint64_t tag_hash =
      message.to_tag.empty() ? transaction.fork.tag_hash : state_.make_token_key(message.to_tag);
  Negotiation* side = RelaySession(state_, leg, hop).open_subscription(tag_hash);
  if (side)
    side->add_answer(message.command.empty() ? DialogRole::kCaller : DialogRole::kCallee, message.media);
  return side;
}

Negotiation* RelayHandler::update_side(Leg& leg, const Hop& hop, const Transaction& transaction,
                                       DialogRole facing, std::vector<SdpMedia> media) {
  if (leg.has_sip && !hop.is_received_locally())
    leg.has_own_relay_party |= has_unannounced_port(state_, leg, media);
  // The controller of another relay learns the same addresses from SIP.
  const bool is_redundant = leg.has_sip && ((leg.get_end() != 0 && !leg.has_open_side()) ||
                                            (!hop.is_received_locally() && !leg.has_own_relay_party));
  if (media.empty() || transaction.operation == RelayOperation::kOther ||
      transaction.operation == RelayOperation::kSubscribe || is_redundant)
    return nullptr;

  Negotiation* side = RelaySession(state_, leg, hop).open_side(facing, transaction.fork);
  if (!side) return nullptr;
  side->get_party(get_opposite(facing)).is_relay = true;
  if (transaction.is_rtpproxy) {
    const Negotiation::Party& party = side->get_party(transaction.sender);
    std::vector<SdpMedia> sections = party.offered_media.empty() ? party.media : party.offered_media;
    sections.resize(std::max<size_t>(sections.size(), transaction.media_index + 1));
    sections[transaction.media_index] = std::move(media.front());
    media = std::move(sections);
  }
  if (transaction.operation == RelayOperation::kOffer) {
    side->add_offer(transaction.sender, std::move(media));
  } else if (transaction.operation == RelayOperation::kTrickle) {
    if (!side->add_candidates(transaction.sender, media))
      state_.open_gap(leg, OpenGap::Kind::kLimitExceeded, state_.now);
  } else {
    side->add_answer(transaction.sender, std::move(media));
  }
  return side;
}

}  // namespace callcap::signaling
