#include "rules/recording_filter.h"

#include "rules/fragment_redaction.h"

namespace callcap {
namespace {

// Returns the latest time at which a rule for the fragment can have been matched.
Timestamp get_selection_time(const RecordingEvidence& evidence) {
  Timestamp time = evidence.call_start.end;
  for (const RecordingSelector& selector : evidence.selectors) {
    if (!selector.is_command()) time = std::max(time, selector.time);
  }
  return time;
}

// Returns nothing if the first emission of `fragment` is stored with all that the rules allow.
std::optional<RecordingDecision> decide_fragment(const RuleSet& rules, Duration default_retention,
                                                 const EmittedFragment& fragment) {
  const RecordingEvidence& evidence = *fragment.origin.recording;
  RecordingDecision decision =
      rules.decide_recording(evidence, fragment.get_packet_times(), default_retention);
  if (!evidence.previous) return decision;
  const RecordingDecision first =
      rules.decide_recording(*evidence.previous, fragment.get_packet_times(), default_retention);
  if (decision.recording != pb::Rule::ALL ||
      (first.recording == pb::Rule::ALL && first.payload_retention == decision.payload_retention))
    return std::nullopt;
  return decision;
}

// Thread-safe.
void apply_decision(const std::optional<RecordingDecision>& decision, EmittedFragment& fragment) {
  if (!decision) {
    fragment = {};
    return;
  }
  // The encoder cannot derive the payloads of a past slice from another node's.
  if (fragment.origin.recording->previous) fragment.origin.is_live = false;
  fragment.origin.policy.payload_retention = decision->payload_retention;
  redact_fragment(fragment, *decision);
}

}  // namespace

void apply_rules(const RuleSet& rules, Duration default_retention, EmittedFragment& fragment) {
  apply_decision(decide_fragment(rules, default_retention, fragment), fragment);
}

Task<> RecordingFilter::apply_rules(std::vector<EmittedFragment>& fragments) {
  Timestamp time = 0;
  for (const EmittedFragment& fragment : fragments)
    time = std::max(time, get_selection_time(*fragment.origin.recording));
  const RuleSet& rules = *co_await rules_.wait_for_rules(time);
  std::vector<std::optional<RecordingDecision>> decisions;
  decisions.reserve(fragments.size());
  for (const EmittedFragment& fragment : fragments)
    decisions.push_back(decide_fragment(rules, rules_.get_default_retention(), fragment));
  co_await run_in_worker(loop_, WorkerPool::kCompute, [&] {
    for (size_t index = 0; index < fragments.size(); ++index)
      apply_decision(decisions[index], fragments[index]);
  });
}

}  // namespace callcap
