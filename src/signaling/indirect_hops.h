#pragma once

#include "signaling/sip_event.h"

namespace callcap::signaling {

// Parses the host at the start of "<host>[:<port>][;<parameters>]". Returns nothing for a host name.
std::optional<IpAddress> parse_host_address(std::string_view input);
// Returns the host address of the URI in a Contact or Record-Route value.
std::optional<IpAddress> parse_uri_address(std::string_view header_value);

// Sets Leg::is_off_route and Leg::route_node. `leg` does not yet reflect `event`.
void update_route(TrackerState& state, Leg& leg, const SipEvent& event);

// Expects packets of `leg` on the nodes that the headers of `event` name behind a host outside the cluster,
// or as the target of a redirection. `leg` does not yet reflect `event`.
void expect_indirect_hops(TrackerState& state, Leg& leg, const SipEvent& event);

}  // namespace callcap::signaling
