#pragma once

#include <optional>

#include "base/bytes.h"

// A compression for a few kilobytes of archived fields, which is many times faster than zstd at that size. The
// output is a varint with the size, a bit for each byte that tells whether it is nonzero, and the nonzero bytes.
namespace callcap {

// Overwrites `input`.
Bytes suppress_zeros(Bytes& input);
// Returns the input of suppress_zeros as a part of `buffer`, or nothing if `suppressed` is invalid.
std::optional<ByteView> restore_zeros(ByteView suppressed, Bytes& buffer);

}  // namespace callcap
