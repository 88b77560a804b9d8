#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/address.h"
#include "correlate/verdict.h"
#include "signaling/tracker_output.h"

namespace callcap {

// Media can precede the SDP that announces it by this time without being attributed to the previous call.
inline constexpr Duration kEarlyMediaTime = kSecond;

// A call holds `local` during `range`, and exchanges media with `peer` if its port is not 0.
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
  std::string sender;           // The node that saw the signaling, or empty for this node.
  bool is_shed = false;
  bool is_encrypted = false;
  Party peer_party = Party::kUnknown;
  std::string media_type;  // Empty for audio.
  std::string rtp_maps;

  Timestamp get_earliest_media_time() const {
    return std::max(call_start - kTimeTolerance, range.start - kEarlyMediaTime);
  }
  bool has_peer() const { return peer.port != 0; }
  bool is_local(const Endpoint& endpoint) const { return endpoint == local || endpoint == local_rtcp; }
  bool is_peer(const Endpoint& endpoint) const { return endpoint == peer || endpoint == peer_rtcp; }

  void serialize(auto& archive) {
    archive(id, call, local, local_rtcp, peer, peer_rtcp, signaling_address, range, call_start, sender,
            is_shed, is_encrypted, peer_party, media_type, rtp_maps);
  }
};

MediaBinding make_media_binding(Binding binding);

// The open and recently ended bindings of one node.
class BindingTable {
 public:
  // A stream that starts later than this after the end of a binding is unrelated to it.
  static constexpr Duration kRetention = 5 * kSecond;

  // Adds `binding` or replaces the one with its id. Returns the previous value, if any.
  std::optional<MediaBinding> store_binding(const MediaBinding& binding, Timestamp now);
  // Removes the bindings that have neither been open nor changed for kRetention, unless `is_needed`.
  void expire_bindings(Timestamp now, const std::function<bool(const MediaBinding&)>& is_needed);

  // Returns the bindings whose RTP or RTCP address is `local`, by id.
  std::span<const MediaBinding* const> find_bindings(const Endpoint& local) const;
  std::vector<MediaBinding> list_leg_bindings(const LegId& leg) const;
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

  void add_to_indexes(const MediaBinding& binding);
  void remove_from_indexes(const MediaBinding& binding);

  absl::btree_map<uint64_t, Entry> entries_;
  absl::flat_hash_map<Endpoint, absl::InlinedVector<const MediaBinding*, 4>> bindings_by_endpoint_;
  absl::flat_hash_map<LegId, LegBindings> bindings_by_leg_;
};

}  // namespace callcap
