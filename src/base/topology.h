#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace callcap {

// The node that owns an address during a time range.
struct AddressOwner {
  std::string node;
  IpAddress local_address;  // Differs from the owned address if that is an advertised (public) address.
  TimeRange range = {0, kMaxTimestamp};
};

// The addresses that the sniffer nodes own, with their history. Not modified once it is shared.
class Topology {
 public:
  void add_address(const IpAddress& address, AddressOwner owner) {
    owners_[address].push_back(std::move(owner));
  }

  // Returns the most recent claimant of `address` at `time`, or null if it is outside the fabric.
  const AddressOwner* find_owner(const IpAddress& address, Timestamp time) const {
    const auto entry = owners_.find(address);
    if (entry == owners_.end()) return nullptr;
    const AddressOwner* result = nullptr;
    for (const AddressOwner& owner : entry->second) {
      if (owner.range.contains(time) && (!result || owner.range.start > result->range.start)) result = &owner;
    }
    return result;
  }

 private:
  absl::flat_hash_map<IpAddress, std::vector<AddressOwner>> owners_;
};

}  // namespace callcap
