#pragma once

#include <filesystem>
#include <vector>

#include "base/status.h"
#include "capture/bpf/abi.h"

namespace callcap {

// Identifies a pinned tcx link. From Linux 6.6, it attaches a program with less overhead than a TcFilter.
struct TcxLink {
  int ifindex = 0;
  bool is_egress = false;
  std::filesystem::path pin_path;
};

// Returns zero unless the link exists and is attached to `link.ifindex`. Fails if it lacks resources.
StatusOr<uint32_t> get_attached_program_id(const TcxLink& link);

// Returns the IDs of all tcx programs of the interface and direction, in the order in which they run.
std::vector<uint32_t> list_tcx_programs(const TcxLink& link);

hook::TcxSummary summarize_tcx_programs(const TcxLink& link);
// True if more has changed between two summaries than their programs show, as when one came and went.
bool has_hidden_change(const hook::TcxSummary& earlier, const hook::TcxSummary& later);

// Creates the link or atomically replaces its program. Returns Unimplemented if the kernel has no tcx.
Status attach_tcx_link(const TcxLink& link, int program_descriptor);

// Succeeds if the link does not exist.
Status detach_tcx_link(const TcxLink& link);

}  // namespace callcap
