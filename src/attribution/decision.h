#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "attribution/call_reference.h"

// The facts about one range, and the function that decides its owner (docs/design/attribution.md). Every fact
// is an enum whose default, kUnknown, eliminates no candidate.
namespace callcap {

// The range's source is another range whose owner says something about this one's.
enum class SourceKind : uint8_t {
  kUnknown,
  kNone,
  kSameSender,   // The range continues the source. Its sender may have moved to another call.
  kSamePackets,  // The range copies, quotes or accompanies the source, so both have one owner.
};

// What is known about calls whose bindings this node does not have.
enum class Completeness : uint8_t {
  kUnknown,
  kNoSignOfOtherCall,  // Bindings may be missing, but no packet indicates a new call on the range's port.
  kAllBindings,        // Of the nodes that forward SIP, or have had no call.
  kAllNodes,           // Nor can a node that has only carried media have begun to forward SIP.
};

// The relation of a candidate to the range's source.
enum class Lineage : uint8_t {
  kUnknown,    // The call is a candidate of the source.
  kUnrelated,  // There is no source, or it has no owner and the call is not among its candidates.
  kExcluded,   // The source belongs to another call.
  kOwner,
};

// How the range's addresses match the candidate's bindings. The known values are in order of strength.
enum class AddressMatch : uint8_t {
  kUnknown,
  kNone,
  kPeerOnly,   // The destination is the peer of a binding with another local port.
  kLocalOnly,  // The local address of a binding matches.
  kOffer,      // The destination is in an offer whose answer can still announce the source.
  kHost,       // One address matches, and the other is on a host that takes part in the call.
  kBoth,
};

// The start of the range relative to the time in which the candidate held the matching address.
enum class Timing : uint8_t {
  kUnknown,
  kBeforeCall,       // The sender was running before the call had the address.
  kStartUnobserved,  // The call has the address, but the sender may have started in an earlier call.
  kDuringCall,
  kSuperseded,  // The binding is open, but its media has stopped and a later call announced the address.
  kAtEnd,       // The binding has ended so recently that the call's parties may not know it.
  kAfterEnd,
};

// Whether the candidate has another stream in the range's direction.
enum class Exclusivity : uint8_t { kUnknown, kOnlyStream, kSecondStream };

// What the sender does after the start of the range.
enum class Lifetime : uint8_t {
  kUnknown,
  kBrief,
  kRunning,
  kStopped,
  kPrecedesAnswer,  // It ran without a pause into the candidate's setup, but not beyond it.
  kLastsWithCall,   // It ran for as long as the candidate held the address.
};

struct CandidateFacts {
  Lineage lineage = Lineage::kUnknown;
  AddressMatch address = AddressMatch::kUnknown;
  Timing timing = Timing::kUnknown;
  Exclusivity exclusivity = Exclusivity::kUnknown;
  Lifetime lifetime = Lifetime::kUnknown;

  bool operator==(const CandidateFacts&) const = default;
};

// A known call that could own the range.
struct Candidate {
  CandidateFacts facts;
  Party sender = Party::kUnknown;
  bool is_shed = false;
  CallReference call;
};

// Besides `candidates`, every range has one implicit candidate: a call that this node does not know.
struct RangeEvidence {
  SourceKind source = SourceKind::kUnknown;
  Completeness completeness = Completeness::kUnknown;
  absl::InlinedVector<Candidate, 3> candidates;
};

struct Decision;

// The candidate that remained after all others, including the unknown call, were eliminated.
class ProvenOwner {
 public:
  const Candidate& get_candidate() const { return candidate_; }

 private:
  friend Decision decide_owner(const RangeEvidence& evidence);
  explicit ProvenOwner(const Candidate& candidate) : candidate_(candidate) {}

  Candidate candidate_;
};

struct Decision {
  absl::InlinedVector<uint32_t, 4> remaining_indexes;  // Of the candidates that no rule eliminated.
  // Of the eliminated candidates that are no less likely than the unknown call, if that remains, or that no
  // sufficient evidence excludes. They get a gap like the remaining ones.
  absl::InlinedVector<uint32_t, 4> fallback_indexes;
  std::optional<ProvenOwner> owner;
};

// A pure function. Replacing any fact by kUnknown never creates or changes the owner, and never eliminates a
// candidate.
Decision decide_owner(const RangeEvidence& evidence);

}  // namespace callcap
