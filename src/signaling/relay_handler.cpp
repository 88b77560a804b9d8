#include "signaling/relay_handler.h"

#include "signaling/bindings.h"
#include "signaling/call_identity.h"
#include "signaling/control_session.h"
#include "signaling/leg_lifetime.h"
#include "signaling/leg_records.h"
#include "signaling/linking.h"
#include "signaling/previous_calls.h"

namespace callcap::signaling {
namespace {

// The relay reports its own control, unless it is outside the fabric.
bool reports_events(const Hop& hop) { return !hop.destination.is_other_node(); }

}  // namespace

std::optional<MessageOwner> RelayHandler::handle_datagram(const ControlDatagram& datagram, const Hop& hop) {
  std::optional<RelayMessage> message = parse_ng_message(datagram.body);
  const bool is_rtpproxy = !message;
  if (is_rtpproxy) message = parse_rtpproxy_command(datagram.body);

  if (message && !message->command.empty()) return handle_command(datagram, *message, hop, is_rtpproxy);

  const uint64_t key = state_.make_key(datagram.cookie, hop.destination.endpoint, hop.source.host);
  Transaction* transaction = transactions_.find_value(key);
  if (!transaction) return message ? std::optional(MessageOwner{}) : std::nullopt;
  if (transaction->is_rtpproxy) message = parse_rtpproxy_reply(datagram.body);
  if (!message) ++state_.statistics.malformed_packet_count;
  Leg* leg = state_.legs.find_leg(transaction->leg);
  const PreviousCall* previous = find_transaction_call(leg, key);
  if (leg && !previous && message && !std::exchange(transaction->has_reply, true))
    apply_reply(*leg, *std::move(message), hop.get_reverse(), *transaction);
  return make_owner(leg, previous);
}

std::optional<MessageOwner> RelayHandler::handle_command(const ControlDatagram& datagram,
                                                         const RelayMessage& command, const Hop& hop,
                                                         bool is_rtpproxy) {
  transactions_.expire_values(state_.now);
  const uint64_t key = state_.make_key(datagram.cookie, hop.source.endpoint, hop.destination.host);
  const uint64_t command_hash = hash_text(datagram.body);
  if (const Transaction* known = transactions_.find_value(key);
      known && known->command_hash == command_hash) {
    Leg* leg = state_.legs.find_leg(known->leg);
    const PreviousCall* previous = find_transaction_call(leg, key);
    if (!previous) transactions_.refresh_value(key, state_.now);
    return make_owner(leg, previous);
  }
  Leg* leg = open_session_leg(command, hop);
  // Much other text has the form of an rtpproxy command.
  if (!leg && is_rtpproxy) return std::nullopt;
  Transaction& transaction = transactions_.refresh_value(key, state_.now);
  transaction = {.command_hash = command_hash, .is_rtpproxy = is_rtpproxy};
  if (!leg) return MessageOwner{};
  transaction.leg = leg->id;
  for (const std::string* tag : {&command.to_tag, &command.from_tag}) {
    PreviousCall* previous = find_previous_call_by_key(*leg, state_.make_key(*tag));
    // Without SIP, an offer or answer with a reused callee tag is not known to be of the new call.
    if (!previous || (!leg->has_sip && command.operation != RelayOperation::kDelete)) continue;
    if (previous->keys.size() < kMaxPreviousCallKeyCount) previous->keys.push_back(key);
    return make_owner(leg, previous);
  }
  apply_command(*leg, command, hop, transaction);
  return make_owner(leg);
}

const PreviousCall* RelayHandler::find_transaction_call(Leg* leg, uint64_t key) const {
  if (!leg || leg->previous_calls.empty()) return nullptr;
  const PreviousCall* previous = find_previous_call_by_key(*leg, key);
  return previous ? previous : find_previous_call_by_time(*leg, transactions_.get_refresh_time(key));
}

Leg* RelayHandler::open_session_leg(const RelayMessage& command, const Hop& hop) {
  if (command.call_id.empty()) return nullptr;
  if (command.from_tag.empty())
    return state_.legs.find_only_leg(hash_call_id(command.call_id, state_.options.hash_key));
  const bool is_offer = command.operation == RelayOperation::kOffer;
  if (Leg* leg = state_.find_dialog_leg(command.call_id, command.from_tag, command.to_tag)) {
    return is_offer && command.to_tag.empty() ? &start_control_session(state_, *leg) : leg;
  }
  const bool is_from_fabric = hop.source.node != kNoNode && hop.destination.node != kNoNode;
  if (command.operation == RelayOperation::kOther ||
      (command.operation == RelayOperation::kDelete && !is_from_fabric))
    return nullptr;

  // A first offer with both tags is usually the callee's, in the response to an INVITE without SDP.
  const bool is_reversed = is_offer && !command.to_tag.empty();
  Leg* leg =
      state_.open_leg(state_.make_id(command.call_id, is_reversed ? command.to_tag : command.from_tag));
  if (leg && (!is_offer || is_reversed)) {
    leg->is_start_missed = !is_offer;
    leg->is_refusable = false;
    send_reversed_leg(state_, *leg, hop,
                      state_.make_id(command.call_id, is_reversed ? command.from_tag : command.to_tag));
  }
  return leg;
}

void RelayHandler::apply_command(Leg& leg, const RelayMessage& command, const Hop& hop,
                                 Transaction& transaction) {
  const bool is_caller_first = state_.make_id(command.call_id, command.from_tag) == leg.id;
  const std::string& callee_tag = is_caller_first ? command.to_tag : command.from_tag;
  transaction.leg = leg.id;
  transaction.tag_hash = callee_tag.empty() ? 0 : state_.make_key(callee_tag);
  transaction.operation = command.operation;
  transaction.sender = is_caller_first == (command.operation == RelayOperation::kOffer) ? DialogRole::kCaller
                                                                                        : DialogRole::kCallee;
  transaction.media_index = command.media_index.value_or(0);

  // The relay may know a leg whose start this node missed by the tag of its other party.
  if (leg.has_sip && leg.is_start_missed && !callee_tag.empty())
    send_reversed_leg(state_, leg, hop, state_.make_id(command.call_id, callee_tag));
  add_control_command(state_, leg, hop, command.call_id);
  for (const std::string& flag : command.flags) {
    if (!reports_events(hop) || std::ranges::count(leg.published_relay_flags, flag) != 0) continue;
    publish_event(state_, leg, hop, "relay_flag", leg.published_relay_flags.emplace_back(flag));
  }
  const size_t negotiation_count = leg.negotiations.size();
  if (command.operation == RelayOperation::kDelete) delete_session(leg, hop, transaction.tag_hash);
  Negotiation* side = update_side(leg, hop, transaction, transaction.sender, command.media);
  if (side) side->get_party(transaction.sender).signaling.address = command.signaling_address;
  commit_control_leg(state_, leg, side || leg.negotiations.size() != negotiation_count);
}

void RelayHandler::apply_reply(Leg& leg, RelayMessage reply, const Hop& hop, const Transaction& transaction) {
  if (!reply.error.empty() && reports_events(hop))
    publish_event(state_, leg, hop, "relay_error", reply.error);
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

Negotiation* RelayHandler::update_side(Leg& leg, const Hop& hop, const Transaction& transaction,
                                       DialogRole facing, std::vector<SdpMedia> media) {
  // The controller of another relay learns the same addresses from SIP.
  const bool is_redundant = leg.has_sip && (leg.end != 0 || !hop.is_received_locally());
  if (media.empty() || transaction.operation == RelayOperation::kOther || is_redundant) return nullptr;

  // The relay has one side for the caller, and one for each callee, which starts as a copy of the latest.
  const uint64_t origin = get_side_origin(hop, facing);
  const size_t previous_count = leg.negotiations.size();
  const uint64_t tag_hash = facing == DialogRole::kCallee ? transaction.tag_hash : 0;
  Negotiation* side = open_control_negotiation(state_, leg, hop, origin, tag_hash);
  if (!side) return nullptr;
  if (leg.negotiations.size() > previous_count && tag_hash != 0) {
    for (const Negotiation& other : std::span(leg.negotiations).first(previous_count)) {
      if (other.origin == origin) side->parties[0] = other.parties[0];
    }
    std::erase_if(leg.negotiations,
                  [&](const Negotiation& other) { return other.origin == origin && other.tag_hash == 0; });
    side = &leg.negotiations.back();
  }

  if (transaction.is_rtpproxy) {
    const Negotiation::Party& party = side->get_party(transaction.sender);
    std::vector<SdpMedia> sections = party.offered_media.empty() ? party.media : party.offered_media;
    sections.resize(std::max<size_t>(sections.size(), transaction.media_index + 1));
    sections[transaction.media_index] = std::move(media.front());
    media = std::move(sections);
  }
  if (transaction.operation == RelayOperation::kOffer) {
    side->add_offer(transaction.sender, std::move(media));
  } else {
    side->add_answer(transaction.sender, std::move(media));
  }
  return side;
}

void RelayHandler::delete_session(Leg& leg, const Hop& hop, uint64_t tag_hash) const {
  const uint64_t caller_origin = get_side_origin(hop, DialogRole::kCaller);
  const uint64_t callee_origin = get_side_origin(hop, DialogRole::kCallee);
  const auto latest = std::ranges::find(leg.negotiations.rbegin(), leg.negotiations.rend(), callee_origin,
                                        &Negotiation::origin);
  const bool is_earlier_fork = tag_hash != 0 && latest != leg.negotiations.rend() && latest->tag_hash != 0 &&
                               latest->tag_hash != tag_hash;
  if (!is_earlier_fork) leg.relay_allocation_time = 0;
  if (!leg.has_sip && latest != leg.negotiations.rend() && latest->is_complete())
    leg.dialogs = {{latest->tag_hash, true}};
  std::erase_if(leg.negotiations, [&](const Negotiation& side) {
    return is_earlier_fork ? side.origin == callee_origin && side.tag_hash == tag_hash
                           : side.origin == caller_origin || side.origin == callee_origin;
  });
}

}  // namespace callcap::signaling
