#include "base/hash.h"
#include "sniffer/log_format.h"

// The input is the checksummed part of a batch.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace callcap;
  Bytes bytes(round_up(sizeof(uint32_t) + size, kDiskAlignment));
  store_unaligned(bytes.data(), compute_crc32c({data, size}));
  std::copy_n(data, size, bytes.data() + sizeof(uint32_t));
  const StatusOr<LogBatch> batch = decode_batch(SharedBytes(std::move(bytes)));
  if (!batch.ok()) return 0;
  const StatusOr<LogBatch> copy = decode_batch(encode_batch(batch->metadata, {&batch->payload, 1}));
  CALLCAP_CHECK(copy.ok() && as_text(copy->payload.get_view()) == as_text(batch->payload.get_view()));
  return 0;
}
