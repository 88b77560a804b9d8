#include "base/byte_chain.h"

#include <algorithm>

namespace callcap {

void ByteChain::append_piece(SharedBytes piece) {
  size_ += piece.size();
  if (!piece.empty()) pieces_.push_back(std::move(piece));
}

SharedBytes ByteChain::concatenate_pieces() const {
  if (pieces_.size() <= 1) return pieces_.empty() ? SharedBytes() : pieces_.front();
  const Buffer buffer(size_);
  uint8_t* cursor = buffer.data();
  for (const SharedBytes& piece : pieces_) cursor = std::copy_n(piece.data(), piece.size(), cursor);
  return buffer.share_prefix(size_);
}

size_t sum_sizes(std::span<const SharedBytes> pieces) {
  size_t size = 0;
  for (const SharedBytes& piece : pieces) size += piece.size();
  return size;
}

}  // namespace callcap
