#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/leg_id.h"
#include "base/time.h"

// The facts about the possible parents of one leg, and the function that decides among them
// (docs/design/correlation.md). Every fact is an enum whose default, kUnknown, proves nothing and removes no
// gap.
namespace callcap::linking {

// What the leg has of the candidate.
enum class Basis : uint8_t {
  kUnknown,      // Phone numbers, or media that several calls have.
  kCopiedValue,  // An equal value, which may be a constant.
  kUniqueValue,  // An equal value that a specification or the option link-header declares unique.
  kReference,    // Something that only the candidate's call has, such as its Call-ID or its relay port.
};

enum class NumberMatch : uint8_t {
  kUnknown,
  kEqual,          // Both numbers are those of a leg of the candidate's call.
  kEqualInInvite,  // They are those of the candidate's INVITE, which is pending.
};

enum class ValueUse : uint8_t {
  kUnknown,
  kFirstCall,  // No earlier call had the value.
};

enum class Continuity : uint8_t {
  kUnknown,  // Another call may have taken over the candidate's Call-ID, port or place in a bridge.
  kSameCall,
};

enum class Plausibility : uint8_t {
  kUnknown,
  kImplausible,  // The candidate shows that the value is shared, but cannot be the parent.
};

struct CandidateFacts {
  Basis basis = Basis::kUnknown;
  NumberMatch numbers = NumberMatch::kUnknown;
  ValueUse value_use = ValueUse::kUnknown;
  Continuity continuity = Continuity::kUnknown;
  Plausibility plausibility = Plausibility::kUnknown;
};

struct Candidate {
  uint32_t rank = 0;  // Equal for the candidates that one value matches. Lower ranks take precedence.
  LegId root;         // Of its call.
  Timestamp start = 0;
  CandidateFacts facts;
};

struct LinkEvidence {
  absl::InlinedVector<Candidate, 4> candidates;  // By rank.
};

struct Decision;

class ProvenParent {
 public:
  uint32_t get_index() const { return index_; }

 private:
  friend Decision decide_parent(const LinkEvidence& evidence);
  explicit ProvenParent(uint32_t index) : index_(index) {}

  uint32_t index_;
};

// The indexes are those of LinkEvidence::candidates.
struct Decision {
  std::optional<ProvenParent> parent;
  // Empty with a `parent`. The leg and these candidates get a gap, and list each other in `related_calls`.
  absl::InlinedVector<uint32_t, 4> related_indexes;
};

// A pure function. The parent is the latest candidate of the first rank whose candidates are all in one call,
// if its facts prove the link.
Decision decide_parent(const LinkEvidence& evidence);

}  // namespace callcap::linking
