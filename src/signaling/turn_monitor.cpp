#include "signaling/turn_monitor.h"

#include "protocol/media_packet.h"
#include "protocol/turn.h"
#include "records/conversions.h"
#include "signaling/call_identity.h"
#include "signaling/unanswered_queries.h"

namespace callcap::signaling {
namespace {

constexpr Duration kReportInterval = 2 * kSecond;
constexpr size_t kMaxTrafficCount = 200'000;
constexpr size_t kMaxRelayedAddressCount = 2;  // One for each address family.

}  // namespace

void TurnMonitor::add_packet(const DecodedPacket& packet) {
  if (packet.is_fragment()) return;
  const bool is_encrypted = is_encrypted_turn(packet);
  const bool has_media = is_encrypted || has_turn_media(packet);
  if (!has_media && !is_turn_control(packet.payload)) return;
  const uint64_t flow_key = state_.make_key(std::min(packet.source, packet.destination),
                                            std::max(packet.source, packet.destination), packet.protocol);
  if (std::optional<std::vector<Endpoint>> relayed = parse_relayed_addresses(packet.payload)) {
    relayed->resize(std::min(relayed->size(), kMaxRelayedAddressCount));
    allocations_.refresh_value(flow_key, state_.now) = *std::move(relayed);
    allocations_.expire_values(state_.now);
  }
  if (!has_media) return;
  Endpoint client = packet.source, server = packet.destination;
  if (!is_sent_by_turn_client(packet)) std::swap(client, server);
  const std::vector<Endpoint>* relayed = allocations_.find_value(flow_key);
  if (!relayed || relayed->empty()) {
    if (is_encrypted ? confirm_media_rate(flow_key) : confirm_channel(flow_key, packet.payload))
      add_traffic({{server.address}, kThisNode, client}, state_.now);
    return;
  }
  for (const Endpoint& address : allocations_.refresh_value(flow_key, state_.now))
    add_traffic({address, kThisNode, client}, state_.now);
}

bool TurnMonitor::confirm_channel(uint64_t flow_key, ByteView payload) {
  constexpr uint32_t kMaxSequenceStep = 16;
  const ByteView media = unwrap_turn_media(payload);
  const MediaProtocol protocol = classify_media_payload(media);
  // STUN has a magic cookie.
  if (protocol == MediaProtocol::kStun || classify_media_payload(payload) == MediaProtocol::kStun)
    return true;
  if (protocol != MediaProtocol::kRtp) return false;
  const uint64_t key = state_.make_key(flow_key, load_be16(payload.data()), load_be32(&media[8]));
  const uint16_t number = load_be16(&media[2]);
  const uint16_t* previous = sequence_numbers_.find_value(key);
  const bool is_continued = previous && static_cast<uint16_t>(number - *previous - 1) < kMaxSequenceStep;
  sequence_numbers_.refresh_value(key, state_.now) = number;
  sequence_numbers_.expire_values(state_.now);
  return is_continued;
}

bool TurnMonitor::confirm_media_rate(uint64_t flow_key) {
  constexpr uint32_t kMinRecordsPerSecond = 12;
  record_counts_.expire_values(state_.now);
  return ++record_counts_.refresh_value(state_.make_key(flow_key, state_.now / kSecond), state_.now) >=
         kMinRecordsPerSecond;
}

void TurnMonitor::add_peer_item(NodeId sender, const pb::SignalingItem& item) {
  for (const std::string& address : item.relayed_addresses())
    add_traffic({decode_endpoint(address), sender}, item.time());
}

void TurnMonitor::add_traffic(const Key& key, Timestamp time) {
  if (traffic_.empty()) next_report_time_ = state_.now + kReportInterval;
  if (traffic_.size() < kMaxTrafficCount || traffic_.contains(key)) {
    // `time` is ahead of this node's while it reads a backlog.
    TimeRange& range = traffic_.try_emplace(key, Traffic{{time}}).first->second.range;
    range.end = std::max({range.end, state_.now + 1, time + 1});
  } else {
    state_.add_loss({state_.now, state_.now + 1});
  }
}

void TurnMonitor::report_traffic(Timestamp time) {
  if (traffic_.empty() || time < next_report_time_) return;
  EndpointFilter filter;
  for (const auto& [key, traffic] : traffic_) filter.add_address(key.relayed.address);
  state_.legs.visit_legs(filter, [this](Leg& leg) { match_bindings(leg); });
  send_unexplained_traffic();
  next_report_time_ = state_.now + kReportInterval;
  // The SDP can follow in a late HEP copy.
  std::erase_if(traffic_, [&](const auto& entry) {
    return entry.second.has_leg || entry.second.range.end + kAssumedHepDelay < state_.now;
  });
}

void TurnMonitor::match_leg(const LegId& id) {
  if (Leg* leg = traffic_.empty() ? nullptr : state_.legs.find_leg(id)) match_bindings(*leg);
}

void TurnMonitor::match_bindings(Leg& leg) {
  for (const auto& bindings : {std::span(leg.derived_bindings), std::span(leg.ended_bindings)}) {
    for (const DerivedBinding& derived : bindings) {
      for (const Endpoint& address : {derived.binding.local, derived.binding.local_rtcp})
        match_address(leg, address, derived.binding.range.end);
    }
  }
  for (const Binding& binding : leg.local_bindings) {
    for (const Endpoint& address : {binding.local, binding.local_rtcp, binding.peer, binding.peer_rtcp})
      match_address(leg, address, kMaxTimestamp);
  }
}

void TurnMonitor::match_address(Leg& leg, const Endpoint& address, Timestamp end) {
  if (address.port == 0) return;
  for (const Endpoint& relayed : {address, Endpoint{address.address}}) {
    for (auto entry = traffic_.lower_bound({relayed});
         entry != traffic_.end() && entry->first.relayed == relayed; ++entry) {
      auto& [key, traffic] = *entry;
      if (end < traffic.range.start) continue;
      traffic.has_leg |= relayed.port != 0;
      // The client's socket is also an ICE candidate, so its packets are attributed like any others.
      const auto has_client = [&](const auto& binding) {
        return binding.local == key.client || binding.local_rtcp == key.client;
      };
      // A party can use the port of TURN over DTLS for its own DTLS.
      const auto has_both_ends = [&](const Binding& binding) {
        return has_client(binding) && binding.peer == Endpoint{relayed.address, kSecureTurnPort};
      };
      traffic.has_leg |= key.node == kThisNode && std::ranges::any_of(leg.local_bindings, has_both_ends);
      const auto had_client = [&](const DerivedBinding& ended) {
        return has_client(ended.binding) &&
               std::ranges::count(ended.deliveries, kThisNode, &Delivery::node) != 0;
      };
      if (key.node != kThisNode || (std::ranges::none_of(leg.local_bindings, has_client) &&
                                    std::ranges::none_of(leg.ended_bindings, had_client)))
        state_.open_gap(leg, OpenGap::Kind::kTurn,
                        std::clamp(traffic.range.start, leg.call_start - kAssumedHepDelay, leg.call_start),
                        key.node);
    }
  }
}

void TurnMonitor::send_unexplained_traffic() {
  pb::SignalingItem item;
  Timestamp start = kMaxTimestamp;
  Endpoint previous;
  for (const auto& [key, traffic] : traffic_) {
    if (key.node != kThisNode || traffic.has_leg) continue;
    report_query(state_, kUnansweredQueryReason);
    if (traffic.range.end <= next_report_time_ - kReportInterval) continue;
    start = std::min(start, std::max(traffic.range.start, next_report_time_ - kReportInterval));
    if (std::exchange(previous, key.relayed) != key.relayed)
      item.add_relayed_addresses(encode_endpoint(key.relayed));
  }
  item.set_time(start);
  if (!item.relayed_addresses().empty()) broadcast_peer_item(state_, std::move(item));
}

}  // namespace callcap::signaling
