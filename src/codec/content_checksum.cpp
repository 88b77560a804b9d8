#include "codec/content_checksum.h"

#include "codec/scratch_array.h"

namespace callcap::codec {

uint32_t extend_content_checksum(uint32_t checksum, const Track& track,
                                 std::span<const uint32_t> payload_hashes) {
  const ScratchArray<PacketRecord> records(track.packets.size());
  std::copy_n(track.packets.data(), track.packets.size(), records.data());
  for (size_t index = 0; index < track.packets.size(); ++index)
    records[index].payload_offset = payload_hashes[index];
  return compute_crc32c({reinterpret_cast<const uint8_t*>(records.data()), records.get_view().size_bytes()},
                        compute_crc32c(track.header, checksum));
}

uint32_t compute_content_checksum(std::span<const Fragment> fragments) {
  uint32_t checksum = 0;
  for (const Fragment& fragment : fragments) {
    for (const Track& track : fragment.tracks) {
      const ScratchArray<uint32_t> hashes(track.packets.size());
      std::ranges::transform(track.packets, hashes.data(), [&](const PacketRecord& packet) {
        return hash_payload(fragment.payloads.get_view().subspan(packet.payload_offset, packet.payload_size));
      });
      checksum = extend_content_checksum(checksum, track, hashes.get_view());
    }
  }
  return checksum;
}

}  // namespace callcap::codec
