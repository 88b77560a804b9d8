#include "sniffer/checkpoint_compression.h"

#include <zstd.h>

#include <algorithm>
#include <vector>

#include "base/byte_chain.h"
#include "base/parallel.h"
#include "base/status.h"

namespace callcap {
namespace {

constexpr int kCompressionLevel = -1;
constexpr size_t kMinInputSize = size_t{1} << 20;
constexpr size_t kMaxFrameInputSize = size_t{4} << 20;

Bytes compress_frame(ByteView input) {
  const Buffer buffer(ZSTD_compressBound(input.size()));
  const size_t size =
      ZSTD_compress(buffer.data(), buffer.size(), input.data(), input.size(), kCompressionLevel);
  CALLCAP_CHECK(!ZSTD_isError(size));
  return {buffer.data(), buffer.data() + size};
}

}  // namespace

std::optional<size_t> compress_checkpoint(std::span<const SharedBytes> pieces, MutableByteView output) {
  if (sum_sizes(pieces) < kMinInputSize) return std::nullopt;
  std::vector<ByteView> inputs;
  for (const SharedBytes& piece : pieces) {
    for (size_t offset = 0; offset < piece.size(); offset += kMaxFrameInputSize)
      inputs.push_back(piece.get_view().subspan(offset, std::min(kMaxFrameInputSize, piece.size() - offset)));
  }
  std::vector<Bytes> frames(inputs.size());
  run_in_parallel(inputs.size(), [&](size_t index) { frames[index] = compress_frame(inputs[index]); });
  size_t output_size = 0;
  for (const Bytes& frame : frames) {
    if (frame.size() > output.size() - output_size) return std::nullopt;
    std::copy_n(frame.data(), frame.size(), output.data() + output_size);
    output_size += frame.size();
  }
  return output_size;
}

bool decompress_checkpoint(ByteView input, MutableByteView output) {
  return ZSTD_decompress(output.data(), output.size(), input.data(), input.size()) == output.size();
}

}  // namespace callcap
