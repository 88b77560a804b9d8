#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/range_set.h"
#include "base/recording_selectors.h"
#include "proto/rules.pb.h"

namespace callcap {

// A node that has confirmed its rules at one time may use them for the calls that start this much later.
inline constexpr Duration kRuleLease = 5 * kSecond;
// A change is acknowledged within this time after its `created_at` or `removed_at`, or not at all.
inline constexpr Duration kMaxRuleWriteDuration = 10 * kSecond;

// What the rules demand for the fragments of one call.
struct RecordingDecision {
  pb::Rule::Recording recording = pb::Rule::ALL;
  uint64_t rule_id = 0;         // That demands `recording`.
  bool is_uncertain = false;    // The node cannot tell what that rule demands.
  bool is_provisional = false;  // As in RecordingEvidence.
  Duration payload_retention = 0;
  RangeSet pauses;
  uint64_t pause_rule_id = 0;  // Of one of the pauses that affect the packets.
};

// The pb::Rule::finding that selects every kind.
inline constexpr char kAnyFinding[] = "any";

inline Timestamp get_removal_time(const pb::Rule& rule) {
  return rule.removed_at() == 0 ? kMaxTimestamp : rule.removed_at();
}
// `header` is "NAME=VALUE".
uint64_t make_header_key(std::string_view header);

// The rules in force and those that were removed recently.
class RuleSet {
 public:
  // Returns false, and changes nothing, if the set has `rule` or its removal.
  bool add_rule(const pb::Rule& rule);
  // Returns false if there are none.
  bool erase_removed_rules(Timestamp removed_before);

  SelectorFilter make_filter() const;
  const std::vector<pb::Rule>& get_finding_rules() const { return finding_rules_; }
  // Of several matching rules, that which records least applies, and the longest retention. `range` is the
  // time of the packets, and `default_retention` that of the payloads of other calls.
  RecordingDecision decide_recording(const RecordingEvidence& evidence, const TimeRange& range,
                                     Duration default_retention = kMaxTimestamp) const;

 private:
  std::vector<const pb::Rule*> find_rules(const RecordingSelector& selector) const;
  // Returns a rule that can leave something out of a call with a start in `call_start`, or null.
  const pb::Rule* find_exclusion(const TimeRange& call_start) const;
  // Returns the shortest retention that a rule sets, or kMaxTimestamp.
  Duration find_min_retention() const;

  absl::flat_hash_map<uint64_t, std::vector<pb::Rule>> rules_;  // By key.
  std::vector<pb::Rule> finding_rules_;
  std::vector<uint32_t> peer_bit_counts_;
  // For find_exclusion: the rules that outlast all older ones, oldest first. Computed after each change.
  mutable std::optional<std::vector<const pb::Rule*>> exclusions_;
  mutable std::optional<Duration> min_retention_;
};

}  // namespace callcap
