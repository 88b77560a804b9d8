#include "cluster/registration.h"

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
  for (pb::OwnedAddress owned : stored.addresses()) {
    if (owned.range().end() == 0 && new_addresses.erase({owned.address(), owned.local_address()}) == 0)
      owned.mutable_range()->set_end(now);
    if (owned.range().end() == 0 || owned.range().end() > now - kAddressHistoryDuration)
      *current.add_addresses() = std::move(owned);
  }
  for (auto& [key, owned] : new_addresses) {
    owned.mutable_range()->set_start(now);
    *current.add_addresses() = std::move(owned);
  }
  current.set_registered_at(stored.registered_at() != 0 ? stored.registered_at() : now);
  current.set_is_decommissioned(stored.is_decommissioned());
  return current;
}

pb::NodeInfo make_decommissioned(pb::NodeInfo node, Timestamp now) {
  node.set_is_decommissioned(true);
  return merge_registration(node, node, now);
}

}  // namespace callcap
