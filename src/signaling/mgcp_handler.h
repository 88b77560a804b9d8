#pragma once

#include "protocol/expiring_map.h"
#include "protocol/mgcp.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Follows the connections of MGCP gateways. An MGCP call is a leg of its own, which joins the SIP leg that
// carries its media address.
class MgcpHandler {
 public:
  // `state` must outlive the handler.
  explicit MgcpHandler(TrackerState& state) : state_(state) {}

  // Returns the leg of `message`, or null if it belongs to no call.
  Leg* handle_message(const MgcpMessage& message, const Hop& hop);

  size_t get_transaction_count() const { return transactions_.size(); }

  void serialize(auto& archive) { archive(transactions_, endpoints_); }

 private:
  struct Transaction {
    LegId leg;
    uint64_t connection_hash = 0;  // 0 unless the command creates or modifies a connection.
    uint64_t command_hash = 0;
    bool has_reply = false;

    void serialize(auto& archive) { archive(leg, connection_hash, command_hash, has_reply); }
  };
  struct GatewayEndpoint {
    HostId gateway = 0;
    std::string name;  // In lower case.
    std::vector<LegId> calls;

    void serialize(auto& archive) { archive(gateway, name, calls); }
  };

  // Returns the endpoints with a call that `command` names, on either end of `hop`.
  std::vector<GatewayEndpoint*> find_endpoints(const MgcpMessage& command, const Hop& hop);
  // For a `command` without a call identifier. Returns its leg if its endpoints have exactly one.
  Leg* apply_endpoint_command(const MgcpMessage& command, const Hop& hop);
  Leg* find_command_leg(const MgcpMessage& command, const Hop& hop);
  void apply_command(Leg& leg, const MgcpMessage& command, const Hop& hop, Transaction& transaction);
  void apply_response(Leg& leg, const MgcpMessage& response, const Hop& hop, uint64_t connection_hash);
  // Also sets the Negotiation::branch_hash of `connection` to the hash of the endpoint's name.
  void set_endpoint_leg(const MgcpMessage& message, const Leg& leg, Negotiation& connection);

  // T-HIST in RFC 3435.
  static constexpr Duration kTransactionLifetime = 30 * kSecond;

  TrackerState& state_;
  ExpiringMap<Transaction> transactions_{kTransactionLifetime, kMaxControlTransactionCount};
  // The calls of each endpoint, for the commands that name none.
  ExpiringMap<GatewayEndpoint> endpoints_{kAnsweredLegTimeout, kMaxMgcpEndpointCount};
};

}  // namespace callcap::signaling
