#include "protocol/relay_control.h"

using namespace callcap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (const auto datagram = split_control_cookie(as_text({data, size}))) parse_ng_message(datagram->body);
  return 0;
}
