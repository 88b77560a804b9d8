#include "checker/check_report.h"

#include <nlohmann/json.hpp>

namespace callcap::traffic {
namespace {

using nlohmann::ordered_json;

constexpr size_t kMaxExampleCount = 5;
constexpr size_t kMaxReportedFeatureCount = 6;
constexpr double kMaxGapShare = 0.001;

// In the order of Violation.
constexpr const char* kViolationNames[] = {
    "foreign_packet",  "silent_loss",     "duplicate",      "causal_order", "wrong_direction",
    "wrong_timestamp", "needless_gap",    "wrong_legs",     "late_seal",    "shed_call",
    "missing_call",    "unexpected_call", "invalid_answer", "fetch_failure"};

void merge_examples(std::vector<std::string>& examples, const std::vector<std::string>& others) {
  examples.insert(examples.end(), others.begin(), others.end());
  examples.resize(std::min(examples.size(), kMaxExampleCount));
}

void merge_occurrences(Occurrences& occurrences, const Occurrences& other) {
  occurrences.count += other.count;
  occurrences.call_count += other.call_count;
  merge_examples(occurrences.examples, other.examples);
  for (const auto& [feature, count] : other.call_counts_by_feature)
    occurrences.call_counts_by_feature[feature] += count;
}

ordered_json describe_occurrences(const Occurrences& occurrences, const char* count_key) {
  std::multimap<uint64_t, std::string, std::greater<>> features_by_count;
  for (const auto& [feature, count] : occurrences.call_counts_by_feature)
    features_by_count.emplace(count, feature);
  ordered_json features = ordered_json::object();
  for (const auto& [count, feature] : features_by_count) {
    if (features.size() < kMaxReportedFeatureCount) features[feature] = count;
  }
  return {{count_key, occurrences.count},
          {"call_count", occurrences.call_count},
          {"common_features", features},
          {"examples", occurrences.examples}};
}

ordered_json describe_score(const FindingScore& score) {
  const auto get_share = [&](uint64_t error_count) {
    return error_count == 0
               ? 1.0
               : static_cast<double>(score.true_positive_count) / (score.true_positive_count + error_count);
  };
  return {{"true_positive_count", score.true_positive_count},
          {"precision", get_share(score.false_positive_count)},
          {"recall", get_share(score.false_negative_count)},
          {"examples", score.examples}};
}

ordered_json describe_percentiles(std::vector<Microseconds> times) {
  if (times.empty()) return nullptr;
  std::ranges::sort(times);
  const auto get_percentile = [&](size_t percent) {
    return to_seconds(times[(times.size() * percent + 99) / 100 - 1]);
  };
  return {{"p50", get_percentile(50)}, {"p99", get_percentile(99)}, {"max", get_percentile(100)}};
}

}  // namespace

const char* get_violation_name(Violation violation) { return kViolationNames[static_cast<int>(violation)]; }

void CheckReport::merge_report(const CheckReport& other) {
  call_count += other.call_count;
  exact_call_count += other.exact_call_count;
  missed_in_outage_call_count += other.missed_in_outage_call_count;
  observation_count += other.observation_count;
  missing_observation_count += other.missing_observation_count;
  gap_observation_count += other.gap_observation_count;
  withheld_observation_count += other.withheld_observation_count;
  dump_digest += other.dump_digest;
  for (const auto& [violation, occurrences] : other.violations)
    merge_occurrences(violations[violation], occurrences);
  for (const auto& [reason, occurrences] : other.gaps_by_reason)
    merge_occurrences(gaps_by_reason[reason], occurrences);
  for (const auto& [kind, other_score] : other.findings) {
    FindingScore& score = findings[kind];
    score.true_positive_count += other_score.true_positive_count;
    score.false_positive_count += other_score.false_positive_count;
    score.false_negative_count += other_score.false_negative_count;
    merge_examples(score.examples, other_score.examples);
  }
  seal_delays.insert(seal_delays.end(), other.seal_delays.begin(), other.seal_delays.end());
  fetch_times.insert(fetch_times.end(), other.fetch_times.begin(), other.fetch_times.end());
  if (invalid_reason.empty()) invalid_reason = other.invalid_reason;
}

uint64_t CheckReport::get_violation_count(Violation violation) const {
  return violations.contains(violation) ? violations.at(violation).count : 0;
}

double CheckReport::get_gap_share() const {
  return static_cast<double>(gap_observation_count) / std::max<uint64_t>(observation_count, 1);
}

bool CheckReport::has_passed() const {
  return invalid_reason.empty() && call_count > 0 && violations.empty() && get_gap_share() <= kMaxGapShare;
}

std::string CheckReport::format_json() const {
  const char* verdict = has_passed() ? "passed" : "failed";
  ordered_json report = {{"passed", has_passed()},
                         {"verdict", invalid_reason.empty() ? verdict : "invalid"},
                         {"call_count", call_count},
                         {"exact_call_count", exact_call_count},
                         {"missed_in_outage_call_count", missed_in_outage_call_count},
                         {"observation_count", observation_count},
                         {"missing_observation_count", missing_observation_count},
                         {"gap_share", get_gap_share()},
                         {"dump_digest", std::to_string(dump_digest)},
                         {"seal_delay_seconds", describe_percentiles(seal_delays)},
                         {"fetch_seconds", describe_percentiles(fetch_times)},
                         {"violations", ordered_json::object()},
                         {"gaps", ordered_json::object()},
                         {"findings", ordered_json::object()}};
  if (!invalid_reason.empty()) report["invalid_reason"] = invalid_reason;
  for (const auto& [violation, occurrences] : violations) {
    report["violations"][get_violation_name(violation)] = describe_occurrences(occurrences, "count");
  }
  for (const auto& [reason, occurrences] : gaps_by_reason)
    report["gaps"][reason] = describe_occurrences(occurrences, "missing_observation_count");
  for (const auto& [kind, score] : findings) report["findings"][kind] = describe_score(score);
  return report.dump(1, ' ', false, ordered_json::error_handler_t::replace);
}

}  // namespace callcap::traffic
