#include "capture/hook_point.h"

#include <net/if.h>

#include <algorithm>

#include "base/hash.h"

namespace callcap {
namespace {

uint32_t get_owner_id(const std::filesystem::path& bpf_directory) {
  return static_cast<uint32_t>(
      hash_text(std::filesystem::absolute(bpf_directory / ".").lexically_normal().string()));
}

std::string get_pin_name(std::string interface_name, bool is_egress) {
  // A bpffs name cannot have a dot, and an interface name cannot have a colon.
  std::ranges::replace(interface_name, '.', ':');
  return (is_egress ? "egress_" : "ingress_") + interface_name;
}

}  // namespace

HookPoint::HookPoint(const std::filesystem::path& bpf_directory, const std::string& interface_name,
                     bool is_egress)
    : filter_{static_cast<int>(if_nametoindex(interface_name.c_str())), is_egress,
              get_owner_id(bpf_directory)},
      link_{filter_.ifindex, is_egress, bpf_directory / get_pin_name(interface_name, is_egress)} {}

uint32_t HookPoint::get_program_id() const {
  const uint32_t program_id = get_attached_program_id(link_);
  return program_id != 0 ? program_id : get_attached_program_id(filter_);
}

StatusOr<std::vector<uint32_t>> HookPoint::list_preceding_programs() const {
  std::vector<uint32_t> program_ids = list_tcx_programs(link_);
  if (const uint32_t own_id = get_attached_program_id(link_)) {
    program_ids.erase(std::ranges::find(program_ids, own_id), program_ids.end());
  } else {
    ASSIGN_OR_RETURN(const std::vector<uint32_t> filter_ids, callcap::list_preceding_programs(filter_));
    program_ids.insert(program_ids.end(), filter_ids.begin(), filter_ids.end());
  }
  return program_ids;
}

Status HookPoint::attach_program(int program_descriptor, bool allows_tcx) const {
  if (get_attached_program_id(link_) != 0 || (allows_tcx && get_attached_program_id(filter_) == 0)) {
    Status status = attach_tcx_link(link_, program_descriptor);
    if (!absl::IsUnimplemented(status)) return status;
  }
  return attach_tc_filter(filter_, program_descriptor);
}

Status HookPoint::detach_program() const {
  RETURN_IF_ERROR(detach_tcx_link(link_));
  return detach_tc_filter(filter_);
}

Status detach_interface(const std::filesystem::path& bpf_directory, const std::string& interface_name) {
  RETURN_IF_ERROR(HookPoint(bpf_directory, interface_name, false).detach_program());
  return HookPoint(bpf_directory, interface_name, true).detach_program();
}

}  // namespace callcap
