#include "protocol/srtp.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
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

// The master key and salt are the bytes 1, 2, 3 and so on. The bodies are from libsrtp 2.5, except those of
// F8, standard AES-192, SEED and ARIA, which are from a separate implementation that reproduces the vectors
// of RFC 3711, 5669 and 8269.
TEST(SrtpTest, DecryptsEachSuiteWithAnAuthenticationTag) {
  const std::string kUnencryptedBody = "7477656e7479206279746573206f662050434d55a00bfc0c097c6e36d9a9";
  const std::tuple<std::string, size_t, std::string, std::string> vectors[] = {
      {"AEAD_AES_256_GCM_8", 44, "", "896034b4bba4672a9cf788ad9b3d451c65a29a41a89f17dcbee162dd"},
      {"aead_aes_128_gcm_8", 28, "", "f012cf2323e87c158b7d328778630673668d348872c94d8006a2ddf5"},
      {"AES_CM_192_HMAC_SHA1_80", 38, "", "511bb082ed1e74e4c4bab6de75b773b72cd598dbdd194aa49136868fab9d"},
      {"AES_192_CM_HMAC_SHA1_80", 38, "", "2f9d3cacd7c657f039e7eafa97e9cfbbfb988c1e8b95bdaf489d9e4a16ae"},
      {"AES_256_CM_HMAC_SHA1_32", 46, "", "05baf6dceead3e62fa4ae907cdeaec2838d6448d91004228"},
      {"F8_128_HMAC_SHA1_80", 30, "", "99222f4ea7584bb2e2a7e5786722889df4bd3fb51ebc0e14092f2564d14d"},
      {"ARIA_128_CTR_HMAC_SHA1_80", 30, "", "b4dd0271d038cc9365c07ffcb7f04f80df11e9e2d98a0deb6d159c367a94"},
      {"ARIA_192_CTR_HMAC_SHA1_80", 38, "", "dc5174ba31cf049774dc2d6f2516527d2fdb7aa242a83f20f258334802c2"},
      {"ARIA_256_CTR_HMAC_SHA1_32", 46, "", "ca7eb819ad883f5658c2d6f540a80cb2e2085f1c64c15066"},
      {"AEAD_ARIA_128_GCM", 28, "",
       "ff518871a877c6dc2df8db364d9a3f9df6d51a10b97715c928035dc986defb8c0b6d6a95"},
      {"AEAD_ARIA_256_GCM", 44, "",
       "d8fe9986adecdba2c0eae81de50e7b6c6d475fb3961e0893658444d886d0879128cb25fa"},
      {"SEED_CTR_128_HMAC_SHA1_80", 30, "", "9f7adf39110897f2f6d029bb4737a85f6915359bb8867a11d9e77eab5bc1"},
      {"SEED_128_CCM_80", 30, "", "568633ebe19dcee081ef59db6f05012e7ce41ed5063227fc4c51ecafde42"},
      {"SEED_128_GCM_96", 30, "", "8a9ca5b6d7fb343fbab09163708fd9e9d3efcb0be61e01977143bf177150ba6e"},
      {"SEED_128_GCM_96", 28, "", "589f5f376dd2c748fa2042f27b913fe6c58225014ff57a6515988aed3ab6dc5a"},
      {"NULL_HMAC_SHA1_80", 30, "", kUnencryptedBody},
      {"AES_CM_128_HMAC_SHA1_80", 30, " UNENCRYPTED_SRTCP UNENCRYPTED_SRTP", kUnencryptedBody}};
  const RtpFixedHeader header = {0x80, 0, 0x12, 0x34, 0, 0, 0xa0, 0, 0xca, 0xfe, 0, 1};
  for (const auto& [suite, key_size, parameters, encoded_body] : vectors) {
    std::string key(key_size, 0);
    std::iota(key.begin(), key.end(), 1);
    const std::string body = absl::HexStringToBytes(encoded_body);
    std::vector<std::string> plaintexts;
    for (const SdesKey& sdes : find_sdes_keys(
             absl::StrCat("a=crypto:1 ", suite, " inline:", absl::Base64Escape(key), parameters, "\r\n"))) {
      SrtpCipher cipher(sdes.key, sdes.variant);
      Bytes plaintext(body.size() - cipher.get_trailer_size()), copy(body.size());
      if (!cipher.decrypt_body(header, 0x1234, as_bytes(body), plaintext.data())) continue;
      plaintexts.emplace_back(as_text(plaintext));
      cipher.encrypt_body(header, 0x1234, plaintext, copy.data());
      EXPECT_EQ(as_text(copy), body) << suite;
      copy[0] ^= 1;
      EXPECT_FALSE(cipher.decrypt_body(header, 0x1234, copy, plaintext.data())) << suite;
    }
    EXPECT_EQ(plaintexts, std::vector<std::string>{"twenty bytes of PCMU"}) << suite;
  }
}

}  // namespace
}  // namespace callcap
