#include <openssl/evp.h>

#include "base/status.h"
#include "fragment/byte_stream.h"
#include "protocol/derived_packet.h"
#include "protocol/frame.h"
#include "tls/tls_decryptor.h"

using namespace callcap;

namespace {

// The server's traffic secret, key and IV of RFC 8448, section 3.
constexpr std::string_view kKeyLog =
    "SERVER_TRAFFIC_SECRET_0 0101010101010101010101010101010101010101010101010101010101010101 "
    "a11af9f05531f856ad47116b45a950328204b4f44bfb6b3a4b4f1f3fcb631643\n";
constexpr uint8_t kKey[] = {0x9f, 0x02, 0x28, 0x3b, 0x6c, 0x9c, 0x07, 0xef,
                            0xc2, 0x6b, 0xb9, 0xf2, 0xac, 0x92, 0xe3, 0x56};
constexpr std::array<uint8_t, 12> kVector = {0xcf, 0x78, 0x2b, 0x88, 0xdd, 0x83,
                                             0x54, 0x9a, 0xad, 0xf1, 0xe9, 0x84};

// The last byte of `plaintext` is the content type.
Bytes encrypt_record(ByteView plaintext, uint8_t sequence_number) {
  constexpr size_t kTagSize = 16;
  Bytes record = {23, 3, 3, 0, 0};
  store_be16(&record[3], plaintext.size() + kTagSize);
  record.resize(record.size() + plaintext.size() + kTagSize);
  std::array nonce = kVector;
  nonce.back() ^= sequence_number;
  static EVP_CIPHER_CTX* const context = EVP_CIPHER_CTX_new();
  int size = 0;
  EVP_EncryptInit(context, EVP_aes_128_gcm(), kKey, nonce.data());
  EVP_EncryptUpdate(context, nullptr, &size, record.data(), 5);
  if (!plaintext.empty()) EVP_EncryptUpdate(context, &record[5], &size, plaintext.data(), plaintext.size());
  EVP_EncryptFinal_ex(context, nullptr, &size);
  EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagSize, &record[record.size() - kTagSize]);
  return record;
}

}  // namespace

// The input is a sequence of steps: options, TCP flags, a delay, a change of the position, and sized bytes.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  enum Option : uint8_t {
    kReverses = 1,
    kEncrypts = 2,
    kSkipsNumber = 4,
    kRestores = 8,
    kAddsKeys = 16,
    kJumps = 32
  };
  const std::array<Endpoint, 2> ends = {{{{}, 5061}, {{}, 40000}}};
  const CaptureInterface interface = {"eth0", kLinkTypeRawIp};
  TlsDecryptor decryptor({}, 1, 1);
  decryptor.add_keys(kKeyLog);
  Timestamp time = kDay;
  std::array<uint32_t, 2> positions{};
  uint8_t sequence_number = 0;
  const auto check_packets = [&](std::span<const Observation> observations) {
    for (const Observation& observation : observations) {
      DecodedPacket packet;
      CALLCAP_CHECK(observation.time == time &&
                    decode_frame(kLinkTypeRawIp, observation.frame, packet) == DecodeResult::kDecoded);
    }
  };
  for (ByteReader reader({data, size}); !reader.get_remaining().empty();) {
    const auto [options, flags, delay] = reader.read_fixed<std::array<uint8_t, 3>>();
    const size_t side = options & kReverses;
    positions[side] += reader.read_fixed<int16_t>() * (options & kJumps ? 1 << 12 : 1);
    const ByteView bytes = reader.read_bytes(std::min<size_t>(reader.read_fixed<uint16_t>() % 20000, size));
    if (options & kAddsKeys) decryptor.add_keys(as_text(bytes));
    if (options & kSkipsNumber) sequence_number += delay;
    const Bytes payload =
        options & kEncrypts ? encrypt_record(bytes, sequence_number++) : Bytes(bytes.begin(), bytes.end());
    const Bytes frame =
        build_tcp_packet(ends[side], ends[1 - side], {positions[side], positions[1 - side], flags}, payload);
    positions[side] += payload.size();
    check_packets(decryptor.advance_time(time += delay * delay * kMillisecond));
    const Observation observation = {time, frame};
    check_packets(decryptor.decrypt_packets({&observation, 1}, {&interface, 1}));
    if (options & kRestores)
      CALLCAP_CHECK(decryptor.restore_connections(decryptor.save_connections(delay % 2)));
  }
  check_packets(decryptor.finish_input());
  for (const DecryptionFailure& failure : decryptor.take_failures()) CALLCAP_CHECK(!failure.range.is_empty());
  return 0;
}
