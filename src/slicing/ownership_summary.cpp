#include "slicing/ownership_summary.h"

namespace callcap {

OwnershipSummary summarize_ownership(const StreamHistory& stream, const TimeRange& time_range) {
  OwnershipSummary summary;
  const Verdict* first = nullptr;
  bool is_uniform = true;
  visit_ranges(stream, time_range, [&](const StreamRange& range, const TimeRange&) {
    ++summary.range_count;
    summary.has_pending |= range.state == StreamRange::State::kPending;
    summary.has_provisional |= range.state == StreamRange::State::kProvisional;
    summary.has_captured |= range.verdict.is_captured();
    summary.has_unattributed |= !range.verdict.is_attributed();
    summary.has_candidates |= !range.verdict.candidates.empty();
    summary.has_unknown_candidate |= range.verdict.has_unknown_candidate;
    summary.may_be_media |= range.may_be_media;
    const Timestamp verdict_time = range.next_evaluation_time - kEvaluationInterval;
    summary.has_late_verdict |=
        verdict_time >= std::max(time_range.end, range.start + 2 * kEvaluationInterval);
    summary.has_later_verdict |= verdict_time >= time_range.end;
    if (!first) first = &range.verdict;
    is_uniform &= range.verdict.is_captured() && range.verdict.has_same_owner(*first);
  });
  if (is_uniform) summary.sole_owner = first;
  return summary;
}

bool awaits_owner(const StreamHistory& stream, const TimeRange& time_range) {
  const OwnershipSummary summary = summarize_ownership(stream, time_range);
  return !summary.is_final() && (stream.key.kind != StreamKind::kUdp || summary.has_candidates ||
                                 summary.has_captured || summary.may_be_media);
}

}  // namespace callcap
