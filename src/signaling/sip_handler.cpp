#include "signaling/sip_handler.h"

#include "protocol/stream_flow.h"
#include "protocol/text.h"
#include "signaling/binding_delivery.h"
#include "signaling/bindings.h"
#include "signaling/call_identity.h"
#include "signaling/control_session.h"
#include "signaling/dialog_route.h"
#include "signaling/dialog_tags.h"
#include "signaling/dialogs.h"
#include "signaling/encrypted_dialog.h"
#include "signaling/indirect_hops.h"
#include "signaling/inherited_dialogs.h"
#include "signaling/late_linking.h"
#include "signaling/late_reuse.h"
#include "signaling/leg_history.h"
#include "signaling/leg_lifetime.h"
#include "signaling/leg_records.h"
#include "signaling/linking.h"
#include "signaling/message_instances.h"
#include "signaling/missing_copies.h"
#include "signaling/previous_calls.h"
#include "signaling/recording_selection.h"
#include "signaling/search_headers.h"
#include "signaling/sip_address_moves.h"

namespace callcap::signaling {
namespace {

bool has_required_headers(const SipMessage& message) {
  return !message.call_id.empty() && !message.from.empty() && !message.to.empty() &&
         !message.method_name.empty() && message.status != kMalformedSipStatus;
}

bool proves_call(const SipMessage& message) {
  using enum SipMethod;
  // REFER and INFO also occur outside dialogs, and only the request shows that.
  if (message.method == kRefer || message.method == kInfo)
    return message.is_request() && !message.to_tag.empty();
  return message.method != kOther;
}

// `event` is the first message of `leg` that was sent, as far as this node knows.
void set_first_message(const TrackerState& state, Leg& leg, const SipEvent& event) {
  leg.is_entry = !event.hop.source.is_other_node();
  leg.is_originated = event.hop.source.node == kThisNode;
  leg.is_start_missed = !event.message.is_initial_invite();
  leg.first_tag_hash = may_belong_to_setup(event.message) ? 0 : static_cast<uint32_t>(event.tag_hash);
  leg.first_message = make_first_message(state, leg, event);
}

// True if `event` is the first INVITE of `leg`, whose HEP copy that of a response has overtaken. A
// retransmission would be later.
bool is_overtaken_invite(const TrackerState& state, const Leg& leg, const SipEvent& event) {
  return event.hop.is_hep_copy && leg.is_start_missed && event.message.is_initial_invite() &&
         state.now < leg.start + kForwardingWindow / 2 && leg.get_attempts().size() == 1 &&
         leg.get_attempts()[0].transaction == get_transaction(state, event.message);
}

// True if `event` shows that the first request of `leg` can have been in an early dialog. The CSeq of a
// callee's request says nothing about that of the INVITE.
bool continues_earlier_setup(const Leg& leg, const SipEvent& event) {
  return event.requester == DialogRole::kCaller && may_belong_to_setup(event.message) &&
         (leg.first_message.is_from_callee
              ? std::ranges::all_of(leg.get_dialogs(), &Dialog::may_be_early)
              : event.message.sequence_number < leg.first_message.sequence_number);
}

void start_sip(TrackerState& state, Leg& leg, const SipEvent& event) {
  const SipMessage& message = event.message;
  const bool is_from_caller = event.requester == DialogRole::kCaller;
  leg.has_sip = true;
  leg.call_id = message.call_id.substr(0, kMaxCallIdSize);
  leg.from_tag = (is_from_caller ? message.from_tag : message.to_tag).substr(0, kMaxNameSize);
  leg.from_number = get_sip_user(is_from_caller ? message.from : message.to).substr(0, kMaxNameSize);
  leg.to_number = get_sip_user(is_from_caller ? message.to : message.from).substr(0, kMaxNameSize);
  if (leg.start == 0) leg.start = state.now;
  leg.is_started_by_copy = event.hop.is_hep_copy;
  if (leg.is_started_by_copy) leg.first_copy_time = event.hop.send_time;
  backdate_start(leg, event.hop.send_time.get_nominal_time(), /*is_confirmed=*/false);
  leg.set_end(0);
  leg.set_dialogs({});
  set_first_message(state, leg, event);
  leg.is_refusable &= !leg.is_start_missed;
  if (!message.to_tag.empty() && is_from_caller) {
    const LegId reversed_id = state.make_id(message.call_id, message.to_tag);
    send_reversed_leg(state, leg, event.hop, reversed_id);
    // No running node of this hop may know that id. With a topology, a tapped hop can be to an address that
    // has just moved to this node.
    if (!event.hop.is_tapped || !state.topology->get_sites().empty())
      publish_reversed_id(state, leg, reversed_id);
  }
  // An address can move without a change of the topology.
  if (leg.is_start_missed && may_belong_to_setup(message) && event.hop.has_floating_local_end())
    report_divided_setup(state, leg);
  state.mark_changed(leg);
}

void add_other_numbers(Leg& leg, const SipMessage& invite) {
  const auto add_number = [](std::vector<std::string>& numbers, const std::string& main_number,
                             std::string_view uri) {
    const std::string_view number = get_sip_user(uri).substr(0, kMaxNameSize);
    if (!number.empty() && number != main_number && numbers.size() < kMaxOtherNumberCount &&
        std::ranges::count(numbers, number) == 0)
      numbers.emplace_back(number);
  };
  std::string_view request_line = invite.start_line;
  text::take_word(request_line);
  add_number(leg.other_to_numbers, leg.to_number, text::take_word(request_line));
  std::string_view headers = invite.has_asserted_identity ? invite.headers : "";
  while (std::optional<SipHeader> header = take_sip_header(headers)) {
    while (header->is_asserted_identity() && !header->value.empty())
      add_number(leg.other_from_numbers, leg.from_number, take_sip_value(header->value));
  }
}

void add_neighbors(TrackerState& state, Leg& leg, const Hop& hop) {
  for (const HopEnd* end : {&hop.source, &hop.destination}) {
    add_sip_address(state, leg, *end);
    for (const AddressOwner* owner : end->remote_owners) {
      const NodeId node = state.get_node_id(owner->node);
      add_leg_peer(state, leg, node).sees_sdp |= !hop.is_hep_copy;
      state.add_expectation(leg, {.node = node, .sees_sip = true}, end->remote_owners);
    }
  }
}

// Sets Leg::has_missed_invite. `leg` does not yet reflect `event`.
void detect_missed_invite(TrackerState& state, Leg& leg, const SipEvent& event) {
  const SipMessage& message = event.message;
  const bool follows_invite =
      message.method == SipMethod::kCancel || (message.method == SipMethod::kInvite && !message.is_request());
  if (!follows_invite || leg.has_missed_invite || event.requester != DialogRole::kCaller ||
      (event.hop.source.node != kNoNode && event.hop.destination.node != kNoNode))
    return;
  const uint64_t transaction = get_transaction(state, message);
  // A re-INVITE has a higher CSeq than every initial one.
  const auto is_not_earlier = [&](const Attempt& attempt) {
    return attempt.sequence_number >= message.sequence_number;
  };
  if (std::ranges::count(leg.get_attempts(), transaction, &Attempt::transaction) != 0 ||
      !(leg.get_dialogs().empty() || std::ranges::any_of(leg.get_attempts(), is_not_earlier)))
    return;
  leg.has_missed_invite = true;
  state.mark_changed(leg);
}

// The Contact of a 3xx or 485 response names another target, and not the response's origin.
bool is_response_from_encrypted_hop(const SipMessage& message) {
  return !message.is_request() && message.status / 100 != 3 && message.status != 485 &&
         !is_encrypted_via(message.top_via) && is_encrypted_contact(message.contact);
}

// If false, a capture loss may explain why a message of the leg is absent.
bool is_setup_captured(const TrackerState& state, const Leg& leg) {
  return !leg.is_start_missed &&
         (state.signaling_loss_end == 0 || state.signaling_loss_end + kTransactionTimeout < leg.start);
}

// True for a 1xx or 2xx response with SDP while this node has not finally answered an initial INVITE.
bool is_setup_response_with_sdp(const Leg& leg, const SipEvent& event) {
  return !event.message.is_request() && event.message.status < 300 && !event.description.media.empty() &&
         std::ranges::any_of(
             leg.get_attempts(),
             [](const Attempt& attempt) {
               return attempt.destination_host == kThisNode && attempt.is_pending();
             });
}

// A relay session joins two parties, so its controller has a second side even if no header reveals it.
// If the controller masks the Call-ID, the session is a child of `leg`.
bool controls_relay_without_linked_leg(const TrackerState& state, const Leg& leg) {
  const auto is_relay_session = [&](const LegId& id) {
    const Leg* child = state.legs.find_leg(id);
    return child && !child->has_sip && child->has_relay_session;
  };
  return leg.parents.empty() && (leg.children.empty() ? leg.relay_allocation_time != 0
                                                      : std::ranges::all_of(leg.children, is_relay_session));
}

// `leg` reflects `event`. After a loss, the incoming INVITE may have been missed, but a response to it
// precedes the ACK.
void detect_hidden_caller(TrackerState& state, Leg& leg, const SipEvent& event) {
  if (event.hop.source.node != kThisNode || event.requester != DialogRole::kCaller || !leg.is_originated ||
      leg.is_start_missed ||
      std::ranges::count(leg.get_attempts(), kThisNode, &Attempt::destination_host) != 0 ||
      !controls_relay_without_linked_leg(state, leg))
    return;
  const bool is_answer_acknowledged =
      event.message.method == SipMethod::kAck && leg.get_answer_time() > state.signaling_loss_end;
  if (event.message.is_initial_invite() ? is_setup_captured(state, leg) : is_answer_acknowledged)
    state.open_gap(leg, OpenGap::Kind::kEncryptedIncomingHop, leg.start - UnreadableTraffic::kReactionTime);
}

// What this node sends in plain text reveals an encrypted hop on its other side. `leg` does not yet reflect
// `event`.
void detect_encrypted_hops(TrackerState& state, Leg& leg, const SipEvent& event) {
  using enum OpenGap::Kind;
  const SipMessage& message = event.message;
  if (event.hop.source.node != kThisNode || message.method != SipMethod::kInvite ||
      event.requester != DialogRole::kCaller)
    return;
  const bool has_second_side = controls_relay_without_linked_leg(state, leg) && !leg.is_start_missed &&
                               state.signaling_loss_end < leg.start;
  const bool has_sent_invite = std::ranges::count(leg.get_attempts(), kThisNode, &Attempt::source_host) != 0;
  const auto may_be_origin = [&](const Attempt& attempt) {
    return attempt.source_host == kThisNode && (attempt.is_pending() || attempt.status / 100 == 2 ||
                                                attempt.status / 100 == message.status / 100);
  };
  if (may_follow_encrypted_attempt(state, leg, message)) state.open_gap(leg, kEncryptedAttempt, leg.start);
  if (message.is_initial_invite()) {
    const Timestamp cause_time = leg.start - UnreadableTraffic::kReactionTime;
    const bool has_hidden_cause = state.unreadable.has_received_sip_since(cause_time);
    if (is_encrypted_via(message.second_via) || (has_hidden_cause && leg.get_attempts().empty()))
      state.open_gap(leg, kEncryptedIncomingHop, cause_time);
  } else if (is_response_from_encrypted_hop(message)) {
    const bool is_other_attempt = has_sent_invite && std::ranges::none_of(leg.get_attempts(), may_be_origin);
    state.open_gap(leg, is_other_attempt ? kEncryptedAttempt : kEncryptedOutgoingHop, leg.start);
  } else if (!has_sent_invite && leg.has_pending_attempt() && !message.is_request() &&
             message.status != 100) {
    if (state.unreadable.has_sent_sip_since(leg.start) ||
        (has_second_side && is_setup_response_with_sdp(leg, event)))
      state.open_gap(leg, kEncryptedOutgoingHop, leg.start);
  }
}

// `leg` reflects `event`.
void check_copies(TrackerState& state, Leg& leg, const SipEvent& event) {
  if (leg.admission == Admission::kShed) return;
  record_copy_evidence(state, leg, event);
  if (!lacks_copies(leg)) return;
  state.open_gap(leg, OpenGap::Kind::kMissingCopy,
                 leg.start - leg.start_delay - UnreadableTraffic::kReactionTime);
  // The gap may have been withdrawn.
  state.mark_changed(leg);
}

// TURN over TLS can look like HTTPS, so its server and its client may have media that they do not recognize.
void check_relayed_candidates(TrackerState& state, const Leg& leg, const SipEvent& event) {
  const SessionDescription fragment =
      parse_sdp(event.message.method == SipMethod::kInfo ? find_ice_fragment(event.message) : "");
  const HopEnd& sender = event.hop.source;
  const bool is_own_sdp =
      sender.node == kThisNode && !leg.is_transit && leg.parents.empty() && leg.children.empty();
  for (const Endpoint& relayed : (fragment.media.empty() ? event.description : fragment).relayed_addresses) {
    // A node can add a media relay's candidates with the same type.
    if (const AddressOwner* owner =
            sender.node == kNoNode ? state.topology->find_owner(relayed.address, state.now) : nullptr)
      publish_turn_event(state, leg, owner->node, relayed, relayed);
    if (is_own_sdp) publish_turn_event(state, leg, state.options.node, {sender.endpoint.address}, relayed);
  }
}

// True if a URI in a Contact or Record-Route header has the host `address`.
bool has_route_address(const SipMessage& message, const IpAddress& address) {
  std::string_view headers = message.headers;
  while (const std::optional<SipHeader> header = take_sip_header(headers)) {
    if (!header->has_name("contact", 'm') && !header->has_name("record-route")) continue;
    for (std::string_view values = header->value; !values.empty();) {
      if (parse_uri_address(text::take_until(values, ',')) == address) return true;
    }
  }
  return false;
}

bool has_media_address(const Negotiation::Party& party, const IpAddress& address) {
  const auto has_address = [&](const SdpMedia& media) { return media.rtp.address == address; };
  return std::ranges::any_of(party.media, has_address) ||
         std::ranges::any_of(party.offered_media, has_address);
}

bool has_media_address(const Leg& leg, const IpAddress& address) {
  return std::ranges::any_of(leg.get_negotiations(), [&](const Negotiation& negotiation) {
    return std::ranges::any_of(negotiation.parties, [&](const Negotiation::Party& party) {
      return has_media_address(party, address);
    });
  });
}

// True if another host has announced `address` in the SIP of `leg`.
bool has_received_address(const TrackerState& state, const Leg& leg, const IpAddress& address) {
  const auto is_other_host = [&](const Negotiation::Party& party) {
    return has_media_address(party, address) && !party.signaling.address.is_host_scoped() &&
           !has_owned_address(*state.topology, state.options.node, party.signaling.address);
  };
  return std::ranges::any_of(leg.get_negotiations(), [&](const Negotiation& negotiation) {
    return !negotiation.is_control && std::ranges::any_of(negotiation.parties, is_other_host);
  });
}

// A sender advertises its address in the top Via of a request, and in the Contact or a Record-Route of a
// response. Those of a response may be forwarded, but the SDP is then forwarded too. `leg` does not yet
// reflect `event`.
void check_own_media(TrackerState& state, Leg& leg, const SipEvent& event) {
  const SipMessage& message = event.message;
  if (event.hop.source.node != kThisNode) return;
  const auto is_advertised = [&](const IpAddress& address) {
    if (!message.is_request()) {
      const auto is_from_child = [&](const LegId& id) {
        const Leg* child = state.legs.find_leg(id);
        return child && has_media_address(*child, address);
      };
      return is_setup_response_with_sdp(leg, event) && is_setup_captured(state, leg) &&
             !has_media_address(leg, address) && std::ranges::none_of(leg.children, is_from_child) &&
             !is_response_from_encrypted_hop(message) && has_route_address(message, address);
    }
    // siptrace can send a collector a duplicate of each received request.
    if (has_received_address(state, leg, address) ||
        (is_encrypted_via(message.top_via) && !event.hop.is_hep_copy))
      return false;
    std::string_view sent_by = remove_sip_parameters(message.top_via);
    text::take_word(sent_by);
    return parse_host_address(sent_by) == address;
  };
  for (const SdpMedia& media : event.description.media) {
    if (is_advertised(media.rtp.address)) check_announced_media(state, leg, media);
  }
}

// If false, `event` changes no negotiation that it does not remove.
bool may_change_media(const SipEvent& event) {
  const SipMessage& message = event.message;
  return !event.description.media.empty() || !event.early_session.media.empty() ||
         (message.status / 100 != 1 && message.method != SipMethod::kAck &&
          message.method != SipMethod::kBye);
}

// False if the headers of `message`, which may be cut off, exclude an offer, an answer and ICE candidates.
bool may_negotiate_media(const SipMessage& message) {
  using enum SipMethod;
  if (message.content_length == 0 || message.status == 100 || message.status >= 300) return false;
  return message.method_name.empty() || message.method == kInvite || message.method == kAck ||
         message.method == kPrack || message.method == kUpdate ||
         text::starts_with_ignoring_case(message.content_type, "application/trickle-ice");
}

// Gives `leg` the gaps for an incomplete message. Its SDP is not missing if another copy was complete.
void check_completeness(TrackerState& state, Leg& leg, const SipMessage& message, const Hop& hop,
                        bool is_complete) {
  auto& hashes = leg.sdp_message_hashes;
  const auto hash = static_cast<uint32_t>(
      state.make_key(get_transaction(state, message), message.status, message.method, message.to_tag));
  const bool may_have_new_sdp = may_negotiate_media(message) && std::ranges::count(hashes, hash) == 0;
  if (is_complete && may_have_new_sdp) {
    if (hashes.size() == kMaxSdpMessageCount) hashes.erase(hashes.begin());
    hashes.push_back(hash);
  }
  if (is_complete || leg.admission == Admission::kShed) return;
  // The rest of a message can follow in other HEP packets.
  const TimeRange range = {state.now - StreamFlow::kSegmentTimeout - kSecond,
                           state.now + (hop.is_hep_copy ? StreamFlow::kSegmentTimeout : 1)};
  publish_gap(state, leg, range, "incomplete_message", "part of a SIP message was not captured");
  if (!may_have_new_sdp) return;
  publish_gap(state, leg, range, "incomplete_message",
              "part of an offer or answer was not captured, which may hide media");
  state.output.records.back().mutable_gap()->set_affects_all_nodes(true);
}

// `message` has the tags of its dialog.
DialogMatch match_tags(const TrackerState& state, Leg& leg, const SipMessage& message) {
  const bool is_from_caller = leg.has_sip ? message.from_tag.substr(0, kMaxNameSize) == leg.from_tag
                                          : state.make_id(message.call_id, message.from_tag) == leg.id;
  const std::string_view callee_tag = is_from_caller ? message.to_tag : message.from_tag;
  return {&leg, is_from_caller ? DialogRole::kCaller : DialogRole::kCallee,
          callee_tag.empty() ? 0 : state.make_token_key(callee_tag)};
}

void apply_message(TrackerState& state, const DialogMatch& match, const SipMessage& message, const Hop& hop,
                   bool is_complete) {
  Leg& leg = *match.leg;
  const SdpBodies bodies = find_sdp_bodies(message);
  const auto get_whole_lines = [&](std::string_view body) {
    return is_complete ? body : body.substr(0, body.rfind('\n') + 1);
  };
  const std::string_view sdp = get_whole_lines(bodies.session);
  const std::string_view callee_tag =
      match.requester == DialogRole::kCaller ? message.to_tag : message.from_tag;
  const SipEvent event{message,
                       hop,
                       parse_sdp(sdp, /*keeps_rtp_maps=*/leg.admission != Admission::kShed),
                       match.requester,
                       match.tag_hash,
                       parse_sdp(get_whole_lines(bodies.early_session))};
  leg.last_signaling_time = state.now;
  leg.last_send_time = std::max(leg.last_send_time, hop.send_time.get_nominal_time());
  if (hop.is_hep_copy) state.last_copy_time = hop.send_time.get_nominal_time();
  if (hop.send_time.is_late()) mark_late_copy(state, leg, hop.send_time.earliest);
  if (!leg.has_sip) start_sip(state, leg, event);
  if (continues_earlier_setup(leg, event) && std::exchange(leg.first_tag_hash, 0) != 0)
    state.mark_changed(leg);
  if (is_overtaken_invite(state, leg, event)) set_first_message(state, leg, event);
  record_identifiers(state, leg, event);
  if (!callee_tag.empty())
    state.legs.get_alias_index().add_key(leg, state.make_id(message.call_id, callee_tag).tag_hash);
  if (!event.description.media.empty()) leg.last_sdp_time = state.now;
  record_search_headers(state, leg, message);
  if (message.is_initial_invite()) {
    add_other_numbers(leg, message);
    link_by_invite(state, leg, event);
  }
  link_by_message(state, leg, event);
  // Another node may be about to name the root, from which the priority follows.
  if (leg.is_entry && leg.parents.empty()) decide_admission(state, leg);
  select_by_message(state, leg, event);
  add_neighbors(state, leg, hop);
  expect_indirect_hops(state, leg, event);
  update_route(state, leg, event);
  detect_missed_invite(state, leg, event);
  if (leg.admission != Admission::kShed) {
    detect_encrypted_hops(state, leg, event);
    check_own_media(state, leg, event);
    if (hop.source.node == kThisNode && message.method == SipMethod::kInvite)
      check_unreadable_control(state, leg);
  }
  const size_t negotiation_count = leg.get_negotiations().size();
  update_dialogs(state, leg, event);
  update_route_hops(state, leg, event);
  const bool has_ended_inherited_media = end_replaced_media(leg, event);
  link_by_dialog(state, leg, event);
  if (leg.admission != Admission::kShed) detect_hidden_caller(state, leg, event);
  check_copies(state, leg, event);
  check_relayed_candidates(state, leg, event);
  if (hop.is_hep_copy || leg.copy_evidence.has_copy) {
    withdraw_disproved_gaps(state, leg);
    if (Leg* parent = leg.parents.empty() ? nullptr : state.legs.find_leg(leg.parents[0]))
      withdraw_disproved_gaps(state, *parent);
  }
  const bool is_encoded =
      event.description.media.empty() && !text::trim_space(sdp).empty() && !sdp.starts_with("v=");
  if (is_encoded || (bodies.has_unread_part && may_negotiate_media(message) && is_complete))
    state.open_gap(leg, OpenGap::Kind::kUnreadableSdp, state.now);
  const auto is_multicast = [](const SdpMedia& media) {
    return media.rtp.port != 0 && media.rtp.address.is_multicast();
  };
  if (!hop.is_tapped && std::ranges::any_of(event.description.media, is_multicast))
    state.open_gap(leg, OpenGap::Kind::kMulticast, leg.start);
  check_description(state, leg, event.description);
  check_description(state, leg, event.early_session);
  if (may_change_media(event) || has_ended_inherited_media ||
      leg.get_negotiations().size() != negotiation_count)
    update_bindings(state, leg, make_hep_origin(hop.hep_sender_key, hop.send_time));
  end_bypassed_bindings(state, leg);
  commit_leg(state, leg);
}

}  // namespace

MessageOwner handle_sip_message(TrackerState& state, const SipMessage& message, const Hop& hop,
                                bool is_complete) {
  const bool is_usable = has_required_headers(message);
  if (!is_usable || !is_complete || message.content_length > message.body.size())
    ++state.statistics.malformed_packet_count;
  Leg* leg = state.find_message_leg(message);
  if (const DialogMatch match = is_usable ? match_untagged_message(state, message, leg) : DialogMatch{};
      match.leg) {
    leg = match.leg;
    apply_message(state, match, message, hop, is_complete);
  } else if (PreviousCall* previous = leg ? find_previous_call(state, *leg, message) : nullptr;
             previous && !continue_previous_call(state, *leg, *previous, message, hop)) {
    return make_owner(leg, previous);
  } else if (is_usable) {
    if (!leg && !proves_call(message)) return make_owner(find_masked_dialog(state, message, hop));
    if (!leg && lacks_dialog_identifiers(message) &&
        state.legs.get_alias_index().count_legs(hash_call_id(message.call_id, state.options.hash_key)) != 0)
      return {};
    if (!leg) leg = state.open_leg(state.make_id(message.call_id, message.from_tag));
    if (leg) leg = &select_call_of_message(state, *leg, message, hop);
    if (leg) apply_message(state, match_tags(state, *leg, message), message, hop, is_complete);
  }
  if (leg) check_completeness(state, *leg, message, hop, is_complete);
  return make_owner(leg);
}

}  // namespace callcap::signaling
