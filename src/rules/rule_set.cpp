#include "rules/rule_set.h"

#include <algorithm>
#include <map>

#include "base/bytes.h"
#include "base/exclusion_key.h"
#include "base/number_matching.h"
#include "base/subscriber_identity.h"
#include "rules/pause_ranges.h"

namespace callcap {
namespace {

using Kind = RecordingSelector::Kind;

IpPrefix get_peer(const pb::Rule& rule) { return parse_ip_prefix(rule.peer()).value_or(IpPrefix()); }

uint64_t make_rule_key(const pb::Rule& rule) {
  if (rule.has_peer()) return make_peer_key(get_peer(rule));
  return rule.has_header() ? make_header_key(rule.header())
                           : make_number_key(normalize_number(rule.number()));
}

// A party that may be the subscriber counts, because a stored payload cannot be taken back.
bool matches_number(const pb::Rule& rule, const RecordingSelector& selector) {
  const std::string party = (selector.key != 0 ? "+" : "") + selector.value;
  return compare_subscribers(make_subscriber_number(rule.number()), party) != SubscriberMatch::kDifferent;
}

bool is_pausable(const pb::Rule& rule) { return !rule.pause_header().empty() || !rule.pause_dtmf().empty(); }
bool is_exclusion(const pb::Rule& rule) { return rule.recording() != pb::Rule::ALL || is_pausable(rule); }

// False if the node may have missed a command of `rule` before the end of `range`.
bool are_commands_known(const pb::Rule& rule, const RecordingSelector& selector,
                        const RecordingEvidence& evidence, const TimeRange& range) {
  const bool was_rule_known =
      selector.stale_since == 0 || rule.created_at() + kMaxRuleWriteDuration < selector.stale_since;
  return was_rule_known && range.end <= evidence.sip_commands.known_until &&
         (rule.pause_dtmf().empty() ||
          (!evidence.is_encrypted && range.end <= evidence.rtp_commands.known_until));
}

void sort_and_deduplicate(auto& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace

uint64_t make_header_key(std::string_view header) {
  const size_t separator = header.find('=');
  return make_header_key(header.substr(0, separator), header.substr(separator + 1));
}

bool RuleSet::add_rule(const pb::Rule& rule) {
  exclusions_.reset();
  min_retention_.reset();
  std::vector<pb::Rule>& rules = rule.has_finding() ? finding_rules_ : rules_[make_rule_key(rule)];
  const auto known = std::ranges::find(rules, rule.id(), &pb::Rule::id);
  if (known != rules.end() && known->removed_at() >= rule.removed_at()) return false;
  (known == rules.end() ? rules.emplace_back() : *known) = rule;
  if (rule.has_peer()) {
    peer_bit_counts_.push_back(get_peer(rule).bit_count);
    sort_and_deduplicate(peer_bit_counts_);
  }
  return true;
}

bool RuleSet::erase_removed_rules(Timestamp removed_before) {
  exclusions_.reset();
  min_retention_.reset();
  size_t count = 0;
  for (auto& [key, rules] : rules_)
    count +=
        std::erase_if(rules, [&](const pb::Rule& rule) { return get_removal_time(rule) < removed_before; });
  absl::erase_if(rules_, [](const auto& entry) { return entry.second.empty(); });
  return count > 0;
}

SelectorFilter RuleSet::make_filter() const {
  SelectorFilter filter{.peer_bit_counts = peer_bit_counts_};
  for (const auto& [key, rules] : rules_) {
    filter.keys.push_back(key);
    if (std::ranges::any_of(rules, is_exclusion)) filter.keys.push_back(make_exclusion_key(key));
    for (const pb::Rule& rule : rules) {
      filter.has_header_rules |= rule.has_header();
      filter.has_exclusions |= is_exclusion(rule) || rule.payload_retention() != 0;
      if (!rule.pause_header().empty()) {
        filter.command_keys.insert(filter.command_keys.end(), {make_header_key(rule.pause_header()),
                                                               make_header_key(rule.resume_header())});
      }
      if (!rule.pause_dtmf().empty())
        filter.dtmf_commands.insert(filter.dtmf_commands.end(), {rule.pause_dtmf(), rule.resume_dtmf()});
    }
  }
  std::ranges::sort(filter.keys);
  sort_and_deduplicate(filter.command_keys);
  sort_and_deduplicate(filter.dtmf_commands);
  return filter;
}

std::vector<const pb::Rule*> RuleSet::find_rules(const RecordingSelector& selector) const {
  std::vector<const pb::Rule*> matches;
  for (const uint64_t key : list_selector_keys(selector, peer_bit_counts_)) {
    const auto entry = rules_.find(key);
    if (entry == rules_.end()) continue;
    for (const pb::Rule& rule : entry->second) {
      if (TimeRange{rule.created_at(), get_removal_time(rule)}.contains(selector.time) &&
          (!rule.has_number() || matches_number(rule, selector)))
        matches.push_back(&rule);
    }
  }
  return matches;
}

// Before every node has a rule, the call's first node need not confirm anything.
const pb::Rule* RuleSet::find_exclusion(const TimeRange& call_start) const {
  if (!exclusions_) {
    std::multimap<Timestamp, const pb::Rule*> by_creation;
    for (const auto& [key, rules] : rules_) {
      for (const pb::Rule& rule : rules) {
        if (is_exclusion(rule)) by_creation.emplace(rule.created_at(), &rule);
      }
    }
    exclusions_.emplace();
    for (const auto& [time, rule] : by_creation) {
      if (exclusions_->empty() || get_removal_time(*exclusions_->back()) < get_removal_time(*rule))
        exclusions_->push_back(rule);
    }
  }
  const auto entry = std::ranges::upper_bound(*exclusions_, call_start.start, {},
                                              [](const pb::Rule* rule) { return get_removal_time(*rule); });
  return entry != exclusions_->end() && (*entry)->created_at() + kRuleLease <= call_start.end ? *entry
                                                                                              : nullptr;
}

Duration RuleSet::find_min_retention() const {
  if (min_retention_) return *min_retention_;
  Duration retention = kMaxTimestamp;
  for (const auto& [key, rules] : rules_) {
    for (const pb::Rule& rule : rules) {
      if (rule.payload_retention() != 0) retention = std::min(retention, rule.payload_retention());
    }
  }
  return *(min_retention_ = retention);
}

RecordingDecision RuleSet::decide_recording(const RecordingEvidence& evidence, const TimeRange& range,
                                            Duration default_retention) const {
  RecordingDecision decision{.is_provisional = evidence.is_provisional};
  const auto limit_recording = [&](pb::Rule::Recording recording, uint64_t rule_id, bool is_uncertain) {
    if (std::pair(recording, !is_uncertain) <= std::pair(decision.recording, !decision.is_uncertain)) return;
    decision.recording = recording;
    decision.rule_id = rule_id;
    decision.is_uncertain = is_uncertain;
  };
  bool is_complete = evidence.is_confirmed && range.end <= evidence.selectors_known_until;
  for (const RecordingSelector& selector : evidence.selectors) {
    is_complete &= selector.kind != Kind::kIncomplete;
    for (const pb::Rule* rule : find_rules(selector)) {
      limit_recording(rule->recording(), rule->id(), /*is_uncertain=*/false);
      decision.payload_retention = std::max(decision.payload_retention, rule->payload_retention());
      if (!is_pausable(*rule)) continue;
      const RangeSet pauses = list_pauses(*rule, evidence);
      if (!pauses.get_intersection(range).is_empty()) decision.pause_rule_id = rule->id();
      decision.pauses.add_ranges(pauses);
      if (!are_commands_known(*rule, selector, evidence, range))
        limit_recording(pb::Rule::HEADERS, rule->id(), /*is_uncertain=*/true);
    }
  }
  if (const pb::Rule* rule = is_complete ? nullptr : find_exclusion(evidence.call_start))
    limit_recording(pb::Rule::HEADERS, rule->id(), /*is_uncertain=*/true);
  // The second emission of the fragment can extend its retention, but nothing can shorten it.
  if (!is_complete && evidence.is_provisional && decision.payload_retention == 0 &&
      find_min_retention() < default_retention)
    decision.payload_retention = find_min_retention();
  return decision;
}

}  // namespace callcap
