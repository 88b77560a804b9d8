#include "capture/tcx_link.h"

#include <bpf/bpf.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <numeric>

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

struct TcxPrograms {
  std::vector<uint32_t> ids;
  uint64_t revision = 0;
};

// Debian 12's libbpf does not return the revision.
TcxPrograms query_tcx_programs(const TcxLink& link) {
  std::vector<uint32_t> ids(kMaxTcxProgramCount);
  // The member `query` of bpf_attr in Linux 6.6.
  struct {
    uint32_t ifindex = 0;
    uint32_t attach_type = 0;
    std::array<uint32_t, 2> flags = {};
    uint64_t ids_address = 0;
    uint32_t count = kMaxTcxProgramCount;
    std::array<uint32_t, 7> unused = {};
    uint64_t revision = 0;
  } query{.ifindex = static_cast<uint32_t>(link.ifindex),
          .attach_type = get_attach_type(link),
          .ids_address = reinterpret_cast<uintptr_t>(ids.data())};
  if (syscall(SYS_bpf, BPF_PROG_QUERY, &query, sizeof(query)) != 0) return {};
  ids.resize(query.count);
  return {std::move(ids), query.revision};
}

}  // namespace

std::vector<uint32_t> list_tcx_programs(const TcxLink& link) { return query_tcx_programs(link).ids; }

hook::TcxSummary summarize_tcx_programs(const TcxLink& link) {
  const auto [ids, revision] = query_tcx_programs(link);
  if (ids.empty()) return {};
  return {static_cast<uint16_t>(revision), static_cast<uint8_t>(ids.size()),
          static_cast<uint8_t>(std::reduce(ids.begin(), ids.end()))};
}

bool has_hidden_change(const hook::TcxSummary& earlier, const hook::TcxSummary& later) {
  const int visible_count =
      std::max<int>(std::abs(later.program_count - earlier.program_count), later.id_sum != earlier.id_sum);
  return earlier.program_count != 0 && later.program_count != 0 &&
         static_cast<uint16_t>(later.revision - earlier.revision) > visible_count;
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
