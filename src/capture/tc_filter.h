#pragma once

#include <cstdint>
#include <filesystem>

#include "base/status.h"

namespace callcap {

// Identifies a cls_bpf filter in the clsact qdisc of an interface.
struct TcFilter {
  int ifindex = 0;
  bool is_egress = false;
  uint32_t owner_id = 0;
};

// Returns the owner_id of the filters that use the maps in `bpf_directory`, so that several nodes can capture
// on one interface.
uint32_t get_filter_owner_id(const std::filesystem::path& bpf_directory);

// Returns zero if the filter does not exist.
uint32_t get_attached_program_id(const TcFilter& filter);

// Creates the filter or atomically replaces its program. Returns the ID of the program.
StatusOr<uint32_t> attach_tc_filter(const TcFilter& filter, int program_descriptor);

// Removes the filters of both directions. Succeeds if they or the interface do not exist.
Status detach_tc_filters(const std::string& interface_name, uint32_t owner_id);

}  // namespace callcap
