#include "protocol/stream_flow.h"

#include <algorithm>

namespace callcap {

void StreamFlow::add_packet(Datagram datagram, const DecodedPacket& packet, Timestamp now,
                            MessageSink& sink) {
  constexpr uint8_t kSynFlag = 2;
  const uint8_t* header = &datagram.get_frame()[packet.transport_offset];
  const bool is_tcp = packet.protocol == kProtocolTcp;
  if (is_tcp ? (header[13] & kSynFlag) != 0 : update_association(header, packet.payload)) {
    flush_packets(kMaxTimestamp, sink);
    history_.clear();
  }
  source_ = packet.source;
  destination_ = packet.destination;
  direction_ = datagram.packets.front().direction;
  now_ = now;
  while (!history_.empty() &&
         (history_.size() > kMaxHistorySize || history_.begin()->second.expiry_time < now)) {
    const int64_t end = history_.begin()->first;
    while (!held_.empty() && held_.front().extents.front().begin < end) flush_oldest_packet(sink);
    history_.erase(history_.begin());
  }

  std::vector<StreamRegion> regions;
  std::vector<Extent> extents =
      is_tcp ? add_tcp_segment(header, packet.payload, regions) : add_sctp_chunks(packet.payload, regions);
  consume_regions(regions, sink);
  held_size_ += datagram.get_memory_size();
  HeldPacket held{now, std::move(datagram), std::move(extents)};
  if (!release_packet(held, sink)) held_.push_back(std::move(held));
  if (held_.size() <= kMaxHeldPacketCount) return;
  report_overflow(get_oldest_packet_time(), sink);
  flush_oldest_packet(sink);
}

void StreamFlow::flush_packets(Timestamp time, MessageSink& sink) {
  while (!held_.empty() && held_.front().time < time) flush_oldest_packet(sink);
}

void StreamFlow::flush_shared_packets(Timestamp time, MessageSink& sink) {
  const auto has_call = [&](const Extent& extent) {
    for (auto consumed = history_.upper_bound(extent.begin);
         consumed != history_.end() && consumed->second.begin < extent.end; ++consumed) {
      if (consumed->second.owner.kind == MessageOwner::Kind::kCall) return true;
    }
    return false;
  };
  Timestamp flush_time = 0;
  for (const HeldPacket& packet : held_) {
    if (packet.time >= shared_flush_time_ && packet.time < time &&
        std::ranges::any_of(packet.extents, has_call))
      flush_time = packet.time + 1;
  }
  shared_flush_time_ = time;
  flush_packets(flush_time, sink);
}

size_t StreamFlow::get_memory_size() const {
  constexpr size_t kMapNodeOverhead = 48;
  // The buffers hold at most a second copy of the held packets.
  return 2 * held_size_ + history_.size() * (sizeof(ConsumedRegion) + kMapNodeOverhead);
}

bool StreamFlow::update_association(const uint8_t* header, ByteView payload) {
  for (const SctpChunk& chunk : parse_sctp_chunks(payload)) {
    if (chunk.starts_association) return true;
    const uint32_t tag = load_be32(header + 4);
    if (chunk.is_data) return std::exchange(verification_tag_, tag) != tag;
  }
  return false;
}

int64_t StreamFlow::unwrap_sequence_number(uint32_t sequence_number) {
  return last_position_ += static_cast<int32_t>(sequence_number - static_cast<uint32_t>(last_position_));
}

std::vector<StreamFlow::Extent> StreamFlow::add_tcp_segment(const uint8_t* header, ByteView payload,
                                                            std::vector<StreamRegion>& regions) {
  const uint32_t syn_size = header[13] >> 1 & 1;
  const int64_t begin = unwrap_sequence_number(load_be32(header + 4) + syn_size);
  const int64_t end = begin + std::ssize(payload);
  int64_t position = begin;
  for (auto consumed = history_.upper_bound(begin); position < end; ++consumed) {
    const int64_t new_end = consumed == history_.end() ? end : std::min(end, consumed->second.begin);
    if (new_end > position)
      tcp_.add_bytes(position, as_text(payload.subspan(position - begin, new_end - position)), regions);
    if (consumed == history_.end()) break;
    position = consumed->first;
  }
  return {{begin, end, 0, static_cast<uint32_t>(payload.size())}};
}

std::vector<StreamFlow::Extent> StreamFlow::add_sctp_chunks(ByteView payload,
                                                            std::vector<StreamRegion>& regions) {
  std::vector<Extent> extents;
  for (const SctpChunk& chunk : parse_sctp_chunks(payload)) {
    if (!chunk.is_data) continue;
    const int64_t position = unwrap_sequence_number(chunk.sequence_number);
    extents.push_back(
        {position, position + 1, static_cast<uint32_t>(chunk.offset), static_cast<uint32_t>(chunk.size)});
    const auto consumed = history_.upper_bound(position);
    if (consumed == history_.end() || consumed->second.begin > position)
      sctp_.add_chunk(position, chunk, regions);
  }
  return extents;
}

void StreamFlow::consume_regions(const std::vector<StreamRegion>& regions, MessageSink& sink) {
  using enum StreamRegion::Kind;
  if (regions.empty()) return;
  MessageResult result;
  for (const StreamRegion& region : regions) {
    if (region.kind != kContinuation) result = {};
    if (region.kind == kUnscanned) report_overflow(now_ - kSegmentTimeout - kSecond, sink);
    if (region.kind == kKeepAlive) result.owner.kind = MessageOwner::Kind::kTransport;
    if (region.kind == kMessage || region.kind == kIncompleteMessage) {
      result = sink.handle_message(
          {now_, source_, destination_, direction_, region.payload, region.kind == kMessage});
    }
    has_carried_signaling_ |= result.size > 0;
    history_[region.end] = {region.begin, now_, now_ + kHistoryDuration, result.owner};
  }
  std::vector<HeldPacket> remaining;
  for (HeldPacket& packet : held_) {
    if (!release_packet(packet, sink)) remaining.push_back(std::move(packet));
  }
  held_ = std::move(remaining);
}

bool StreamFlow::release_packet(HeldPacket& packet, MessageSink& sink) {
  std::vector<PayloadPart> parts;
  for (const Extent& extent : packet.extents) {
    auto consumed = history_.upper_bound(extent.begin);
    for (int64_t position = extent.begin; position < extent.end; position = consumed++->first) {
      if (consumed == history_.end() || consumed->second.begin > position) return false;
      // The interval between retransmissions doubles.
      consumed->second.expiry_time =
          now_ + std::min(kHistoryDuration + now_ - consumed->second.time, kIdleTimeout);
      const size_t begin_offset = position - extent.begin;
      const size_t end_offset = consumed->first >= extent.end ? extent.size : consumed->first - extent.begin;
      parts.push_back({extent.offset + begin_offset, end_offset - begin_offset, consumed->second.owner});
    }
  }
  held_size_ -= packet.datagram.get_memory_size();
  distribute_datagram(std::move(packet.datagram), parts, sink);
  return true;
}

void StreamFlow::flush_oldest_packet(MessageSink& sink) {
  HeldPacket packet = std::move(held_.front());
  held_.erase(held_.begin());
  const int64_t end = std::ranges::max(packet.extents, {}, &Extent::end).end;
  std::vector<StreamRegion> regions;
  tcp_.flush_before(end, regions);
  sctp_.flush_before(end, regions);
  consume_regions(regions, sink);
  if (release_packet(packet, sink)) return;
  // The history no longer has the owner of some bytes.
  held_size_ -= packet.datagram.get_memory_size();
  report_overflow(packet.time, sink);
}

void StreamFlow::report_overflow(Timestamp start, MessageSink& sink) const {
  if (has_carried_signaling_)
    sink.handle_overflow({{start, now_ + 1}, HostPair{source_.address, destination_.address}});
}

}  // namespace callcap
