#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "fragment/archive.h"
#include "protocol/key_hash.h"
#include "signaling/leg_limits.h"
#include "signaling/leg_table.h"
#include "signaling/tracker.h"

namespace callcap::signaling {

struct HopEnd {
  Endpoint endpoint;
  NodeId node = kNoNode;
  HostId host = 0;  // Equal to `node` in the fabric.

  bool is_other_node() const { return node != kThisNode && node != kNoNode; }
};

// The sender and receiver of a message.
struct Hop {
  HopEnd source;
  HopEnd destination;
  // This node is neither of them, as with a mirror port or a capture file without a topology. It then stands
  // in for every host outside the fabric.
  bool is_tapped = false;
  bool is_hep_copy = false;

  bool is_sent_locally() const { return source.node == kThisNode || is_tapped; }
  bool is_received_locally() const { return destination.node == kThisNode || is_tapped; }
  Hop get_reverse() const { return {destination, source, is_tapped, is_hep_copy}; }
};

// The tables and the output that the parts of one tracker share.
struct TrackerState {
  TrackerOptions options;
  std::shared_ptr<const Topology> topology;
  Timestamp now = 1;  // Never 0, which stands for an unknown time.
  LegTable legs;
  std::vector<std::string> node_names = {options.node};
  double admission_level = 1;
  uint64_t call_limit = UINT64_MAX;
  std::string admission_reason;
  Timestamp signaling_loss_end = 0;
  TrackerStatistics statistics;
  TrackerOutput output;

  // Derived from `legs` and `node_names`.
  absl::flat_hash_map<std::string, NodeId> node_ids = {{options.node, kThisNode}};
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Leg*, 2>> legs_by_link_key;
  absl::flat_hash_map<LegId, uint32_t> active_leg_counts;  // By root.
  std::map<NodeId, uint32_t> watermarked_binding_counts;

  uint64_t make_key(const auto&... values) const { return hash_values(options.hash_key, values...); }
  LegId make_id(std::string_view call_id, std::string_view tag) const {
    return make_leg_id(call_id, tag, options.hash_key);
  }
  NodeId get_node_id(const std::string& name);
  Hop resolve_hop(const Endpoint& source, const Endpoint& destination, Direction direction);

  // Returns the leg of a dialog in which either party may have the tag `from_tag`, or null.
  Leg* find_dialog_leg(std::string_view call_id, std::string_view from_tag, std::string_view to_tag) const;
  // If `message` lacks a From or To header, its Call-ID may be sufficient.
  Leg* find_message_leg(const SipMessage& message) const;
  // Returns the leg, which it creates if necessary. Returns null and reports a loss if the table is full.
  Leg* open_leg(const LegId& id);
  // `entry` is an element of Leg::link_keys.
  void index_link_key(Leg& leg, LinkKeyEntry& entry);
  // Publishes the leg's expectations shortly, and its state too after mark_changed.
  void schedule_publication(Leg& leg);
  void mark_changed(Leg& leg);
  void add_expectation(Leg& leg, NodeId node, uint32_t binding_key, bool sees_sip);
  void open_gap(Leg& leg, OpenGap::Kind kind, Timestamp start);

  // Appends a record whose fact the caller sets.
  pb::Record& add_record(const LegId& leg, Timestamp time);
  void add_loss(const TimeRange& range);

  void save_tables(ArchiveWriter& archive) const;
  void restore_tables(ArchiveReader& archive);
};

}  // namespace callcap::signaling
