#pragma once

#include "dump/checksum_masker.h"
#include "dump/packet_merger.h"

namespace callcap {

// Returns how many bytes at the end of the frame can hold audio, DTMF events or other media. Signaling, the
// fixed RTP header, RTCP and STUN binding messages do not.
uint32_t get_media_payload_size(const Fragment& fragment, const Track& track, const PacketRecord& record);

// Writes the whole frame. If it has an omitted part, its checksums are masked.
inline void write_merged_frame(const MergedPacket& packet, uint8_t* destination) {
  write_frame(packet.fragment, packet.track, packet.record, destination);
  if (packet.omitted_size != 0)
    mask_payload_checksums(packet.track.interface.link_type,
                           {destination, get_frame_size(packet.track, packet.record)});
}

}  // namespace callcap
