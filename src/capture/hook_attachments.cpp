#include "capture/hook_attachments.h"

#include <bpf/bpf.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "capture/hook_point.h"
#include "capture/network_link.h"
#include "capture/network_namespace.h"

namespace callcap {
namespace {

// If verification lacks resources for longer, that time is a loss.
constexpr uint64_t kMaxUnverifiedDurationNs = 5'000'000'000;
constexpr uint64_t kNanosecondsPerSecond = 1'000'000'000;

uint32_t get_program_id(const FileDescriptor& program) {
  bpf_prog_info info;
  std::memset(&info, 0, sizeof(info));
  uint32_t info_size = sizeof(info);
  bpf_obj_get_info_by_fd(program.get(), &info, &info_size);
  return info.id;
}

}  // namespace

uint64_t get_monotonic_time_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

Status validate_interfaces(const std::vector<std::string>& interface_names) {
  ASSIGN_OR_RETURN(const FileDescriptor netlink, subscribe_to_link_changes());
  for (const std::string& name : interface_names) RETURN_IF_ERROR(query_link(netlink, name).status());
  return absl::OkStatus();
}

std::vector<CaptureInterface> get_recorded_interfaces(const hook::SharedState& state) {
  std::vector<CaptureInterface> interfaces;
  for (const hook::InterfaceEntry& entry : state.interfaces) {
    if (entry.name[0] == '\0') break;
    interfaces.push_back({entry.name, static_cast<uint16_t>(entry.link_type)});
  }
  return interfaces;
}

StatusOr<size_t> HookAttachments::find_or_add_interface(const CaptureInterface& interface) {
  const std::vector<CaptureInterface> interfaces = get_recorded_interfaces(state_);
  const size_t index = std::ranges::find(interfaces, interface) - interfaces.begin();
  if (index == hook::kMaxInterfaceCount) {
    return absl::InvalidArgumentError(fmt::format(
        "interface {} exceeds the limit of {} interfaces per BPF directory", interface.name, index));
  }
  state_.interfaces[index].link_type = interface.link_type;
  interface.name.copy(state_.interfaces[index].name, hook::kInterfaceNameSize - 1);
  return index;
}

Status HookAttachments::add_attachments(const std::string& interface_name) {
  ASSIGN_OR_RETURN(const Link link, query_link(notifications_, interface_name));
  ASSIGN_OR_RETURN(const size_t index, find_or_add_interface({interface_name, link.link_type}));
  if (std::ranges::count(attachments_, index, &Attachment::interface_index) != 0) return absl::OkStatus();
  record_traffic(index, state_.interfaces[index].traffic_time_seconds * kNanosecondsPerSecond);
  for (const bool is_egress : {false, true}) {
    // A loopback packet passes both hooks of the same interface.
    if (is_egress && link.is_loopback) continue;
    attachments_.push_back({index, is_egress});
  }
  return absl::OkStatus();
}

StatusOr<bool> HookAttachments::is_active(const Attachment& attachment) {
  const hook::InterfaceEntry& entry = state_.interfaces[attachment.interface_index];
  const uint32_t program_id = entry.programs[attachment.is_egress].id;
  const HookPoint point(options_.bpf_directory, entry.name, attachment.is_egress);
  ASSIGN_OR_RETURN(const uint32_t attached_id, point.get_program_id());
  if (program_id == 0 || attached_id != program_id) return false;
  passive_programs_.announce_program(program_id);
  const StatusOr<std::vector<uint32_t>> preceding_ids = point.list_preceding_programs();
  if (absl::IsResourceExhausted(preceding_ids.status())) return preceding_ids.status();
  return preceding_ids.ok() && std::ranges::all_of(*preceding_ids, [&](uint32_t id) {
           return passive_programs_.contains_program(id);
         });
}

Status HookAttachments::attach_program(Attachment& attachment) {
  hook::InterfaceEntry& entry = state_.interfaces[attachment.interface_index];
  ASSIGN_OR_RETURN(const Link link, query_link(notifications_, entry.name));
  const std::string context = fmt::format("interface {}", +entry.name);
  if (link.link_type != entry.link_type) {
    return absl::FailedPreconditionError(context + " has changed its link type; restart the node");
  }
  const HookPoint point(options_.bpf_directory, entry.name, attachment.is_egress);
  hook::AttachedProgram& attached = entry.programs[attachment.is_egress];
  attachment.ifindex = link.ifindex;
  ASSIGN_OR_RETURN(const bool was_active, is_active(attachment));
  // A program that has left again may have preceded the hook.
  const hook::TcxSummary tcx = point.summarize_tcx_programs();
  if (has_hidden_change(std::exchange(attached.verified_tcx, tcx), tcx) || !was_active)
    state_.attached_since_ns = get_monotonic_time_ns();
  if (was_active && attached.object_hash == get_hook_object_hash()) return absl::OkStatus();

  if (!attachment.program.is_valid()) {
    const hook::ProgramConstants constants{static_cast<uint8_t>(attachment.interface_index),
                                           attachment.is_egress, link.link_type == kLinkTypeEthernet,
                                           get_media_element_shift(media_shard_size_), media_shard_size_};
    ASSIGN_OR_RETURN(attachment.program, load_hook_program(maps_, constants));
    passive_programs_.announce_program(get_program_id(attachment.program));
  }
  if (!was_active) RETURN_IF_ERROR(add_context(point.detach_program(), context));
  RETURN_IF_ERROR(add_context(point.attach_program(attachment.program.get(), options_.allows_tcx), context));
  if (!was_active) state_.attached_since_ns = get_monotonic_time_ns();
  attached = {get_program_id(attachment.program), point.summarize_tcx_programs(), get_hook_object_hash()};
  return absl::OkStatus();
}

Status HookAttachments::attach_interfaces() {
  const std::vector<std::string>& interface_names = options_.interface_names;
  verified_ns_ = get_monotonic_time_ns();
  ASSIGN_OR_RETURN(notifications_, subscribe_to_link_changes());
  for (const std::string& name : interface_names) RETURN_IF_ERROR(add_attachments(name));
  // New rings, and those of release 0.3.0, do not record the earlier traffic.
  if (options_.has_earlier_process && state_.hep_listener.known_since_ns == 0) {
    usage_.record_traffic_everywhere(verified_ns_);
    verify_unused_interfaces();
  }
  for (const CaptureInterface& interface : get_recorded_interfaces(state_)) {
    if (std::ranges::count(interface_names, interface.name) != 0) continue;
    RETURN_IF_ERROR(detach_interface(options_.bpf_directory, interface.name));
  }
  return attach_programs();
}

Status HookAttachments::attach_programs() {
  ASSIGN_OR_RETURN(const auto scope, NetworkNamespaceScope::enter_namespace(options_.network_namespace));
  Status status;
  Status unused_status;
  bool has_interface = false;
  for (Attachment& attachment : attachments_) {
    const char* name = state_.interfaces[attachment.interface_index].name;
    const bool is_missing = absl::IsNotFound(query_link(notifications_, name).status());
    has_interface |= !is_missing;
    usage_.record_presence(attachment.interface_index, !is_missing, get_monotonic_time_ns());
    const bool is_unused = is_missing && !usage_.is_missing_and_used(attachment.interface_index);
    (is_unused ? unused_status : status).Update(attach_program(attachment));
  }
  if (!has_interface) status.Update(unused_status);
  if (!std::exchange(lacks_unused_interface_, !unused_status.ok()) && lacks_unused_interface_ && status.ok())
    spdlog::warn("capturing without an unused interface: {}", get_message(unused_status));
  return status;
}

void HookAttachments::verify_unused_interfaces() {
  for (const Attachment& attachment : attachments_) {
    // The next process does not read the released packets.
    state_.interfaces[attachment.interface_index].traffic_time_seconds = static_cast<uint32_t>(
        (usage_.get_traffic_time_ns(attachment.interface_index) + kNanosecondsPerSecond - 1) /
        kNanosecondsPerSecond);
    if (!usage_.is_missing_and_used(attachment.interface_index)) continue;
    is_detached_ = true;
    state_.attached_since_ns = get_monotonic_time_ns();
  }
}

void HookAttachments::record_new_link(int ifindex, std::string_view name) {
  for (const Attachment& attachment : attachments_) {
    if (attachment.ifindex != ifindex && name == state_.interfaces[attachment.interface_index].name)
      record_traffic(attachment.interface_index, get_monotonic_time_ns());
  }
}

bool HookAttachments::drain_notifications() {
  bool is_relevant = false;
  const bool is_complete = read_link_notifications(notifications_, [&](const LinkNotification& notification) {
    const bool is_own = std::ranges::count(attachments_, notification.ifindex, &Attachment::ifindex) > 0;
    is_relevant |= is_incomplete() || is_own;
    record_new_link(notification.ifindex, notification.link_name);
    const std::optional<CompetingFilter> filter = parse_competing_filter(notification.message);
    if (is_own && filter) added_program_ids_.push_back(filter->program_id);
  });
  if (!is_complete) usage_.record_traffic_everywhere(get_monotonic_time_ns());
  return is_relevant || !is_complete;
}

bool HookAttachments::has_periodic_check_failed(uint64_t now_ns) {
  std::chrono::milliseconds timeout{0};
  if (!periodic_check_.valid()) {
    if (now_ns < verified_ns_ + kVerificationIntervalNs) return false;
    if (is_incomplete()) return true;
    check_start_ns_ = now_ns;
    timeout = kPeriodicCheckTimeout;
    std::packaged_task<Status()> check([this]() -> Status {
      ASSIGN_OR_RETURN(const auto scope, NetworkNamespaceScope::enter_namespace(options_.network_namespace));
      for (const Attachment& attachment : attachments_) {
        ASSIGN_OR_RETURN(const bool is_attached, is_active(attachment));
        if (!is_attached) return absl::NotFoundError("the capture hook is not active");
        const hook::InterfaceEntry& entry = state_.interfaces[attachment.interface_index];
        const HookPoint point(options_.bpf_directory, entry.name, attachment.is_egress);
        if (point.summarize_tcx_programs().revision !=
            entry.programs[attachment.is_egress].verified_tcx.revision)
          return absl::AbortedError("the tcx programs have changed");
      }
      return absl::OkStatus();
    });
    periodic_check_ = check.get_future();
    check_thread_.post_job(std::move(check));
  }
  if (periodic_check_.wait_for(timeout) != std::future_status::ready) return false;
  if (!periodic_check_.get().ok()) return true;
  verified_ns_ = check_start_ns_;
  return false;
}

std::optional<uint64_t> HookAttachments::verify_attachments() {
  const uint64_t now_ns = get_monotonic_time_ns();
  std::optional<uint64_t> detached_since_ns;
  if (drain_notifications() || has_periodic_check_failed(now_ns)) {
    if (periodic_check_.valid()) periodic_check_.get().IgnoreError();
    const bool was_incomplete = is_incomplete();
    const Status status = attach_programs();
    // Such a filter may have been removed already.
    for (const uint32_t program_id : std::exchange(added_program_ids_, {})) {
      if (!passive_programs_.contains_program(program_id)) state_.attached_since_ns = get_monotonic_time_ns();
    }
    const bool is_unknown =
        absl::IsResourceExhausted(status) && !is_detached_ && state_.attached_since_ns < now_ns;
    if (is_unknown && now_ns < verified_ns_ + kMaxUnverifiedDurationNs) return std::nullopt;
    const bool is_attached_again = status.ok() && state_.attached_since_ns >= now_ns;
    if (!status.ok() && !is_detached_) spdlog::error("the capture hook is detached: {}", get_message(status));
    if (is_attached_again)
      spdlog::warn("the capture hook was detached or behind another tc program, and is active again");
    if (!is_detached_ && (is_attached_again || !status.ok())) detached_since_ns = verified_ns_;
    // The hook of an interface that seems unused may have been missing before its removal.
    if (!was_incomplete && lacks_unused_interface_) detached_since_ns = verified_ns_;
    is_detached_ = !status.ok();
    verified_ns_ = now_ns;
  }
  if (is_detached_) state_.attached_since_ns = get_monotonic_time_ns();
  return detached_since_ns;
}

}  // namespace callcap
