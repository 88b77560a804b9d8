#include "codec/block.h"

#include <zstd.h>

#include "fragment/byte_stream.h"

namespace callcap {
namespace {

constexpr size_t kMaxDecodedSize = size_t{1} << 30;

}  // namespace

Bytes encode_block(std::span<const Fragment> fragments) {
  Bytes plain;
  ByteWriter writer(plain);
  for (const Fragment& fragment : fragments) {
    const SerializedFragment serialized = serialize_fragment(fragment);
    writer.write_sized_bytes(serialized.tracks.get_view());
    writer.write_sized_bytes(serialized.payloads.get_view());
  }
  Bytes block(ZSTD_compressBound(plain.size()));
  const size_t size = ZSTD_compress(block.data(), block.size(), plain.data(), plain.size(), 1);
  CALLCAP_CHECK(!ZSTD_isError(size));
  block.resize(size);
  return block;
}

StatusOr<std::vector<Fragment>> decode_block(ByteView block) {
  const size_t size = ZSTD_getFrameContentSize(block.data(), block.size());
  if (size > kMaxDecodedSize) return absl::DataLossError("block has an invalid decoded size");
  const auto plain = std::make_shared<Bytes>(size);
  if (ZSTD_decompress(plain->data(), size, block.data(), block.size()) != size) {
    return absl::DataLossError("block has an invalid zstd frame");
  }
  std::vector<Fragment> fragments;
  for (ByteReader reader(*plain); !reader.get_remaining().empty();) {
    const SharedBytes tracks(plain, reader.read_sized_bytes());
    const SharedBytes payloads(plain, reader.read_sized_bytes());
    ASSIGN_OR_RETURN(fragments.emplace_back(), parse_fragment({tracks, payloads}));
  }
  return fragments;
}

}  // namespace callcap
