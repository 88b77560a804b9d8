#pragma once

#include <cstdint>

#include "base/status.h"

namespace callcap {

// Identifies a cls_bpf filter in the clsact qdisc of an interface.
struct TcFilter {
  int ifindex = 0;
  bool is_egress = false;
  uint32_t owner_id = 0;
};

// Returns zero if the filter does not exist.
uint32_t get_attached_program_id(const TcFilter& filter);

// Creates the filter or atomically replaces its program.
Status attach_tc_filter(const TcFilter& filter, int program_descriptor);

// Succeeds if the filter does not exist.
Status detach_tc_filter(const TcFilter& filter);

}  // namespace callcap
