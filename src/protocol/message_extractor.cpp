#include "protocol/message_extractor.h"

#include <algorithm>

#include "protocol/key_hash.h"

namespace callcap {
namespace {

bool is_stream_packet(const DecodedPacket& packet) {
  return packet.protocol == kProtocolTcp || packet.protocol == kProtocolSctp;
}

}  // namespace

bool MessageExtractor::add_packet(const Observation& observation, const DecodedPacket& packet,
                                  uint16_t link_type, uint16_t tie_rank) {
  if (packet.is_udp()) {
    if (!read_udp_messages(packet, observation.time, observation.direction, true)) return false;
  } else if (!packet.is_fragment() && !is_stream_packet(packet)) {
    return packet.protocol != kProtocolIcmp && packet.protocol != kProtocolIcmpv6;
  }
  Datagram datagram;
  datagram.packets.push_back(CapturedPacket::from_observation(observation, link_type, tie_rank));
  if (packet.is_udp()) {
    distribute_datagram(std::move(datagram), parts_, sink_);
  } else {
    add_datagram(std::move(datagram), packet, observation.time);
  }
  return true;
}

void MessageExtractor::expire_packets(Timestamp now) {
  add_reassembled_datagrams(fragments_.expire_fragments(now));
  // Returns false if the packet of the timer is younger than `timeout`.
  const auto run_timer = [&](size_t index, Duration timeout, auto flush) {
    if (index >= flow_timers_.size() || flow_timers_[index].packet_time >= now - timeout) return false;
    if (StreamFlow* flow = flows_.find_value(flow_timers_[index].flow_key)) {
      flow_memory_size_ -= flow->get_memory_size();
      (flow->*flush)(now - timeout, sink_);
      flow_memory_size_ += flow->get_memory_size();
    }
    return true;
  };
  while (run_timer(checked_timer_count_, kReassemblyTimeout, &StreamFlow::flush_shared_packets))
    ++checked_timer_count_;
  while (checked_timer_count_ > 0 && run_timer(0, StreamFlow::kSegmentTimeout, &StreamFlow::flush_packets)) {
    flow_timers_.pop_front();
    --checked_timer_count_;
  }
  while (flows_.has_expired_value(now)) remove_oldest_flow(now);
}

bool MessageExtractor::read_udp_messages(const DecodedPacket& packet, Timestamp time, Direction direction,
                                         bool is_complete) {
  // MGCP piggybacking and receive offload put several messages in one datagram.
  const std::string_view payload = as_text(packet.payload);
  parts_.clear();
  for (size_t offset = get_proxy_header_size(payload); offset < payload.size();) {
    const MessageResult result =
        sink_.handle_message({time, packet.source, packet.destination, direction, payload.substr(offset),
                              is_complete && packet.missing_size == 0});
    if (result.size == 0) break;
    parts_.push_back({offset, result.size, result.owner});
    offset += result.size;
  }
  return !parts_.empty();
}

void MessageExtractor::add_datagram(Datagram datagram, const DecodedPacket& packet, Timestamp time) {
  if (packet.is_fragment()) {
    add_reassembled_datagrams(fragments_.add_fragment(std::move(datagram), packet, time));
  } else if (is_stream_packet(packet)) {
    add_to_flow(std::move(datagram), packet, time);
  } else if (packet.is_udp()) {
    if (read_udp_messages(packet, time, datagram.packets.front().direction, datagram.is_complete)) {
      distribute_datagram(std::move(datagram), parts_, sink_);
    } else {
      sink_.handle_other_datagram(std::move(datagram));
    }
  }
}

void MessageExtractor::add_reassembled_datagrams(IpReassembler::Output output) {
  for (const Overflow& overflow : output.overflows) sink_.handle_overflow(overflow);
  for (Datagram& datagram : output.datagrams) {
    DecodedPacket packet;
    if (decode_frame(datagram.get_link_type(), datagram.get_frame(), packet) != DecodeResult::kDecoded)
      continue;
    const Timestamp time = std::ranges::max_element(datagram.packets, {}, &CapturedPacket::time)->time;
    add_datagram(std::move(datagram), packet, time);
  }
}

void MessageExtractor::add_to_flow(Datagram datagram, const DecodedPacket& packet, Timestamp time) {
  const CapturedPacket& captured = datagram.packets.front();
  constexpr uint8_t kSctpInit = 1;
  if (packet.protocol == kProtocolSctp && !packet.payload.empty() && packet.payload[0] == kSctpInit)
    remove_reverse_flows(packet, captured.interface_index);
  const uint64_t key = make_flow_key(packet, captured.interface_index, captured.direction);
  StreamFlow& flow = flows_.refresh_value(key, time);
  flow_memory_size_ -= flow.get_memory_size();
  flow.add_packet(std::move(datagram), packet, time, sink_);
  flow_memory_size_ += flow.get_memory_size();
  if (flow.get_oldest_packet_time() != kMaxTimestamp) flow_timers_.push_back({time, key});
  while (flows_.is_over_capacity() || flow_memory_size_ > kMaxFlowMemorySize) remove_oldest_flow(time);
}

uint64_t MessageExtractor::make_flow_key(const DecodedPacket& packet, uint16_t interface_index,
                                         Direction direction) const {
  return hash_values(hash_key_, packet.source, packet.destination, packet.protocol, packet.vlan,
                     interface_index, direction);
}

void MessageExtractor::remove_reverse_flows(DecodedPacket packet, uint16_t interface_index) {
  std::swap(packet.source, packet.destination);
  for (const Direction direction : {Direction::kUnknown, Direction::kIngress, Direction::kEgress}) {
    const uint64_t key = make_flow_key(packet, interface_index, direction);
    if (!flows_.find_value(key)) continue;
    StreamFlow flow = flows_.take_value(key);
    flow_memory_size_ -= flow.get_memory_size();
    flow.flush_packets(kMaxTimestamp, sink_);
  }
}

void MessageExtractor::remove_oldest_flow(Timestamp now) {
  StreamFlow flow = flows_.take_oldest_value();
  flow_memory_size_ -= flow.get_memory_size();
  const Timestamp oldest_packet_time = flow.get_oldest_packet_time();
  flow.flush_packets(kMaxTimestamp, sink_);
  if (oldest_packet_time != kMaxTimestamp && flow.has_carried_signaling())
    sink_.handle_overflow({.range = {oldest_packet_time, now + 1}});
}

}  // namespace callcap
