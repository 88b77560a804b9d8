#pragma once

#include "signaling/tracker_state.h"

namespace callcap::signaling {

// A SIP message of a known leg. It borrows from the packet.
struct SipEvent {
  const SipMessage& message;
  Hop hop;
  SessionDescription description;  // Without media if the message has no SDP.
  DialogRole requester = DialogRole::kCaller;
  uint64_t tag_hash = 0;             // Of the callee's tag, or 0 if the message has none.
  SessionDescription early_session;  // RFC 3959.

  // The hop in the direction from the caller to the callee.
  Hop get_forward_hop() const {
    return message.is_request() == (requester == DialogRole::kCaller) ? hop : hop.get_reverse();
  }
};

}  // namespace callcap::signaling
