#include <fuzzer/FuzzedDataProvider.h>

#include "store/packed_fragment.h"

namespace callcap {
namespace {

Fragment draw_fragment(FuzzedDataProvider& input) {
  Fragment fragment{.payloads = SharedBytes(input.ConsumeBytes<uint8_t>(8))};
  const uint32_t size = fragment.payloads.size();
  for (uint32_t key = 0; key < 2; ++key) {
    Track& track = fragment.tracks.emplace_back(Track{.key = key, .header = Bytes(40)});
    track.packets.resize(input.ConsumeIntegralInRange(0, 4));
    for (PacketRecord& packet : track.packets) {
      packet.time_offset = input.ConsumeIntegralInRange<uint32_t>(0, kSliceDuration);
      packet.payload_offset = input.ConsumeIntegralInRange<uint32_t>(0, size);
      packet.payload_size = input.ConsumeIntegralInRange<uint32_t>(0, size - packet.payload_offset);
      packet.ip_checksum = input.ConsumeBool();
      packet.rtp_prefix[3] = input.ConsumeBool();
    }
  }
  return fragment;
}

std::vector<Bytes> list_frames(const Fragment& fragment) {
  std::vector<Bytes> frames;
  for (const Track& track : fragment.tracks) {
    for (const PacketRecord& packet : track.packets)
      write_frame(fragment, track, packet, frames.emplace_back(get_frame_size(track, packet)).data());
  }
  return frames;
}

}  // namespace
}  // namespace callcap

// A packed fragment is restored exactly or not at all, and a changed one gives no invalid fragment.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace callcap;
  FuzzedDataProvider input(data, size);
  const Fragment original = draw_fragment(input);
  const SerializedFragment peer = serialize_fragment(input.ConsumeBool() ? original : draw_fragment(input));
  const SerializedFragment packed = pack_fragment(serialize_fragment(original), std::array{1U}, {1}).value();
  Bytes changed(packed.tracks.get_view().begin(), packed.tracks.get_view().end());
  for (int count = input.ConsumeIntegralInRange(1, 8); count > 0; --count)
    changed[input.ConsumeIntegralInRange<size_t>(0, changed.size() - 1)] = input.ConsumeIntegral<uint8_t>();
  const auto restored = restore_fragments(
      std::vector<SerializedFragment>{packed, peer, {SharedBytes(changed), packed.payloads}});
  CALLCAP_CHECK(!restored[0].ok() || list_frames(*restored[0]) == list_frames(original));
  CALLCAP_CHECK(!restored[2].ok() || parse_fragment(serialize_fragment(*restored[2])).ok());
  return 0;
}
