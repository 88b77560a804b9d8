#include "base/status.h"
#include "codec/g711_coder.h"

// Uses the input both as encoded data and as samples.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace callcap;
  using namespace callcap::codec;
  if (size == 0) return 0;
  static const std::vector<G711Coder> coders(kAllG711Parameters.begin(), kAllG711Parameters.end());
  const G711Coder& coder = coders[data[0] % coders.size()];
  const G711Law law = data[0] & 2 ? G711Law::kALaw : G711Law::kMuLaw;
  const Bytes input(data + 1, data + size);
  Bytes samples(16 * data[0] + size);
  coder.decode_samples(law, input, samples);
  samples.resize(input.size());
  CALLCAP_CHECK(coder.decode_samples(law, coder.encode_samples(law, input), samples) && samples == input);
  return 0;
}
