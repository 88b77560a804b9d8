#include "base/bytes.h"
#include "base/status.h"
#include "protocol/sip.h"

using namespace callcap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::optional<SipMessage> message = parse_sip_message(as_text({data, size}));
  if (!message) return 0;
  CALLCAP_CHECK(message->header_size + message->body.size() <= size);
  CALLCAP_CHECK(find_sdp_body(*message).size() <= message->body.size());
  CALLCAP_CHECK(get_sip_user(message->from).size() <= message->from.size());
  CALLCAP_CHECK(find_sip_parameter(message->top_via, "branch").size() <= message->top_via.size());
  return 0;
}
