#include "runtime/aes_gcm.h"

#include <openssl/evp.h>

#include "runtime/openssl.h"

#if __has_include(<intel-ipsec-mb.h>)
#include <intel-ipsec-mb.h>
#endif

namespace callcap {

class AesGcm::Backend {
 public:
  virtual ~Backend() = default;

  virtual void encrypt_message(const Nonce& nonce, ByteView associated_data, std::span<const ByteView> pieces,
                               uint8_t* output) = 0;
  // `input` has at least kTagSize bytes.
  virtual bool decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input,
                               uint8_t* output) = 0;
};

namespace {

using Key = std::span<const uint8_t, AesGcm::kKeySize>;
using Nonce = AesGcm::Nonce;
constexpr size_t kTagSize = AesGcm::kTagSize;

class OpenSslBackend final : public AesGcm::Backend {
 public:
  explicit OpenSslBackend(Key key) {
    CALLCAP_CHECK(EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr));
  }

  void encrypt_message(const Nonce& nonce, ByteView associated_data, std::span<const ByteView> pieces,
                       uint8_t* output) override {
    start_message(nonce, associated_data, true);
    for (const ByteView piece : pieces) {
      process_input(piece, output);
      output += piece.size();
    }
    int final_size = 0;
    CALLCAP_CHECK(EVP_CipherFinal_ex(context_.get(), output, &final_size) &&
                  EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, output));
  }

  bool decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input,
                       uint8_t* output) override {
    auto tag = load_unaligned<std::array<uint8_t, kTagSize>>(input.last(kTagSize).data());
    start_message(nonce, associated_data, false);
    process_input(input.first(input.size() - kTagSize), output);
    int final_size = 0;
    return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag.data()) &&
           EVP_CipherFinal_ex(context_.get(), tag.data(), &final_size);
  }

 private:
  void start_message(const Nonce& nonce, ByteView associated_data, bool is_encryption) {
    EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), is_encryption);
    process_input(associated_data, nullptr);
  }

  void process_input(ByteView input, uint8_t* output) {
    int size = 0;
    CALLCAP_CHECK(input.empty() || EVP_CipherUpdate(context_.get(), output, &size, input.data(),
                                                    static_cast<int>(input.size())));
  }

  OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

#if __has_include(<intel-ipsec-mb.h>)

// OpenSSL 3.0 does not use the VAES instructions. This library does, but exists only for x86-64.
class IpsecMbBackend final : public AesGcm::Backend {
 public:
  // Returns null if the CPU lacks an instruction that the library needs. Only the manager's table of
  // functions is used, so all threads can share it.
  static IMB_MGR* get_manager() {
    static IMB_MGR* const kManager = []() -> IMB_MGR* {
      if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
          !__builtin_cpu_supports("sse4.2"))
        return nullptr;
      IMB_MGR* manager = alloc_mb_mgr(0);
      init_mb_mgr_auto(manager, nullptr);
      CALLCAP_CHECK(imb_get_errno(manager) == 0);
      return manager;
    }();
    return kManager;
  }

  explicit IpsecMbBackend(Key key) { IMB_AES128_GCM_PRE(get_manager(), key.data(), &key_); }

  void encrypt_message(const Nonce& nonce, ByteView associated_data, std::span<const ByteView> pieces,
                       uint8_t* output) override {
    gcm_context_data context;
    IMB_AES128_GCM_INIT(get_manager(), &key_, &context, nonce.data(), associated_data.data(),
                        associated_data.size());
    for (const ByteView piece : pieces) {
      IMB_AES128_GCM_ENC_UPDATE(get_manager(), &key_, &context, output, piece.data(), piece.size());
      output += piece.size();
    }
    IMB_AES128_GCM_ENC_FINALIZE(get_manager(), &key_, &context, output, kTagSize);
  }

  bool decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input,
                       uint8_t* output) override {
    const size_t size = input.size() - kTagSize;
    gcm_context_data context;
    std::array<uint8_t, kTagSize> tag;
    IMB_AES128_GCM_DEC(get_manager(), &key_, &context, size > 0 ? output : tag.data(), input.data(), size,
                       nonce.data(), associated_data.data(), associated_data.size(), tag.data(), kTagSize);
    return CRYPTO_memcmp(tag.data(), input.data() + size, kTagSize) == 0;
  }

 private:
  alignas(64) gcm_key_data key_;
};

#endif

std::unique_ptr<AesGcm::Backend> make_backend(Key key) {
#if __has_include(<intel-ipsec-mb.h>)
  if (IpsecMbBackend::get_manager()) return std::make_unique<IpsecMbBackend>(key);
#endif
  return std::make_unique<OpenSslBackend>(key);
}

}  // namespace

AesGcm::AesGcm(std::span<const uint8_t, kKeySize> key) : backend_(make_backend(key)) {}

AesGcm::~AesGcm() = default;

void AesGcm::encrypt_message(const Nonce& nonce, ByteView associated_data, std::span<const ByteView> pieces,
                             uint8_t* output) {
  backend_->encrypt_message(nonce, associated_data, pieces, output);
}

bool AesGcm::decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input, uint8_t* output) {
  return input.size() >= kTagSize && backend_->decrypt_message(nonce, associated_data, input, output);
}

}  // namespace callcap
