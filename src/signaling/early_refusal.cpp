#include "signaling/early_refusal.h"

#include "protocol/ng_framing.h"
#include "protocol/text.h"
#include "records/conversions.h"
#include "signaling/call_identity.h"
#include "signaling/leg_records.h"
#include "signaling/link_keys.h"
#include "signaling/parent_search.h"
#include "signaling/question_hashes.h"

namespace callcap::signaling {
namespace {

constexpr Duration kOmissionStep = kSecond;
// Of an entry of RefusedCalls::late_child_times.
constexpr Duration kLateChildLifetime = kDay;

uint64_t make_peer_refusal_key(const LegId& id) { return ~id.tag_hash; }

// Equal for the retries of a call, and for a redial with its identifiers.
uint64_t make_call_key(const TrackerState& state, const Leg& leg) {
  return state.make_key(leg.id.tag_hash, make_numbers_key(state, leg));
}

uint64_t make_bye_key(uint64_t call_id_hash) { return ~call_id_hash; }

uint64_t make_skipped_offer_key(const LegId& id) { return ~id.tag_hash; }

// True if the INVITE of `leg` is a retry or a further hop of a refused call.
bool is_in_refused_setup(const TrackerState& state, const Leg& leg) {
  const RecentKeys& keys = state.refused.setup_keys;
  return keys.contains(make_call_key(state, leg)) && !keys.contains(make_bye_key(leg.id.call_id_hash));
}

bool has_leg(const TrackerState& state, uint64_t call_id_hash) {
  return state.legs.get_alias_index().count_legs(call_id_hash) != 0;
}

SkippedMessage start_skipped_message(const TrackerState& state, const TransportMessage& transport,
                                     bool may_have_sdp) {
  return {.time = transport.time,
          .extends_omission = may_have_sdp && transport.time >= state.refused.omission_end};
}

void add_neighbors(const TrackerState& state, const TransportMessage& transport, SkippedMessage& skipped) {
  for (const Endpoint* end : {&transport.source, &transport.destination}) {
    for (const AddressOwner* owner : state.topology->list_owners(end->address, {state.now, state.now + 1},
                                                                 AddressOwner::Basis::kSendsMedia)) {
      if (owner->node != state.options.node) skipped.neighbors.push_back(owner->node);
    }
  }
}

// True if the node `source` may yet report that the leg of its INVITE joins an established call.
bool may_send_late_child(const TrackerState& state, NodeId source) {
  const auto entry = state.refused.late_child_times.find(state.node_names[source]);
  return entry != state.refused.late_child_times.end() && entry->second + kLateChildLifetime > state.now;
}

// True if only `item` tells this node that a new leg joins an established call.
bool reveals_late_child(const TrackerState& state, const pb::SignalingItem& item) {
  if (!item.has_ancestry() || item.is_in_setup() || item.has_refusal() ||
      item.ancestry().link_time() < item.time() - kOrderingMargin)
    return false;
  const LegId id = from_proto(item.leg());
  const Leg* leg = state.legs.find_leg(id);
  return leg ? leg->has_sip && leg->is_refusable && !leg->is_entry
             : state.refused.setup_keys.contains(id.tag_hash);
}

// Returns the hashes of the other Call-IDs that an INVITE names as its parent or as the dialog that it
// replaces.
std::vector<uint64_t> list_named_call_ids(const TrackerState& state, const LegId& id,
                                          const InviteKeys& keys) {
  std::vector<uint64_t> hashes;
  for (const LinkKey& key : keys.parent_keys) {
    if (key.call_id_hash != 0 && key.call_id_hash != id.call_id_hash && !key.is_placeholder)
      hashes.push_back(key.call_id_hash);
  }
  if (!keys.replaced_dialog.empty())
    hashes.push_back(hash_dialog(state, keys.replaced_dialog).from_id.call_id_hash);
  return hashes;
}

// `leg` is a stand-in for the leg of the INVITE in `event`, which this node sends.
bool may_have_admitted_parent(const TrackerState& state, const Leg& leg, const SipEvent& event,
                              const InviteKeys& keys) {
  const ParentChoice choice = choose_parent(state, leg, keys.parent_keys, event);
  const auto has_numbers = [&](const Leg* other) { return has_same_numbers(leg, *other); };
  return choice.parent || !choice.unexamined_legs.empty() ||
         (!choice.related.empty() && (!state.refused.setup_keys.contains(make_numbers_key(state, leg)) ||
                                      std::ranges::any_of(choice.related, has_numbers)));
}

// True if `keys` would have linked `leg` to a refused INVITE.
bool has_value_of_refused_call(const TrackerState& state, const Leg& leg, const InviteKeys& keys) {
  const RecentKeys& setup_keys = state.refused.setup_keys;
  // The HEP copy of an admitted parent can follow its child.
  if (!state.hep_coverage.empty() || !keys.replaced_dialog.empty()) return false;
  const bool has_numbers = setup_keys.contains(make_numbers_key(state, leg));
  return std::ranges::any_of(keys.parent_keys, [&](const LinkKey& key) {
    return (has_numbers || key.is_unique) && setup_keys.contains(key.key);
  });
}

// Returns false if the leg of `message`, an initial INVITE, must be created.
bool refuse_invite(TrackerState& state, const SipMessage& message, const TransportMessage& transport,
                   SkippedMessage& skipped) {
  const RefusedCalls& refused = state.refused;
  const Hop hop = state.resolve_hop(transport.source, transport.destination, transport.direction);
  if (hop.is_tapped) return false;
  const bool is_known = refused.call_ids.contains(skipped.leg.call_id_hash);
  // No leg has the Call-ID, so this node has skipped the INVITE that it forwards.
  if (is_known && hop.is_sent_locally() && refused.setup_keys.contains(skipped.leg.tag_hash) &&
      refused.setup_keys.contains(state.make_key(LinkRule::kCallId, message.call_id)))
    return true;

  const SipEvent event{message, hop, parse_sdp(find_sdp_body(message), /*keeps_rtp_maps=*/false)};
  InviteKeys keys = extract_invite_keys(state, event);
  Leg leg{.id = skipped.leg, .start = state.now};
  leg.from_number = get_sip_user(message.from).substr(0, kMaxNameSize);
  leg.to_number = get_sip_user(message.to).substr(0, kMaxNameSize);
  const std::vector<uint64_t> named = list_named_call_ids(state, leg.id, keys);
  const bool has_refused_parent = !named.empty() && std::ranges::all_of(named, [&](uint64_t hash) {
    return is_refused_call_id(state, hash);
  });
  const uint64_t call_key = make_call_key(state, leg);
  const uint64_t transaction_key = state.make_key(call_key, message.branch, message.sequence_number);
  bool is_repeated =
      is_known && (is_in_refused_setup(state, leg) || refused.setup_keys.contains(transaction_key));
  if (hop.is_sent_locally()) {
    // A further attempt of a proxy can follow the setup keys.
    is_repeated |= is_known && !message.second_via.empty();
    if (!has_refused_parent && ((!is_repeated && !has_value_of_refused_call(state, leg, keys)) ||
                                may_have_admitted_parent(state, leg, event, keys)))
      return false;
  } else if (!is_repeated && !has_refused_parent &&
             !refused.setup_keys.contains(make_peer_refusal_key(leg.id))) {
    if (!refused.is_enabled) return false;
    // The parent of a leg from outside can be on any node.
    if (hop.source.is_other_node()
            ? !keys.replaced_dialog.empty() || may_send_late_child(state, hop.source.node)
            : !named.empty())
      return false;
    std::optional<std::string> reason =
        state.admission.find_refusal(named.empty() ? leg.id : LegId{named[0]}, state.get_leg_table_use());
    if (!reason) return false;
    skipped.reason = *std::move(reason);
  }
  if (hop.is_received_locally()) {
    skipped.setup_keys = std::move(keys.own_keys);
    skipped.setup_keys.push_back(make_numbers_key(state, leg));
  }
  if (is_repeated) return true;
  skipped.setup_keys.insert(skipped.setup_keys.end(), {call_key, transaction_key});
  skipped.call_id = message.call_id.substr(0, kMaxCallIdSize);
  skipped.from_number = std::move(leg.from_number);
  skipped.to_number = std::move(leg.to_number);
  return true;
}

// Sets only the Call-ID, the body, their sizes and the method of a BYE, in a third of the time that
// parse_sip_message takes. `text` starts with a SIP message.
SipMessage scan_sip_message(std::string_view text) {
  SipMessage message;
  if (text.starts_with("BYE ")) message.method = SipMethod::kBye;
  std::string_view remaining = text;
  text::take_until(remaining, '\n');
  while (remaining.size() > 2 && remaining[0] != '\r' && remaining[0] != '\n') {
    const char first = text::to_lower(remaining[0]);
    // Of "Call-ID", "Content-Length" and their compact forms.
    const bool may_match = first == 'i' || first == 'l' ||
                           (first == 'c' && remaining.size() > 8 &&
                            (text::to_lower(remaining[1]) == 'a' || text::to_lower(remaining[8]) == 'l'));
    const std::optional<SipHeader> header = may_match ? take_sip_header(remaining) : std::nullopt;
    if (!header) {
      text::take_until(remaining, '\n');
    } else if (message.call_id.empty() && header->has_name("call-id", 'i')) {
      message.call_id = header->value;
    } else if (!message.content_length && header->has_name("content-length", 'l')) {
      message.content_length = text::parse_number<uint32_t>(header->value);
    }
  }
  text::take_until(remaining, '\n');
  message.header_size = text.size() - remaining.size();
  message.body = remaining.substr(0, message.content_length.value_or(remaining.size()));
  return message;
}

void send_refusal(TrackerState& state, const std::string& destination, const LegId& id, Timestamp time) {
  pb::SignalingItem item;
  *item.mutable_leg() = to_proto(id);
  item.set_time(time);
  item.mutable_refusal()->set_node(state.options.node);
  item.mutable_refusal()->set_reason(state.refused.last_reason);
  send_peer_item(state, state.get_node_id(destination), item);
}

}  // namespace

bool is_refused_call_id(const TrackerState& state, uint64_t call_id_hash) {
  return state.refused.call_ids.contains(call_id_hash) && !has_leg(state, call_id_hash);
}

std::optional<SkippedMessage> examine_sip_message(TrackerState& state, const SipMessage& message,
                                                  const TransportMessage& transport) {
  if ((!state.refused.is_enabled && state.refused.call_ids.is_empty()) || message.call_id.empty())
    return std::nullopt;
  const uint64_t call_id_hash = hash_call_id(message.call_id, state.options.hash_key);
  if (has_leg(state, call_id_hash)) return std::nullopt;
  SkippedMessage skipped = start_skipped_message(state, transport, !message.body.empty());
  if (!message.is_initial_invite() || message.header_size == 0 || lacks_dialog_identifiers(message)) {
    if (!state.refused.call_ids.contains(call_id_hash)) return std::nullopt;
    if (message.method == SipMethod::kBye && !state.refused.setup_keys.contains(make_bye_key(call_id_hash)))
      skipped.setup_keys = {make_bye_key(call_id_hash)};
    return skipped;
  }
  skipped.leg = state.make_id(message.call_id, message.from_tag);
  if (!refuse_invite(state, message, transport, skipped)) return std::nullopt;
  add_neighbors(state, transport, skipped);
  return skipped;
}

std::optional<SkippedMessage> examine_control_message(const TrackerState& state,
                                                      const ControlDatagram& datagram,
                                                      const TransportMessage& transport) {
  const RefusedCalls& refused = state.refused;
  // Without a cookie, the reply to a skipped command would seem to answer the previous one.
  if (refused.call_ids.is_empty() || datagram.cookie == kImplicitNgCookie) return std::nullopt;
  if (refused.cookies.contains(state.make_key(datagram.cookie, transport.destination)))
    return start_skipped_message(state, transport, /*may_have_sdp=*/false);
  std::optional<RelayMessage> command = parse_ng_message_without_media(datagram.body);
  if (!command) command = parse_rtpproxy_command(datagram.body);
  if (!command || command->command.empty() ||
      !is_refused_call_id(state, hash_call_id(command->call_id, state.options.hash_key)))
    return std::nullopt;
  SkippedMessage skipped = start_skipped_message(state, transport, /*may_have_sdp=*/false);
  skipped.cookie_key = state.make_key(datagram.cookie, transport.source);
  if (command->operation != RelayOperation::kOffer) return skipped;
  // The first offer is the callee's if the INVITE has no SDP.
  for (const std::string* tag : {&command->from_tag, &command->to_tag}) {
    skipped.leg = state.make_id(command->call_id, *tag);
    if (!refused.call_ids.contains(skipped.leg.tag_hash)) continue;
    if (refused.setup_keys.contains(skipped.leg.tag_hash)) add_neighbors(state, transport, skipped);
    return skipped;
  }
  // With another tag, it can precede the INVITE of an admitted call's leg.
  return std::nullopt;
}

std::optional<SkippedMessage> examine_datagram(TrackerState& state, const TransportMessage& datagram) {
  const std::string_view text = datagram.text;
  if (!starts_with_sip_message(text)) {
    const std::optional<ControlDatagram> control = split_control_cookie(text);
    return control ? examine_control_message(state, *control, datagram) : std::nullopt;
  }
  const SipMessage message =
      text::starts_with_ignoring_case(text, "INVITE") ? *parse_sip_message(text) : scan_sip_message(text);
  // Receive offload can put further messages in the datagram.
  if (message.header_size + message.body.size() != text.size()) return std::nullopt;
  return examine_sip_message(state, message, datagram);
}

void apply_skipped_message(TrackerState& state, const SkippedMessage& message) {
  RefusedCalls& refused = state.refused;
  if (!message.reason.empty()) {
    refused.last_reason = message.reason;
    state.admission.count_shed_call();
  }
  if (!message.call_id.empty()) {
    refused.call_ids.add_key(message.leg.call_id_hash, state.now);
    refused.call_ids.add_key(message.leg.tag_hash, state.now);
    refused.setup_keys.add_key(message.leg.tag_hash, state.now);
    pb::ShedRecord& shed = *state.add_record(message.leg, state.now).mutable_shed();
    shed.set_call_id(escape_invalid_utf8(message.call_id));
    shed.set_reason(refused.last_reason);
    shed.set_from_number(escape_invalid_utf8(message.from_number));
    shed.set_to_number(escape_invalid_utf8(message.to_number));
    shed.set_invite_node(state.options.node);
    shed.set_invite_time(state.now);
  }
  for (const uint64_t key : message.setup_keys) refused.setup_keys.add_key(key, state.now);
  if (message.cookie_key != 0) refused.cookies.add_key(message.cookie_key, state.now);
  if (message.leg != LegId{} && message.cookie_key != 0)
    refused.cookies.add_key(make_skipped_offer_key(message.leg), state.now);
  if (message.leg != LegId{} && !message.setup_keys.empty()) refused.last_refusal_time = state.now;
  for (const std::string& node : message.neighbors) send_refusal(state, node, message.leg, state.now);
  if (message.extends_omission) {
    refused.omission_end = state.now + kOmissionStep;
    state.output.omissions.push_back({message.time, refused.omission_end});
  }
}

bool consume_refused_item(TrackerState& state, const std::string& sender, const pb::SignalingItem& item) {
  RefusedCalls& refused = state.refused;
  if (reveals_late_child(state, item)) refused.late_child_times[sender] = state.now;
  if (!refused.is_enabled && refused.call_ids.is_empty()) return false;
  const auto is_refused = [&](uint64_t call_id_hash) { return is_refused_call_id(state, call_id_hash); };
  if (item.has_returned_invite() || item.has_replacing_leg()) {
    const pb::ReturnedInvite& invite = item.returned_invite();
    const bool has_refused_parent =
        item.has_replacing_leg()
            ? is_refused(read_dialog_hashes(state, item).from_id.call_id_hash)
            : !invite.call_id_hashes().empty() && std::ranges::all_of(invite.call_id_hashes(), is_refused);
    if (has_refused_parent) {
      send_refusal(state, sender, from_proto(item.has_replacing_leg() ? item.replacing_leg() : invite.leg()),
                   item.time() - item.call_age());
    }
    return has_refused_parent;
  }
  const LegId id = from_proto(item.leg());
  if (has_leg(state, id.call_id_hash)) return false;
  if (refused.setup_keys.contains(id.tag_hash)) return true;
  // A node that reads a backlog gets a refusal before the INVITE.
  if (!refused.is_enabled || !item.has_refusal() || item.change_case() != pb::SignalingItem::CHANGE_NOT_SET)
    return false;
  refused.setup_keys.add_key(make_peer_refusal_key(id), state.now);
  if (refused.last_reason.empty()) refused.last_reason = item.refusal().reason();
  return true;
}

bool may_continue_refused_call(const TrackerState& state, const Leg& leg) {
  const RefusedCalls& refused = state.refused;
  if (refused.setup_keys.contains(make_peer_refusal_key(leg.id))) return true;
  if (refused.call_ids.contains(leg.id.call_id_hash) &&
      (leg.is_start_missed || is_in_refused_setup(state, leg)))
    return true;
  // If later evidence links the leg to an admitted call, that call is shed too.
  return refused.may_have_children(state.now) && leg.is_originated && leg.is_refusable &&
         leg.ancestry.depth == 0 && leg.parent_candidates.legs.empty() &&
         (refused.is_enabled || refused.setup_keys.contains(make_numbers_key(state, leg)));
}

void report_skipped_offer(TrackerState& state, const Leg& leg) {
  if (!state.refused.cookies.contains(make_skipped_offer_key(leg.id))) return;
  publish_gap(state, leg, {state.now - kRelayReplyWindow, state.now + 1}, "ambiguous",
              "a relay command with the leg's Call-ID and tag was taken for that of a shed call");
}

bool has_refused_rival(const TrackerState& state, const Leg& child, const Leg& parent, const LinkKey& key) {
  const RecentKeys& keys = state.refused.setup_keys;
  return keys.contains(key.key) &&
         (keys.contains(make_numbers_key(state, child)) || !has_same_caller_or_callee(child, parent));
}

}  // namespace callcap::signaling
