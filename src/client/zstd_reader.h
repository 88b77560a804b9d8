#pragma once

#include <zstd.h>

#include <functional>
#include <memory>

#include "base/bytes.h"

namespace callcap {

// Decompresses a response body of consecutive zstd frames as its bytes arrive.
class ZstdReader {
 public:
  // Returns false to stop.
  using Consumer = std::function<bool(std::string_view)>;

  // Returns false if `input` is malformed or `consumer` stops.
  bool decompress_bytes(std::string_view input, const Consumer& consumer);
  // True if the input so far ends with a whole frame.
  bool is_complete() const { return is_complete_; }

 private:
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  Buffer output_{ZSTD_DStreamOutSize()};
  bool is_complete_ = false;
};

}  // namespace callcap
