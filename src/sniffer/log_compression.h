#pragma once

#include <optional>

#include "base/bytes.h"

// Compresses engine log batches in less time than sending the saved bytes takes. It is lossless for any
// input, and each batch is independent. See docs/formats/log-batch.md.
namespace callcap {

inline constexpr size_t kMaxLogCompressionRatio = 64;

// Returns the size of the result, or nothing if it may not fit in `output`.
std::optional<size_t> compress_log_batch(std::span<const SharedBytes> pieces, MutableByteView output);

// Returns false unless `input` is valid and gives exactly the size of `output`.
[[nodiscard]] bool decompress_log_batch(ByteView input, MutableByteView output);

}  // namespace callcap
