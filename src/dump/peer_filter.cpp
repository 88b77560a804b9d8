#include "dump/peer_filter.h"

#include "dump/packet_view.h"
#include "protocol/ip_reassembler.h"

namespace callcap {

void PeerFilter::add_slice(std::span<const Fragment> fragments) {
  if (fragments.empty()) return;
  const Timestamp start = get_slice_start(fragments.front().slice);
  // The merger still holds the end of the previous slice, however old that is.
  const Timestamp expiry_time = std::exchange(previous_start_, start) - kReassemblyTimeout;
  std::erase_if(first_fragments_, [&](const auto& entry) { return entry.second.first < expiry_time; });
  for (const Fragment& fragment : fragments) {
    for (const Track& track : fragment.tracks) {
      if (!track.header.empty()) continue;
      for (const PacketRecord& record : track.packets) {
        const ByteView frame =
            fragment.payloads.get_view().subspan(record.payload_offset, record.payload_size);
        DecodedPacket outer, inner;
        if (decode_frame(track.interface.link_type, frame, outer) == DecodeResult::kDecoded &&
            outer.is_fragment() && outer.fragment_offset == 0 &&
            decode_first_fragment(track.interface.link_type, frame, inner) == DecodeResult::kDecoded)
          first_fragments_.insert({make_key(fragment, outer), {start + record.time_offset, has_peer(inner)}});
      }
    }
  }
}

bool PeerFilter::matches_packet(const MergedPacket& packet) const {
  const std::optional<PacketView> view = view_packet(packet.fragment, packet.track, packet.record);
  if (!view) return false;
  if (!view->ip.is_fragment()) return has_peer(view->ip);
  const Timestamp time = get_slice_start(packet.fragment.slice) + packet.record.time_offset;
  const auto [first, last] = first_fragments_.equal_range(make_key(packet.fragment, view->ip));
  const auto nearest = std::ranges::min_element(
      first, last, {}, [&](const auto& entry) { return std::abs(entry.second.first - time); });
  return nearest == last ? has_peer(view->ip) : nearest->second.second;
}

}  // namespace callcap
