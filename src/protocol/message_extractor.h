#pragma once

#include <deque>

#include "protocol/stream_flow.h"

namespace callcap {

// Turns the packets of one node into messages, and each message's owner into the owner of its packets.
// It is deterministic. One thread uses it at a time.
class MessageExtractor {
 public:
  static constexpr size_t kMaxFlowCount = 200'000;
  static constexpr size_t kMaxFlowMemorySize = size_t{128} << 20;

  // `sink` must outlive the extractor. `hash_key` seeds the keys of its tables.
  MessageExtractor(MessageSink& sink, uint64_t hash_key)
      : sink_(sink), hash_key_(hash_key), fragments_(hash_key) {}

  // `packet` is the decoded frame of `observation`. Returns false, and keeps nothing, if it is unfragmented
  // and either ICMP or UDP that the sink does not recognize.
  bool add_packet(const Observation& observation, const DecodedPacket& packet, uint16_t link_type,
                  uint16_t tie_rank);
  // Passes on the incomplete messages that timed out. With kMaxTimestamp, that is all of them.
  void expire_packets(Timestamp now);

  void serialize(auto& archive) {
    archive(fragments_, flows_, flow_timers_, checked_timer_count_, flow_memory_size_);
  }

 private:
  struct FlowTimer {
    Timestamp packet_time = 0;
    uint64_t flow_key = 0;
  };

  // Fills `parts_`. Returns false if the payload is not signaling.
  bool read_udp_messages(const DecodedPacket& packet, Timestamp time, Direction direction, bool is_complete);
  void add_datagram(Datagram datagram, const DecodedPacket& packet, Timestamp time);
  void add_reassembled_datagrams(IpReassembler::Output output);
  void add_to_flow(Datagram datagram, const DecodedPacket& packet, Timestamp time);
  uint64_t make_flow_key(const DecodedPacket& packet, uint16_t interface_index, Direction direction) const;
  void remove_reverse_flows(DecodedPacket packet, uint16_t interface_index);
  void remove_oldest_flow(Timestamp now);

  MessageSink& sink_;
  uint64_t hash_key_;
  IpReassembler fragments_;
  ExpiringMap<StreamFlow> flows_{StreamFlow::kIdleTimeout, kMaxFlowCount};
  std::deque<FlowTimer> flow_timers_;  // One for each packet that a flow had to hold.
  size_t checked_timer_count_ = 0;     // The leading timers that are older than kReassemblyTimeout.
  size_t flow_memory_size_ = 0;
  std::vector<PayloadPart> parts_;
};

}  // namespace callcap
