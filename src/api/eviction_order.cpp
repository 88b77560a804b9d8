#include "api/eviction_order.h"

#include <algorithm>

namespace callcap {

template <typename Change>
void EvictionOrder::update_client(const IpAddress& address, Change change) {
  IpAddress client = address;
  if (!client.is_ipv4()) std::fill(client.bytes.begin() + 8, client.bytes.end(), 0);
  std::set<Priority>& priorities = clients_[client];
  const auto get_rank = [&] { return Rank(-std::ssize(priorities), *priorities.begin()); };
  if (!priorities.empty()) ranks_.erase(get_rank());
  change(priorities);
  if (priorities.empty()) {
    clients_.erase(client);
  } else {
    ranks_.insert(get_rank());
  }
}

void EvictionOrder::add_entry(const Entry& entry) {
  update_client(entry.address,
                [&](auto& priorities) { priorities.emplace(entry.is_authenticated, entry.id); });
}

void EvictionOrder::remove_entry(const Entry& entry) {
  update_client(entry.address,
                [&](auto& priorities) { priorities.erase({entry.is_authenticated, entry.id}); });
}

uint64_t EvictionOrder::select_victim() const { return ranks_.begin()->second.second; }

}  // namespace callcap
