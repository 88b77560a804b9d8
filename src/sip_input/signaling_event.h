#pragma once

#include "protocol/message_sink.h"
#include "protocol/sip.h"
#include "sip_input/send_time.h"

namespace callcap {

// A message of SIP, relay control or a media channel, whichever way it was captured. It borrows from the
// packet.
struct SignalingEvent {
  TransportMessage message;  // With the addresses of its own hop, also if it is a copy.
  std::optional<SipMessage> sip;
  SendTime send_time;
  bool is_hep_copy = false;
  // If not 0, only the HEP sender with this key shows the messages of the hop. See HepCoverage.
  uint32_t hep_sender_key = 0;

  // True for a copy of a message that is also captured in plain text.
  bool is_duplicate() const { return is_hep_copy && hep_sender_key == 0; }
};

}  // namespace callcap
