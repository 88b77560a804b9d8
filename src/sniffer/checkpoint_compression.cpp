#include "sniffer/checkpoint_compression.h"

#include <zstd.h>

#include <algorithm>
#include <future>
#include <vector>

#include "base/status.h"

namespace callcap {
namespace {

constexpr int kCompressionLevel = -1;
constexpr size_t kMinFrameInputSize = size_t{1} << 20;
constexpr size_t kMaxFramesPerPiece = 8;

SharedBytes compress_frame(ByteView input, const Buffer& output) {
  const size_t size =
      ZSTD_compress(output.data(), output.size(), input.data(), input.size(), kCompressionLevel);
  CALLCAP_CHECK(!ZSTD_isError(size));
  return output.share_prefix(size);
}

}  // namespace

std::optional<size_t> compress_checkpoint(std::span<const SharedBytes> pieces, MutableByteView output) {
  size_t input_size = 0;
  for (const SharedBytes& piece : pieces) input_size += piece.size();
  if (input_size < kMinFrameInputSize) return std::nullopt;

  // A job in a worker pool could queue behind block encoding or a stalled disk, so each frame has a thread.
  const size_t frame_input_size = std::max(kMinFrameInputSize, input_size / kMaxFramesPerPiece + 1);
  std::vector<std::future<SharedBytes>> frames;
  for (const SharedBytes& piece : pieces) {
    for (size_t offset = 0; offset < piece.size(); offset += frame_input_size) {
      const ByteView input =
          piece.get_view().subspan(offset, std::min(frame_input_size, piece.size() - offset));
      const Buffer buffer(ZSTD_compressBound(input.size()));
      frames.push_back(std::async(compress_frame, input, buffer));
    }
  }
  size_t output_size = 0;
  for (std::future<SharedBytes>& result : frames) {
    const SharedBytes frame = result.get();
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
