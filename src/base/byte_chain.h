#pragma once

#include <absl/container/inlined_vector.h>

#include "base/bytes.h"

namespace callcap {

// Immutable bytes that consist of separately allocated pieces.
class ByteChain {
 public:
  ByteChain() = default;
  ByteChain(SharedBytes piece) { append_piece(std::move(piece)); }

  void append_piece(SharedBytes piece);

  size_t size() const { return size_; }
  // No piece is empty.
  std::span<const SharedBytes> get_pieces() const { return pieces_; }
  // Copies only if there are several pieces.
  SharedBytes concatenate_pieces() const;

 private:
  absl::InlinedVector<SharedBytes, 1> pieces_;
  size_t size_ = 0;
};

}  // namespace callcap
