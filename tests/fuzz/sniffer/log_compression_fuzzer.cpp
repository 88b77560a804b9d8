#include "base/status.h"
#include "sniffer/log_compression.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace callcap;
  const Bytes input(data, data + size);
  Bytes restored(size);
  std::ignore = decompress_log_batch(input, restored);
  Bytes compressed(size + 1200);
  const std::optional<size_t> compressed_size =
      compress_log_batch(std::array{SharedBytes(input)}, compressed);
  if (!compressed_size) return 0;
  CALLCAP_CHECK(decompress_log_batch(ByteView(compressed).first(*compressed_size), restored) &&
                restored == input);
  return 0;
}
