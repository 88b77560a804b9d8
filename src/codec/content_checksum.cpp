#include "codec/content_checksum.h"

#include "base/hash.h"
#include "codec/scratch_array.h"

namespace callcap::codec {
namespace {

uint32_t add_records(std::span<const PacketRecord> packets, uint32_t checksum) {
  const ScratchArray<PacketRecord> records(packets.size());
  std::ranges::copy(packets, records.data());
  for (PacketRecord& record : records.get_view()) record.payload_offset = 0;
  return compute_crc32c({reinterpret_cast<const uint8_t*>(records.data()), packets.size_bytes()}, checksum);
}

// Adjacent payloads share a call, which is faster and gives the same result.
uint32_t add_payloads(std::span<const PacketRecord> packets, ByteView payloads, uint32_t checksum) {
  for (auto packet = packets.begin(); packet != packets.end();) {
    const size_t start = packet->payload_offset;
    size_t end = start;
    for (; packet != packets.end() && packet->payload_offset == end; ++packet) end += packet->payload_size;
    checksum = compute_crc32c(payloads.subspan(start, end - start), checksum);
  }
  return checksum;
}

}  // namespace

uint32_t compute_content_checksum(std::span<const Fragment> fragments) {
  uint32_t checksum = 0;
  for (const Fragment& fragment : fragments) {
    for (const Track& track : fragment.tracks) {
      checksum = add_records(track.packets, compute_crc32c(track.header, checksum));
      checksum = add_payloads(track.packets, fragment.payloads.get_view(), checksum);
    }
  }
  return checksum;
}

}  // namespace callcap::codec
