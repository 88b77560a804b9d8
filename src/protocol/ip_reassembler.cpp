#include "protocol/ip_reassembler.h"

#include <algorithm>

#include "base/internet_checksum.h"
#include "protocol/key_hash.h"

namespace callcap {

size_t Datagram::get_memory_size() const {
  constexpr size_t kPacketOverhead = 256;
  size_t size = reassembled_frame.size();
  for (const CapturedPacket& packet : packets) size += kPacketOverhead + packet.frame.size();
  return size;
}

IpReassembler::Output IpReassembler::add_fragment(Datagram fragment, const DecodedPacket& packet,
                                                  Timestamp now) {
  const uint64_t key = resolve_group_key(fragment, packet, now);
  memory_size_ += fragment.get_memory_size();
  Group& group = groups_.refresh_value(key, now);
  Output output;
  const auto is_contradicted = [&](const Piece& piece) {
    const size_t size = std::min<size_t>(piece.size, packet.payload.size());
    return piece.offset == packet.fragment_offset &&
           as_text(piece.get_bytes().first(size)) != as_text(packet.payload.first(size));
  };
  if (std::ranges::any_of(group, is_contradicted)) flush_group(std::exchange(group, {}), false, output);
  group.insert(
      std::ranges::upper_bound(group, packet.fragment_offset, {}, &Piece::offset),
      {std::move(fragment), packet.transport_offset, packet.fragment_offset,
       static_cast<uint32_t>(packet.payload.size()), !packet.has_more_fragments && packet.missing_size == 0});
  if (is_group_complete(group)) flush_stale_pieces(group, packet, output);
  if (is_group_complete(group)) assemble_datagram(group, output);
  if (group.empty() || group.size() > kMaxFragmentCount) flush_group(groups_.take_value(key), true, output);
  for (Overflow& overflow : output.overflows)
    overflow.hosts = {packet.source.address, packet.destination.address};
  while (memory_size_ > kMaxMemorySize) flush_group(groups_.take_oldest_value(), true, output);
  return output;
}

uint64_t IpReassembler::resolve_group_key(Datagram& fragment, const DecodedPacket& packet, Timestamp now) {
  const CapturedPacket& captured = fragment.packets.front();
  const auto make_key = [&](Direction direction) {
    return hash_values(hash_key_, packet.source, packet.destination, packet.protocol, packet.ip_id,
                       packet.vlan, captured.interface_index, direction);
  };
  const auto set_direction = [](Datagram& datagram, Direction direction) {
    for (CapturedPacket& part : datagram.packets) part.direction = direction;
  };
  if (captured.direction == Direction::kUnknown && packet.fragment_offset != 0) {
    for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
      if (groups_.find_value(make_key(direction))) set_direction(fragment, direction);
    }
  }
  const uint64_t key = make_key(captured.direction);
  if (captured.direction == Direction::kUnknown || packet.fragment_offset != 0 || groups_.find_value(key))
    return key;
  const Group* earlier = groups_.find_value(make_key(Direction::kUnknown));
  if (earlier && earlier->front().offset != 0) {
    Group group = groups_.take_value(make_key(Direction::kUnknown));
    for (Piece& piece : group) set_direction(piece.datagram, captured.direction);
    groups_.refresh_value(key, now) = std::move(group);
  }
  return key;
}

IpReassembler::Output IpReassembler::expire_fragments(Timestamp now) {
  Output output;
  while (groups_.has_expired_value(now)) flush_group(groups_.take_oldest_value(), false, output);
  return output;
}

bool IpReassembler::is_group_complete(const Group& group) {
  size_t size = 0;
  for (const Piece& piece : group) {
    if (piece.offset > size) return false;
    if (piece.is_last) return true;
    size = std::max<size_t>(size, piece.offset + piece.size);
  }
  return false;
}

std::optional<bool> IpReassembler::verify_checksum(const Group& group, const DecodedPacket& packet) {
  using internet_checksum::sum_words;
  const ByteView header = group.front().get_bytes();
  const bool has_udp_checksum =
      packet.protocol == kProtocolUdp && header.size() >= 8 && load_be16(&header[6]) != 0;
  if (!has_udp_checksum && packet.protocol != kProtocolTcp) return std::nullopt;
  uint64_t sum =
      sum_words(packet.source.address.bytes) + sum_words(packet.destination.address.bytes) + packet.protocol;
  size_t size = 0;
  for (const Piece& piece : group) {
    if (piece.offset > size || piece.offset + piece.size <= size) continue;
    sum += sum_words(piece.get_bytes().subspan(size - piece.offset));
    size = piece.offset + piece.size;
  }
  return (sum + size) % 0xffff == 0;
}

// A wrong checksum alone proves nothing, because tools that rewrite a capture's addresses leave one.
void IpReassembler::flush_stale_pieces(Group& group, const DecodedPacket& packet, Output& output) {
  constexpr Duration kMaxFragmentInterval = 10 * kMillisecond;
  const std::optional<bool> is_valid = verify_checksum(group, packet);
  if (is_valid == true) return;
  const Timestamp header_time = group.front().get_time();
  const Timestamp latest_time = std::ranges::max_element(group, {}, &Piece::get_time)->get_time();
  const Timestamp start = is_valid.has_value() ? std::max(header_time, latest_time - kMaxFragmentInterval)
                                               : header_time - kMaxFragmentInterval;
  Group stale;
  for (Piece& piece : std::exchange(group, {}))
    (piece.get_time() < start ? stale : group).push_back(std::move(piece));
  flush_group(std::move(stale), false, output);
}

// Duplicates stay in the group of a complete datagram: a capture of a bond and its member has every fragment
// twice.
void IpReassembler::assemble_datagram(Group& group, Output& output) {
  Datagram result{.is_complete = is_group_complete(group)};
  const Datagram first = group.front().datagram;
  Bytes payload;
  Group duplicates;
  for (Piece& piece : group) {
    if (piece.offset <= payload.size() && piece.offset + piece.size > payload.size()) {
      const ByteView bytes = piece.get_bytes().subspan(payload.size() - piece.offset);
      payload.insert(payload.end(), bytes.begin(), bytes.end());
    } else if (result.is_complete && piece.size > 0) {
      duplicates.push_back(std::move(piece));
      continue;
    }
    memory_size_ -= piece.datagram.get_memory_size();
    std::ranges::move(piece.datagram.packets, std::back_inserter(result.packets));
  }
  group = std::move(duplicates);
  if (payload.empty()) return;
  result.reassembled_frame = build_unfragmented_frame(first.get_link_type(), first.get_frame(), payload);
  if (!result.reassembled_frame.empty()) output.datagrams.push_back(std::move(result));
}

void IpReassembler::flush_group(Group group, bool is_overflow, Output& output) {
  if (group.empty()) return;
  if (is_overflow) {
    for (const Piece& piece : group) {
      const Timestamp time = piece.datagram.packets.front().time;
      output.overflows.push_back({.range = {time, time + 1}});
    }
  }
  while (!group.empty()) assemble_datagram(group, output);
}

}  // namespace callcap
