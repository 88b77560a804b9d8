#include "base/status.h"
#include "protocol/hep.h"

using namespace callcap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::optional<HepPacket> packet = parse_hep_packet(as_text({data, size}));
  CALLCAP_CHECK(!packet || (packet->payload.size() < packet->size && packet->size <= size));
  return 0;
}
