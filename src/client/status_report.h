#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace callcap {

struct StatusSelection {
  bool lists_all =
      false;         // Otherwise a large cluster gives examples of each alert and of the affected nodes.
  std::string node;  // If not empty, only this node and its alerts are listed.
};

// Returns the body of /v1/status as text: the summary, then problems and warnings, then nodes.
std::string format_status_report(const nlohmann::ordered_json& status, const StatusSelection& selection);

}  // namespace callcap
