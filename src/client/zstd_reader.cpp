#include "client/zstd_reader.h"

namespace callcap {

bool ZstdReader::decompress_bytes(std::string_view input, const Consumer& consumer) {
  // zstd consumes the last byte of a frame only after it has returned all of the frame's content.
  for (ZSTD_inBuffer source{input.data(), input.size()}; source.pos < source.size;) {
    ZSTD_outBuffer destination{output_.data(), output_.size()};
    const size_t result = ZSTD_decompressStream(context_.get(), &destination, &source);
    is_complete_ = result == 0;
    if (ZSTD_isError(result)) return false;
    if (destination.pos > 0 && !consumer(as_text(output_.get_view().first(destination.pos)))) return false;
  }
  return true;
}

}  // namespace callcap
