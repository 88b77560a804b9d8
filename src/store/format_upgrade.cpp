#include "store/format_upgrade.h"

#include "cluster/storage_format.h"

namespace callcap {
namespace {

// If more than one of this many readers is outdated, the upgrade is still in progress, and they may be in a
// site that is cut off.
constexpr size_t kReaderCountPerOutdatedNode = 10;

Task<> probe_node(Peers& peers, std::string name) {
  (co_await peers.send_probe(std::move(name))).IgnoreError();
}

}  // namespace

uint32_t FormatUpgrade::choose_version() {
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  const std::map<std::string, Timestamp> previous_times = std::exchange(suspicion_times_, {});
  std::vector<std::string> outdated_nodes;
  size_t reader_count = 0;
  for (const pb::NodeInfo& node : view->get_nodes()) {
    if (!reads_stored_data(node)) continue;
    ++reader_count;
    if (node.storage_format_version() < kStorageFormatVersion) outdated_nodes.push_back(node.name());
  }
  if (outdated_nodes.size() * kReaderCountPerOutdatedNode > reader_count)
    return get_writable_format_version(*view);
  const Timestamp now = context_.loop.get_monotonic_time();
  size_t down_count = 0;
  for (const std::string& name : outdated_nodes) {
    if (!context_.peers.is_suspected(name)) {
      context_.loop.spawn_task(probe_node(context_.peers, name));
      continue;
    }
    suspicion_times_[name] = previous_times.contains(name) ? previous_times.at(name) : now;
    down_count += now >= suspicion_times_[name] + kDownTimeout;
  }
  return down_count == outdated_nodes.size() ? kStorageFormatVersion : get_writable_format_version(*view);
}

}  // namespace callcap
