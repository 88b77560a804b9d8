#include "signaling/indirect_hops.h"

#include "protocol/text.h"
#include "signaling/recording_selection.h"

namespace callcap::signaling {
namespace {

std::optional<IpAddress> parse_via_address(std::string_view via) {
  via = text::trim_space(remove_sip_parameters(via));
  return parse_host_address(via.substr(via.find_last_of(" \t") + 1));
}

// Returns the first Record-Route value of `message`, or an empty string.
std::string_view find_top_record_route(const SipMessage& message) {
  std::string_view headers = message.route_headers;
  std::optional<SipHeader> header = take_sip_header(headers);
  return header ? take_sip_value(header->value) : "";
}

uint64_t hash_route_set(const TrackerState& state, const SipMessage& message) {
  uint64_t hash = 0;
  std::string_view headers = message.route_headers;
  while (std::optional<SipHeader> header = take_sip_header(headers)) {
    while (header->has_name("record-route") && !header->value.empty())
      hash = state.make_key(hash, take_sip_value(header->value));
  }
  return hash;
}

// True if `invite`, which this node sends, is forwarded and its first Record-Route is not this node's.
bool is_forwarded_without_record_route(const TrackerState& state, const Leg& leg, const SipMessage& invite) {
  if (invite.second_via.empty()) return false;
  const std::string_view route = find_top_record_route(invite);
  if (route.empty() || hash_route_set(state, invite) == leg.received_route_hash) return true;
  const std::optional<IpAddress> address = parse_uri_address(route);
  if (!address || address == parse_via_address(invite.top_via)) return false;
  const AddressOwner* owner = state.topology->find_owner(*address, state.now);
  return !owner || owner->node != state.options.node;
}

// Returns the other node that owns the address in the Contact of `message`, or kNoNode.
NodeId find_contact_node(TrackerState& state, const SipMessage& message) {
  const std::optional<IpAddress> address = parse_uri_address(message.contact);
  const AddressOwner* owner = address ? state.topology->find_owner(*address, state.now) : nullptr;
  return owner && owner->node != state.options.node ? state.get_node_id(owner->node) : kNoNode;
}

}  // namespace

std::optional<IpAddress> parse_host_address(std::string_view input) {
  return parse_ip_address(input.starts_with('[') ? input.substr(1, input.find(']') - 1)
                                                 : input.substr(0, input.find_first_of(":;?")));
}

std::optional<IpAddress> parse_uri_address(std::string_view header_value) {
  std::string_view uri = get_sip_uri(header_value);
  text::take_until(uri, uri.find('@') == std::string_view::npos ? ':' : '@');
  return parse_host_address(uri);
}

void update_route(TrackerState& state, Leg& leg, const SipEvent& event) {
  const SipMessage& message = event.message;
  const HopEnd& source = event.hop.source;
  if (message.method != SipMethod::kInvite || leg.get_answer_time() != 0) return;
  if (source.node == kThisNode && message.is_initial_invite())
    leg.is_off_route = is_forwarded_without_record_route(state, leg, message);
  if (source.node == kThisNode) return;
  if (message.is_initial_invite()) leg.received_route_hash = hash_route_set(state, message);
  // A response repeats the route set of an INVITE that this node missed.
  if (leg.is_start_missed && leg.get_dialogs().empty() && event.hop.destination.node == kThisNode &&
      message.status > 100 && message.status < 300 && !message.second_via.empty())
    leg.is_off_route = find_top_record_route(message).empty();
  if (message.status >= 300) {
    if (source.node == leg.route_hop) leg.route_node = leg.caller_node;
    return;
  }
  // An adjacent node can be off the route too, but the owner of a Contact cannot.
  const NodeId contact_node = find_contact_node(state, message);
  if (message.is_request()) leg.caller_node = contact_node;
  const NodeId party_node = contact_node != kNoNode ? contact_node : leg.caller_node;
  if (party_node == kNoNode && !source.is_other_node()) {
    // The node of another fork is not on the route of this one.
    if (std::ranges::count(leg.get_attempts(), HostId{leg.route_node}, &Attempt::source_host) == 0)
      leg.route_node = kNoNode;
    return;
  }
  leg.route_node = party_node != kNoNode ? party_node : source.node;
  leg.route_hop = source.node;
}

void expect_indirect_hops(TrackerState& state, Leg& leg, const SipEvent& event) {
  const SipMessage& message = event.message;
  const bool is_redirection = message.status / 100 == 3 && event.hop.destination.node == kNoNode;
  if (message.method != SipMethod::kInvite || message.status == 100 || leg.get_answer_time() != 0 ||
      leg.admission == Admission::kShed || (event.hop.source.node != kNoNode && !is_redirection))
    return;
  std::string_view headers = message.headers;
  while (std::optional<SipHeader> header = take_sip_header(headers)) {
    const bool is_via = message.is_request() && header->has_name("via", 'v');
    const bool is_record_route = header->has_name("record-route");
    if (!is_via && !is_record_route && !header->has_name("contact", 'm')) continue;
    while (!header->value.empty()) {
      const std::string_view value = take_sip_value(header->value);
      std::optional<IpAddress> address = is_via ? parse_via_address(value) : parse_uri_address(value);
      // The next hop adds the source address to a Via with a host name (RFC 3261, section 18.2.1).
      if (is_via && !address) address = parse_ip_address(find_sip_parameter(value, "received"));
      if (!address) continue;
      const Topology::Owners owners =
          state.topology->list_owners(*address, {state.now, state.now + 1}, AddressOwner::Basis::kSendsMedia);
      // A response repeats the Record-Route of this node and of its neighbors.
      const auto is_known_hop = [&](const AddressOwner* owner) {
        return owner->node == state.options.node ||
               std::ranges::any_of(leg.expectations, [&](const Expectation& expectation) {
                 return expectation.sees_sip && state.node_names[expectation.node] == owner->node;
               });
      };
      if (std::ranges::any_of(owners, is_known_hop)) continue;
      for (const AddressOwner* owner : owners) {
        const NodeId node = state.get_node_id(owner->node);
        state.add_expectation(leg, {.node = node}, owners);
        select_by_indirect_hop(state, leg, node, event.tag_hash);
      }
    }
  }
}

}  // namespace callcap::signaling
