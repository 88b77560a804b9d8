#include "runtime/aes_gcm.h"

#include <openssl/evp.h>

#include "runtime/openssl.h"

#if __has_include(<intel-ipsec-mb.h>)
// OpenSSL 3.0 does not use the VAES instructions. This library does, but exists only for x86-64.
#include <intel-ipsec-mb.h>

namespace callcap {
namespace {

// Only the manager's table of functions for this CPU is used, so all threads can share it.
IMB_MGR* get_manager() {
  static IMB_MGR* const kManager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    init_mb_mgr_auto(manager, nullptr);
    CALLCAP_CHECK(imb_get_errno(manager) == 0);
    return manager;
  }();
  return kManager;
}

}  // namespace

struct AesGcm::State {
  alignas(64) gcm_key_data key;
};

AesGcm::AesGcm(std::span<const uint8_t, kKeySize> key) : state_(new State) {
  IMB_AES128_GCM_PRE(get_manager(), key.data(), &state_->key);
}

void AesGcm::encrypt_message(const Nonce& nonce, ByteView associated_data, std::span<const ByteView> pieces,
                             uint8_t* output) {
  gcm_context_data context;
  IMB_AES128_GCM_INIT(get_manager(), &state_->key, &context, nonce.data(), associated_data.data(),
                      associated_data.size());
  for (const ByteView piece : pieces) {
    IMB_AES128_GCM_ENC_UPDATE(get_manager(), &state_->key, &context, output, piece.data(), piece.size());
    output += piece.size();
  }
  IMB_AES128_GCM_ENC_FINALIZE(get_manager(), &state_->key, &context, output, kTagSize);
}

bool AesGcm::decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input, uint8_t* output) {
  if (input.size() < kTagSize) return false;
  const size_t size = input.size() - kTagSize;
  gcm_context_data context;
  std::array<uint8_t, kTagSize> tag;
  IMB_AES128_GCM_DEC(get_manager(), &state_->key, &context, size > 0 ? output : tag.data(), input.data(),
                     size, nonce.data(), associated_data.data(), associated_data.size(), tag.data(),
                     kTagSize);
  return CRYPTO_memcmp(tag.data(), input.data() + size, kTagSize) == 0;
}

#else

namespace callcap {

struct AesGcm::State {
  EVP_CIPHER_CTX* start_message(const Nonce& nonce, ByteView associated_data, bool is_encryption) const {
    EVP_CipherInit_ex(context.get(), nullptr, nullptr, nullptr, nonce.data(), is_encryption);
    process_input(associated_data, nullptr);
    return context.get();
  }

  void process_input(ByteView input, uint8_t* output) const {
    int size = 0;
    CALLCAP_CHECK(input.empty() || EVP_CipherUpdate(context.get(), output, &size, input.data(),
                                                    static_cast<int>(input.size())));
  }

  OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context{EVP_CIPHER_CTX_new()};
};

AesGcm::AesGcm(std::span<const uint8_t, kKeySize> key) : state_(new State) {
  CALLCAP_CHECK(EVP_EncryptInit_ex(state_->context.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr));
}

void AesGcm::encrypt_message(const Nonce& nonce, ByteView associated_data, std::span<const ByteView> pieces,
                             uint8_t* output) {
  EVP_CIPHER_CTX* context = state_->start_message(nonce, associated_data, true);
  for (const ByteView piece : pieces) {
    state_->process_input(piece, output);
    output += piece.size();
  }
  int final_size = 0;
  CALLCAP_CHECK(EVP_CipherFinal_ex(context, output, &final_size) &&
                EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagSize, output));
}

bool AesGcm::decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input, uint8_t* output) {
  if (input.size() < kTagSize) return false;
  auto tag = load_unaligned<std::array<uint8_t, kTagSize> >(input.last(kTagSize).data());
  EVP_CIPHER_CTX* context = state_->start_message(nonce, associated_data, false);
  state_->process_input(input.first(input.size() - kTagSize), output);
  int final_size = 0;
  return EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagSize, tag.data()) &&
         EVP_CipherFinal_ex(context, tag.data(), &final_size);
}

#endif

AesGcm::~AesGcm() = default;

}  // namespace callcap
