#include "capture/hook_point.h"

#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/file_descriptor.h"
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
    : filter_{0, is_egress, get_owner_id(bpf_directory)},
      link_{0, is_egress, bpf_directory / get_pin_name(interface_name, is_egress)} {
  const FileDescriptor query_socket(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!query_socket.is_valid()) lookup_status_ = make_system_error(errno, "cannot query the interface");
  ifreq request{};
  interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(query_socket.get(), SIOCGIFINDEX, &request) == 0)
    filter_.ifindex = link_.ifindex = request.ifr_ifindex;
}

StatusOr<uint32_t> HookPoint::get_program_id() const {
  RETURN_IF_ERROR(lookup_status_);
  ASSIGN_OR_RETURN(const uint32_t program_id, get_attached_program_id(link_));
  return program_id != 0 ? program_id : get_attached_program_id(filter_);
}

StatusOr<std::vector<uint32_t>> HookPoint::list_preceding_programs() const {
  std::vector<uint32_t> program_ids = list_tcx_programs(link_);
  ASSIGN_OR_RETURN(const uint32_t own_id, get_attached_program_id(link_));
  if (own_id != 0) {
    program_ids.erase(std::ranges::find(program_ids, own_id), program_ids.end());
  } else {
    ASSIGN_OR_RETURN(const std::vector<uint32_t> filter_ids, callcap::list_preceding_programs(filter_));
    program_ids.insert(program_ids.end(), filter_ids.begin(), filter_ids.end());
  }
  return program_ids;
}

Status HookPoint::attach_program(int program_descriptor, bool allows_tcx) const {
  ASSIGN_OR_RETURN(const uint32_t program_id, get_program_id());
  ASSIGN_OR_RETURN(const uint32_t link_program_id, get_attached_program_id(link_));
  if (link_program_id != 0 || (allows_tcx && program_id == 0)) {
    Status status = attach_tcx_link(link_, program_descriptor);
    if (!absl::IsUnimplemented(status)) return status;
  }
  return attach_tc_filter(filter_, program_descriptor);
}

Status HookPoint::detach_program() const {
  RETURN_IF_ERROR(lookup_status_);
  RETURN_IF_ERROR(detach_tcx_link(link_));
  return detach_tc_filter(filter_);
}

Status detach_interface(const std::filesystem::path& bpf_directory, const std::string& interface_name) {
  RETURN_IF_ERROR(HookPoint(bpf_directory, interface_name, false).detach_program());
  return HookPoint(bpf_directory, interface_name, true).detach_program();
}

}  // namespace callcap
