#pragma once

#include <map>
#include <set>

#include "fragment/archive.h"
#include "linking/link_history.h"
#include "protocol/key_hash.h"
#include "signaling/call_admission.h"
#include "signaling/leg_limits.h"
#include "signaling/leg_table.h"
#include "signaling/refused_calls.h"
#include "signaling/removed_legs.h"
#include "signaling/tracker.h"
#include "sip_input/sip_input.h"
#include "sip_input/unreadable_traffic.h"

namespace callcap::signaling {

struct HopEnd {
  Endpoint endpoint;
  NodeId node = kNoNode;
  HostId host = 0;                 // Equal to `node` in the fabric.
  Topology::Owners remote_owners;  // If `node` is another node: all nodes that this end can be.
  bool is_floating = false;        // A node other than this end's host has or had the address.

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
  bool is_egress = false;  // The packet left an interface of this node.
  SendTime send_time;
  bool is_of_known_call = false;  // See join_forwarded_invite.
  uint32_t hep_sender_key = 0;    // See SignalingEvent.

  bool is_sent_locally() const { return source.node == kThisNode || is_tapped; }
  bool is_received_locally() const { return destination.node == kThisNode || is_tapped; }
  bool has_floating_local_end() const {
    return !is_hep_copy && (is_egress ? source : destination).is_floating;
  }
  Hop get_reverse() const { return {destination, source, is_tapped, is_hep_copy, false, send_time}; }
};

// True if only the Call-ID and the transaction of `message` can identify its leg.
bool lacks_dialog_identifiers(const SipMessage& message);

// The tables and the output that the parts of one tracker share.
struct TrackerState {
  TrackerOptions options;
  std::shared_ptr<const Topology> topology;
  Timestamp now = 1;  // Never 0, which stands for an unknown time.
  LegTable legs;
  std::vector<std::string> node_names = {options.node};
  CallAdmission admission{options.max_leg_count};
  RefusedCalls refused{options.leg_memory_limit};
  Timestamp signaling_loss_end = 0;
  Timestamp last_isolation_time = 0;  // See Engine::report_isolation.
  TimeRange reported_loss;            // The latest range of add_loss.
  UnreadableTraffic unreadable;
  HepCoverageBySender hep_coverage;  // At the latest tick.
  // For SipInput::report_hidden_delay. It is empty between two packets.
  std::vector<std::pair<uint32_t, Timestamp>> hidden_delays;
  Timestamp last_copy_time = 0;  // The nominal time of the latest HEP copy in a leg.
  linking::LinkHistory link_history;
  RemovedLegs removed_legs;
  SelectorFilter selector_filter;
  TrackerStatistics statistics;
  TrackerOutput output;

  // Derived from `legs` and `node_names`.
  absl::flat_hash_map<std::string, NodeId> node_ids = {{options.node, kThisNode}};
  std::map<NodeId, uint32_t> watermarked_binding_counts;
  std::set<std::tuple<Endpoint, LegId, uint64_t>> shared_bindings;  // The local ones, with their ids.

  uint64_t make_key(const auto&... values) const { return hash_values(options.hash_key, values...); }
  // For a tag or another token that is compared without case.
  uint64_t make_token_key(std::string_view token) const;
  LegId make_id(std::string_view call_id, std::string_view tag) const {
    return make_leg_id(call_id, tag, options.hash_key);
  }
  NodeId get_node_id(const std::string& name);
  // True if the HEP copies of all messages before `time` have arrived.
  bool has_all_copies(Timestamp time) const;
  Hop resolve_hop(const Endpoint& source, const Endpoint& destination, Direction direction);

  // Returns the leg of a dialog in which either party may have the tag `from_tag`, or null.
  Leg* find_dialog_leg(std::string_view call_id, std::string_view from_tag, std::string_view to_tag) const;
  // Returns one leg of each call that `alias` may name; see LegTable::get_alias_index.
  std::vector<Leg*> find_alias_legs(uint64_t alias, bool prefers_relay_session = false);
  // If `message` lacks a From or To header or both tags, its Call-ID may be sufficient.
  Leg* find_message_leg(const SipMessage& message);
  // Returns the leg, which it creates if necessary. Returns null and reports a loss if the table is full.
  Leg* open_leg(const LegId& id);
  // No leg may have `id`. Ignores the limit.
  Leg& create_leg(const LegId& id);
  // The last quarter of the table is reserved for shed calls, and for further legs of admitted ones.
  TableUse get_leg_table_use() const {
    return legs.get_retained_use(options.max_leg_count * 3 / 4, options.leg_memory_limit / 4 * 3);
  }
  // 1 if the table is full.
  double get_leg_table_fill() const {
    return legs.get_total_use(options.max_leg_count, options.leg_memory_limit).get_utilization();
  }
  // Publishes the leg's expectations shortly, and its state too after mark_changed.
  void schedule_publication(Leg& leg);
  void mark_changed(Leg& leg);
  // Its time defaults to now. `owners` are those of the address at which the node is expected.
  void add_expectation(Leg& leg, Expectation expectation, const Topology::Owners& owners = {});
  void open_gap(Leg& leg, OpenGap::Kind kind, Timestamp start, NodeId node = kThisNode);

  // Appends a record whose fact the caller sets.
  pb::Record& add_record(const LegId& leg, Timestamp time);
  // Reports that signaling of unknown calls exceeded a limit. Whole seconds are reported, each once.
  void add_loss(const TimeRange& range);

  // LegTable::take_snapshot must follow.
  void save_tables(ArchiveWriter& archive) const;
  void restore_tables(ArchiveReader& archive);
};

}  // namespace callcap::signaling
