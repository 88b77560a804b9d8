#pragma once

#include <cstdint>

// Decides whether an instance continues the call of the earlier instances with its Call-ID and From tag. An
// instance is what one node saw of a leg, from a first message that it could not relate to the previous ones.
// Every fact defaults to the value that joins nothing, so missing evidence never merges two calls.
namespace callcap {

enum class Reuse : uint8_t {
  kUndecided,  // The instances are listed as two calls, and the answer states that they may be one.
  kSameCall,
  kOtherCall,
};

// How an identifier of the later instance compares with those of the earlier call.
enum class Identifier : uint8_t {
  kUnrelated,
  kCommon,
  kReused,  // It is equal, but the messages show that it cannot name the same transaction or dialog.
};

struct ReuseEvidence {
  // Of the earlier call, at the start of the later instance.
  enum class Phase : uint8_t { kSetup, kFailed, kAnswered, kEnded };
  // What the sender of the later instance's INVITE has in the earlier call.
  enum class Sender : uint8_t {
    kUnrelated,
    kFailedAttempt,  // It sent an INVITE that failed within the retry window.
    kOpenAttempt,    // It received an INVITE, whose transaction or dialog is open.
  };
  enum class Numbers : uint8_t { kUnknown, kEqual, kOneDifferent, kBothDifferent };
  // Whether the later instance's node could have missed a message since the earlier call's last one.
  enum class Loss : uint8_t { kPossible, kNone };
  // Whether the earlier call has a message after the start of the later instance.
  enum class Overlap : uint8_t {
    kUnknown,
    kOnOtherNode,  // No node has the two as separate instances.
    kOnSameNode,
  };
  // Whether a transaction of the later instance had a 2xx response.
  enum class Acceptance : uint8_t { kPossible, kNone };

  bool has_invite = false;  // The later instance starts with an initial INVITE.
  // The earlier call's last transaction of its setup ended so long ago that no retry or fork can follow.
  bool is_setup_over = false;
  // The later instance's node has missed nothing since an attempt, of which a fork or retry can start.
  bool is_setup_observed = false;
  // Its INVITE can be a fork of the earlier call's caller, or that call's return from an outside server.
  bool fits_fork = false;
  bool has_reused_sequence = false;  // A request has a known CSeq on its hop, and another Via branch.
  // The later instance starts inside a dialog, with the numbers of a pending attempt whose answer can be
  // missing.
  bool fits_pending_attempt = false;
  Identifier transaction = Identifier::kUnrelated;
  Identifier dialog = Identifier::kUnrelated;
  Phase phase = Phase::kSetup;
  Sender sender = Sender::kUnrelated;
  Numbers numbers = Numbers::kUnknown;
  Loss loss = Loss::kPossible;
  Overlap overlap = Overlap::kUnknown;
  Acceptance acceptance = Acceptance::kPossible;
};

Reuse decide_reuse(const ReuseEvidence& evidence);
// For `evidence` that gives kSameCall. True if a second call in progress could have the same messages.
bool may_be_concurrent_call(const ReuseEvidence& evidence);

}  // namespace callcap
