#include "capture/tcx_link.h"

#include <bpf/bpf.h>

#include <algorithm>

#include "capture/hook_object.h"

namespace callcap {
namespace {

// The values of Linux 6.6, which Debian 12's headers lack.
constexpr uint32_t kTcxIngress = 46;
constexpr uint32_t kTcxEgress = 47;
constexpr uint32_t kAttachFirstFlag = 1 << 3;  // BPF_F_BEFORE
constexpr uint32_t kMaxTcxProgramCount = 64;

bpf_attach_type get_attach_type(const TcxLink& link) {
  return static_cast<bpf_attach_type>(link.is_egress ? kTcxEgress : kTcxIngress);
}

}  // namespace

std::vector<uint32_t> list_tcx_programs(const TcxLink& link) {
  std::vector<uint32_t> program_ids(kMaxTcxProgramCount);
  uint32_t program_count = program_ids.size();
  const int result =
      bpf_prog_query(link.ifindex, get_attach_type(link), 0, nullptr, program_ids.data(), &program_count);
  program_ids.resize(result == 0 ? program_count : 0);
  return program_ids;
}

StatusOr<uint32_t> get_attached_program_id(const TcxLink& link) {
  const FileDescriptor descriptor(bpf_obj_get(link.pin_path.c_str()));
  RETURN_IF_ERROR(check_resource_error(descriptor.get()));
  bpf_link_info info;
  std::memset(&info, 0, sizeof(info));
  uint32_t info_size = sizeof(info);
  if (!descriptor.is_valid() || bpf_obj_get_info_by_fd(descriptor.get(), &info, &info_size) != 0) return 0;
  return std::ranges::count(list_tcx_programs(link), info.prog_id) != 0 ? info.prog_id : 0;
}

Status attach_tcx_link(const TcxLink& link, int program_descriptor) {
  ASSIGN_OR_RETURN(const uint32_t program_id, get_attached_program_id(link));
  if (program_id != 0) {
    const FileDescriptor descriptor(bpf_obj_get(link.pin_path.c_str()));
    const int result = bpf_link_update(descriptor.get(), program_descriptor, nullptr);
    return result == 0 ? absl::OkStatus()
                       : make_bpf_error(-result, "cannot replace the program of the tcx link");
  }
  RETURN_IF_ERROR(detach_tcx_link(link));
  auto options = make_libbpf_options<bpf_link_create_opts>();
  options.flags = kAttachFirstFlag;
  const FileDescriptor descriptor(
      bpf_link_create(program_descriptor, link.ifindex, get_attach_type(link), &options));
  if (descriptor.get() == -EINVAL) return absl::UnimplementedError("the kernel has no tcx");
  if (!descriptor.is_valid()) return make_bpf_error(-descriptor.get(), "cannot create a tcx link");
  const int result = bpf_obj_pin(descriptor.get(), link.pin_path.c_str());
  return result == 0 ? absl::OkStatus()
                     : make_bpf_error(-result, "cannot pin tcx link " + link.pin_path.string());
}

Status detach_tcx_link(const TcxLink& link) {
  // Removing the pin alone would detach the program asynchronously.
  const FileDescriptor descriptor(bpf_obj_get(link.pin_path.c_str()));
  if (descriptor.is_valid()) bpf_link_detach(descriptor.get());
  std::error_code error;
  std::filesystem::remove(link.pin_path, error);
  return error ? make_bpf_error(error.value(), "cannot remove " + link.pin_path.string()) : absl::OkStatus();
}

}  // namespace callcap
