#include "api/http_codec.h"

namespace callcap {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto result = parse_request_head(as_text({data, size}));
  if (const auto* refusal = std::get_if<HttpResponse>(&result))
    CALLCAP_CHECK(refusal->status == 400 || refusal->status == 413 || refusal->status == 414);
  return 0;
}

}  // namespace callcap
