#include "codec/block.h"
#include "codec/srtp_key_cache.h"
#include "unit/codec/fragment_equality.h"

// Whatever decodes must be a valid fragment and survive another round trip.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace callcap;
  const StatusOr<std::vector<Fragment>> fragments = decode_block({data, size});
  if (!fragments.ok()) return 0;
  for (const Fragment& fragment : *fragments)
    CALLCAP_CHECK(parse_fragment(serialize_fragment(fragment)).ok());
  const Bytes block = encode_block(*fragments, {.srtp_keys = SrtpKeyCache().collect_keys(0, *fragments)});
  CALLCAP_CHECK(have_same_content(decode_block(block).value(), *fragments));
  return 0;
}
