#pragma once

#include <string_view>
#include <vector>

#include "base/leg_id.h"
#include "base/time.h"

namespace callcap {

// Bound on the difference between two nodes' times for one event: clock error plus network delay.
inline constexpr Duration kTimeTolerance = 200 * kMillisecond;

// A leg, and the root of its call as far as it was known. Consecutive calls can have the same LegId, and only
// their times distinguish them.
struct CallReference {
  LegId leg;
  LegId root;
  Timestamp time = kMaxTimestamp;  // A time during the call. The default matches every call with the LegId.
  Timestamp call_start = 0;        // Not after `time`. Nodes can differ about it, so it proves no reuse.
  Timestamp reuse_time = 0;        // If not 0, references with an earlier `time` are to another call.

  bool has_leg(const LegId& id) const { return leg == id || root == id; }
  bool is_same_call(const CallReference& other) const {
    return (has_leg(other.root) || has_leg(other.leg)) && time >= other.reuse_time &&
           other.time >= reuse_time;
  }
};

// The values are those of pb::StreamRecord::Party.
enum class Party : uint8_t { kUnknown, kCaller, kCallee };

enum class Evidence : uint8_t {
  kNone,
  kForwardedCopy,
  kUpstream,
  kContinuity,
  kBothAddresses,
  kSignalingAddress,
  kOnlyStream,
  kSourceAddress,
  kRelatedStream,
  kQuotedPacket,
  kForwardedOriginal,
};

std::string_view get_evidence_name(Evidence evidence);

// The owner of a range of a stream.
struct Verdict {
  // The values are those of pb::AttributedRange::Kind.
  enum class Kind : uint8_t {
    kUnknown,     // No known call can own the range.
    kAttributed,  // `call` owns it.
    kAmbiguous,   // It is withheld, with a gap in each of the `candidates`.
    kForeign,     // Like kAmbiguous, but the call that holds the range's addresses is not a candidate.
  };

  Kind kind = Kind::kUnknown;
  Evidence evidence = Evidence::kNone;
  Party sender = Party::kUnknown;
  bool is_shed = false;
  CallReference call;
  std::vector<LegId> candidates;

  bool is_attributed() const { return kind == Kind::kAttributed; }
  bool is_attributed_to(const CallReference& other) const {
    return is_attributed() && call.is_same_call(other);
  }
  // True if the packets go to a fragment.
  bool is_captured() const { return is_attributed() && !is_shed; }
  bool has_same_owner(const Verdict& other) const;
  // The legs that get a gap if the packets are missing.
  std::vector<LegId> get_affected_legs() const;

  void insert_candidate(const LegId& leg);
  // These make the verdict ambiguous, and keep its owner or candidates as candidates.
  void add_candidate(const LegId& leg);
  void add_candidates(const Verdict& other);
  void set_ambiguous();

  void serialize(auto& archive) { archive(kind, evidence, sender, is_shed, call, candidates); }
};

}  // namespace callcap
