// The contexts of the EVP interface are mutable, so each thread would need one for each stream.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "traffic/srtp_sender.h"

#include <algorithm>
#include <span>

namespace callcap::traffic {
namespace {

using Block = std::array<uint8_t, AES_BLOCK_SIZE>;
constexpr size_t kSaltSize = 14;

void apply_keystream(const AES_KEY& key, Block counter, std::span<uint8_t> data) {
  Block keystream{};
  for (size_t index = 0; index < data.size(); ++index) {
    if (index % AES_BLOCK_SIZE == 0) {
      counter.back() = index / AES_BLOCK_SIZE;
      AES_encrypt(counter.data(), keystream.data(), &key);
    }
    data[index] ^= keystream[index % AES_BLOCK_SIZE];
  }
}

}  // namespace

SrtpSender::SrtpSender(std::string_view key_and_salt) {
  AES_KEY master_key;
  AES_set_encrypt_key(reinterpret_cast<const uint8_t*>(key_and_salt.data()), 128, &master_key);
  const auto derive_key = [&](uint8_t label, size_t size) {
    Block counter{};
    std::ranges::copy(key_and_salt.substr(AES_BLOCK_SIZE, kSaltSize), counter.begin());
    counter[7] ^= label;
    std::array<uint8_t, SHA_CBLOCK> key{};
    apply_keystream(master_key, counter, std::span(key).first(size));
    return key;
  };
  AES_set_encrypt_key(derive_key(0, AES_BLOCK_SIZE).data(), 128, &cipher_key_);
  std::copy_n(derive_key(2, kSaltSize).begin(), kSaltSize, salt_.begin());
  for (const bool is_outer : {false, true}) {
    auto key = derive_key(1, SHA_DIGEST_LENGTH);
    for (uint8_t& byte : key) byte ^= is_outer ? 0x5c : 0x36;
    SHA1_Init(&padded_key_hashes_[is_outer]);
    SHA1_Update(&padded_key_hashes_[is_outer], key.data(), key.size());
  }
}

void SrtpSender::protect_packet(uint64_t packet_index, std::string& packet) const {
  constexpr size_t kSsrcOffset = 8, kHeaderSize = 12;
  std::span bytes(reinterpret_cast<uint8_t*>(packet.data()), packet.size());
  Block counter = salt_;
  for (size_t index = 0; index < 4; ++index) counter[4 + index] ^= bytes[kSsrcOffset + index];
  for (size_t index = 0; index < 6; ++index) counter[kSaltSize - 1 - index] ^= packet_index >> 8 * index;
  apply_keystream(cipher_key_, counter, bytes.subspan(kHeaderSize));

  auto [inner, outer] = padded_key_hashes_;
  const uint32_t rollover_count = __builtin_bswap32(packet_index >> 16);
  uint8_t digest[SHA_DIGEST_LENGTH];
  SHA1_Update(&inner, bytes.data(), bytes.size());
  SHA1_Update(&inner, &rollover_count, sizeof(rollover_count));
  SHA1_Final(digest, &inner);
  SHA1_Update(&outer, digest, sizeof(digest));
  SHA1_Final(digest, &outer);
  packet.append(digest, digest + kTagSize);
}

}  // namespace callcap::traffic
