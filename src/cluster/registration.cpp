#include "cluster/registration.h"

#include <cmath>
#include <map>

namespace callcap {
namespace {

// Past ownership is needed only while a capture log of that time may still be replayed.
constexpr Duration kAddressHistoryDuration = 7 * kDay;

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
  return current;
}

pb::NodeInfo merge_settings(const pb::NodeInfo& stored, pb::NodeInfo current) {
  *current.mutable_addresses() = stored.addresses();
  current.set_registered_at(stored.registered_at());
  current.set_is_decommissioned(stored.is_decommissioned());
  return current;
}

pb::NodeInfo make_decommissioned(pb::NodeInfo node, Timestamp now) {
  node.set_is_decommissioned(true);
  return merge_registration(node, node, now);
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
    return node.SerializeAsString();
  };
  return remove_disk_space(left) == remove_disk_space(right);
}

}  // namespace callcap
