#include "signaling/call_lookup.h"

#include <functional>

#include "protocol/stream_flow.h"
#include "signaling/call_identity.h"
#include "signaling/channel_handler.h"
#include "signaling/leg_records.h"
#include "signaling/previous_calls.h"
#include "signaling/questions.h"
#include "signaling/unanswered_queries.h"

namespace callcap::signaling {
namespace {

constexpr Duration kStepDuration = 500 * kMillisecond;
constexpr Duration kReplyTimeout = kSecond;
// From the start of a lookup. Each is a multiple of kStepDuration.
constexpr std::array kQueryDelays = {kStepDuration, 4 * kSecond, 12 * kSecond, kAssumedHepDelay + kSecond};
constexpr size_t kMaxLookupCount = 200'000;
constexpr size_t kMaxHeldSize = size_t{64} << 20;

size_t get_held_size(const CapturedPacket& packet) { return sizeof(packet) + packet.frame.size(); }

// A packet can wait for the rest of its message before the lookup starts at `start`.
TimeRange get_packet_range(Timestamp start) {
  return {start - StreamFlow::kSegmentTimeout - kSecond, start + kStepDuration};
}

// Until the second query, the directory may name an earlier call with the Call-ID, and not yet the right one.
Duration get_first_query_delay(const TrackerState& state) {
  return kQueryDelays[uses_directory(state) ? 1 : 0];
}

pb::SignalingItem::Query make_query(const LookupKeys& keys, Timestamp start) {
  pb::SignalingItem::Query query;
  query.set_first_key(keys.first);
  query.set_second_key(keys.second);
  query.set_start(start);
  return query;
}

}  // namespace

MessageOwner CallLookup::add_message(const LookupKeys& keys, bool is_complete, bool is_media) {
  Lookup* lookup = open_lookup(keys, is_media);
  if (!lookup) return {};
  lookup->is_complete &= is_complete;
  return {.kind = MessageOwner::Kind::kCall,
          .call_key = state_.make_key(keys),
          .is_media = is_media,
          .lookup_keys = keys};
}

void CallLookup::add_packet(const MessageOwner& owner, CapturedPacket packet, bool is_reframed) {
  Lookup* lookup = open_lookup(owner.lookup_keys, owner.is_media);
  if (!lookup) return;
  held_size_ += get_held_size(packet);
  lookup->packets.push_back({std::move(packet), is_reframed, owner.is_media});
}

CallLookup::Lookup* CallLookup::open_lookup(const LookupKeys& keys, bool has_channel_keys) {
  const Timestamp start = state_.now - state_.now % kStepDuration;
  if (lookups_.empty()) next_step_time_ = start + kStepDuration;
  while (held_size_ >= kMaxHeldSize || lookups_.size() >= kMaxLookupCount) {
    // An older lookup has had the replies to its first query.
    if (lookups_.begin()->first.start + get_first_query_delay(state_) + kReplyTimeout >= next_step_time_) {
      state_.add_loss({get_packet_range(start).start, state_.now + 1});
      return nullptr;
    }
    remove_oldest_lookup();
  }
  return &lookups_.try_emplace({start, keys}, Lookup{.has_channel_keys = has_channel_keys}).first->second;
}

void CallLookup::remove_oldest_lookup() {
  auto& [id, lookup] = *lookups_.begin();
  if (!lookup.is_resolved) {
    channels_.report_lost_messages(id.keys, get_packet_range(id.start));
    report_query(state_, kUnansweredQueryReason);
  }
  take_packets(lookup);
  lookups_.erase(lookups_.begin());
}

std::vector<CallLookup::HeldPacket> CallLookup::take_packets(Lookup& lookup) {
  for (const HeldPacket& held : lookup.packets) held_size_ -= get_held_size(held.packet);
  return std::exchange(lookup.packets, {});
}

std::vector<Leg*> CallLookup::find_legs(const LookupKeys& keys) {
  std::vector<Leg*> legs = channels_.find_legs(keys);
  if (legs.empty()) legs = state_.find_alias_legs(keys.first);
  std::erase_if(legs, [](const Leg* leg) { return leg->start == 0; });
  return legs;
}

void CallLookup::answer_queries(NodeId sender, const pb::SignalingItem& item) {
  state_.removed_legs.add_query();
  for (const pb::SignalingItem::Query& query : item.queries()) {
    if (!TimeRange{0, kMaxTimestamp}.contains(query.start())) continue;
    const LookupId id = {query.start(), {query.first_key(), query.second_key()}};
    if (id.start <= state_.now) {
      answer_query(sender, id);
    } else if (early_queries_.size() < kMaxLookupCount) {
      std::vector<NodeId>& senders = early_queries_[id];
      if (std::ranges::count(senders, sender) == 0) senders.push_back(sender);
    } else {
      state_.add_loss(get_packet_range(id.start));
    }
  }
}

void CallLookup::answer_query(NodeId sender, const LookupId& id) {
  for (Leg* leg : find_legs(id.keys)) {
    add_leg_peer(state_, *leg, sender, true);
    pb::SignalingItem reply = make_peer_item(state_, *leg);
    *reply.mutable_answered_query() = make_query(id.keys, id.start);
    send_peer_item(state_, sender, reply);
  }
  const RemovedLegs::Entry* removed = state_.removed_legs.find_leg(id.keys.first);
  const bool has_lookup_ended = id.start + kQueryDelays.back() + kReplyTimeout < state_.now;
  if (!removed || !has_lookup_ended || !removed->lifetime.overlaps({id.start, id.start + kStepDuration}))
    return;
  report_discarded_packets({.id = removed->id, .start = removed->lifetime.start}, id.start);
  state_.output.records.back().set_node(state_.node_names[sender]);
}

void CallLookup::add_reply(const Leg& leg, const pb::SignalingItem& item) {
  const pb::SignalingItem::Query& query = item.answered_query();
  if (!TimeRange{0, kMaxTimestamp}.contains(query.start())) return;
  const auto entry = lookups_.find({query.start(), {query.first_key(), query.second_key()}});
  if (entry == lookups_.end()) {
    report_discarded_packets(leg, query.start());
  } else if (std::ranges::count(entry->second.legs, leg.id) == 0) {
    entry->second.legs.push_back(leg.id);
  }
}

void CallLookup::report_discarded_packets(const Leg& leg, Timestamp start) {
  publish_gap(state_, leg, get_packet_range(start), "late_binding",
              "the call of a message became known after its packets were discarded");
}

void CallLookup::advance_time(Timestamp time) {
  while (!early_queries_.empty() && early_queries_.begin()->first.start + kStepDuration <= time) {
    const auto query = early_queries_.extract(early_queries_.begin());
    for (const NodeId sender : query.mapped()) answer_query(sender, query.key());
  }
  pb::SignalingItem item;
  for (; !lookups_.empty() && next_step_time_ <= time; next_step_time_ += kStepDuration)
    run_step(next_step_time_, item);
  if (!item.queries().empty()) broadcast_peer_item(state_, std::move(item));
}

void CallLookup::run_step(Timestamp time, pb::SignalingItem& item) {
  const auto visit_lookups = [&](Timestamp start, const auto& visit_lookup) {
    for (auto entry = lookups_.lower_bound({start}); entry != lookups_.end() && entry->first.start == start;
         ++entry) {
      if (!entry->second.is_resolved) visit_lookup(entry->first, entry->second);
    }
  };
  for (const Duration delay : kQueryDelays) {
    visit_lookups(time - delay,
                  [&](const LookupId& id, const Lookup& lookup) { send_query(id, lookup, delay, item); });
    visit_lookups(time - delay - kReplyTimeout, [&](const LookupId& id, Lookup& lookup) {
      if (lookup.has_channel_keys || delay >= get_first_query_delay(state_)) resolve_lookup(id, lookup);
    });
  }
  while (!lookups_.empty() && lookups_.begin()->first.start + kQueryDelays.back() + kReplyTimeout <= time)
    remove_oldest_lookup();
}

void CallLookup::send_query(const LookupId& id, const Lookup& lookup, Duration delay,
                            pb::SignalingItem& item) {
  const std::vector<NodeId> nodes = channels_.list_announcing_nodes(id.keys);
  if (!uses_directory(state_) || (lookup.has_channel_keys && nodes.empty())) {
    *item.add_queries() = make_query(id.keys, id.start);
    return;
  }
  pb::SignalingItem question;
  *question.add_queries() = make_query(id.keys, id.start);
  for (const NodeId node : nodes) send_peer_item(state_, node, question);
  if (!lookup.has_channel_keys && delay >= get_first_query_delay(state_))
    send_question(state_, std::move(question), {id.keys.first}, id.start + kStepDuration,
                  delay == kQueryDelays.back());
}

void CallLookup::resolve_lookup(const LookupId& id, Lookup& lookup) {
  // This node's own SIP can follow the message.
  std::vector<Leg*> legs = find_legs(id.keys);
  for (const LegId& leg_id : lookup.legs) {
    if (Leg* leg = state_.legs.find_leg(leg_id)) legs.push_back(leg);
  }
  if (legs.empty()) return;
  lookup.is_resolved = true;
  if (!lookup.legs.empty()) report_query(state_, kAnsweredQueryReason);
  std::vector<HeldPacket> packets = take_packets(lookup);
  MessageOwner owner = make_owner(legs.front());
  const bool is_ambiguous =
      std::ranges::any_of(legs, [&](Leg* leg) { return make_owner(leg).call_key != owner.call_key; });
  TimeRange range = get_packet_range(id.start);
  if (!lookup.is_complete) range.end += StreamFlow::kHistoryDuration;
  for (const Leg* leg : legs) {
    if (is_ambiguous) {
      publish_gap(state_, *leg, range, "ambiguous", "another call has the Call-ID or channel of a message");
    } else if (!lookup.is_complete) {
      publish_gap(state_, *leg, range, "incomplete_message", "a message is incomplete or too large");
    }
  }
  if (is_ambiguous) return;
  // The message may be of an unseen call that had the same name before.
  if (legs.front()->call_start > id.start + kStepDuration + kOrderingMargin)
    return report_discarded_packets(*legs.front(), id.start);
  for (HeldPacket& held : packets) {
    owner.is_media = held.is_media;
    assign_packet(state_, *legs.front(), owner, std::move(held.packet),
                  held.is_reframed ? kReframedComment : "");
  }
}

}  // namespace callcap::signaling
