#pragma once

#include <optional>

#include "traffic/sdp.h"
#include "traffic/sip_message.h"

namespace callcap::traffic {

// The optional parts of a message, and the hops [first_hop, end_hop) that it crosses.
struct MessageOptions {
  std::optional<SessionDescription> sdp;
  std::string extra_headers;
  std::string sip_fragment;  // A message/sipfrag body.
  size_t first_hop = 0;
  size_t end_hop = SIZE_MAX;
  bool deletes_relay_session = false;
  bool is_ignored = false;  // The receiver on the route's last hop sends no 100 Trying.
};

struct Delivery {
  Microseconds relay_update =
      0;  // When the relay acts on the message, if it passes the element that rewrites SDP.
  Microseconds arrival = 0;  // When the last element has processed the message.
};

// Sends SIP messages along one route as its proxies and B2BUA would, with 100 Trying, hop-by-hop CANCEL and
// ACK, and the edge proxy's relay control. `builder` must outlive the session.
class SipSession {
 public:
  SipSession(CallBuilder& builder, SipRoute route) : builder_(&builder), route_(std::move(route)) {}

  const SipRoute& get_route() const { return route_; }
  size_t get_last_hop() const { return route_.size() - 1; }

  Delivery send_request(const Transaction& transaction, Microseconds time,
                        const MessageOptions& options = {}) {
    return send_response(transaction, 0, time, options);
  }
  Delivery send_response(const Transaction& transaction, int status, Microseconds time,
                         const MessageOptions& options = {});

 private:
  Microseconds control_relay(const SipMessage& message, const MessageOptions& options, Microseconds time);
  // These send on one hop and return the time at which the receiver is ready to send.
  Microseconds send_acknowledged_message(size_t hop_index, const SipMessage& message, Microseconds time);
  Microseconds send_message(size_t hop_index, const SipMessage& message, Microseconds time);

  CallBuilder* builder_;
  SipRoute route_;
};

}  // namespace callcap::traffic
