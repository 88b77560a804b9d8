#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "store/stripe.h"

namespace callcap {
namespace {

// Encodes arbitrary blocks, and reads them back from the pages of the stripe.
void check_round_trip(FuzzedDataProvider& input) {
  pb::Segment segment;
  segment.set_data_chunk_count(input.ConsumeIntegralInRange(1, 60));
  const size_t chunk_count = segment.data_chunk_count() + input.ConsumeIntegralInRange(0, 3);
  while (get_chunk_count(segment) < chunk_count) segment.add_holders();
  const uint64_t offset = input.ConsumeIntegral<uint16_t>();
  const size_t start = offset % kDiskAlignment;
  std::vector<PlaintextBlock> blocks;
  do {
    blocks.push_back({SharedBytes(input.ConsumeRandomLengthString()), {input.ConsumeIntegral<uint8_t>()}});
  } while (input.remaining_bytes() > 0);

  const EncodedStripe stripe =
      encode_stripe(segment, {offset, std::vector(chunk_count, Bytes(start))}, blocks);
  for (size_t index = 0; index < chunk_count; ++index) {
    CALLCAP_CHECK(find_valid_prefix({0, index}, offset, stripe.pages[index].get_view().subspan(start)).size ==
                  stripe.tail.offset - offset);
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    const pb::BlockLocation& location = stripe.locations[index];
    CALLCAP_CHECK(validate_location(segment, location).ok());
    std::vector<SharedBytes> parts;
    for (const BlockExtent& extent : get_block_extents(location)) {
      parts.push_back(stripe.pages[extent.chunk_index].get_subrange(
          start + kPieceHeaderSize + extent.piece_offset, extent.size));
    }
    CALLCAP_CHECK(std::ranges::equal(decrypt_block(get_block_key(location), parts).value().get_view(),
                                     blocks[index].bytes.get_view()));
  }
}

}  // namespace
}  // namespace callcap

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  CALLCAP_CHECK(callcap::find_valid_prefix({}, 0, {data, size}).size <= size);
  callcap::parse_chunk_name(std::string(callcap::as_text({data, size})));
  FuzzedDataProvider input(data, size);
  callcap::check_round_trip(input);
  return 0;
}
