#include "signaling/mgcp_handler.h"

#include <fmt/core.h>

#include "protocol/text.h"
#include "signaling/bindings.h"
#include "signaling/control_session.h"
#include "signaling/leg_records.h"
#include "signaling/linking.h"

namespace callcap::signaling {
namespace {

// MGCP does not say who called, so the gateway is taken for the callee.
constexpr DialogRole kGatewayRole = DialogRole::kCallee;

bool has_verb(const MgcpMessage& command, std::string_view verb) {
  return text::equals_ignoring_case(command.verb, verb);
}

// A graceful restart and a lost call agent leave the connections in place (RFC 3435, section 2.3.12).
bool deletes_connections(const MgcpMessage& command) {
  return has_verb(command, "DLCX") ||
         (has_verb(command, "RSIP") && (text::equals_ignoring_case(command.restart_method, "forced") ||
                                        text::equals_ignoring_case(command.restart_method, "restart")));
}

std::string normalize_endpoint(const MgcpMessage& message) {
  constexpr size_t kMaxEndpointNameSize = 511;
  return text::make_lower_case(message.endpoint.substr(0, kMaxEndpointNameSize));
}

uint64_t hash_connection_id(const TrackerState& state, const MgcpMessage& message) {
  return message.connection_id.empty() ? 0 : state.make_token_key(message.connection_id);
}

// A response goes to the address and port from which its command came.
uint64_t make_transaction_key(const TrackerState& state, const MgcpMessage& message, const Hop& command_hop) {
  return state.make_key(message.transaction_id, command_hop.source.host, command_hop.source.endpoint.port,
                        command_hop.destination.host);
}

// A hash of 0 matches every connection or endpoint.
void erase_connections(Leg& leg, HostId gateway, uint64_t connection_hash, uint64_t endpoint_hash = 0) {
  leg.remove_negotiations([&](const Negotiation& connection) {
    return connection.origin == gateway && (connection_hash == 0 || connection.tag_hash == connection_hash) &&
           (endpoint_hash == 0 || connection.branch_hash == endpoint_hash);
  });
}

std::vector<SdpMedia> read_media(TrackerState& state, Leg& leg, const MgcpMessage& message) {
  SessionDescription description = parse_sdp(message.sdp);
  check_description(state, leg, description);
  return std::move(description.media);
}

void erase_ended_calls(const TrackerState& state, std::vector<LegId>& calls) {
  std::erase_if(calls, [&](const LegId& id) {
    const Leg* leg = state.legs.find_leg(id);
    return !leg || !leg->is_active();
  });
}

}  // namespace

Leg* MgcpHandler::handle_message(const MgcpMessage& message, const Hop& hop) {
  if (message.verb.empty()) {
    // Status 0 acknowledges a response, so it has the direction of the command.
    const Hop command_hop = message.status == 0 ? hop : hop.get_reverse();
    Transaction* transaction = transactions_.find_value(make_transaction_key(state_, message, command_hop));
    if (!transaction) return nullptr;
    transaction->has_reply |= message.status >= 200;
    Leg* leg = state_.legs.find_leg(transaction->leg);
    if (leg && message.status >= 200 && transaction->connection_hash != 0) {
      apply_response(*leg, message, command_hop, std::exchange(transaction->connection_hash, 0));
    }
    return leg;
  }
  expire_transactions(state_, transactions_);
  endpoints_.expire_values(state_.now);
  Transaction& transaction =
      transactions_.refresh_value(make_transaction_key(state_, message, hop), state_.now);
  // A sender that restarts may repeat its transaction identifiers.
  const uint64_t command_hash = state_.make_key(message.verb, message.endpoint, message.call_id,
                                                message.connection_id, text::trim_space(message.sdp));
  if (transaction.command_hash == command_hash) return state_.legs.find_leg(transaction.leg);
  transaction = {.command_hash = command_hash};
  Leg* leg = message.call_id.empty() ? apply_endpoint_command(message, hop) : find_command_leg(message, hop);
  if (!leg) return nullptr;
  transaction.leg = leg->id;
  if (!message.call_id.empty()) apply_command(*leg, message, hop, transaction);
  return leg;
}

std::vector<MgcpHandler::GatewayEndpoint*> MgcpHandler::find_endpoints(const MgcpMessage& command,
                                                                       const Hop& hop) {
  const std::string name = normalize_endpoint(command);
  std::vector<GatewayEndpoint*> matches;
  if (names_all_endpoints(name)) {
    if (!deletes_connections(command)) return {};
    endpoints_.visit_values([&](GatewayEndpoint& endpoint) {
      if ((endpoint.gateway == hop.destination.host || endpoint.gateway == hop.source.host) &&
          matches_mgcp_endpoint(name, endpoint.name))
        matches.push_back(&endpoint);
    });
  } else {
    for (const HostId gateway : {hop.destination.host, hop.source.host}) {
      GatewayEndpoint* endpoint = endpoints_.find_value(state_.make_key(gateway, name));
      if (endpoint && matches.empty()) matches.push_back(endpoint);
    }
  }
  for (GatewayEndpoint* endpoint : matches) erase_ended_calls(state_, endpoint->calls);
  std::erase_if(matches, [](const GatewayEndpoint* endpoint) { return endpoint->calls.empty(); });
  return matches;
}

Leg* MgcpHandler::apply_endpoint_command(const MgcpMessage& command, const Hop& hop) {
  const bool is_deletion = deletes_connections(command);
  const uint64_t connection_hash = hash_connection_id(state_, command);
  std::map<LegId, Leg*> legs;
  for (GatewayEndpoint* endpoint : find_endpoints(command, hop)) {
    for (const LegId& id : endpoint->calls) {
      Leg* leg = legs[id] = state_.legs.find_leg(id);
      if (is_deletion)
        erase_connections(*leg, endpoint->gateway, connection_hash, state_.make_key(endpoint->name));
    }
    if (is_deletion && connection_hash == 0) endpoint->calls.clear();
  }
  for (const auto& [id, leg] : legs) {
    if (legs.size() > 1) {
      publish_gap(state_, *leg, {state_.now, state_.now + kTransactionLifetime}, "ambiguous",
                  "an MGCP command names the endpoints of several calls");
    }
    if (is_deletion || legs.size() == 1) commit_control_leg(state_, *leg);
  }
  return legs.size() == 1 ? legs.begin()->second : nullptr;
}

Leg* MgcpHandler::find_command_leg(const MgcpMessage& command, const Hop& hop) {
  // Each call agent has its own space of call identifiers.
  const auto make_id = [&](const HopEnd& agent) {
    return state_.make_id(command.call_id, format_ip_address(agent.endpoint.address));
  };
  if (Leg* leg = state_.legs.find_leg(make_id(hop.source))) return leg;
  // The sender can also be the gateway, or an agent that has taken over the call.
  for (const GatewayEndpoint* endpoint : find_endpoints(command, hop)) {
    for (const LegId& id : endpoint->calls) {
      Leg* leg = state_.legs.find_leg(id);
      if (!has_verb(command, "CRCX") && text::equals_ignoring_case(leg->call_id, command.call_id)) return leg;
    }
  }
  return has_verb(command, "CRCX") || has_verb(command, "MDCX")
             ? state_.open_leg(make_id(hop.source))
             : state_.legs.find_leg(make_id(hop.destination));
}

void MgcpHandler::apply_command(Leg& leg, const MgcpMessage& command, const Hop& hop,
                                Transaction& transaction) {
  const uint64_t connection_hash = hash_connection_id(state_, command);
  if (has_verb(command, "DLCX")) {
    const bool is_to_gateway =
        std::ranges::count(leg.get_negotiations(), hop.destination.host, &Negotiation::origin) != 0;
    erase_connections(leg, (is_to_gateway ? hop.destination : hop.source).host, connection_hash);
  }
  if (has_verb(command, "CRCX") || has_verb(command, "MDCX")) {
    if (leg.start == 0) leg.is_start_missed = has_verb(command, "MDCX");
    leg.is_refusable &= !leg.is_start_missed;
    add_control_command(state_, leg, hop, command.call_id);
    // A new connection gets its identifier from the response.
    transaction.connection_hash =
        connection_hash != 0 ? connection_hash : state_.make_key(command.transaction_id);
    if (Negotiation* connection =
            open_control_negotiation(state_, leg, hop, hop.destination.host, transaction.connection_hash)) {
      connection->add_answer(get_opposite(kGatewayRole), read_media(state_, leg, command));
      set_endpoint_leg(command, leg, *connection);
    }
  }
  commit_control_leg(state_, leg);
}

void MgcpHandler::apply_response(Leg& leg, const MgcpMessage& response, const Hop& hop,
                                 uint64_t connection_hash) {
  const auto connection = std::ranges::find_if(leg.edit_negotiations(), [&](const Negotiation& entry) {
    return entry.origin == hop.destination.host && entry.tag_hash == connection_hash;
  });
  if (connection == leg.edit_negotiations().end()) return;
  if (response.status >= 400) {
    if (!hop.destination.is_other_node())
      publish_event(state_, leg, hop, "relay_error", fmt::format("MGCP status {}", response.status));
    if (connection->get_party(kGatewayRole).media.empty())
      erase_connections(leg, hop.destination.host, connection_hash);
  } else {
    std::vector<SdpMedia> media = read_media(state_, leg, response);
    if (hop.is_sent_locally()) add_relay_addresses(state_, leg, media);
    if (!response.connection_id.empty()) connection->tag_hash = hash_connection_id(state_, response);
    connection->add_answer(kGatewayRole, std::move(media));
    set_endpoint_leg(response, leg, *connection);
  }
  commit_control_leg(state_, leg);
}

void MgcpHandler::set_endpoint_leg(const MgcpMessage& message, const Leg& leg, Negotiation& connection) {
  constexpr size_t kMaxCallsPerEndpoint = 8;
  const bool is_wildcard = message.endpoint.find_first_of("$*") != std::string_view::npos;
  if (message.endpoint.empty() || is_wildcard) return;
  std::string name = normalize_endpoint(message);
  connection.branch_hash = state_.make_key(name);
  GatewayEndpoint& endpoint = endpoints_.refresh_value(state_.make_key(connection.origin, name), state_.now);
  endpoint.gateway = connection.origin;
  endpoint.name = std::move(name);
  std::vector<LegId>& calls = endpoint.calls;
  erase_ended_calls(state_, calls);
  if (calls.size() < kMaxCallsPerEndpoint && std::ranges::count(calls, leg.id) == 0) calls.push_back(leg.id);
}

}  // namespace callcap::signaling
