#include "signaling/dialog_route.h"

#include "protocol/text.h"
#include "signaling/indirect_hops.h"

namespace callcap::signaling {
namespace {

// Beyond it, kNamedHost stands for each further host.
constexpr size_t kMaxRouteHopCount = 32;

void add_route_hop(const TrackerState& state, Leg& leg, HostId host, HostId other_host) {
  const auto is_same_hop = [&](const auto& hop) {
    return std::minmax(hop.source_host, hop.destination_host) == std::minmax(host, other_host);
  };
  if (host == other_host || std::ranges::any_of(leg.get_attempts(), is_same_hop)) return;
  if (std::ranges::any_of(leg.route_hops, is_same_hop)) return;
  if (leg.route_hops.size() >= kMaxRouteHopCount && other_host < kUnknownHost)
    return add_route_hop(state, leg, host, kNamedHost);
  if (leg.route_hops.size() < 2 * kMaxRouteHopCount) leg.route_hops.push_back({host, other_host, state.now});
}

// True for a target refresh request (RFC 3261, section 12.2), and for a response to one that is no failure.
bool may_set_route(const SipMessage& message) {
  using enum SipMethod;
  return message.status != 100 && message.status < 300 &&
         (message.method == kInvite || message.method == kUpdate || message.method == kRefer ||
          message.method == kOther);
}

absl::InlinedVector<std::string_view, 4> list_record_routes(const SipMessage& message) {
  absl::InlinedVector<std::string_view, 4> routes;
  std::string_view headers = message.route_headers;
  while (std::optional<SipHeader> header = take_sip_header(headers)) {
    while (header->has_name("record-route") && !header->value.empty())
      routes.push_back(take_sip_value(header->value));
  }
  return routes;
}

// `value` is a Contact or Record-Route value. A host name in it counts only if `is_next_hop`.
void add_route_target(TrackerState& state, Leg& leg, const SipEvent& event, std::string_view value,
                      bool is_next_hop) {
  const std::string_view uri = get_sip_uri(value);
  if (uri.empty()) return;
  const HostId receiver = event.hop.destination.host;
  // The parameter overrides the host (RFC 3261, section 19.1.1).
  const std::string_view target = find_sip_parameter(uri, "maddr");
  if (const auto address = target.empty() ? parse_uri_address(value) : parse_host_address(target)) {
    const AddressOwner* owner = state.topology->find_owner(*address, state.now);
    return add_route_hop(state, leg, receiver,
                         owner ? state.get_node_id(owner->node) : state.make_key(*address));
  }
  // A WebSocket client has a name in this domain, and is reached only by its connection (RFC 7118).
  const bool is_resolvable = !remove_sip_parameters(uri).ends_with(".invalid");
  if (is_next_hop && is_resolvable &&
      (is_encrypted_via(event.message.top_via) || is_encrypted_contact(value)))
    add_route_hop(state, leg, receiver, kNamedHost);
}

}  // namespace

bool is_encrypted_contact(std::string_view contact) {
  const std::string_view uri = get_sip_uri(contact);
  const std::string_view transport = find_sip_parameter(uri, "transport");
  return text::starts_with_ignoring_case(uri, "sips:") || text::equals_ignoring_case(transport, "tls") ||
         text::starts_with_ignoring_case(transport, "ws");
}

void update_route_hops(TrackerState& state, Leg& leg, const SipEvent& event) {
  const SipMessage& message = event.message;
  const Hop& hop = event.hop;
  add_route_hop(state, leg, hop.source.host, hop.destination.host);
  if (!may_set_route(message)) return;
  const auto routes = list_record_routes(message);
  if (hop.is_sent_locally() && message.is_request()) leg.sent_route_count = routes.size();
  if (!hop.is_received_locally()) return;
  if (hop.source.node == kNoNode && !hop.is_hep_copy && is_encrypted_via(message.top_via))
    add_route_hop(state, leg, hop.destination.host, kUnknownHost);
  // A response has the values of its request last, after those that the later hosts have added.
  const size_t added_count =
      routes.size() - (message.is_request() ? 0 : std::min<size_t>(leg.sent_route_count, routes.size()));
  const size_t next_hop_index = message.is_request() ? 0 : added_count - 1;
  for (size_t index = 0; index < routes.size(); ++index)
    add_route_target(state, leg, event, routes[index], index == next_hop_index);
  add_route_target(state, leg, event, message.contact, added_count == 0);
}

}  // namespace callcap::signaling
