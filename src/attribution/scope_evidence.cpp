#include "attribution/scope_evidence.h"

#include <algorithm>

namespace callcap {

void update_failure_scope(EvidenceCoverage& coverage, const StreamHistory& stream, size_t range_index,
                          const Evaluation& evaluation, Timestamp now) {
  if (stream.key.kind != StreamKind::kRtp || !stream.is_received) return;
  const BindingMatches& matches = evaluation.matches;
  const auto is_holder = [](const BindingMatch& match) {
    return match.is_current() && match.has_local_address();
  };
  FailureScope& scope = coverage.get_scope();
  if (!evaluation.verdict.is_attributed()) {
    const Timestamp start = stream.ranges[range_index].start;
    const Timestamp end = stream.get_last_packet_time(range_index);
    // Early media can precede its SDP, and a short stream can be the last of an ended call.
    if ((matches.empty() ? now : end) >= start + kAnswerWindow && std::ranges::none_of(matches, is_holder) &&
        evaluation.verdict.get_kind() != Verdict::Kind::kForeign)
      scope.add_unexplained_stream(end);
    return;
  }
  const auto holder = std::ranges::find_if(matches, is_holder);
  if (range_index != 0 || holder == matches.end()) return;
  const MediaBinding& binding = *holder->binding;
  // Two nodes' bindings from one message end at slightly different times, and can name unlinked legs.
  const auto is_local_equivalent = [&](const BindingMatch& match) {
    return match.binding->sender.empty() && match.has_local_address() &&
           (match.is_current() || match.has_same_call(*holder));
  };
  const TimeRange setup = {binding.call_start - kTimeTolerance, binding.range.start + kTimeTolerance};
  if (!coverage.get_local_signaling_losses().overlaps(setup))
    scope.add_stream(/*needs_remote_signaling=*/std::ranges::none_of(matches, is_local_equivalent));
}

}  // namespace callcap
