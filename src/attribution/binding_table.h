#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "attribution/call_reference.h"
#include "base/address.h"
#include "base/dense_map.h"
#include "signaling/tracker_output.h"

namespace callcap {

// A running stream can belong to a call from this time before the SDP that announces its addresses.
inline constexpr Duration kEarlyMediaTime = kSecond;
// A sender that missed the end of its call normally stops within this time.
inline constexpr Duration kMaxStaleTime = 10 * kSecond;
// An address with more bindings or streams than this is shared by many calls.
inline constexpr size_t kMaxUnsharedCount = 64;

// A call holds `local` during `range`, and exchanges media with `peer`. While an offer awaits its answer, the
// answerer's address has port 0.
struct MediaBinding {
  uint64_t id = 0;
  CallReference call;
  Endpoint local;
  Endpoint local_rtcp;
  Endpoint peer;
  Endpoint peer_rtcp;
  IpAddress signaling_address;  // The source of the peer's SIP messages.
  TimeRange range;              // The end is kMaxTimestamp while the binding is open.
  Timestamp call_start = 0;     // No media of the call precedes it.
  Timestamp answer_time = 0;    // Of the call, or 0. It is known only once the binding has ended.
  std::string sender;           // The node that saw the signaling, or empty for this node.
  bool is_shed = false;
  bool is_encrypted = false;
  bool is_tcp = false;
  bool is_relay_port = false;        // Relay control shows that `local` is a relay's.
  bool is_forwarded = false;         // See Binding.
  bool is_originated = false;        // This node sent the leg's first INVITE.
  bool is_inherited = false;         // As in Binding.
  bool is_sender_off_route = false;  // The BYE and re-INVITEs can bypass `sender`.
  std::string route_node;            // If not empty, they reach this node instead.
  bool is_ended_by_message = false;  // See Binding.
  bool is_tapped = false;            // The capture has no topology.
  HepOrigin hep;
  Party peer_party = Party::kUnknown;
  std::string media_type;  // Empty for audio.
  std::string rtp_maps;
  Timestamp expired_media_time = 0;  // Of the call's last RTP packet on `local` in a stream that was removed.
  Endpoint expired_media_peer;       // The other address of that packet.

  Timestamp get_earliest_media_time() const {
    return std::max(call_start - kTimeTolerance, range.start - kEarlyMediaTime);
  }
  // Returns the time at which the SDP was captured.
  Timestamp get_capture_time() const { return range.start + hep.get_nominal_delay(); }
  // True if the times of the binding can differ from this node's by kTimeTolerance.
  bool has_remote_clock() const { return !sender.empty(); }
  bool has_local() const { return local.port != 0; }
  bool has_peer() const { return peer.port != 0; }
  // Returns the RTP and RTCP addresses of the local side or, if that is not yet known, of the peer.
  absl::InlinedVector<Endpoint, 2> list_endpoints() const {
    const auto [rtp, rtcp] = has_local() ? std::pair(local, local_rtcp) : std::pair(peer, peer_rtcp);
    if (rtp == rtcp) return {rtp};
    return {rtp, rtcp};
  }
  bool is_offer() const { return !has_local() || !has_peer(); }
  bool is_peer_host(const IpAddress& address) const {
    return address == signaling_address || address == peer.address;
  }
  bool is_nat_of_peer(const IpAddress& address) const {
    return has_peer() && address == signaling_address && address != peer.address;
  }
  bool is_local(const Endpoint& endpoint) const { return endpoint == local || endpoint == local_rtcp; }
  bool is_peer(const Endpoint& endpoint) const { return endpoint == peer || endpoint == peer_rtcp; }
  bool is_party(const Endpoint& endpoint) const {
    return is_peer(endpoint) || is_nat_of_peer(endpoint.address);
  }
  bool has_address(const Endpoint& endpoint) const { return is_local(endpoint) || is_peer(endpoint); }

  void serialize(auto& archive) {
    archive(id, call, local, local_rtcp, peer, peer_rtcp, signaling_address, range, call_start, answer_time,
            expired_media_time, is_tcp, is_relay_port, is_forwarded, is_originated, sender, is_shed,
            is_encrypted, peer_party, media_type, rtp_maps, hep, is_inherited, is_sender_off_route,
            route_node, is_ended_by_message, is_tapped, expired_media_peer);
  }
};

using BindingList = absl::InlinedVector<const MediaBinding*, 8>;

MediaBinding make_media_binding(Binding binding);

// The open and recently ended bindings of one node.
class BindingTable {
 public:
  // A stream that starts later than this after the end of a binding is unrelated to it.
  static constexpr Duration kRetention = kMaxStaleTime;

  // Adds `binding` or replaces the one with its id. Returns the previous value, if any.
  std::optional<MediaBinding> store_binding(const MediaBinding& binding, Timestamp now);
  // Removes the bindings that have neither been open nor changed for kRetention, unless `is_needed`.
  void expire_bindings(Timestamp now, const std::function<bool(const MediaBinding&)>& is_needed);

  // Call it when an RTP stream of `call` on `local` is removed.
  void add_expired_media(const CallReference& call, const Endpoint& local, const Endpoint& peer,
                         Timestamp last_time);

  // Start to load the index entries of a stream's endpoints into the CPU cache, and then their bindings.
  void prefetch_index(const Endpoint& local, const Endpoint& peer) const;
  void prefetch_bindings(const Endpoint& local, size_t size = sizeof(MediaBinding)) const;

  // Returns null if the binding has expired.
  const MediaBinding* find_binding(uint64_t id) const;
  // Returns the bindings whose RTP or RTCP address is `local`, by id.
  std::span<const MediaBinding* const> find_bindings(const Endpoint& local) const;
  // Returns the bindings whose peer is `peer`, and possibly those of the adjacent port.
  std::span<const MediaBinding* const> find_peer_bindings(const Endpoint& peer) const;
  // Returns the bindings with `is_tapped` and both addresses whose local RTP port is `port`.
  std::span<const MediaBinding* const> find_tapped_bindings(uint16_t port) const;
  // The cost of these does not depend on the number of calls that share one of the addresses.
  BindingList list_pair_bindings(const Endpoint& local, const Endpoint& peer) const;
  BindingList list_call_bindings(const CallReference& call) const;
  BindingList list_call_bindings(const CallReference& call, const Endpoint& local) const;
  std::vector<MediaBinding> list_leg_bindings(const LegId& leg) const;
  // Returns the open bindings that have no local port. It reads the whole table.
  BindingList list_received_offers() const;
  // Returns the `call_start` of `binding` or, if its sender missed that, of the call's other bindings.
  Timestamp find_call_start(const MediaBinding& binding) const;
  // Returns CallReference::reuse_time, from the other bindings of the leg.
  Timestamp find_reuse_time(const CallReference& call) const;
  // Returns the root of `call`, or the one that a binding names if `call` knows no parent of its leg.
  LegId find_root(const CallReference& call) const;
  // Returns the leg that gets the call's media: the root if it has a binding here.
  CallReference select_media_leg(const CallReference& call) const;

  void serialize(auto& archive) { archive(entries_); }
  // Call it after the table was read from an archive.
  void rebuild_indexes();

 private:
  struct Entry {
    Timestamp expiry_time = 0;
    std::unique_ptr<MediaBinding> binding = std::make_unique<MediaBinding>();  // The indexes point to it.

    void serialize(auto& archive) { archive(expiry_time, *binding); }
  };

  struct LegBindings {
    std::vector<const MediaBinding*> bindings;
    size_t linked_count = 0;  // Of the bindings whose root is another leg.
  };

  using EndpointIndex = absl::flat_hash_map<Endpoint, absl::InlinedVector<const MediaBinding*, 4>>;

  void add_to_indexes(const MediaBinding& binding);
  void remove_from_indexes(const MediaBinding& binding);

  DenseMap<uint64_t, Entry> entries_;
  EndpointIndex bindings_by_local_;
  EndpointIndex bindings_by_peer_;
  EndpointIndex tapped_bindings_by_port_;
  absl::flat_hash_map<LegId, LegBindings> bindings_by_leg_;
};

}  // namespace callcap
