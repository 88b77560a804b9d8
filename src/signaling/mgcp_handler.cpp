#include "signaling/mgcp_handler.h"

#include <fmt/core.h>

#include "protocol/text.h"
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

// With a `connection_hash` of 0, erases all connections on the gateway.
void erase_connections(Leg& leg, const Hop& hop, uint64_t connection_hash) {
  std::erase_if(leg.negotiations, [&](const Negotiation& connection) {
    return connection.origin == hop.destination.host &&
           (connection_hash == 0 || connection.tag_hash == connection_hash);
  });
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
    Transaction* transaction = transactions_.find_value(
        state_.make_key(message.transaction_id, command_hop.source.host, command_hop.destination.host));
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
  Transaction& transaction = transactions_.refresh_value(
      state_.make_key(message.transaction_id, hop.source.host, hop.destination.host), state_.now);
  if (std::exchange(transaction.has_command, true)) return state_.legs.find_leg(transaction.leg);
  Leg* leg = find_command_leg(message, hop);
  if (leg) apply_command(*leg, message, hop, transaction);
  return leg;
}

Leg* MgcpHandler::find_command_leg(const MgcpMessage& command, const Hop& hop) {
  if (!command.call_id.empty()) {
    // Each call agent has its own space of call identifiers.
    const LegId id = state_.make_id(command.call_id, format_ip_address(hop.source.endpoint.address));
    return has_verb(command, "CRCX") || has_verb(command, "MDCX") ? state_.open_leg(id)
                                                                  : state_.legs.find_leg(id);
  }
  for (const HostId gateway : {hop.destination.host, hop.source.host}) {
    std::vector<LegId>* calls = endpoints_.find_value(state_.make_key(gateway, command.endpoint));
    if (!calls) continue;
    erase_ended_calls(state_, *calls);
    if (calls->size() == 1) return state_.legs.find_leg(calls->front());
    for (const LegId& id : *calls) {
      publish_gap(state_, *state_.legs.find_leg(id), {state_.now, state_.now + kTransactionLifetime},
                  "ambiguous", "an MGCP command names an endpoint that has several calls");
    }
  }
  return nullptr;
}

void MgcpHandler::apply_command(Leg& leg, const MgcpMessage& command, const Hop& hop,
                                Transaction& transaction) {
  transaction.leg = leg.id;
  const uint64_t connection_hash = command.connection_id.empty() ? 0 : state_.make_key(command.connection_id);
  if (has_verb(command, "DLCX")) erase_connections(leg, hop, connection_hash);
  if (has_verb(command, "CRCX") || has_verb(command, "MDCX")) {
    if (leg.start == 0) leg.is_start_missed = has_verb(command, "MDCX");
    leg.is_refusable &= !leg.is_start_missed;
    add_control_command(state_, leg, hop, command.call_id);
    // A new connection gets its identifier from the response.
    transaction.connection_hash =
        connection_hash != 0 ? connection_hash : state_.make_key(command.transaction_id);
    if (Negotiation* connection =
            open_control_negotiation(state_, leg, hop, hop.destination.host, transaction.connection_hash)) {
      connection->add_answer(get_opposite(kGatewayRole), parse_sdp(command.sdp).media);
    }
    set_endpoint_leg(command, hop, leg);
  }
  commit_control_leg(state_, leg);
}

void MgcpHandler::apply_response(Leg& leg, const MgcpMessage& response, const Hop& hop,
                                 uint64_t connection_hash) {
  const auto connection = std::ranges::find_if(leg.negotiations, [&](const Negotiation& entry) {
    return entry.origin == hop.destination.host && entry.tag_hash == connection_hash;
  });
  if (connection == leg.negotiations.end()) return;
  if (response.status >= 400) {
    if (!hop.destination.is_other_node())
      publish_event(state_, leg, hop, "relay_error", fmt::format("MGCP status {}", response.status));
    if (connection->get_party(kGatewayRole).media.empty()) erase_connections(leg, hop, connection_hash);
  } else {
    std::vector<SdpMedia> media = parse_sdp(response.sdp).media;
    if (hop.is_sent_locally()) add_relay_addresses(state_, leg, media);
    if (!response.connection_id.empty()) connection->tag_hash = state_.make_key(response.connection_id);
    connection->add_answer(kGatewayRole, std::move(media));
    set_endpoint_leg(response, hop, leg);
  }
  commit_control_leg(state_, leg);
}

void MgcpHandler::set_endpoint_leg(const MgcpMessage& message, const Hop& hop, const Leg& leg) {
  constexpr size_t kMaxCallsPerEndpoint = 8;
  const bool is_wildcard = message.endpoint.find_first_of("$*") != std::string_view::npos;
  if (message.endpoint.empty() || is_wildcard) return;
  std::vector<LegId>& calls =
      endpoints_.refresh_value(state_.make_key(hop.destination.host, message.endpoint), state_.now);
  erase_ended_calls(state_, calls);
  if (calls.size() < kMaxCallsPerEndpoint && std::ranges::count(calls, leg.id) == 0) calls.push_back(leg.id);
}

}  // namespace callcap::signaling
