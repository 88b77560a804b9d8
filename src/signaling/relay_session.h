#pragma once

#include "protocol/relay_control.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// The fork that a relay command names. A hash is 0 if the command lacks the value.
struct RelayFork {
  uint64_t tag_hash = 0;     // Of the callee's tag.
  uint64_t branch_hash = 0;  // Of the Via branch.

  void serialize(auto& archive) { archive(tag_hash, branch_hash); }
};

// What is known of the ports of a session while an offer awaits its answer. The relay has by then allocated
// those that face the offerer, but only the reply to an answer or its statistics disclose them.
struct PendingOffer {
  Timestamp time = 0;  // Of the latest command with SDP.
  std::vector<uint16_t> disclosed_ports;
  std::array<IpAddress, 2> signaling_addresses;  // By DialogRole.
  std::vector<uint64_t> callee_tag_hashes;

  void serialize(auto& archive) { archive(time, disclosed_ports, signaling_addresses, callee_tag_hashes); }
};

// The negotiations of a leg that are the sides of its session on one relay. One side faces the caller, and
// one faces each fork. The sides of forks are in order of their latest SDP.
class RelaySession {
 public:
  // `hop` is that of a command. The arguments must outlive the object.
  RelaySession(TrackerState& state, Leg& leg, const Hop& hop);

  // Returns the side that faces `facing`, which it creates if necessary, or null beyond the limit.
  Negotiation* open_side(DialogRole facing, const RelayFork& fork);
  // Removes the sides that a delete command for `fork` ends.
  void delete_sides(const RelayFork& fork);

  // Returns the side that faces a subscriber or publisher. The relay has the role of its caller.
  Negotiation* open_subscription(uint64_t tag_hash);

  std::optional<PendingOffer> find_pending_offer() const;
  // Outputs a binding that ends now for each of `ports` that `offer` lacks.
  void bind_undisclosed_ports(const PendingOffer& offer, const std::vector<RelayPorts>& ports);

 private:
  // Returns the latest side of a fork that satisfies `predicate`, or null.
  Negotiation* find_fork_side(const auto& predicate) const;
  bool is_side(const Negotiation& side) const {
    return side.origin == caller_origin_ || side.origin == callee_origin_ ||
           side.origin == subscription_origin_;
  }
  void delete_all_sides();

  TrackerState& state_;
  Leg& leg_;
  const Hop& hop_;
  uint64_t caller_origin_;
  uint64_t callee_origin_;
  uint64_t subscription_origin_ = ~caller_origin_;
};

}  // namespace callcap::signaling
