#pragma once

#include "signaling/sip_event.h"

// The pairs of hosts between which the later requests of a leg can be sent.
namespace callcap::signaling {

// In place of a host in Leg::route_hops: the other host was given a host name, which can have any address.
inline constexpr HostId kNamedHost = UINT64_MAX;
// Likewise: the other host has TLS with a host outside the cluster, whose operator can have further ones.
inline constexpr HostId kUnknownHost = UINT64_MAX - 1;

// True if the URI in a Contact or Record-Route value needs TLS or WebSocket.
bool is_encrypted_contact(std::string_view contact);

// Extends Leg::route_hops. The attempts of `leg` reflect `event`.
void update_route_hops(TrackerState& state, Leg& leg, const SipEvent& event);

}  // namespace callcap::signaling
