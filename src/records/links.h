#pragma once

#include "proto/records.pb.h"

namespace callcap {

// The evidence of a RELATED link between a leg whose start was missed and the LegId with its other party's
// tag. If a leg has that id, both are one dialog.
inline constexpr char kReversedTagsEvidence[] = "reversed_tags";

// The reason of the gaps of a leg that has several possible parents. In each of those, `holder` is that leg.
// A manifest extends them to all nodes, as `ambiguous` gaps.
inline constexpr char kUnlinkedLegReason[] = "unlinked_leg";

// In a manifest: the related call has the LegId of one of its legs, and the two may be one call.
inline constexpr char kSameIdentifiersEvidence[] = "same_identifiers";

inline constexpr char kReplacesEvidence[] = "replaces";

// False if `link` only lists another call.
inline bool may_join_legs(const pb::LinkRecord& link) {
  return link.relation() != pb::LinkRecord::RELATED || link.evidence() == kReversedTagsEvidence;
}

}  // namespace callcap
