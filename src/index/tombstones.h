#pragma once

#include "manifest/call.h"

namespace callcap {

// A CallLeg without its records.
struct LegScope {
  LegId id;
  TimeRange scope;
  Timestamp start = 0;
  std::optional<LegId> parent;
  bool is_start_missed = false;
  DialogHistory history;
  std::vector<pb::WithheldRange> withheld_ranges;
  std::vector<std::string> sip_nodes;
  NodeScopeExceptions exceptions;
};

LegScope make_leg_scope(const CallLeg& leg);

// Returns the records that erase the call of `legs` up to `end`. Each names its leg's parent and children, so
// that a reader of any one of them can finish the deletion. `has_root` is false if `legs` may be only a
// subtree.
std::vector<pb::Record> make_tombstones(std::span<const LegScope> legs, Timestamp call_start, Timestamp end,
                                        bool has_root = true);

}  // namespace callcap
