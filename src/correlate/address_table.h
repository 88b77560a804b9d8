#pragma once

#include "attribution/binding_table.h"
#include "correlate/stream_table.h"
#include "proto/peer.pb.h"
#include "signaling/tracker.h"

namespace callcap {

// One node's knowledge of who owns each address: the membership's topology, and the claims of nodes that
// carry media of an address which that topology may not give to them. See docs/design/addresses.md.
class AddressTable {
 public:
  AddressTable(std::string node, const Topology& registered)
      : node_(std::move(node)), registered_(registered) {}

  const Topology& get_registered_topology() const { return registered_; }
  // Returns the earliest time at which `change` ends a registration of this node, or gives its address to
  // another node. Only the latter shows a move during which this node's process was stopped.
  std::optional<Timestamp> find_release_time(const TopologyChange& change) const;
  void apply_change(const TopologyChange& change);
  void add_peer_update(const pb::PeerUpdate& update);
  // Call it every second. Returns the claims and unbound streams to send to all other nodes, if there are
  // any.
  std::optional<pb::PeerUpdate> examine_streams(const StreamTable& streams, const BindingTable& bindings,
                                                Tracker& tracker, Timestamp now, bool has_silent_proxy);

  // The RTP streams that this node has been sending without any binding, at the latest count.
  uint64_t get_unbound_stream_count() const { return unbound_stream_count_; }

  // Returns the registered and the claimed addresses, or null if they are unchanged since the previous call.
  std::shared_ptr<const Topology> take_changed_topology();

  void serialize(auto& archive) {
    // A reader starts from an empty topology, and for a writer the change has no effect.
    TopologyChange content = registered_.compute_change_from({});
    archive(content, claims_, expired_senders_, peer_streams_, unreported_streams_, first_time_, probe_time_);
    registered_.apply_change(content);
  }

 private:
  struct ExpiredSender {
    IpAddress address;
    AddressOwner owner;

    void serialize(auto& archive) { archive(address, owner); }
  };

  struct Claim {
    AddressOwner owner;
    Timestamp expiry_time = 0;
    Timestamp announcement_time = 0;  // Of this node's claims.

    void serialize(auto& archive) { archive(owner, expiry_time, announcement_time); }
  };

  // `owner.range` ends when the claim expires. Returns null if the table is full.
  Claim* store_claim(const IpAddress& address, AddressOwner owner);
  // True if the registered topology has what `claim` states.
  bool is_superseded(const IpAddress& address, const AddressOwner& claim) const;
  void expire_claims(Timestamp now);
  // Returns the claim of this node to `address` that packets from `use.start` to `use.end` justify.
  std::optional<AddressOwner> derive_claim(const IpAddress& address, const TimeRange& use,
                                           AddressOwner::Basis basis, Timestamp now) const;
  std::optional<AddressOwner> derive_media_claim(const StreamTable& streams, const Stream& stream,
                                                 const IpAddress& address, Timestamp now) const;
  void announce_claim(const IpAddress& address, AddressOwner owner, Timestamp now, pb::PeerUpdate& update);
  const AddressOwner* find_registration(const IpAddress& address, const std::string& node,
                                        Timestamp time) const;
  void discover_addresses(std::vector<UnboundStream> unbound, Tracker& tracker, Timestamp now,
                          pb::PeerUpdate& update);
  void add_probes(std::span<const UnboundStream> unbound, Timestamp now, pb::PeerUpdate& update);

  std::string node_;
  uint64_t unbound_stream_count_ = 0;  // Only for statistics, so checkpoints omit it.
  Topology registered_;
  std::map<IpAddress, std::vector<Claim>> claims_;
  // The expiry of a claim must not remove the evidence for which packets of its time were withheld.
  std::vector<ExpiredSender> expired_senders_;
  std::vector<UnboundStream> peer_streams_;  // Received since the last examine_streams.
  Timestamp first_time_ = 0;                 // Of the first examine_streams.
  Timestamp probe_time_ = 0;
  std::vector<UnboundStream> unreported_streams_;  // Found since `probe_time_`.
  bool has_changed_ = true;
};

}  // namespace callcap
