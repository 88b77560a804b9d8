#include "protocol/srtp.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "protocol/media_keys.h"
#include "traffic/files.h"

namespace callcap {
namespace {

constexpr size_t kUdpPayloadOffset = 42;

std::vector<std::string> read_payloads(const std::string& name) {
  std::vector<std::string> payloads;
  for (const auto& [time, frame] : traffic::read_pcap_file("tests/data/relay-modes/" + name + ".pcap"))
    payloads.push_back(frame.substr(kUdpPayloadOffset));
  return payloads;
}

TEST(SrtpTest, DecryptsAndReproducesEachSuiteOfRtpengineAcrossARollover) {
  std::set<std::string> audio;
  for (const std::string& packet : read_payloads("unchanged"))
    audio.insert(packet.substr(kRtpFixedHeaderSize));
  for (const auto& [name, expected_count] :
       {std::pair("srtp_reencrypted", 180), {"aes_256", 45}, {"aes_gcm", 45}}) {
    std::vector<SrtpCipher> ciphers;
    int decrypted_count = 0;
    for (const std::string& packet : read_payloads(name)) {
      for (const SrtpKey& key : find_srtp_keys(packet)) ciphers.emplace_back(key);
      const auto header = load_unaligned<RtpFixedHeader>(as_bytes(packet).data());
      const ByteView body = as_bytes(packet).subspan(header.size());
      decrypted_count += std::ranges::any_of(ciphers, [&](SrtpCipher& cipher) {
        const std::optional<uint32_t> index = cipher.find_index(header, body);
        if (!index) return false;
        Bytes plaintext(body.size() - cipher.get_trailer_size()), copy(body.size());
        EXPECT_TRUE(cipher.decrypt_body(header, *index, body, plaintext.data()));
        cipher.encrypt_body(header, *index, plaintext, copy.data());
        return audio.contains(std::string(as_text(plaintext))) && as_text(copy) == as_text(body);
      });
    }
    EXPECT_EQ(decrypted_count, expected_count) << name;
  }
}

TEST(SrtpTest, LeavesAnExtensionInPlainTextAndRejectsAnyChangedByte) {
  const std::string sdp = "a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" + std::string(39, 'k') +
                          "\\/|2^31|258:2\\r\\n" +
                          "a=crypto:2 AEAD_AES_128_GCM inline:" + std::string(38, 'g') + "|258:2\r\n" +
                          "a=crypto:3 F8_128_HMAC_SHA1_80 inline:" + std::string(40, 'k') + "\r\n";
  const std::vector<SrtpKey> keys = find_srtp_keys(sdp);
  ASSERT_EQ(keys.size(), 2u);
  for (const SrtpKey& key : keys) {
    SrtpCipher cipher(key);
    const RtpFixedHeader header = {0x90};
    Bytes plaintext = {0xbe, 0xde, 0, 1, 1, 2, 3, 4, 5, 6, 7, 8};
    Bytes body(plaintext.size() + cipher.get_trailer_size());
    cipher.encrypt_body(header, 0, plaintext, body.data());
    EXPECT_EQ(std::ranges::mismatch(body, plaintext).in1 - body.begin(), 8);
    EXPECT_EQ(load_be16(&body[key.is_gcm() ? body.size() - 2 : plaintext.size()]), 258);
    for (uint8_t& byte : body) {
      EXPECT_TRUE(cipher.decrypt_body(header, 0, body, plaintext.data()));
      byte ^= 1;
      EXPECT_FALSE(cipher.decrypt_body(header, 0, body, plaintext.data()));
      byte ^= 1;
    }
  }
}

}  // namespace
}  // namespace callcap
