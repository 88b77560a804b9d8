#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"

namespace callcap {

// Identifies a cls_bpf filter in the clsact qdisc of an interface.
struct TcFilter {
  int ifindex = 0;
  bool is_egress = false;
  uint32_t owner_id = 0;
};

// Returns zero if the filter does not exist. Fails if it lacks resources.
StatusOr<uint32_t> get_attached_program_id(const TcFilter& filter);

// Returns the program IDs of the filters that run before `filter`, with 0 for a classic BPF program.
StatusOr<std::vector<uint32_t>> list_preceding_programs(const TcFilter& filter);

// A filter that runs before the hook if it was added after it.
struct CompetingFilter {
  uint32_t handle = 0;
  uint32_t program_id = 0;
};

// Returns nothing unless the rtnetlink `message` describes a filter with the hook's parent, chain and
// priority.
std::optional<CompetingFilter> parse_competing_filter(ByteView message);

// Creates the filter or atomically replaces its program.
Status attach_tc_filter(const TcFilter& filter, int program_descriptor);

// Succeeds if the filter does not exist.
Status detach_tc_filter(const TcFilter& filter);

}  // namespace callcap
