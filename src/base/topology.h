#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace callcap {

// A node that owns an address during a time range.
struct AddressOwner {
  // From the strongest to the weakest.
  enum class Basis : uint8_t {
    kRegistered,  // The address is on an interface of the node, or is advertised for one.
    kSendsMedia,
    kReceivesMedia,
  };

  std::string node;
  IpAddress local_address;  // Differs from the owned address if that is an advertised (public) address.
  TimeRange range = {0, kMaxTimestamp};
  Basis basis = Basis::kRegistered;

  bool operator==(const AddressOwner&) const = default;
  void serialize(auto& archive) { archive(node, local_address, range, basis); }
};

// The difference between two topologies.
struct TopologyChange {
  std::map<IpAddress, std::vector<AddressOwner>> owners;  // Each list replaces that of its address.
  std::map<std::string, std::string> sites;               // By node.

  bool is_empty() const { return owners.empty() && sites.empty(); }
  void serialize(auto& archive) { archive(owners, sites); }
};

// The addresses that the sniffer nodes own, with their history. An address can have several owners at once:
// it may be floating, or exist in several isolated networks. Not modified once it is shared.
class Topology {
 public:
  using Owners = absl::InlinedVector<const AddressOwner*, 2>;

  // An address with more owners at once is host-local, like that of a container bridge.
  static constexpr size_t kMaxSharingNodeCount = 8;
  // After this time without an owner, an address counts as outside the cluster.
  static constexpr Duration kReleasedAddressTimeout = kHour;

  void add_address(const IpAddress& address, AddressOwner owner);
  // `sender` no longer owns `address`, and counts only for has_several_senders.
  void add_expired_sender(const IpAddress& address, AddressOwner sender);
  void set_site(const std::string& node, std::string site) { sites_[node] = std::move(site); }
  // Lookups resolve an address as `node` names it.
  void set_local_node(std::string node) { local_node_ = std::move(node); }

  // Returns one owner for each node that may carry packets of `address` in `range`. If the local node's site
  // has a registered owner at the end of `range`, those of other sites are omitted. So are owners whose basis
  // is weaker than `basis`.
  Owners list_owners(const IpAddress& address, const TimeRange& range,
                     AddressOwner::Basis basis = AddressOwner::Basis::kReceivesMedia) const;
  // Returns the most probable owner at `time`: the local node, or else the
  // latest. Returns null if there is none.
  const AddressOwner* find_owner(const IpAddress& address, Timestamp time,
                                 AddressOwner::Basis basis = AddressOwner::Basis::kRegistered) const;
  // True if more than one node may have sent media from `address` in `range`.
  bool has_several_senders(const IpAddress& address, const TimeRange& range) const;
  // Includes former owners and those of other sites.
  const std::vector<AddressOwner>& get_history(const IpAddress& address) const;
  // Has every node, with an empty name for the default site.
  const std::map<std::string, std::string>& get_sites() const { return sites_; }

  TopologyChange compute_change_from(const Topology& previous) const;
  void apply_change(const TopologyChange& change);

 private:
  absl::flat_hash_map<IpAddress, std::vector<AddressOwner>> owners_;
  std::multimap<IpAddress, AddressOwner> expired_senders_;
  std::map<std::string, std::string> sites_;
  std::string local_node_;
};

}  // namespace callcap
