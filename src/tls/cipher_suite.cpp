#include "tls/cipher_suite.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/status.h"
#include "runtime/openssl.h"

namespace callcap::tls {
namespace {

using Mode = CipherSuite::Mode;

std::optional<CipherSuite> describe_suite(const SSL_CIPHER* source) {
  const int cipher_id = SSL_CIPHER_get_cipher_nid(source);
  const EVP_CIPHER* cipher = EVP_CIPHER_fetch(nullptr, OBJ_nid2sn(cipher_id), nullptr);
  if (!cipher) return std::nullopt;
  const EVP_MD* handshake_digest = SSL_CIPHER_get_handshake_digest(source);
  // TLS 1.2 uses SHA-256 for the suites of earlier versions.
  const bool uses_sha384 = handshake_digest && EVP_MD_get_type(handshake_digest) == NID_sha384;
  CipherSuite suite{
      .cipher = cipher, .derivation_digest = uses_sha384 ? EVP_sha384() : EVP_sha256(), .tag_size = 16};
  const int mode = EVP_CIPHER_get_mode(cipher);
  if (cipher_id == NID_chacha20_poly1305) {
    suite.mode = Mode::kChaCha20Poly1305;
  } else if (mode == EVP_CIPH_CCM_MODE) {
    suite.mode = Mode::kCcm;
    if (std::string_view(SSL_CIPHER_standard_name(source)).find("CCM_8") != std::string_view::npos)
      suite.tag_size = 8;
  } else if (mode == EVP_CIPH_CBC_MODE && EVP_CIPHER_get_block_size(cipher) == 16) {
    suite.mode = Mode::kCbc;
    suite.mac_digest = EVP_get_digestbynid(SSL_CIPHER_get_digest_nid(source));
    suite.tag_size = EVP_MD_get_size(suite.mac_digest);
  } else if (mode != EVP_CIPH_GCM_MODE) {
    EVP_CIPHER_free(const_cast<EVP_CIPHER*>(cipher));
    return std::nullopt;
  }
  return suite;
}

std::map<uint16_t, CipherSuite> list_suites() {
  const OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_method()));
  CALLCAP_CHECK(context);
  const OpenSslPointer<SSL, SSL_free> connection(SSL_new(context.get()));
  CALLCAP_CHECK(connection);
  std::map<uint16_t, CipherSuite> suites;
  for (uint32_t suite_id = 0; suite_id <= UINT16_MAX; ++suite_id) {
    std::array<uint8_t, 2> bytes;
    store_be16(bytes.data(), suite_id);
    const SSL_CIPHER* source = SSL_CIPHER_find(connection.get(), bytes.data());
    if (const auto suite = source ? describe_suite(source) : std::nullopt) suites[suite_id] = *suite;
  }
  // OpenSSL lacks the suites with static ECDH. Each has the records of the ECDHE suite with this other
  // number.
  for (const uint16_t suite_id : {0xc025, 0xc026, 0xc029, 0xc02a, 0xc02d, 0xc02e, 0xc031, 0xc032})
    suites[suite_id] = suites.at(suite_id - 2);
  ERR_clear_error();
  return suites;
}

}  // namespace

const CipherSuite* find_cipher_suite(uint16_t suite_id) {
  static const auto* const suites = new std::map(list_suites());
  const auto entry = suites->find(suite_id);
  return entry == suites->end() ? nullptr : &entry->second;
}

}  // namespace callcap::tls
