#include "base/status.h"
#include "protocol/payload_format.h"
#include "protocol/sdp.h"

using namespace callcap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const SessionDescription description = parse_sdp(as_text({data, size}));
  CALLCAP_CHECK(description.media.size() <= kMaxSdpMediaCount);
  for (const SdpMedia& media : description.media)
    find_payload_format(merge_rtp_maps(media.rtp_maps, description.media[0].rtp_maps), 96, true);
  return 0;
}
