#pragma once

#include "protocol/message_sink.h"
#include "protocol/stream_buffer.h"

namespace callcap {

// One direction of a TCP connection or SCTP association at one capture point. It holds each packet until the
// owners of all its bytes are known, and remembers them for retransmissions.
class StreamFlow {
 public:
  static constexpr Duration kSegmentTimeout = 8 * kSecond;
  static constexpr Duration kHistoryDuration = 32 * kSecond;
  // Exceeds the longest interval between two retransmissions, which is 120 s on Linux.
  static constexpr Duration kIdleTimeout = 128 * kSecond;
  static constexpr size_t kMaxHeldPacketCount = 512;
  static constexpr size_t kMaxHistorySize = 4096;

  // `packet` is the decoded frame of `datagram`.
  void add_packet(Datagram datagram, const DecodedPacket& packet, Timestamp now, MessageSink& sink);
  // Stops waiting for the rest of the messages in the packets that arrived before `time`.
  void flush_packets(Timestamp time, MessageSink& sink);
  // Like flush_packets, but only as far as a packet also holds a complete message of a call.
  void flush_shared_packets(Timestamp time, MessageSink& sink);

  // Returns kMaxTimestamp if no packet is held.
  Timestamp get_oldest_packet_time() const { return held_.empty() ? kMaxTimestamp : held_.front().time; }
  bool has_carried_signaling() const { return has_carried_signaling_; }
  size_t get_memory_size() const;

  void serialize(auto& archive) {
    archive(source_, destination_, direction_, now_, shared_flush_time_, last_position_,
            has_carried_signaling_, tcp_, sctp_, history_, held_, held_size_, verification_tag_);
  }

 private:
  // The stream positions [begin, end) are `size` bytes at `offset` of a packet's payload.
  struct Extent {
    int64_t begin = 0;
    int64_t end = 0;
    uint32_t offset = 0;
    uint32_t size = 0;
  };
  struct HeldPacket {
    Timestamp time = 0;
    Datagram datagram;
    std::vector<Extent> extents;

    void serialize(auto& archive) { archive(time, datagram, extents); }
  };
  struct ConsumedRegion {
    int64_t begin = 0;
    Timestamp time = 0;
    Timestamp expiry_time = 0;
    MessageOwner owner;

    void serialize(auto& archive) { archive(begin, time, expiry_time, owner); }
  };

  // Returns true if the SCTP packet is of another association than the previous one.
  bool update_association(const uint8_t* header, ByteView payload);
  int64_t unwrap_sequence_number(uint32_t sequence_number);
  std::vector<Extent> add_tcp_segment(const uint8_t* header, ByteView payload,
                                      std::vector<StreamRegion>& regions);
  std::vector<Extent> add_sctp_chunks(ByteView payload, std::vector<StreamRegion>& regions);
  void consume_regions(const std::vector<StreamRegion>& regions, MessageSink& sink);
  // Returns false if the owner of some bytes is not known yet.
  bool release_packet(HeldPacket& packet, MessageSink& sink);
  void flush_oldest_packet(MessageSink& sink);
  // Reports the packets since `start`, unless the connection is of another protocol.
  void report_overflow(Timestamp start, MessageSink& sink) const;

  Endpoint source_;
  Endpoint destination_;
  Direction direction_ = Direction::kUnknown;
  Timestamp now_ = 0;
  Timestamp shared_flush_time_ = 0;
  int64_t last_position_ = 0;
  uint32_t verification_tag_ = 0;  // Of the latest SCTP packet with data.
  bool has_carried_signaling_ = false;
  TcpBuffer tcp_;
  SctpBuffer sctp_;
  std::map<int64_t, ConsumedRegion> history_;  // By end position.
  std::vector<HeldPacket> held_;               // In order of arrival.
  size_t held_size_ = 0;
};

}  // namespace callcap
