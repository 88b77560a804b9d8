#include "signaling/channel_handler.h"

#include "protocol/channel_message.h"
#include "protocol/stream_flow.h"
#include "protocol/text.h"
#include "records/conversions.h"
#include "records/receipts.h"
#include "signaling/call_identity.h"
#include "signaling/leg_records.h"
#include "signaling/previous_calls.h"

namespace callcap::signaling {
namespace {

constexpr size_t kMaxLegsPerChannel = 16;
// In expectations and receipts, it stands for all channels of a leg.
constexpr uint32_t kChannelBindingKey = 1;

}  // namespace

void ChannelHandler::add_channels(const LegId& leg_id, std::string_view body) {
  const auto has_text = [&](std::string_view text) {
    return memmem(body.data(), body.size(), text.data(), text.size());
  };
  if (body.empty() || (!has_text("a=channel:") && !has_text("a=path:"))) return;
  std::vector<uint64_t> keys;
  while (!body.empty()) {
    const std::string_view channel = parse_channel_attribute(text::take_line(body));
    if (channel.empty()) continue;
    std::vector<Announcement>& announcements =
        channels_.refresh_value(keys.emplace_back(state_.make_token_key(channel)), state_.now);
    std::erase_if(announcements,
                  [&](const Announcement& other) { return other.leg == leg_id || !find_leg(other); });
    if (announcements.size() == kMaxLegsPerChannel) {
      report_eviction(announcements.front());
      announcements.erase(announcements.begin());
    }
    announcements.push_back({leg_id, state_.now});
  }
  if (Leg* leg = state_.legs.find_leg(leg_id); leg && !keys.empty()) announce_channels(*leg, keys);
  while (channels_.is_over_capacity() || channels_.has_expired_value(state_.now)) {
    for (const Announcement& announcement : channels_.take_oldest_value()) report_eviction(announcement);
  }
}

void ChannelHandler::announce_channels(Leg& leg, std::span<const uint64_t> keys) {
  std::set<NodeId> nodes;
  for (const Negotiation& negotiation : leg.get_negotiations()) {
    for (const Negotiation::Party& party : negotiation.parties) {
      for (const SdpMedia& media : party.media) {
        const AddressOwner* owner = state_.topology->find_owner(media.rtp.address, state_.now);
        if (owner && media.transport == MediaTransport::kChannel && media.rtp.port != 0)
          nodes.insert(state_.get_node_id(owner->node));
      }
    }
  }
  pb::SignalingItem item = make_peer_item(state_, leg);
  item.mutable_channel_keys()->Add(keys.begin(), keys.end());
  for (const NodeId node : nodes) {
    const auto sees_sdp = [&](const LegPeer& peer) { return peer.node == node && peer.sees_sdp; };
    if (node == kThisNode || leg.admission == Admission::kShed || std::ranges::any_of(leg.peers, sees_sdp))
      continue;
    state_.add_expectation(leg, {node, kChannelBindingKey});
    send_peer_item(state_, node, item);
  }
}

void ChannelHandler::add_remote_channels(NodeId sender, const pb::SignalingItem& item) {
  const Announcement announcement = {from_proto(item.leg()), item.time()};
  for (const uint64_t key : item.channel_keys()) {
    remote_channels_.refresh_value(key, state_.now) = announcement;
    std::vector<NodeId>& nodes = announcing_nodes_.refresh_value(key, state_.now);
    if (std::ranges::count(nodes, sender) == 0) nodes.push_back(sender);
  }
  announcing_nodes_.expire_values(state_.now);
  remote_channels_.expire_values(state_.now);
  // Later, the lookup of a message may have ended without a gap.
  if (state_.now < item.time() + kAssumedHepDelay && item.time() >= state_.options.state_start)
    set_receipt(state_.add_record(announcement.leg, item.time()), kChannelBindingKey);
}

std::vector<NodeId> ChannelHandler::list_announcing_nodes(const LookupKeys& keys) const {
  std::set<NodeId> nodes;
  for (const uint64_t key : {keys.first, keys.second}) {
    if (const std::vector<NodeId>* senders = announcing_nodes_.find_value(key))
      nodes.insert(senders->begin(), senders->end());
  }
  return {nodes.begin(), nodes.end()};
}

void ChannelHandler::report_lost_messages(const LookupKeys& keys, const TimeRange& range) {
  const Announcement* announcement = remote_channels_.find_value(keys.first);
  if (!announcement) announcement = remote_channels_.find_value(keys.second);
  if (!announcement) return;
  pb::GapRecord& gap = *state_.add_record(announcement->leg, announcement->time).mutable_gap();
  *gap.mutable_range() = to_proto(range);
  gap.set_reason("late_binding");
  gap.set_message("no node confirmed the call of an MRCP or MSRP message");
}

std::vector<Leg*> ChannelHandler::find_legs(const LookupKeys& keys) {
  std::vector<Leg*> legs;
  for (const uint64_t key : {keys.first, keys.second}) {
    const std::vector<Announcement>* announcements = channels_.find_value(key);
    if (!announcements || !legs.empty()) continue;
    for (const Announcement& announcement : *announcements) {
      if (Leg* leg = find_leg(announcement)) legs.push_back(leg);
    }
  }
  const auto has_ended = [&](const Leg* leg) {
    return leg->get_end() != 0 && leg->get_end() + kSecond < state_.now;
  };
  if (!std::ranges::all_of(legs, has_ended)) std::erase_if(legs, has_ended);
  return legs;
}

MessageOwner ChannelHandler::handle_message(const TransportMessage& message, CallLookup& lookup) {
  const auto make_key = [&](std::string_view channel) {
    return channel.empty() ? 0 : state_.make_token_key(channel);
  };
  const LookupKeys keys = {make_key(find_message_channel(message.text)),
                           make_key(find_responder_channel(message.text))};
  if (keys == LookupKeys{}) return {};
  const std::vector<Leg*> legs = find_legs(keys);
  if (legs.empty()) return lookup.add_message(keys, message.is_complete, /*is_media=*/true);
  MessageOwner owner = make_owner(legs.front());
  owner.is_media = true;
  const bool is_ambiguous =
      std::ranges::any_of(legs, [&](Leg* leg) { return make_owner(leg).call_key != owner.call_key; });
  if (!is_ambiguous && message.is_complete) return owner;
  const TimeRange range = {state_.now - StreamFlow::kSegmentTimeout - kSecond,
                           state_.now + (message.is_complete ? 1 : StreamFlow::kHistoryDuration)};
  for (const Leg* leg : legs) {
    if (is_ambiguous) {
      publish_gap(state_, *leg, range, "ambiguous", "another call has the same MRCP or MSRP channel");
    } else {
      publish_gap(state_, *leg, range, "incomplete_message",
                  "an MRCP or MSRP message is incomplete or too large");
    }
  }
  return is_ambiguous ? MessageOwner{} : owner;
}

Leg* ChannelHandler::find_leg(const Announcement& announcement) {
  Leg* leg = state_.legs.find_leg(announcement.leg);
  return leg && leg->call_start <= announcement.time ? leg : nullptr;
}

void ChannelHandler::report_eviction(const Announcement& announcement) {
  if (Leg* leg = find_leg(announcement); leg && leg->get_end() == 0)
    state_.open_gap(*leg, OpenGap::Kind::kLimitExceeded, state_.now);
}

}  // namespace callcap::signaling
