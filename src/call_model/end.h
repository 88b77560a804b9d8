#pragma once

#include <cstdint>
#include <string_view>

// How a leg ends on a node that has published no end, and what an end is based on.
namespace callcap {

enum class EndBasis : uint8_t {
  kInferred,        // By the index, from silence or from missing coverage.
  kSnifferTimeout,  // A node that captured the hop saw no outcome in time.
  kMessage,         // A node captured the message that ended the hop.
};

// `reason` is a LegRecord.end_reason.
EndBasis get_published_end_basis(std::string_view reason);

// The defaults prove nothing, and give an open end.
struct EndEvidence {
  enum class OtherEnd : uint8_t {
    kNone,
    kProbable,  // Another leg ended while this node missed signaling, and no later media was captured.
    kCertain,   // Another node captured the end of this dialog, or a final response upstream.
  };
  enum class Media : uint8_t {
    kInconclusive,  // It runs, or the call can be silent.
    kUnobserved,    // It is expected, and no node could capture it for a media timeout.
    kStopped,       // It is expected, and its nodes captured silence for a media timeout.
  };
  enum class Signaling : uint8_t {
    kIncomplete,  // The node's coverage does not reach the timeout of `phase`.
    kSilent,      // It does, and shows no activity.
    kAckMissing,  // The node captured the whole ACK timeout, and no ACK or later activity.
  };
  enum class Phase : uint8_t { kSetup, kAnswered, kOnHold };

  OtherEnd other_end = OtherEnd::kNone;
  bool is_shed = false;  // A node reports nothing about a leg after its refusal.
  Media media = Media::kInconclusive;
  Signaling signaling = Signaling::kIncomplete;
  Phase phase = Phase::kSetup;
};

enum class EndDecision : uint8_t {
  kOtherEnd,
  kMediaTimeout,
  kAckTimeout,
  kRingingTimeout,
  kHoldTimeout,
  kDialogTimeout,
  // The call was in progress until the named time, and nothing is known afterwards.
  kOpenAtLastActivity,
  kOpenAtOtherEnd,
  kOpenAtMissedSignaling,
};

EndDecision decide_end(const EndEvidence& evidence);

}  // namespace callcap
