#pragma once

#include <bitset>
#include <memory>

#include "signaling/leg.h"

namespace callcap::signaling {

// The scalar fields of a leg that can be read without unpacking it.
struct LegOutline {
  explicit LegOutline(const Leg& leg);

  LegId id;
  Timestamp start;
  Timestamp call_start;
  Timestamp end;
  Timestamp setup_end;
  Timestamp last_hop_start = 0;
  Timestamp timer;
  bool has_sip;
  bool is_admitted;
  bool is_active;    // Or counted as active.
  bool is_in_route;  // The requests in its dialog pass this node.
  bool has_selectors;
  bool has_unpublished_change;
  bool is_publication_scheduled;
};

// A superset of some addresses and ports, which selects packed legs.
class EndpointFilter {
 public:
  EndpointFilter() = default;
  explicit EndpointFilter(const IpAddress& address) { add_address(address); }

  void add_address(const IpAddress& address) { keys_.set(make_key(address)); }
  void add_port(uint16_t port) { keys_.set(port); }

 private:
  friend class PackedLeg;

  static uint16_t make_key(const IpAddress& address);

  std::bitset<UINT16_MAX + 1> keys_;
};

using MediaNodeIds = absl::InlinedVector<NodeId, 4>;
// Returns the other nodes that own or owned a media address of `leg`.
MediaNodeIds list_media_node_ids(const Leg& leg);

// A serialized leg, in about a third of its memory.
class PackedLeg {
 public:
  explicit PackedLeg(const Leg& leg);

  // Returns null if `bytes` is no result of get_bytes.
  static std::unique_ptr<Leg> unpack_leg(ByteView bytes);

  size_t get_memory_size() const;
  ByteView get_bytes() const { return bytes_; }
  const LegOutline& get_outline() const { return outline_; }
  const MediaNodeIds& get_media_nodes() const { return media_nodes_; }
  // True if `predicate(source_host, destination_host)` holds for a hop of Leg::visit_hops.
  bool has_hop(const auto& predicate) const {
    return std::ranges::any_of(hops_, [&](const auto& hop) { return predicate(hop.first, hop.second); });
  }
  // False if `filter` has no address of its attempts, its local bindings or Leg::sip_addresses, no local or
  // signaling address and no local port of a derived binding, and no peer port of an ended one.
  bool may_match(const EndpointFilter& filter) const;

  uint64_t measured_size = 0;  // Replaces Leg::measured_size, which may depend on the size of the bytes.

 private:
  LegOutline outline_;
  MediaNodeIds media_nodes_;
  absl::InlinedVector<std::pair<HostId, HostId>, 2> hops_;
  absl::InlinedVector<uint16_t, 16> endpoint_keys_;
  Bytes bytes_;
};

}  // namespace callcap::signaling
