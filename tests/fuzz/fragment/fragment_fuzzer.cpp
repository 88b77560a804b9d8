#include "fragment/fragment.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace callcap;
  const SharedBytes input(Bytes(data, data + size));
  const StatusOr<Fragment> fragment = parse_fragment({input, input});
  if (!fragment.ok()) return 0;
  for (const Track& track : fragment->tracks) {
    for (const PacketRecord& packet : track.packets) {
      Bytes frame(get_frame_size(track, packet));
      write_frame(*fragment, track, packet, frame.data());
    }
  }
  CALLCAP_CHECK(parse_fragment(serialize_fragment(*fragment))->tracks == fragment->tracks);
  return 0;
}
