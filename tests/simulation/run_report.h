#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"

namespace callcap {

// Returns the error that RunReport::check_status records as a violation of this kind.
inline Status make_violation(std::string_view kind, std::string_view detail) {
  return absl::InternalError(std::string(kind) + ": " + std::string(detail));
}

// What a run found, and which paths it reached.
class RunReport {
 public:
  // Adds the message of `status` as a violation, unless it is OK.
  void check_status(const Status& status);
  void count_path(const std::string& name) { ++path_counts_[name]; }
  // Counts a log message, without its numbers, node names and cause.
  void count_message(std::string_view message);
  // Returns the nodes that have discarded an unpublished file of their capture log since the last call.
  std::set<std::string> take_discarding_nodes() { return std::exchange(discarding_nodes_, {}); }

  // Each starts with its kind and a colon.
  const std::vector<std::string>& get_violations() const { return violations_; }
  const std::map<std::string, uint64_t>& get_path_counts() const { return path_counts_; }

 private:
  std::vector<std::string> violations_;
  std::map<std::string, uint64_t> path_counts_;
  std::set<std::string> discarding_nodes_;
};

}  // namespace callcap
