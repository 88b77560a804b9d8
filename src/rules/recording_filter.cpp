#include "rules/recording_filter.h"

#include "rules/fragment_redaction.h"

namespace callcap {
namespace {

// Returns the latest time at which a rule for the fragment can have been matched.
Timestamp get_selection_time(const RecordingEvidence& evidence) {
  Timestamp time = evidence.call_start.end;
  for (const RecordingSelector& selector : evidence.selectors) {
    if (selector.kind != RecordingSelector::Kind::kCommand) time = std::max(time, selector.time);
  }
  return time;
}

}  // namespace

void RecordingFilter::add_batch(uint64_t sequence, Timestamp time) {
  if (std::exchange(last_sequence_, sequence) != sequence - 1) known_since_ = time;
}

Task<> RecordingFilter::apply_rules(std::vector<EmittedFragment>& fragments) {
  const uint64_t turn = started_count_++;
  const Timestamp known_since = known_since_;
  co_await turn_changed_.wait_until([&] { return finished_count_ == turn; });
  Timestamp time = 0;
  for (const EmittedFragment& fragment : fragments)
    time = std::max(time, get_selection_time(*fragment.origin.recording));
  const RuleSet& rules = *co_await rules_.wait_for_rules(time);
  std::vector<RecordingDecision> decisions;
  decisions.reserve(fragments.size());
  for (EmittedFragment& fragment : fragments) {
    const pb::FragmentRecord& fact = fragment.get_fact();
    const Timestamp start = get_slice_start(fact.slice());
    decisions.push_back(
        rules.decide_recording(*fragment.origin.recording, {start, start + fact.last_packet_offset()}));
    fragment.origin.policy.payload_retention = decisions.back().payload_retention;
  }
  co_await run_in_worker(loop_, WorkerPool::kCompute,
                         [&] { redact_fragments(fragments, decisions, known_since); });
  ++finished_count_;
  turn_changed_.notify_all();
}

void RecordingFilter::redact_fragments(std::vector<EmittedFragment>& fragments,
                                       const std::vector<RecordingDecision>& decisions,
                                       Timestamp known_since) {
  std::map<size_t, Fragment> contents;  // By index in `fragments`.
  for (size_t index = 0; index < fragments.size(); ++index) {
    if (decisions[index].recording == pb::Rule::ALL && decisions[index].pausable_rules.empty()) continue;
    StatusOr<Fragment> content = parse_fragment(fragments[index].content);
    // The encoder refuses it too.
    if (!content.ok()) continue;
    for (const pb::Rule& rule : decisions[index].pausable_rules)
      pauses_.add_fragment(rule, fragments[index], *content, known_since);
    contents.emplace(index, *std::move(content));
  }
  for (auto& [index, content] : contents) {
    RangeSet pauses;
    uint64_t pause_rule_id = 0;
    for (const pb::Rule& rule : decisions[index].pausable_rules) {
      const RangeSet ranges = pauses_.get_pauses(rule, fragments[index]);
      if (!ranges.get_intersection(get_slice_range(content.slice)).is_empty()) pause_rule_id = rule.id();
      pauses.add_ranges(ranges);
    }
    redact_fragment(fragments[index], std::move(content), decisions[index], pauses, pause_rule_id);
  }
  if (const Timestamp time = fragments.front().record.time(); time >= next_expiry_time_) {
    next_expiry_time_ = time + kMinute;
    pauses_.erase_idle_calls(time);
  }
}

}  // namespace callcap
