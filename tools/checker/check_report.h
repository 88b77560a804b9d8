#pragma once

#include <map>
#include <string>
#include <vector>

#include "traffic/schedule.h"

namespace callcap::traffic {

// docs/development/testing.md defines each kind.
enum class Violation : uint8_t {
  kForeignPacket,
  kSilentLoss,
  kDuplicate,
  kCausalOrder,
  kWrongDirection,
  kWrongTimestamp,
  kNeedlessGap,
  kWrongLegs,
  kLateSeal,
  kShedCall,
  kMissingCall,
  kUnexpectedCall,
  kInvalidAnswer,
  kFetchFailure,
};

const char* get_violation_name(Violation violation);

struct Occurrences {
  uint64_t count = 0;
  uint64_t call_count = 0;
  std::vector<std::string> examples;  // A few, each from a different call.
  std::map<std::string_view, uint64_t> call_counts_by_feature;
};

struct FindingScore {
  uint64_t true_positive_count = 0;
  uint64_t false_positive_count = 0;
  uint64_t false_negative_count = 0;
  std::vector<std::string> examples;
};

// The result of checking any number of calls.
struct CheckReport {
  uint64_t call_count = 0;
  uint64_t exact_call_count = 0;  // With every observation and no violation.
  uint64_t missed_in_outage_call_count = 0;
  uint64_t observation_count =
      0;  // This count and the next two are of the expected observations of sealed calls.
  uint64_t missing_observation_count = 0;
  uint64_t gap_observation_count = 0;  // Inside a gap that no known outage explains, whether missing or not.
  uint64_t withheld_observation_count = 0;  // Missing, and inside only such gaps.
  bool has_needless_ambiguous_gap = false;  // Only in the report of one call.
  uint64_t dump_digest = 0;                 // Of the bytes of all dumps, independent of their order.
  std::map<Violation, Occurrences> violations;
  std::map<std::string, Occurrences> gaps_by_reason;  // `count` is the number of missing observations.
  std::map<std::string, FindingScore> findings;
  std::vector<Microseconds> seal_delays;
  std::vector<Microseconds> fetch_times;
  // If not empty, the real send times are unknown, so the check neither passes nor fails.
  std::string invalid_reason;

  void merge_report(const CheckReport& other);
  uint64_t get_violation_count(Violation violation) const;
  double get_gap_share() const;
  // True if the run is valid, calls were checked, none has a violation and at most 0.1% of the observations
  // are in gaps.
  bool has_passed() const;
  std::string format_json() const;
};

}  // namespace callcap::traffic
