#pragma once

#include <optional>

#include "base/bytes.h"

// Compresses engine checkpoints, whose transfer to the mirror delays the batches that follow them. The result
// is a sequence of Zstandard frames.
namespace callcap {

// Returns the size of the result, or nothing if `pieces` total under 1 MiB or the result exceeds `output`.
// Uses several threads, because the batches until its end are logged twice.
std::optional<size_t> compress_checkpoint(std::span<const SharedBytes> pieces, MutableByteView output);

// Returns false unless `input` is valid and gives exactly the size of `output`.
[[nodiscard]] bool decompress_checkpoint(ByteView input, MutableByteView output);

}  // namespace callcap
