#pragma once

#include "base/time.h"
#include "protocol/unreadable_signaling.h"

namespace callcap::signaling {

// When this node last exchanged signaling whose call cannot be identified.
class UnreadableTraffic {
 public:
  // A node reacts to a message within this time.
  static constexpr Duration kReactionTime = 2 * kSecond;

  void add_message(UnreadableProtocol protocol, bool is_sent, bool is_received, Timestamp time) {
    if (protocol == UnreadableProtocol::kH248) {
      if (is_sent || is_received) gateway_control_time_ = time;
      return;
    }
    if (is_sent) sent_time_ = time;
    if (is_received) received_time_ = time;
  }
  // Notes a HEP copy of one of this node's SIP messages.
  void add_hep_copy(Timestamp time) { hep_expiry_time_ = time + kHour; }

  // A node that copies its SIP with HEP has no unreadable SIP.
  bool has_hep_copies(Timestamp time) const { return time < hep_expiry_time_; }
  bool has_sent_sip_since(Timestamp time) const { return sent_time_ >= time && !has_hep_copies(time); }
  bool has_received_sip_since(Timestamp time) const {
    return received_time_ >= time && !has_hep_copies(time);
  }
  bool has_gateway_control_since(Timestamp time) const { return gateway_control_time_ >= time; }

  void serialize(auto& archive) {
    archive(sent_time_, received_time_, gateway_control_time_, hep_expiry_time_);
  }

 private:
  Timestamp sent_time_ = -kMaxTimestamp;
  Timestamp received_time_ = -kMaxTimestamp;
  Timestamp gateway_control_time_ = -kMaxTimestamp;
  Timestamp hep_expiry_time_ = -kMaxTimestamp;
};

}  // namespace callcap::signaling
