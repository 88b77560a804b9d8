#include "signaling/call_identity.h"

#include "base/send_time.h"
#include "records/conversions.h"
#include "signaling/early_refusal.h"
#include "signaling/leg_records.h"
#include "signaling/previous_calls.h"
#include "signaling/recording_selection.h"

namespace callcap::signaling {
namespace {

// Ends the propagation if the links of different nodes form a cycle.
constexpr uint32_t kMaxLinkDepth = 64;
// A call is in setup until this long after its answer, and a peer's statement of that holds this long.
constexpr Duration kSetupMargin = 2 * kSecond;
// A leg whose media stopped this long ago causes no load, whether or not its BYE was seen.
constexpr Duration kIdleTimeout = 15 * kSecond;
// A media node repeats its report while the media runs. Without a report for the timeout, it has failed.
constexpr Duration kMediaReportInterval = 30 * kSecond;
constexpr Duration kMediaReportTimeout = 2 * kMediaReportInterval;
constexpr Duration kMaxMediaReportDelay = 5 * kSecond;
// A leg with neither signaling nor media this long after a signaling loss probably ended during the loss.
constexpr Duration kRecountDelay = 8 * kSecond;
// A peer's call starts further ahead of this node's time only while the node reads a backlog.
constexpr Duration kMaxCallStartLead = 250 * kMillisecond;

// Tells the engine and every peer except `source`.
void announce_identity(TrackerState& state, Leg& leg, NodeId source) {
  state.output.identity_changes.push_back(leg.get_identity());
  for (Binding& binding : leg.local_bindings) {
    if (binding.is_inherited) continue;
    binding.identity = leg.get_identity();
    binding.call_start = leg.call_start;
    state.output.bindings.push_back(binding);
  }
  for (const LegPeer& peer : leg.peers) {
    if (peer.node != source) send_peer_item(state, peer.node, make_peer_item(state, leg));
  }
  update_leg_count(state, leg);
}

// A LegId may have been reused since it was linked, so both legs must agree.
bool is_linked(const Leg& child, const Leg& parent) {
  return std::ranges::count(child.parents, parent.id) != 0 &&
         std::ranges::count(parent.children, child.id) != 0;
}

void visit_children(TrackerState& state, const Leg& leg, const auto& visitor) {
  for (const LegId& id : leg.children) {
    Leg* child = state.legs.find_leg(id);
    if (child && is_linked(*child, leg)) visitor(*child);
  }
}

void visit_parent(TrackerState& state, const Leg& leg, const auto& visitor) {
  for (const LegId& id : leg.parents) {
    Leg* parent = state.legs.find_leg(id);
    if (parent && is_linked(leg, *parent)) visitor(*parent);
  }
}

// The earliest link decides the parent, as in the index, and the longest path from it leads to the root.
void update_ancestry(TrackerState& state, Leg& leg, const Ancestry& ancestry, NodeId source) {
  const Ancestry& known = leg.ancestry;
  const bool is_better = known.depth == 0 || ancestry.link_time < known.link_time ||
                         (ancestry.link_time == known.link_time && ancestry.depth > known.depth);
  if (!is_better || ancestry.root == leg.id || ancestry.depth == 0 || ancestry.depth > kMaxLinkDepth) return;
  state.admission.set_leg_counted(leg, false);
  leg.ancestry = ancestry;
  announce_identity(state, leg, source);
  visit_children(state, leg, [&](Leg& child) {
    update_ancestry(state, child, {ancestry.root, child.ancestry.link_time, ancestry.depth + 1}, kNoNode);
  });
}

// Calls `visitor` with `first`, and with each leg that it adds to its second argument. Any SIP sender can
// create a chain of legs that is too long for recursion.
void traverse_legs(Leg& first, const auto& visitor) {
  absl::InlinedVector<Leg*, 4> legs = {&first};
  for (size_t index = 0; index < legs.size(); ++index) visitor(*legs[index], legs);
}

// As traverse_legs. It continues to the linked legs of each leg for which `visitor` returns true.
void traverse_linked_legs(TrackerState& state, Leg& first, const auto& visitor) {
  traverse_legs(first, [&](Leg& leg, auto& legs) {
    if (!visitor(leg)) return;
    const auto add_leg = [&](Leg& other) { legs.push_back(&other); };
    visit_children(state, leg, add_leg);
    visit_parent(state, leg, add_leg);
  });
}

void send_to_peers(TrackerState& state, const Leg& leg, const pb::SignalingItem& item, NodeId source,
                   Timestamp send_time = 0) {
  for (const LegPeer& peer : leg.peers) {
    if (peer.node != source) send_peer_item(state, peer.node, item, /*has_watermarks=*/false, send_time);
  }
}

bool joins_established_call(const Leg& child, const Leg& parent) {
  return parent.get_answer_time() != 0 && parent.get_answer_time() < child.start;
}

// Returns true if the parent of the shed `child` must be shed too. A leg that joined an established call is
// shed alone.
bool report_shed_child(TrackerState& state, const Leg& child, Leg& parent) {
  if (!joins_established_call(child, parent)) return true;
  state.open_gap(parent, OpenGap::Kind::kChildShed, child.start);
  return false;
}

void shed_leg(TrackerState& state, Leg& first, NodeId refusing_node, const std::string& reason,
              NodeId source) {
  traverse_legs(first, [&](Leg& leg, auto& legs) {
    if (leg.admission == Admission::kShed) return;
    state.mark_changed(leg);
    leg.admission = Admission::kShed;
    leg.refusing_node = refusing_node;
    leg.refusal_reason = reason;
    announce_identity(state, leg, &leg == &first ? source : kNoNode);
    visit_children(state, leg, [&](Leg& child) { legs.push_back(&child); });
    visit_parent(state, leg, [&](Leg& parent) {
      if (report_shed_child(state, leg, parent)) legs.push_back(&parent);
    });
  });
}

bool is_idle(const TrackerState& state, const Leg& leg) {
  return leg.last_media_time != 0 ? state.now >= leg.last_media_time + kIdleTimeout : leg.is_media_stopped;
}

// Returns kMaxTimestamp unless `leg` is counted and only other nodes capture its media.
Timestamp get_media_report_deadline(const Leg& leg) {
  const auto is_remote_media = [](const Expectation& expectation) {
    return expectation.binding_key != 0 && expectation.node != kThisNode;
  };
  const bool expects_report = leg.is_counted && leg.get_answer_time() != 0 && leg.last_media_time == 0 &&
                              std::ranges::any_of(leg.expectations, is_remote_media);
  return expects_report ? std::max(leg.get_answer_time(), leg.media_state_time) + kMediaReportTimeout
                        : kMaxTimestamp;
}

bool is_in_setup(const TrackerState& state, const Leg& leg) {
  return leg.is_refusable && (leg.get_answer_time() == 0 || state.now < leg.get_answer_time() + kSetupMargin);
}

}  // namespace

pb::SignalingItem make_peer_item(const TrackerState& state, const Leg& leg) {
  pb::SignalingItem item;
  *item.mutable_leg() = to_proto(leg.id);
  item.set_time(state.now);
  item.set_call_age(state.now - leg.call_start);
  item.set_is_undecided(leg.admission == Admission::kUndecided);
  item.set_is_in_setup(is_in_setup(state, leg));
  if (leg.ancestry.depth > 0) {
    *item.mutable_ancestry()->mutable_root() = to_proto(leg.ancestry.root);
    item.mutable_ancestry()->set_link_time(leg.ancestry.link_time);
    item.mutable_ancestry()->set_depth(leg.ancestry.depth);
  }
  if (leg.admission == Admission::kShed) {
    item.mutable_refusal()->set_node(state.node_names[leg.refusing_node]);
    item.mutable_refusal()->set_reason(leg.refusal_reason);
  }
  write_selection(leg, item);
  return item;
}

void send_peer_item(TrackerState& state, NodeId destination, const pb::SignalingItem& item,
                    bool has_watermarks, Timestamp send_time) {
  state.output.peer_items.push_back(
      {state.node_names[destination], item.SerializeAsString(), has_watermarks, send_time});
}

void report_hep_copy(TrackerState& state, const Hop& hop, bool is_initial_invite) {
  if (hop.source.endpoint.port != kSipOverTlsPort && hop.destination.endpoint.port != kSipOverTlsPort) return;
  pb::SignalingItem item;
  item.set_has_hep_copy(true);
  item.set_is_invite_of_receiver(is_initial_invite && hop.source.is_other_node());
  item.set_is_media_running(true);  // As in broadcast_peer_item.
  for (const HopEnd* end : {&hop.source, &hop.destination}) {
    if (end->is_other_node()) send_peer_item(state, end->node, item);
  }
}

void broadcast_peer_item(TrackerState& state, pb::SignalingItem item) {
  // Release 0.3.0 ignores an item with this field unless it knows the leg.
  item.set_is_media_running(true);
  const std::string serialized = item.SerializeAsString();
  for (const auto& [node, site] : state.topology->get_sites()) {
    if (node != state.options.node) state.output.peer_items.push_back({node, serialized});
  }
}

LegPeer& add_leg_peer(TrackerState& state, Leg& leg, NodeId node, bool is_informed) {
  const auto known = std::ranges::find(leg.peers, node, &LegPeer::node);
  if (known != leg.peers.end()) return *known;
  // Without an item, a node takes a leg for the root of an admitted call.
  if (!is_informed &&
      (leg.ancestry.depth > 0 || leg.admission == Admission::kShed || !leg.selection.is_empty())) {
    send_peer_item(state, node, make_peer_item(state, leg));
  }
  return leg.peers.emplace_back(LegPeer{node});
}

void send_reversed_leg(TrackerState& state, const Leg& leg, const Hop& hop, const LegId& reversed_id) {
  pb::SignalingItem item = make_peer_item(state, leg);
  *item.mutable_reversed_leg() = to_proto(reversed_id);
  for (const HopEnd& end : {hop.source, hop.destination}) {
    for (const AddressOwner* owner : end.remote_owners)
      send_peer_item(state, state.get_node_id(owner->node), item);
  }
}

void apply_peer_identity(TrackerState& state, Leg& leg, NodeId sender, const pb::SignalingItem& item) {
  const Ancestry ancestry = {from_proto(item.ancestry().root()), item.ancestry().link_time(),
                             item.ancestry().depth()};
  // No dialog precedes its INVITE, so the sender describes the previous call.
  const bool has_own_start =
      leg.has_sip ? !leg.is_start_missed && !leg.is_started_by_copy : leg.is_started_by_offer;
  if (has_own_start && is_earlier_alias(state, leg, ancestry, leg.start)) return;
  // A node that reads a backlog gets items ahead of its own time, which then says nothing about the call.
  const bool is_new = leg.start == 0 && leg.peers.empty();
  leg.call_start = std::min(is_new ? kMaxTimestamp : leg.call_start, item.time() - item.call_age());
  if (item.has_ancestry()) update_ancestry(state, leg, ancestry, sender);
  if (item.has_refusal())
    shed_leg(state, leg, state.get_node_id(item.refusal().node()), item.refusal().reason(), sender);
  // The sender has restarted before it logged its refusal, and this node has discarded packets since.
  if (!item.has_refusal() && leg.admission == Admission::kShed && leg.refusing_node == sender) {
    publish_earlier_refusal(state, leg, item.time() - item.call_age(), /*invite_time=*/0);
    send_peer_item(state, sender, make_peer_item(state, leg));
  }
  const bool has_selection = apply_peer_selection(state, leg, sender, item);
  const bool is_informed = has_selection && item.ancestry().depth() == leg.ancestry.depth &&
                           item.has_refusal() == (leg.admission == Admission::kShed);
  add_leg_peer(state, leg, sender, is_informed);
  if (leg.admission == Admission::kUndecided) {
    leg.is_refusable &= item.is_in_setup() && state.now < item.time() + kSetupMargin;
    if (!item.is_undecided() && !defer_admission(state, leg)) decide_admission(state, leg);
  }
}

bool is_earlier_alias(const TrackerState& state, const Leg& leg, const Ancestry& ancestry, Timestamp time) {
  if (ancestry.depth == 0 || ancestry.root.call_id_hash != leg.id.call_id_hash ||
      ancestry.link_time + kOrderingMargin >= time)
    return false;
  const auto has_alias = [](const Leg* owner, const LegId& id) {
    return owner && std::ranges::count(owner->aliases, id.tag_hash) != 0;
  };
  return has_alias(&leg, ancestry.root) || has_alias(state.legs.find_leg(ancestry.root), leg.id);
}

void reset_identity(TrackerState& state, Leg& leg, Timestamp call_start) {
  state.admission.set_leg_counted(leg, false);
  leg.call_start = call_start;
  leg.ancestry = {leg.id};
  leg.parents.clear();
  leg.children.clear();
  leg.peers.clear();
  leg.admission = Admission::kUndecided;
  state.schedule_publication(leg);
  announce_identity(state, leg, kNoNode);
}

void inherit_identity(TrackerState& state, Leg& child, Leg& parent) {
  child.parents = {parent.id};
  if (parent.children.size() == kMaxChildCount) parent.children.erase(parent.children.begin());
  parent.children.push_back(child.id);
  share_selection(state, child, parent);
  child.is_refusable &= is_in_setup(state, parent) && !joins_established_call(child, parent);
  // A leg that joins an established call has media of its own, which starts later.
  if (parent.get_answer_time() == 0) child.call_start = std::min(child.call_start, parent.call_start);
  update_ancestry(state, child, {parent.ancestry.root, state.now, parent.ancestry.depth + 1}, kNoNode);
  if (parent.admission == Admission::kShed) {
    shed_leg(state, child, parent.refusing_node, parent.refusal_reason, kNoNode);
  } else if (child.admission == Admission::kShed) {
    if (report_shed_child(state, child, parent))
      shed_leg(state, parent, child.refusing_node, child.refusal_reason, kNoNode);
  } else if (child.admission == Admission::kUndecided) {
    child.admission = parent.admission;
  }
}

void announce_to_call(TrackerState& state, Leg& first, NodeId source,
                      const std::function<bool(Leg&)>& change_leg) {
  traverse_linked_legs(state, first, [&](Leg& leg) {
    if (!change_leg(leg)) return false;
    send_to_peers(state, leg, make_peer_item(state, leg), &leg == &first ? source : kNoNode);
    return true;
  });
}

void record_media_activity(TrackerState& state, Leg& first, NodeId source) {
  traverse_linked_legs(state, first, [&](Leg& leg) {
    const auto get_hour = [&](Timestamp time) {
      return std::max<Duration>(time - leg.call_start, 0) / kHour;
    };
    const Timestamp previous_time = std::exchange(leg.last_media_time, state.now);
    update_leg_count(state, leg);
    if (get_hour(previous_time) == get_hour(state.now)) return false;
    pb::SignalingItem item = make_peer_item(state, leg);
    item.set_is_media_running(true);
    send_to_peers(state, leg, item, &leg == &first ? source : kNoNode);
    return true;
  });
}

void report_media_state(TrackerState& state, Leg& leg) {
  pb::SignalingItem::MediaState media;
  if (state.now >= get_media_report_deadline(leg)) {
    // Any report that is only delayed has a later time, and so replaces this one.
    media.set_time(leg.media_state_time + 1);
    media.set_is_stopped(true);
    return apply_media_state(state, leg, media, kNoNode);
  }
  if (leg.local_bindings.empty() || leg.last_media_time == 0 || leg.admission != Admission::kAdmitted) return;
  const bool is_stopped = is_idle(state, leg);
  const bool is_repetition_due =
      !is_stopped && state.now >= std::max(leg.call_start, leg.media_state_time) + kMediaReportInterval;
  if (std::exchange(leg.has_reported_media_stop, is_stopped) == is_stopped && !is_repetition_due) return;
  media.set_time(state.now);
  media.set_is_stopped(is_stopped);
  apply_media_state(state, leg, media, kNoNode);
}

void apply_media_state(TrackerState& state, Leg& first, const pb::SignalingItem::MediaState& media,
                       NodeId source) {
  traverse_linked_legs(state, first, [&](Leg& leg) {
    if (media.time() <= leg.media_state_time) return false;
    leg.media_state_time = media.time();
    const bool is_repetition =
        !std::exchange(leg.is_media_stopped, media.is_stopped()) && !media.is_stopped();
    update_leg_count(state, leg);
    pb::SignalingItem item = make_peer_item(state, leg);
    *item.mutable_media_state() = media;
    // A repetition has until kMediaReportTimeout for all its hops.
    const Timestamp send_time = get_send_time(state.now, source == kNoNode ? kMaxMediaReportDelay : kSecond);
    send_to_peers(state, leg, item, &leg == &first ? source : kNoNode, is_repetition ? send_time : 0);
    return true;
  });
}

bool defer_admission(TrackerState& state, Leg& leg) {
  if (leg.admission != Admission::kUndecided || leg.call_start <= state.now + kMaxCallStartLead ||
      state.admission.is_overloaded())
    return false;
  leg.publication_deadline = leg.call_start;
  return true;
}

void decide_admission(TrackerState& state, Leg& leg) {
  if (leg.admission != Admission::kUndecided) return;
  const Leg* root = leg.ancestry.depth == 0 ? &leg : state.legs.find_leg(leg.ancestry.root);
  if (root && root->admission == Admission::kShed)
    return shed_leg(state, leg, root->refusing_node, root->refusal_reason, kNoNode);
  if (exceeds_previous_call_limit(state, leg)) return shed_reused_leg(state, leg);
  if (may_continue_refused_call(state, leg))
    return shed_leg(state, leg, kThisNode, state.refused.last_reason, kNoNode);
  if (const std::optional<std::string> reason =
          state.admission.decide_refusal(leg, state.get_leg_table_use()))
    return shed_leg(state, leg, kThisNode, *reason, kNoNode);
  leg.admission = Admission::kAdmitted;
  update_leg_count(state, leg);
}

void shed_reused_leg(TrackerState& state, Leg& leg) {
  shed_leg(state, leg, kThisNode, "call_id_reuse", kNoNode);
}

void update_leg_count(TrackerState& state, Leg& leg) {
  const bool may_have_ended =
      (!leg.is_counted || state.now >= state.signaling_loss_end + kRecountDelay) &&
      std::max(leg.last_signaling_time, leg.last_media_time) < state.signaling_loss_end;
  // The proxy's bindings end later than the control session if its updates are delayed.
  const bool is_session_deleted = !leg.has_sip && leg.start != 0 && leg.get_negotiations().empty();
  state.admission.set_leg_counted(leg, leg.admission == Admission::kAdmitted && leg.is_active() &&
                                           !is_session_deleted && !is_idle(state, leg) && !may_have_ended);
  if (leg.is_counted && leg.last_media_time != 0)
    state.legs.schedule_timer(leg, leg.last_media_time + kIdleTimeout);
  if (const Timestamp deadline = get_media_report_deadline(leg); deadline != kMaxTimestamp)
    state.legs.schedule_timer(leg, deadline);
}

void recount_legs_after_loss(TrackerState& state, Timestamp previous_time) {
  const Timestamp due_time = state.signaling_loss_end + kRecountDelay;
  if (due_time <= previous_time || due_time > state.now) return;
  state.legs.visit_legs([](const PackedLeg& leg) { return leg.get_outline().is_active; },
                        [&](Leg& leg) { update_leg_count(state, leg); });
}

}  // namespace callcap::signaling
