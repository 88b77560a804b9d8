#pragma once

#include <map>
#include <set>

#include "base/address.h"

namespace callcap {

// Orders connections so that a client with many of them displaces only its own. A client is an IPv4 address
// or an IPv6 /64. Connection IDs increase with time.
class EvictionOrder {
 public:
  struct Entry {
    IpAddress address;
    bool is_authenticated = false;
    uint64_t id = 0;
  };

  void add_entry(const Entry& entry);
  void remove_entry(const Entry& entry);

  // Selects the client with the most entries, and returns the ID of its oldest unauthenticated entry, or else
  // of its oldest entry. The same order decides between clients with equal counts. Requires an entry.
  uint64_t select_victim() const;

 private:
  using Priority = std::pair<bool, uint64_t>;   // is_authenticated and id. The lowest is evicted first.
  using Rank = std::pair<ptrdiff_t, Priority>;  // A client's negated entry count and lowest priority.

  template <typename Change>
  void update_client(const IpAddress& address, Change change);

  std::map<IpAddress, std::set<Priority>> clients_;
  std::set<Rank> ranks_;
};

}  // namespace callcap
