#include "base/topology.h"

#include <algorithm>

namespace callcap {

void Topology::add_address(const IpAddress& address, AddressOwner owner) {
  sites_.try_emplace(owner.node);
  owners_[address].push_back(std::move(owner));
}

Topology::Owners Topology::list_owners(const IpAddress& address, const TimeRange& range,
                                       AddressOwner::Basis basis) const {
  Owners owners;
  for (const AddressOwner& owner : get_history(address)) {
    if (owner.basis > basis || !owner.range.overlaps(range)) continue;
    const auto known = std::ranges::find(owners, owner.node, &AddressOwner::node);
    if (known == owners.end()) {
      owners.push_back(&owner);
    } else if (std::pair(owner.basis, -owner.range.start) <
               std::pair((*known)->basis, -(*known)->range.start)) {
      *known = &owner;
    }
  }
  const auto local_site = owners.size() > 1 ? sites_.find(local_node_) : sites_.end();
  if (local_site == sites_.end()) return owners;
  const auto is_remote = [&](const AddressOwner* owner) {
    const auto site = sites_.find(owner->node);
    return site != sites_.end() && site->second != local_site->second;
  };
  const auto is_remaining_local = [&](const AddressOwner* owner) {
    return !is_remote(owner) && owner->basis == AddressOwner::Basis::kRegistered &&
           owner->range.end >= range.end;
  };
  if (std::ranges::any_of(owners, is_remaining_local))
    owners.erase(std::ranges::remove_if(owners, is_remote).begin(), owners.end());
  return owners;
}

const AddressOwner* Topology::find_owner(const IpAddress& address, Timestamp time,
                                         AddressOwner::Basis basis) const {
  const auto get_rank = [this](const AddressOwner* owner) {
    return std::pair(owner->node == local_node_, owner->range.start);
  };
  const AddressOwner* best = nullptr;
  for (const AddressOwner* owner : list_owners(address, {time, time + 1}, basis)) {
    if (!best || get_rank(owner) > get_rank(best)) best = owner;
  }
  return best;
}

void Topology::add_expired_sender(const IpAddress& address, AddressOwner sender) {
  expired_senders_.emplace(address, std::move(sender));
}

bool Topology::has_several_senders(const IpAddress& address, const TimeRange& range) const {
  Owners senders = list_owners(address, range, AddressOwner::Basis::kSendsMedia);
  for (auto [entry, end] = expired_senders_.equal_range(address); entry != end; ++entry) {
    if (entry->second.range.overlaps(range)) senders.push_back(&entry->second);
  }
  return std::ranges::any_of(senders,
                             [&](const AddressOwner* sender) { return sender->node != senders[0]->node; });
}

const std::vector<AddressOwner>& Topology::get_history(const IpAddress& address) const {
  static const std::vector<AddressOwner> kNoOwners;
  const auto entry = owners_.find(address);
  return entry == owners_.end() ? kNoOwners : entry->second;
}

TopologyChange Topology::compute_change_from(const Topology& previous) const {
  TopologyChange change;
  for (const auto& [address, owners] : owners_) {
    if (owners != previous.get_history(address)) change.owners[address] = owners;
  }
  for (const auto& [address, owners] : previous.owners_) {
    if (!owners_.contains(address)) change.owners.try_emplace(address);
  }
  std::ranges::set_difference(sites_, previous.sites_, std::inserter(change.sites, change.sites.end()));
  return change;
}

void Topology::apply_change(const TopologyChange& change) {
  for (const auto& [address, owners] : change.owners) {
    if (owners.empty()) {
      owners_.erase(address);
    } else {
      owners_[address] = owners;
    }
  }
  for (const auto& [node, site] : change.sites) sites_[node] = site;
}

}  // namespace callcap
