#include "cluster/compression.h"

#include <zstd.h>

#include <memory>

#include "base/status.h"

namespace callcap {

std::string compress_frame(std::string_view content) {
  constexpr int kCompressionLevel = 1;
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string frame(ZSTD_compressBound(content.size()), '\0');
  const size_t size = ZSTD_compressCCtx(context.get(), frame.data(), frame.size(), content.data(),
                                        content.size(), kCompressionLevel);
  CALLCAP_CHECK(!ZSTD_isError(size));
  frame.resize(size);
  return frame;
}

bool decompress_frame(std::string_view frame, uint64_t max_size, std::string& output) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_size) return false;
  const size_t offset = output.size();
  output.resize(offset + size);
  return ZSTD_decompressDCtx(context.get(), output.data() + offset, size, frame.data(), frame.size()) == size;
}

}  // namespace callcap
