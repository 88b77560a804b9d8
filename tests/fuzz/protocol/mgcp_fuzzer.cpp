#include "base/bytes.h"
#include "base/status.h"
#include "protocol/mgcp.h"

using namespace callcap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::optional<MgcpMessage> message = parse_mgcp_message(as_text({data, size}));
  CALLCAP_CHECK(!message || (message->sdp.size() < message->size && message->size <= size));
  return 0;
}
