#include "capture/xdp_monitor.h"

#include <linux/netlink.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <set>

#include "capture/network_link.h"

namespace callcap {

XdpMonitor::XdpMonitor(const KernelSourceOptions& options, Timestamp now)
    : interface_names_(options.allows_xdp ? std::vector<std::string>() : options.interface_names),
      netlink_(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE)),
      notifications_(subscribe_to_link_changes().value_or(FileDescriptor())),
      has_program_(check_interfaces()),
      checked_time_(now),
      check_start_time_(now) {}

bool XdpMonitor::check_interfaces() {
  // A program that netlink attached may be gone again. One that a BPF link attaches gives no notification.
  std::set<LinkId> notified_links;
  read_link_notifications(notifications_, [&](const LinkNotification& notification) {
    if (has_xdp_program(notification.message)) notified_links.insert({notification.ifindex});
  });
  // The packet source reports a missing interface.
  const auto found = std::ranges::find_if(interface_names_, [&](const std::string& name) {
    return std::ranges::any_of(query_xdp_attachments(netlink_, name), [&](const auto& attachment) {
      return attachment.second || notified_links.contains(attachment.first);
    });
  });
  const std::string name = found == interface_names_.end() ? "" : *found;
  if (std::exchange(reported_interface_, name) != name && !name.empty()) {
    spdlog::error(
        "calls have gaps while interface {} receives through an XDP program; set --allow-xdp if that program "
        "passes all packets of calls to the kernel",
        name);
  }
  return !name.empty();
}

void XdpMonitor::report_loss(Timestamp watermark, Timestamp now, PollResult& result) {
  std::optional<Timestamp> loss_start = has_program_ ? std::optional(watermark) : std::nullopt;
  if (check_.valid() && check_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
    has_program_ = check_.get();
    if (has_program_ && !loss_start) loss_start = checked_time_;
    checked_time_ = check_start_time_;
  }
  if (loss_start) result.losses.push_back({CaptureLoss::Scope::kDetached, {*loss_start, now + 1}});
  if (check_.valid() || interface_names_.empty() || now < check_start_time_ + kCheckInterval) return;
  check_start_time_ = now;
  std::packaged_task<bool()> task([this] { return check_interfaces(); });
  check_ = task.get_future();
  check_thread_.post_job(std::move(task));
}

}  // namespace callcap
