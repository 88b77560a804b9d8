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
// The related call began with a REFER in this one, or a REFER in one of them names a dialog of the other.
inline constexpr char kTransferEvidence[] = "transfer";

// The evidence of the RELATED links for a Replaces header whose dialog the node does not know, in the row of
// the header's leg and in that of a LegId that the dialog can have. The index links the legs if that row has
// the dialog.
inline constexpr char kReplacingLegEvidence[] = "replacing_leg";
inline constexpr char kReplacedDialogEvidence[] = "replaced_dialog";
// The evidence of a RELATED link to the leg of a REFER, in the row of the dialog that the new leg would
// replace.
inline constexpr char kReferEvidence[] = "refer";
// The evidence of a RELATED link for an INVITE that names a parent which the node does not know. Its `other`
// has no tag. The index relates the leg to those with that Call-ID, by links with the second evidence.
inline constexpr char kNamedParentEvidence[] = "named_parent";
inline constexpr char kNamedCallEvidence[] = "named_call_id";

inline bool is_replaces_header(const pb::LinkRecord& link) {
  return link.evidence() == kReplacingLegEvidence || link.evidence() == kReplacedDialogEvidence;
}

// True if `link` is only evidence for the index, and no entry of `related_calls`.
inline bool is_internal_link(const pb::LinkRecord& link) {
  return link.evidence() == kReversedTagsEvidence || link.evidence() == kReferEvidence ||
         link.evidence() == kNamedParentEvidence || is_replaces_header(link);
}

// False if `link` only lists another call.
inline bool may_join_legs(const pb::LinkRecord& link) {
  return link.relation() != pb::LinkRecord::RELATED || link.evidence() == kReversedTagsEvidence;
}

// True if the call of a row depends on the row of `link.other`.
inline bool requires_other_row(const pb::LinkRecord& link) {
  return may_join_legs(link) || is_replaces_header(link);
}

}  // namespace callcap
