#include "base/bytes.h"
#include "base/status.h"
#include "protocol/stream_framing.h"

using namespace callcap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const StreamFrame frame = read_stream_frame(as_text({data, size}));
  CALLCAP_CHECK(frame.size <= size && frame.payload.size() <= size);
  return 0;
}
