#pragma once

#include "protocol/message_sink.h"
#include "protocol/sip.h"

namespace callcap {

// A message that is known to have been sent within this time before its capture is on time.
inline constexpr Duration kMaxOnTimeDelay = 200 * kMillisecond;

// When a message was sent, and how its capture relates to that.
struct SendTime {
  Timestamp earliest = 0;
  Timestamp latest = 0;  // The time of its capture.

  // A late message proves nothing about the time at which its call began, ended or held an address.
  bool is_late() const { return latest - earliest > kMaxOnTimeDelay; }
  void serialize(auto& archive) { archive(earliest, latest); }
};

// A message of SIP, relay control or a media channel, whichever way it was captured. It borrows from the
// packet.
struct SignalingEvent {
  TransportMessage message;  // With the addresses of its own hop, also if it is a copy.
  std::optional<SipMessage> sip;
  SendTime send_time;
  bool is_hep_copy = false;
  IpAddress hep_sender;
  Timestamp hep_timestamp = 0;
  // If not 0, only the HEP sender with this key shows the messages of the hop. See HepCoverage.
  uint32_t hep_sender_key = 0;

  // True for a copy of a message that is also captured in plain text.
  bool is_duplicate() const { return is_hep_copy && hep_sender_key == 0; }
};

}  // namespace callcap
