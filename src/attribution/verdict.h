#pragma once

#include <string_view>
#include <vector>

#include "attribution/decision.h"

namespace callcap {

// The manifest's name for the fact that eliminated the unknown call.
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
  kTranscodedCopy,
};

std::string_view get_evidence_name(Evidence evidence);
// True if the evidence with `name` is a match of addresses, which no other packet confirms.
bool is_address_evidence(std::string_view name);

// What some node says about the owner of a range. It is evidence, and puts no packet in a dump.
struct Ownership {
  // The values are those of pb::AttributedRange::Kind.
  enum class Kind : uint8_t {
    kUnknown,     // No known call can own the range.
    kAttributed,  // `call` owns it.
    kAmbiguous,   // It is withheld, with a gap in each of the `candidates`.
    kForeign,     // Like kAmbiguous, but the call that holds the range's addresses is not a candidate.
  };

  Kind kind = Kind::kUnknown;
  Party sender = Party::kUnknown;
  bool is_shed = false;
  CallReference call;
  std::vector<LegId> candidates;  // Sorted.

  bool is_attributed() const { return kind == Kind::kAttributed; }
  bool is_attributed_to(const CallReference& other) const {
    return is_attributed() && call.is_same_call(other);
  }
  // True if the packets go to a fragment.
  bool is_captured() const { return is_attributed() && !is_shed; }
  bool has_same_owner(const Ownership& other) const;
  // The legs that get a gap if the packets are missing.
  std::vector<LegId> get_affected_legs() const;

  void insert_candidate(const LegId& leg);
  // These make the ownership ambiguous, and keep its owner or candidates as candidates.
  void add_candidate(const LegId& leg);
  void add_candidates(const Ownership& other);
  void set_ambiguous();

  void serialize(auto& archive) { archive(kind, sender, is_shed, call, candidates); }
};

// This node's decision about a range. Only a ProvenOwner gives one that is attributed.
class Verdict : private Ownership {
 public:
  using Ownership::Kind;

  Verdict() = default;
  Verdict(const ProvenOwner& owner, Evidence owner_evidence);
  // `withheld_kind` must not be kAttributed.
  Verdict(Kind withheld_kind, std::vector<LegId> sorted_candidates);

  using Ownership::get_affected_legs;
  using Ownership::is_attributed;
  using Ownership::is_attributed_to;
  using Ownership::is_captured;
  bool has_same_owner(const Verdict& other) const { return Ownership::has_same_owner(other); }
  Kind get_kind() const { return kind; }
  const CallReference& get_call() const { return call; }
  const Ownership& get_ownership() const { return *this; }
  // Replaces the reference to the owner. It has no effect unless `reference` has a leg of the owner.
  void refine_call(const CallReference& reference);

  void serialize(auto& archive) { archive(static_cast<Ownership&>(*this), evidence, has_unknown_candidate); }

  using Ownership::candidates;
  using Ownership::is_shed;
  using Ownership::sender;
  Evidence evidence = Evidence::kNone;
  bool has_unknown_candidate =
      false;  // Evidence is missing, so a call that is no candidate can own the range.
};

}  // namespace callcap
