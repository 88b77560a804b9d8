#include "protocol/relay_control.h"

using namespace callcap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  parse_rtpproxy_command(as_text({data, size}));
  parse_rtpproxy_reply(as_text({data, size}));
  return 0;
}
