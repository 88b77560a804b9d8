#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/any_invocable.h>

#include "base/bytes.h"

namespace callcap {

// Immutable bytes that consist of separately allocated pieces.
class ByteChain {
 public:
  ByteChain() = default;
  ByteChain(SharedBytes piece) { append_piece(std::move(piece)); }

  void append_piece(SharedBytes piece);
  void append_chain(const ByteChain& chain) {
    for (const SharedBytes& piece : chain.pieces_) append_piece(piece);
  }

  size_t size() const { return size_; }
  // No piece is empty.
  std::span<const SharedBytes> get_pieces() const { return pieces_; }
  // Copies only if there are several pieces.
  SharedBytes concatenate_pieces() const;

 private:
  absl::InlinedVector<SharedBytes, 1> pieces_;
  size_t size_ = 0;
};

// Computes its bytes from data that it owns or that is immutable, so any thread may call it later, once.
using DeferredBytes = absl::AnyInvocable<ByteChain()>;

size_t sum_sizes(std::span<const SharedBytes> pieces);

}  // namespace callcap
