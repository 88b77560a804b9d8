#include "dump/reduced_fragment.h"

#include <fmt/format.h>

#include "dump/media_payload.h"

namespace callcap {
namespace {

using OmittedSize = uint32_t;

// Bounds the memory that a malformed block can claim.
constexpr size_t kMaxRestoredSize = size_t{1} << 30;

void append_reduced_payload(const Fragment& fragment, const Track& track, PacketRecord& record,
                            Bytes& payloads) {
  const ByteView payload = fragment.payloads.get_view().subspan(record.payload_offset, record.payload_size);
  const OmittedSize omitted_size = get_media_payload_size(fragment, track, record);
  record.payload_offset = payloads.size();
  if (track.is_signaling || track.header.empty()) {
    payloads.insert(payloads.end(), payload.begin(), payload.end());
    if (track.is_signaling) return;
    if (omitted_size != 0)
      mask_payload_checksums(track.interface.link_type, MutableByteView(payloads).last(payload.size()));
    payloads.resize(payloads.size() - omitted_size);
  } else if (omitted_size != 0) {
    record.udp_checksum = 0;  // It would reveal a DTMF digit, and this value takes no space.
  }
  payloads.resize(payloads.size() + sizeof(omitted_size));
  store_unaligned(&payloads[payloads.size() - sizeof(omitted_size)], omitted_size);
  record.payload_size = payloads.size() - record.payload_offset;
}

}  // namespace

std::vector<Fragment> reduce_fragments(std::span<const Fragment> fragments,
                                       pb::BlockLocation::Content content) {
  std::vector<Fragment> result;
  for (const Fragment& fragment : fragments) {
    Fragment reduced{fragment.leg, fragment.node, fragment.incarnation, fragment.slice};
    Bytes payloads;
    for (const Track& track : fragment.tracks) {
      if (content == pb::BlockLocation::SIGNALING && track.key % 2 == 0) continue;
      for (PacketRecord& record : reduced.tracks.emplace_back(track).packets)
        append_reduced_payload(fragment, track, record, payloads);
    }
    reduced.payloads = SharedBytes(std::move(payloads));
    if (!reduced.tracks.empty()) result.push_back(std::move(reduced));
  }
  return result;
}

Status restore_frame_sizes(Fragment& fragment) {
  Bytes payloads;
  for (Track& track : fragment.tracks) {
    for (PacketRecord& record : track.packets) {
      ByteView payload = fragment.payloads.get_view().subspan(record.payload_offset, record.payload_size);
      size_t size = payload.size();
      if (!track.is_signaling) {
        if (size < sizeof(OmittedSize))
          return absl::DataLossError(
              fmt::format("a reduced payload of {} bytes lacks its omitted size", size));
        size += size_t{load_unaligned<OmittedSize>(payload.last(sizeof(OmittedSize)).data())} -
                sizeof(OmittedSize);
        payload = payload.first(payload.size() - sizeof(OmittedSize));
      }
      if (size > std::min(kMaxPayloadSize, kMaxRestoredSize - payloads.size()))
        return absl::DataLossError(
            fmt::format("a reduced payload claims {} bytes after {} others", size, payloads.size()));
      record.payload_offset = payloads.size();
      record.payload_size = size;
      payloads.insert(payloads.end(), payload.begin(), payload.end());
      payloads.resize(record.payload_offset + size);
    }
  }
  fragment.payloads = SharedBytes(std::move(payloads));
  return absl::OkStatus();
}

}  // namespace callcap
