#include "cluster/registration.h"

#include <cmath>
#include <map>

#include "base/address.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Past ownership is needed only while a capture log of that time may still be replayed.
constexpr Duration kAddressHistoryDuration = 7 * kDay;

// Returns `current` with the counters of `stored`, advanced by what has changed.
pb::NodeInfo count_changes(const pb::NodeInfo& stored, pb::NodeInfo current) {
  current.set_machine_generation(stored.machine_generation() + !is_same_machine(stored, current));
  current.set_index_restart_time(std::max(stored.index_restart_time(), current.index_restart_time()));
  current.set_version(stored.version());
  if (current.SerializeAsString() != stored.SerializeAsString()) current.set_version(stored.version() + 1);
  return current;
}

}  // namespace

pb::NodeInfo merge_registration(const pb::NodeInfo& stored, pb::NodeInfo current, Timestamp now) {
  std::map<std::pair<std::string, std::string>, pb::OwnedAddress> new_addresses;
  if (!stored.is_decommissioned()) {
    for (const pb::OwnedAddress& owned : current.addresses())
      new_addresses[{owned.address(), owned.local_address()}] = owned;
  }
  current.clear_addresses();
  const auto limit_time = [&](Timestamp time) {
    return time > now + kRegistrationInterval && !stored.is_decommissioned() ? now : time;
  };
  for (pb::OwnedAddress owned : stored.addresses()) {
    owned.mutable_range()->set_start(limit_time(owned.range().start()));
    owned.mutable_range()->set_end(limit_time(owned.range().end()));
    if (owned.range().end() == 0 && new_addresses.erase({owned.address(), owned.local_address()}) == 0)
      owned.mutable_range()->set_end(now);
    if (owned.range().end() == 0 || owned.range().end() > now - kAddressHistoryDuration)
      *current.add_addresses() = std::move(owned);
  }
  for (auto& [key, owned] : new_addresses) {
    owned.mutable_range()->set_start(now);
    *current.add_addresses() = std::move(owned);
  }
  current.set_registered_at(stored.registered_at() != 0 ? limit_time(stored.registered_at()) : now);
  current.set_is_decommissioned(stored.is_decommissioned());
  const bool is_capturing = current.is_sniffer() && !current.is_decommissioned();
  if (const std::optional<TimeRange> range = get_sniffer_range(stored); range || is_capturing) {
    current.mutable_sniffer_range()->set_start(range ? limit_time(range->start) : now);
    current.mutable_sniffer_range()->set_end(is_capturing                  ? 0
                                             : range->end == kMaxTimestamp ? now
                                                                           : limit_time(range->end));
  }
  return count_changes(stored, std::move(current));
}

pb::NodeInfo merge_settings(const pb::NodeInfo& stored, pb::NodeInfo current) {
  *current.mutable_addresses() = stored.addresses();
  current.set_registered_at(stored.registered_at());
  current.set_is_decommissioned(stored.is_decommissioned());
  if (const std::optional<TimeRange> range = get_sniffer_range(stored)) {
    current.mutable_sniffer_range()->set_start(range->start);
    current.mutable_sniffer_range()->set_end(range->end == kMaxTimestamp ? 0 : range->end);
  }
  return count_changes(stored, std::move(current));
}

pb::NodeInfo make_decommissioned(pb::NodeInfo node, Timestamp now) {
  const uint64_t version = node.version();
  if (const std::optional<TimeRange> range = get_sniffer_range(node))
    *node.mutable_sniffer_range() = to_proto(TimeRange{range->start, std::min(range->end, now)});
  node.set_is_decommissioned(true);
  node = merge_registration(node, node, now);
  // Only the node itself counts versions.
  node.set_version(version);
  return node;
}

bool is_outdated(const pb::NodeInfo& node, const pb::NodeInfo& known) {
  const auto get_rank = [](const pb::NodeInfo& info) {
    return std::tuple(info.is_decommissioned(), info.machine_generation(), info.version());
  };
  return get_rank(node) < get_rank(known);
}

bool is_same_machine(const pb::NodeInfo& left, const pb::NodeInfo& right) {
  return decode_endpoint(left.rpc_endpoint()).address == decode_endpoint(right.rpc_endpoint()).address;
}

std::optional<TimeRange> get_sniffer_range(const pb::NodeInfo& node) {
  const bool is_unversioned_sniffer = node.is_sniffer() && node.version() == 0;
  if (!node.has_sniffer_range() && !is_unversioned_sniffer) return std::nullopt;
  TimeRange range = {node.has_sniffer_range() ? node.sniffer_range().start() : node.registered_at(),
                     node.sniffer_range().end()};
  if (range.end != 0) return range;
  // Release 0.3.0 records the time of a decommission only in the addresses.
  range.end = node.is_decommissioned() ? range.start : kMaxTimestamp;
  for (const pb::OwnedAddress& address : node.addresses())
    range.end = std::max(range.end, address.range().end());
  return range;
}

void set_disk_space(pb::NodeInfo& node, const pb::NodeInfo& previous, const DiskSpace& space) {
  const double total_bytes = std::max<double>(space.total_bytes, 1);
  const double free_sixteenths = 16 * (space.free_bytes / total_bytes);
  const bool is_nearly_right = std::abs(previous.disk_total_bytes() / total_bytes - 1) < 0.01 &&
                               std::abs(previous.free_disk_sixteenths() - 0.5 - free_sixteenths) < 0.75;
  node.set_disk_total_bytes(is_nearly_right ? previous.disk_total_bytes() : space.total_bytes);
  node.set_free_disk_sixteenths(is_nearly_right ? previous.free_disk_sixteenths()
                                                : std::ceil(free_sixteenths));
}

bool differ_only_in_disk_space(const std::string& left, const std::string& right) {
  const auto remove_disk_space = [](const std::string& bytes) {
    pb::NodeInfo node;
    if (!node.ParseFromString(bytes)) return bytes;
    node.clear_disk_total_bytes();
    node.clear_free_disk_sixteenths();
    node.clear_version();
    return node.SerializeAsString();
  };
  return remove_disk_space(left) == remove_disk_space(right);
}

}  // namespace callcap
