#include "sniffer/site_monitor.h"

namespace callcap {
namespace {

// With 2% of a site's sniffers down, this many probes in a row fail once in 300 million times.
constexpr int kMaxFailedProbeCount = 5;
constexpr Duration kProbeInterval = kSecond;
// An answer makes probes unnecessary for this long.
constexpr Duration kAnswerValidity = 3 * kSecond;

bool has_answer(const Status& status) {
  return !absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status);
}

}  // namespace

void SiteMonitor::add_result(const std::string& node, const Status& status) {
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  const std::string name(view->get_site(node));
  if (name == view->get_site(context_.name)) return;
  Site& site = sites_[name];
  const Timestamp now = context_.loop.get_monotonic_time();
  if (has_answer(status)) {
    site.failed_probe_count = 0;
    site.next_probe_time = now + kAnswerValidity;
  } else if (now >= site.next_probe_time && !std::exchange(site.is_probing, true)) {
    context_.loop.spawn_task(probe_site(name, site));
  }
}

bool SiteMonitor::has_unreachable_site() const {
  return std::ranges::any_of(
      sites_, [](const auto& entry) { return entry.second.failed_probe_count >= kMaxFailedProbeCount; });
}

// Ends at the first answer from the site.
Task<> SiteMonitor::probe_site(std::string name, Site& site) {
  EventLoop& loop = context_.loop;
  while (loop.get_monotonic_time() >= site.next_probe_time) {
    const Timestamp start = loop.get_monotonic_time();
    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    std::vector<const pb::NodeInfo*> sniffers;
    for (const pb::NodeInfo& node : view->get_nodes()) {
      if (node.is_sniffer() && !node.is_decommissioned() && node.site() == name) sniffers.push_back(&node);
    }
    if (sniffers.empty()) break;
    const std::string& node = sniffers[loop.generate_random() % sniffers.size()]->name();
    // Peers would keep probing each node that it suspects.
    const auto response =
        co_await call_rpc(context_.network, decode_endpoint(view->find_node(node)->rpc_endpoint()), kProbe,
                          {}, kProbeInterval, node);
    ++site.failed_probe_count;
    add_result(node, response.status());
    co_await sleep_for(loop, std::max<Duration>(0, start + kProbeInterval - loop.get_monotonic_time()));
  }
  site.failed_probe_count = 0;
  site.is_probing = false;
}

}  // namespace callcap
