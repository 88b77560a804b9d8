#pragma once

#include "call_model/instance.h"

// Relay control names a session only by its Call-ID and tags, which consecutive calls can share. A session is
// a part of a call only if the call's SIP continues to its start.
namespace callcap {

// The offer of a failover follows the failure, or the deletion of the previous session, within this time.
inline constexpr Duration kMaxFailoverDelay = 200 * kMillisecond;

// What one node knows when it sees a relay command with the identifiers of a leg.
struct CommandEvidence {
  enum class Command : uint8_t {
    kOther,
    kFirstOffer,     // An offer without a callee tag.
    kUnknownCallee,  // An offer or answer with a new callee tag, which answers no known offer.
    kRepeatedOffer,  // An offer after a deletion, with the two tags of that session's first offer.
  };
  // Of the leg's latest session.
  enum class Session : uint8_t { kNone, kOpen, kDeleted, kDeletedAfterAnswer };
  // Of the call's SIP, on this node or according to the nodes that see it.
  enum class Dialog : uint8_t { kUnknown, kEndedElsewhere, kAwaitsOffer, kOpen, kEnded };

  Command command = Command::kOther;
  Session session = Session::kNone;
  Dialog dialog = Dialog::kUnknown;
  bool follows_pause = false;  // The last message that can cause it is older than kMaxFailoverDelay.
  // The node publishes nothing for the leg, or its own LegRecord describes each session.
  bool lacks_session_records = false;
  // The command is an offer, and the controller has finished a session whose Call-ID is that of no SIP leg.
  bool follows_private_session = false;
};

// With kUndecided, the command starts a session that the index assigns to a call.
Reuse decide_reuse(const CommandEvidence& evidence);

// The start of a session, as the index sees it.
struct SessionStart {
  Timestamp time = 0;
  uint32_t tag_hash = 0;         // Of the callee's tag in its first command, or 0.
  Timestamp previous_start = 0;  // Of the previous session of the call, or 0.
  bool repeats_tag = false;      // The previous session began with `tag_hash` too.
  bool follows_link = false;     // The controller has linked the previous session to a SIP leg.
  bool has_link = false;         // It has linked this one.
  bool has_other_leg =
      false;  // A node is an endpoint of the leg, and has linked it to another, as a B2BUA does.
};

// `call` has the instances of one call, and can be empty.
Reuse decide_reuse(std::span<const Instance> call, const SessionStart& session);

}  // namespace callcap
