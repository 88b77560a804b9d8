#include "protocol/message_sink.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace callcap {

void distribute_datagram(Datagram datagram, std::span<const PayloadPart> parts, MessageSink& sink) {
  using enum MessageOwner::Kind;
  sink.handle_parts(datagram, parts);
  absl::InlinedVector<PayloadPart, 4> merged;
  for (const PayloadPart& part : parts) {
    if (part.owner.kind == kTransport) continue;
    if (merged.empty() || merged.back().owner.kind != part.owner.kind ||
        merged.back().owner.call_key != part.owner.call_key) {
      merged.push_back(part);
    }
    merged.back().owner.is_media |= part.owner.is_media;
    merged.back().size = part.offset + part.size - merged.back().offset;
  }
  if (merged.size() == 1 && merged[0].owner.kind == kCall) {
    for (CapturedPacket& packet : datagram.packets)
      sink.handle_packet(merged[0].owner, std::move(packet), false);
    return;
  }
  const CapturedPacket& last = *std::ranges::max_element(datagram.packets, {}, &CapturedPacket::time);
  for (const PayloadPart& part : merged) {
    if (part.owner.kind != kCall) continue;
    sink.handle_packet(part.owner,
                       {last.time, slice_frame(last.link_type, datagram.get_frame(), part.offset, part.size),
                        0, last.interface_index, last.direction, last.link_type, last.tie_rank},
                       true);
  }
}

}  // namespace callcap
