#include "capture/tc_filter.h"

#include <bpf/libbpf.h>
#include <fmt/format.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include "capture/hook_object.h"
#include "capture/netlink_attributes.h"
#include "capture/netlink_request.h"

namespace callcap {
namespace {

// The lowest value runs first, before a filter that could drop or redirect the packet.
constexpr uint32_t kFilterPriority = 1;

bpf_tc_hook make_hook(int ifindex, bool is_egress) {
  redirect_libbpf_log();
  auto hook = make_libbpf_options<bpf_tc_hook>();
  hook.ifindex = ifindex;
  hook.attach_point = is_egress ? BPF_TC_EGRESS : BPF_TC_INGRESS;
  return hook;
}

bpf_tc_opts make_options(const TcFilter& filter) {
  auto options = make_libbpf_options<bpf_tc_opts>();
  options.handle = filter.owner_id << 2 | (filter.is_egress ? 2 : 1);
  options.priority = kFilterPriority;
  return options;
}

StatusOr<uint32_t> query_program_id(const bpf_tc_hook& hook, const TcFilter& filter) {
  bpf_tc_opts options = make_options(filter);
  const int result = bpf_tc_query(&hook, &options);
  RETURN_IF_ERROR(check_resource_error(result));
  return result == 0 ? options.prog_id : 0;
}

constexpr uint32_t kIngressParent = TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_INGRESS);
constexpr uint32_t kEgressParent = TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_EGRESS);

struct FilterMessage {
  nlmsghdr header;
  tcmsg filter;
};

}  // namespace

std::optional<CompetingFilter> parse_competing_filter(ByteView message) {
  if (message.size() < sizeof(FilterMessage)) return std::nullopt;
  const auto [header, filter] = load_unaligned<FilterMessage>(message.data());
  const ByteView attributes = message.subspan(sizeof(FilterMessage));
  if (header.nlmsg_type != RTM_NEWTFILTER || filter.tcm_handle == 0 ||
      filter.tcm_info >> 16 != kFilterPriority ||
      (filter.tcm_parent != kIngressParent && filter.tcm_parent != kEgressParent) ||
      find_integer_attribute(attributes, TCA_CHAIN) != 0) {
    return std::nullopt;
  }
  return CompetingFilter{filter.tcm_handle,
                         find_integer_attribute(find_attribute(attributes, TCA_OPTIONS), TCA_BPF_ID)};
}

// The kernel dumps the filters in the order in which they run.
StatusOr<std::vector<uint32_t>> list_preceding_programs(const TcFilter& filter) {
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (!netlink.is_valid()) return make_system_error(errno, "cannot list the tc filters");
  const FilterMessage request{
      {sizeof(FilterMessage), RTM_GETTFILTER, NLM_F_REQUEST | NLM_F_DUMP},
      {.tcm_ifindex = filter.ifindex, .tcm_parent = filter.is_egress ? kEgressParent : kIngressParent}};
  ASSIGN_OR_RETURN(
      const std::vector<Bytes> messages,
      send_netlink_request(netlink, {reinterpret_cast<const uint8_t*>(&request), sizeof(request)}));
  std::vector<uint32_t> program_ids;
  for (const Bytes& message : messages) {
    const std::optional<CompetingFilter> other = parse_competing_filter(message);
    if (!other) continue;
    if (other->handle == make_options(filter).handle) return program_ids;
    program_ids.push_back(other->program_id);
  }
  return absl::NotFoundError("the tc filter does not exist");
}

StatusOr<uint32_t> get_attached_program_id(const TcFilter& filter) {
  return query_program_id(make_hook(filter.ifindex, filter.is_egress), filter);
}

Status attach_tc_filter(const TcFilter& filter, int program_descriptor) {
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
  if (filter.is_egress && query_program_id(make_hook(filter.ifindex, false), filter).value_or(0) != 0) {
    RETURN_IF_ERROR(detach_tc_filter(filter));
    return absl::FailedPreconditionError(
        "its ingress qdisc has no egress hook; replace that qdisc with clsact");
  }
  return absl::OkStatus();
}

Status detach_tc_filter(const TcFilter& filter) {
  ASSIGN_OR_RETURN(const uint32_t program_id, get_attached_program_id(filter));
  if (program_id == 0) return absl::OkStatus();
  const bpf_tc_hook hook = make_hook(filter.ifindex, filter.is_egress);
  const bpf_tc_opts options = make_options(filter);
  const int result = bpf_tc_detach(&hook, &options);
  return result == 0 ? absl::OkStatus() : make_bpf_error(-result, "cannot remove the tc filter");
}

}  // namespace callcap
