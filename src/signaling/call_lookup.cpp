#include "signaling/call_lookup.h"

#include "protocol/stream_flow.h"
#include "signaling/call_identity.h"
#include "signaling/channel_handler.h"
#include "signaling/leg_records.h"
#include "signaling/previous_calls.h"

namespace callcap::signaling {
namespace {

constexpr Duration kLookupTimeout = kSecond;
constexpr size_t kMaxLookupCount = 16384;
constexpr Duration kRetryDelays[] = {6 * kSecond, kMaxHepDelay + kLookupTimeout};
constexpr size_t kMaxRetryCount = 200'000;
constexpr size_t kMaxHeldSize = size_t{64} << 20;

size_t get_held_size(const CapturedPacket& packet) { return sizeof(packet) + packet.frame.size(); }

// A packet can wait for the rest of its message before the lookup starts at `start`.
TimeRange get_packet_range(Timestamp start) {
  return {start - StreamFlow::kSegmentTimeout - kSecond, start + kLookupTimeout + kOrderingMargin};
}

}  // namespace

MessageOwner CallLookup::add_message(const LookupKeys& keys, bool is_complete, bool is_media) {
  Lookup* lookup = open_lookup(keys);
  if (!lookup) return {};
  lookup->is_complete &= is_complete;
  return {.kind = MessageOwner::Kind::kCall,
          .call_key = state_.make_key(keys),
          .is_media = is_media,
          .lookup_keys = keys};
}

void CallLookup::add_packet(const MessageOwner& owner, CapturedPacket packet, bool is_reframed) {
  Lookup* lookup = open_lookup(owner.lookup_keys);
  if (!lookup) return;
  held_size_ += get_held_size(packet);
  lookup->packets.push_back({std::move(packet), is_reframed, owner.is_media});
}

CallLookup::Lookup* CallLookup::open_lookup(const LookupKeys& keys) {
  if (held_size_ < kMaxHeldSize && (lookups_.size() < kMaxLookupCount || lookups_.contains(keys)))
    return &lookups_.try_emplace(keys, Lookup{state_.now}).first->second;
  state_.add_loss({get_packet_range(state_.now).start, state_.now + 1});
  return nullptr;
}

std::vector<Leg*> CallLookup::find_legs(const LookupKeys& keys) {
  std::vector<Leg*> legs = channels_.find_legs(keys);
  if (legs.empty()) legs = state_.find_alias_legs(keys.first);
  std::erase_if(legs, [](const Leg* leg) { return leg->start == 0; });
  return legs;
}

void CallLookup::answer_queries(NodeId sender, const pb::SignalingItem& item) {
  for (const pb::SignalingItem::Query& query : item.queries()) {
    for (Leg* leg : find_legs({query.first_key(), query.second_key()})) {
      add_leg_peer(state_, *leg, sender, true);
      pb::SignalingItem reply = make_peer_item(state_, *leg);
      *reply.mutable_answered_query() = query;
      send_peer_item(state_, sender, reply);
    }
  }
}

void CallLookup::add_reply(const Leg& leg, const pb::SignalingItem& item) {
  const pb::SignalingItem::Query& query = item.answered_query();
  if (!TimeRange{0, kMaxTimestamp}.contains(query.start())) return;
  const auto entry = lookups_.find({query.first_key(), query.second_key()});
  if (entry == lookups_.end() || entry->second.start != query.start()) {
    report_late_leg(leg, query.start());
  } else if (std::ranges::count(entry->second.legs, leg.id) == 0) {
    entry->second.legs.push_back(leg.id);
  }
}

void CallLookup::report_late_leg(const Leg& leg, Timestamp start) {
  publish_gap(state_, leg, get_packet_range(start), "late_binding",
              "the call of a message became known after its packets were discarded");
}

void CallLookup::advance_time(Timestamp time) {
  pb::SignalingItem item;
  const auto add_query = [&](const LookupKeys& keys, Timestamp start) {
    pb::SignalingItem::Query& query = *item.add_queries();
    query.set_first_key(keys.first);
    query.set_second_key(keys.second);
    query.set_start(start);
  };
  while (!retries_.empty() && (retries_.begin()->first.time <= time || retries_.size() > kMaxRetryCount)) {
    const auto [retry, start] = *retries_.begin();
    retries_.erase(retries_.begin());
    const std::vector<Leg*> legs = find_legs(retry.keys);
    for (const Leg* leg : legs) report_late_leg(*leg, start);
    if (legs.empty()) add_query(retry.keys, start);
  }
  for (auto entry = lookups_.begin(); entry != lookups_.end();) {
    auto& [keys, lookup] = *entry;
    if (!std::exchange(lookup.is_sent, true)) add_query(keys, lookup.start);
    const bool is_due = lookup.start + kLookupTimeout <= time;
    if (is_due) end_lookup(keys, std::move(lookup));
    entry = is_due ? lookups_.erase(entry) : std::next(entry);
  }
  if (!item.queries().empty()) broadcast_peer_item(state_, std::move(item));
}

void CallLookup::end_lookup(const LookupKeys& keys, Lookup lookup) {
  for (const HeldPacket& held : lookup.packets) held_size_ -= get_held_size(held.packet);
  // This node's own SIP can follow the message.
  std::vector<Leg*> legs = find_legs(keys);
  for (const LegId& id : lookup.legs) {
    if (Leg* leg = state_.legs.find_leg(id)) legs.push_back(leg);
  }
  if (legs.empty()) {
    for (const Duration delay : kRetryDelays) retries_[{lookup.start + delay, keys}] = lookup.start;
    return;
  }
  MessageOwner owner = make_owner(legs.front());
  const bool is_ambiguous =
      std::ranges::any_of(legs, [&](Leg* leg) { return make_owner(leg).call_key != owner.call_key; });
  TimeRange range = get_packet_range(lookup.start);
  if (!lookup.is_complete) range.end += StreamFlow::kHistoryDuration;
  for (const Leg* leg : legs) {
    if (is_ambiguous) {
      publish_gap(state_, *leg, range, "ambiguous", "another call has the Call-ID or channel of a message");
    } else if (!lookup.is_complete) {
      publish_gap(state_, *leg, range, "incomplete_message", "a message is incomplete or too large");
    }
  }
  if (is_ambiguous) return;
  for (HeldPacket& held : lookup.packets) {
    owner.is_media = held.is_media;
    assign_packet(state_, *legs.front(), owner, std::move(held.packet),
                  held.is_reframed ? kReframedComment : "");
  }
}

}  // namespace callcap::signaling
