#pragma once

#include "base/bytes.h"

// RFC 1071 arithmetic on 16-bit words in host byte order.
namespace callcap::internet_checksum {

// Reduces an ordinary sum of words to their one's complement sum.
inline uint16_t fold_sum(uint64_t sum) {
  sum = (sum & 0xffffffff) + (sum >> 32);
  sum = (sum & 0xffff) + (sum >> 16);
  sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<uint16_t>(sum + (sum >> 16));
}

// Returns the one's complement sum of the big-endian words of `bytes`, padded with a zero byte if necessary.
inline uint16_t sum_words(ByteView bytes) {
  uint64_t sum = 0;
  size_t offset = 0;
  for (; offset + 4 <= bytes.size(); offset += 4) sum += load_unaligned<uint32_t>(bytes.data() + offset);
  for (int shift = 0; offset < bytes.size(); ++offset, shift += 8) sum += uint32_t{bytes[offset]} << shift;
  return __builtin_bswap16(fold_sum(sum));
}

inline uint16_t finish_ip_checksum(uint64_t sum) { return static_cast<uint16_t>(~fold_sum(sum)); }

// RFC 768 reserves zero for a datagram without a checksum.
inline uint16_t finish_udp_checksum(uint64_t sum) {
  const uint16_t checksum = finish_ip_checksum(sum);
  return checksum == 0 ? 0xffff : checksum;
}

}  // namespace callcap::internet_checksum
