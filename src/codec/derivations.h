#pragma once

#include <optional>
#include <vector>

#include "base/srtp_key.h"
#include "codec/bit_stream.h"
#include "codec/decoding_budget.h"
#include "codec/section_coder.h"

// How the decoder computes the payloads that a block does not store. See docs/formats/block.md.
// The "plaintext" of a payload is the payload itself unless an EncryptedGroup names it.
namespace callcap::codec {

// The section index of the payloads that a CopyGroup names. That section has no bytes.
inline constexpr size_t kCopiedIndex = kSectionCount;
inline constexpr size_t kCodeCount = 256;

// Payloads whose plaintext is a range of other plaintexts, mapped byte by byte.
struct CopyGroup {
  // A byte x becomes values[x ^ source_mask] ^ target_mask. With suitable masks, `values` increases.
  uint8_t source_mask = 0;
  uint8_t target_mask = 0;
  std::array<uint32_t, kCodeCount> values{};
  // One element per payload.
  std::vector<uint32_t> payload_indexes;
  std::vector<uint32_t> source_offsets;  // In the concatenation of all plaintexts by payload index.
};

// SRTP payloads with one key and SSRC.
struct EncryptedGroup {
  uint32_t key_index = 0;
  uint32_t ssrc = 0;
  // One element per payload.
  std::vector<uint32_t> payload_indexes;
  std::vector<uint32_t> flags;  // The first two bytes of the RTP header.
  std::vector<uint32_t> extended_sequence_numbers;
  std::vector<uint32_t> timestamps;
};

struct Derivations {
  std::vector<CopyGroup> copy_groups;  // The sources of a group are stored, or in an earlier group.
  std::vector<SrtpKey> keys;
  std::vector<EncryptedGroup> encrypted_groups;

  // `get_plaintext_size` takes a payload index.
  size_t sum_ciphertext_sizes(const auto& get_plaintext_size) const {
    size_t size = 0;
    for (const EncryptedGroup& group : encrypted_groups) {
      const SrtpKey& key = keys[group.key_index];
      for (const uint32_t index : group.payload_indexes)
        size += get_plaintext_size(index) + key.mki_size + key.tag_size;
    }
    return size;
  }
};

void write_derivations(const Derivations& derivations, DecodingBudget& budget, BitWriter& writer);
// Returns nothing if a key, key index or payload index is invalid, or the input exceeds `budget`.
std::optional<Derivations> read_derivations(size_t payload_count, DecodingBudget& budget, BitReader& reader);

}  // namespace callcap::codec
