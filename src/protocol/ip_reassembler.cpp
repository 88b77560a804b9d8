#include "protocol/ip_reassembler.h"

#include <algorithm>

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
  const CapturedPacket& captured = fragment.packets.front();
  const uint64_t key = hash_values(hash_key_, packet.source, packet.destination, packet.protocol,
                                   packet.ip_id, packet.vlan, captured.interface_index, captured.direction);
  memory_size_ += fragment.get_memory_size();
  Group& group = groups_.refresh_value(key, now);
  group.insert(
      std::ranges::upper_bound(group, packet.fragment_offset, {}, &Piece::offset),
      {std::move(fragment), packet.transport_offset, packet.fragment_offset,
       static_cast<uint32_t>(packet.payload.size()), !packet.has_more_fragments && packet.missing_size == 0});
  Output output;
  if (is_group_complete(group)) assemble_datagram(group, output);
  if (group.empty() || group.size() > kMaxFragmentCount) flush_group(groups_.take_value(key), true, output);
  for (Overflow& overflow : output.overflows)
    overflow.hosts = {packet.source.address, packet.destination.address};
  while (memory_size_ > kMaxMemorySize) flush_group(groups_.take_oldest_value(), true, output);
  return output;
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

// Duplicates stay in the group of a complete datagram: a capture of a bond and its member has every fragment
// twice.
void IpReassembler::assemble_datagram(Group& group, Output& output) {
  Datagram result{.is_complete = is_group_complete(group)};
  const Datagram first = group.front().datagram;
  Bytes payload;
  Group duplicates;
  for (Piece& piece : group) {
    if (piece.offset <= payload.size() && piece.offset + piece.size > payload.size()) {
      const ByteView bytes = piece.datagram.get_frame()
                                 .subspan(piece.frame_offset, piece.size)
                                 .subspan(payload.size() - piece.offset);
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
