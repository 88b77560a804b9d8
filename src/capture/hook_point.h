#pragma once

#include "capture/tc_filter.h"
#include "capture/tcx_link.h"

namespace callcap {

// One direction of one interface, to which the node that owns `bpf_directory` attaches its program. Several
// nodes can attach to one interface.
class HookPoint {
 public:
  HookPoint(const std::filesystem::path& bpf_directory, const std::string& interface_name, bool is_egress);

  // Returns zero if no program is attached. A lack of descriptors or memory gives ResourceExhausted.
  StatusOr<uint32_t> get_program_id() const;
  // Returns the IDs of the programs that run before the attached one, with 0 for a classic BPF program.
  StatusOr<std::vector<uint32_t>> list_preceding_programs() const;
  hook::TcxSummary summarize_tcx_programs() const { return callcap::summarize_tcx_programs(link_); }
  // Replaces the attached program atomically, or else creates a tcx link or a tc filter in first position.
  Status attach_program(int program_descriptor, bool allows_tcx) const;
  // Succeeds if no program is attached or the interface does not exist.
  Status detach_program() const;

 private:
  Status lookup_status_;  // Of the interface's index. A missing interface is no error.
  TcFilter filter_;
  TcxLink link_;
};

// Detaches the programs of both directions.
Status detach_interface(const std::filesystem::path& bpf_directory, const std::string& interface_name);

}  // namespace callcap
