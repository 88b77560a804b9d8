#include "codec/derived_payloads.h"

#include <numeric>

#include "codec/packet_coder.h"
#include "protocol/srtp.h"

namespace callcap::codec {
namespace {

// Returns false unless `groups` fill each plaintext after `stored_size` exactly once, from filled ones.
bool copy_plaintexts(std::span<const CopyGroup> groups, size_t stored_size, MutableByteView plaintexts,
                     TableView payloads) {
  size_t missing_size = plaintexts.size() - stored_size;
  if (groups.empty()) return missing_size == 0;
  const ColumnView offsets = payloads[kOffsetColumn];
  const ColumnView sizes = payloads[kSizeColumn];
  std::vector<uint32_t> ends(sizes.size());
  std::partial_sum(sizes.begin(), sizes.end(), ends.begin());
  std::vector<bool> is_copied(sizes.size());
  const auto is_filled = [&](size_t index) {
    return offsets[index] < stored_size || sizes[index] == 0 || is_copied[index];
  };
  for (const CopyGroup& group : groups) {
    std::array<uint8_t, kCodeCount> map;
    for (size_t code = 0; code < kCodeCount; ++code)
      map[code] = group.values[code ^ group.source_mask] ^ group.target_mask;
    for (size_t row = 0; row < group.payload_indexes.size(); ++row) {
      const size_t target = group.payload_indexes[row];
      if (is_filled(target)) return false;
      MutableByteView output = plaintexts.subspan(offsets[target], sizes[target]);
      uint32_t position = group.source_offsets[row];
      for (size_t source = std::ranges::upper_bound(ends, position) - ends.begin(); !output.empty();
           position = ends[source++]) {
        if (source == ends.size() || !is_filled(source)) return false;
        const ByteView input =
            plaintexts.subspan(offsets[source], sizes[source]).last(ends[source] - position);
        const size_t size = std::min(input.size(), output.size());
        for (size_t index = 0; index < size; ++index) output[index] = map[input[index]];
        output = output.subspan(size);
      }
      is_copied[target] = true;
      missing_size -= sizes[target];
    }
  }
  return missing_size == 0;
}

RtpFixedHeader make_rtp_header(const EncryptedGroup& group, size_t row) {
  return std::bit_cast<RtpFixedHeader>(
      std::array{__builtin_bswap32(group.flags[row] << 16 | (group.extended_sequence_numbers[row] & 0xffff)),
                 __builtin_bswap32(group.timestamps[row]), __builtin_bswap32(group.ssrc)});
}

// Writes the ciphertexts to `content` from `offset`. Returns false if a payload is encrypted twice or too
// long.
bool encrypt_plaintexts(const Derivations& derivations, size_t offset, MutableByteView content,
                        TableView payloads) {
  if (derivations.encrypted_groups.empty()) return true;
  std::vector<bool> is_encrypted(payloads.row_count);
  for (const EncryptedGroup& group : derivations.encrypted_groups) {
    SrtpCipher cipher(derivations.keys[group.key_index]);
    for (size_t row = 0; row < group.payload_indexes.size(); ++row) {
      const size_t index = group.payload_indexes[row];
      if (is_encrypted[index]) return false;
      is_encrypted[index] = true;
      uint32_t& size = payloads[kSizeColumn][index];
      cipher.encrypt_body(make_rtp_header(group, row), group.extended_sequence_numbers[row],
                          content.subspan(payloads[kOffsetColumn][index], size), &content[offset]);
      payloads[kOffsetColumn][index] = offset;
      size += cipher.get_trailer_size();
      if (size > kMaxPayloadSize) return false;
      offset += size;
    }
  }
  return true;
}

}  // namespace

size_t sum_ciphertext_sizes(const Derivations& derivations, TableView payloads) {
  return derivations.sum_ciphertext_sizes([&](size_t index) { return payloads[kSizeColumn][index]; });
}

bool derive_payloads(const Derivations& derivations, size_t stored_size, MutableByteView content,
                     TableView payloads) {
  const size_t plaintext_size = content.size() - sum_ciphertext_sizes(derivations, payloads);
  return copy_plaintexts(derivations.copy_groups, stored_size, content.first(plaintext_size), payloads) &&
         encrypt_plaintexts(derivations, plaintext_size, content, payloads);
}

}  // namespace callcap::codec
