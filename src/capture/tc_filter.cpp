#include "capture/tc_filter.h"

#include <bpf/libbpf.h>
#include <fmt/format.h>
#include <net/if.h>

#include "base/hash.h"
#include "capture/hook_object.h"

namespace callcap {
namespace {

// The lowest value runs first, before a filter that could drop or redirect the packet.
constexpr uint32_t kFilterPriority = 1;

// libbpf rejects options whose padding is not zero.
template <typename Options>
Options make_zeroed_options() {
  Options options;
  std::memset(&options, 0, sizeof(options));
  options.sz = sizeof(options);
  return options;
}

bpf_tc_hook make_hook(int ifindex, bool is_egress) {
  redirect_libbpf_log();
  auto hook = make_zeroed_options<bpf_tc_hook>();
  hook.ifindex = ifindex;
  hook.attach_point = is_egress ? BPF_TC_EGRESS : BPF_TC_INGRESS;
  return hook;
}

bpf_tc_opts make_options(const TcFilter& filter) {
  auto options = make_zeroed_options<bpf_tc_opts>();
  options.handle = filter.owner_id << 2 | (filter.is_egress ? 2 : 1);
  options.priority = kFilterPriority;
  return options;
}

uint32_t query_program_id(const bpf_tc_hook& hook, const TcFilter& filter) {
  bpf_tc_opts options = make_options(filter);
  return bpf_tc_query(&hook, &options) == 0 ? options.prog_id : 0;
}

int remove_filter(const TcFilter& filter) {
  const bpf_tc_hook hook = make_hook(filter.ifindex, filter.is_egress);
  const bpf_tc_opts options = make_options(filter);
  return bpf_tc_detach(&hook, &options);
}

}  // namespace

uint32_t get_filter_owner_id(const std::filesystem::path& bpf_directory) {
  return static_cast<uint32_t>(
      hash_text(std::filesystem::absolute(bpf_directory / ".").lexically_normal().string()));
}

uint32_t get_attached_program_id(const TcFilter& filter) {
  return query_program_id(make_hook(filter.ifindex, filter.is_egress), filter);
}

StatusOr<uint32_t> attach_tc_filter(const TcFilter& filter, int program_descriptor) {
  bpf_tc_hook hook = make_hook(filter.ifindex, filter.is_egress);
  if (const int result = bpf_tc_hook_create(&hook); result < 0 && result != -EEXIST) {
    return make_bpf_error(-result, "cannot add the clsact qdisc (needs CONFIG_NET_SCH_INGRESS)");
  }
  bpf_tc_opts options = make_options(filter);
  options.prog_fd = program_descriptor;
  options.flags = BPF_TC_F_REPLACE;
  if (const int result = bpf_tc_attach(&hook, &options); result < 0) {
    return make_bpf_error(-result,
                          fmt::format("cannot add the tc filter (needs CONFIG_NET_CLS_BPF, and no filter "
                                      "of another kind or protocol with priority {})",
                                      kFilterPriority));
  }
  // The ingress qdisc accepts an egress filter and runs it on ingress.
  if (filter.is_egress && query_program_id(make_hook(filter.ifindex, false), filter) != 0) {
    remove_filter(filter);
    return absl::FailedPreconditionError(
        "its ingress qdisc has no egress hook; replace that qdisc with clsact");
  }
  return options.prog_id;
}

Status detach_tc_filters(const std::string& interface_name, uint32_t owner_id) {
  const auto ifindex = static_cast<int>(if_nametoindex(interface_name.c_str()));
  for (const bool is_egress : {false, true}) {
    const TcFilter filter{ifindex, is_egress, owner_id};
    if (get_attached_program_id(filter) == 0) continue;
    if (const int result = remove_filter(filter); result < 0) {
      return make_bpf_error(-result,
                            fmt::format("cannot remove the tc filter of interface {}", interface_name));
    }
  }
  return absl::OkStatus();
}

}  // namespace callcap
