#include "dump/reduced_fragment.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace callcap;
  const SharedBytes input(Bytes(data, data + size));
  StatusOr<Fragment> fragment = parse_fragment({input, input});
  if (!fragment.ok()) return 0;
  for (Fragment& reduced : reduce_fragments({&*fragment, 1}, pb::BlockLocation::RTP_HEADERS)) {
    CALLCAP_CHECK(restore_frame_sizes(reduced).ok());
    for (size_t index = 0; index < reduced.tracks.size(); ++index) {
      CALLCAP_CHECK(std::ranges::equal(reduced.tracks[index].packets, fragment->tracks[index].packets, {},
                                       &PacketRecord::payload_size, &PacketRecord::payload_size));
    }
  }
  if (restore_frame_sizes(*fragment).ok()) CALLCAP_CHECK(parse_fragment(serialize_fragment(*fragment)).ok());
  return 0;
}
