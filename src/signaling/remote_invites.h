#pragma once

#include "proto/signaling.pb.h"
#include "protocol/expiring_map.h"
#include "signaling/sip_event.h"

namespace callcap::signaling {

// A B2BUA's node cannot link a leg over TLS of which only the other node of the hop has HEP copies. That node
// reports the link keys of the INVITE, and both legs get a gap if a leg of the B2BUA's node has one of them.
class RemoteInvites {
 public:
  // `state` must outlive the object.
  explicit RemoteInvites(TrackerState& state) : state_(state) {}

  // Call it after `invite`, an initial INVITE, is applied to `leg`.
  void add_invite(const Leg& leg, const SipMessage& invite, const Hop& hop);
  void add_peer_item(const pb::SignalingItem& item);

  void serialize(auto& archive) { archive(received_invites_); }

 private:
  struct Invite {
    LegId leg;
    Timestamp start = 0;  // Leg::start on the node with the copy.

    void serialize(auto& archive) { archive(leg, start); }
  };

  void publish_gaps(const Leg& leg, const Invite& invite);

  TrackerState& state_;
  ExpiringMap<Invite> received_invites_{kMaxRingingTime, 200'000};  // The latest for each link key.
};

}  // namespace callcap::signaling
