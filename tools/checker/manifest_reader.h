#pragma once

#include <optional>
#include <string>
#include <vector>

#include "traffic/call_plan.h"

namespace callcap::traffic {

// A range of Unix time on one node. It includes both ends.
struct NodeWindow {
  std::string node;
  Microseconds start = 0;
  Microseconds end = 0;
};

struct ReportedGap {
  NodeWindow window;
  std::string reason;
  std::string message;
};

// The part of an answer to GET /v1/calls/{call_id} that the checker uses. Times are Unix times.
struct ReportedCall {
  std::string state;
  std::string message;
  std::string id;
  std::vector<std::string> call_ids;
  Microseconds start = 0;
  Microseconds end = 0;                        // Set only with `possible_gaps`.
  Microseconds sealed_at = 0;                  // Of the final seal, unless the revision is early.
  std::optional<Microseconds> complete_until;  // Set only for an early revision.
  std::string end_reason;
  bool is_end_confirmed = true;  // Releases up to 0.4.0 lack the field, and revoke no seal.
  uint64_t packet_count = 0;
  std::vector<ReportedGap> gaps;  // In state not_found, the outages.
  std::vector<ReportedGap> possible_gaps;
  std::vector<FaultLabel> findings;
  std::vector<ReportedCall> matches;  // In state multiple_matches.
};

ReportedCall parse_reported_call(std::string_view json_text);

// Returns the index of the call in `calls` whose start is nearest to `start`. Requires that there is a call.
size_t find_nearest_call(const std::vector<ReportedCall>& calls, Microseconds start);

}  // namespace callcap::traffic
