#pragma once

#include "index/row.h"

namespace callcap {

// What one leg's row shows about the end of the oldest call that has the leg.
struct EarliestEnd {
  // The call did not end before this time, unless `signaling_node` missed signaling since `start`.
  Timestamp time = 0;
  bool has_ended = false;  // If not, later records can give a later `time`.
  Timestamp start = 0;
  std::string signaling_node;
  std::set<std::string> nodes;  // Some of the call's nodes, with `signaling_node`.
  bool has_link = false;        // Another leg can have further nodes.
};

// Much cheaper than find_call_end, and needs no other leg. Returns nothing for an unusual row.
std::optional<EarliestEnd> find_earliest_end(std::string_view values);

}  // namespace callcap
