#pragma once

#include <fmt/core.h>
#include <openssl/ssl.h>

#include "base/observation.h"
#include "protocol/derived_packet.h"
#include "protocol/frame.h"
#include "protocol/sip.h"
#include "runtime/openssl.h"

namespace callcap {

struct Suite {
  int version = TLS1_3_VERSION;
  const char* name = "TLS_AES_128_GCM_SHA256";
  uint64_t options = 0;
};

struct Segment {
  Timestamp time = 0;
  Endpoint source;
  Endpoint destination;
  TcpFields fields;
  Bytes payload;

  Bytes build_frame() const { return build_tcp_packet(source, destination, fields, payload); }
};

inline constexpr size_t kClient = 0;
inline constexpr size_t kServer = 1;

inline std::string make_message(int number, size_t body_size = 100) {
  return fmt::format(
      "MESSAGE sip:b@example.com SIP/2.0\r\nCall-ID: {}\r\nCSeq: 1 MESSAGE\r\nContent-Length: {}\r\n\r\n{}",
      number, body_size, std::string(body_size, 'a' + number % 26));
}

// A client and a server of OpenSSL, and the TCP segments between them.
class TestSession {
 public:
  std::vector<Segment> segments;
  std::string key_log;  // Has only the standard fields.
  size_t max_segment_size = 1400;
  Timestamp time = kDay;

  explicit TestSession(const Suite& suite = {}, uint16_t client_port = 40000)
      : ends_{{{*parse_ip_address("198.18.0.1"), client_port}, {*parse_ip_address("198.18.0.2"), 5061}}} {
    for (const size_t side : {kClient, kServer}) {
      SSL_CTX* context = SSL_CTX_new(TLS_method());
      contexts_[side].reset(context);
      SSL_CTX_set_min_proto_version(context, suite.version);
      SSL_CTX_set_max_proto_version(context, suite.version);
      SSL_CTX_set_options(context, SSL_OP_ALLOW_CLIENT_RENEGOTIATION | suite.options);
      SSL_CTX_set_security_level(context, 0);
      CALLCAP_CHECK((suite.version == TLS1_3_VERSION ? SSL_CTX_set_ciphersuites : SSL_CTX_set_cipher_list)(
          context, suite.name));
    }
    add_certificate(contexts_[kServer].get());
    SSL_CTX_set_keylog_callback(contexts_[kServer].get(), [](const SSL* ssl, const char* line) {
      static_cast<TestSession*>(SSL_get_app_data(ssl))->key_log += fmt::format("{}\n", line);
    });
  }

  SSL* get_ssl(size_t side) { return sides_[side].get(); }

  void require_client_certificate() {
    add_certificate(contexts_[kClient].get());
    SSL_CTX_set_verify(contexts_[kServer].get(), SSL_VERIFY_PEER, [](int, X509_STORE_CTX*) { return 1; });
  }

  // Opens a connection, which resumes the session of the previous one, and has its ports.
  void connect() {
    const OpenSslPointer<SSL_SESSION, SSL_SESSION_free> previous(
        sides_[kClient] ? SSL_get1_session(get_ssl(kClient)) : nullptr);
    for (const size_t side : {kClient, kServer}) {
      if (sides_[side]) SSL_set_shutdown(get_ssl(side), SSL_SENT_SHUTDOWN | SSL_RECEIVED_SHUTDOWN);
      sides_[side].reset(SSL_new(contexts_[side].get()));
      SSL_set_app_data(get_ssl(side), this);
      SSL_set_bio(get_ssl(side), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
      positions_[side] -= 1500;  // The first connection wraps around.
    }
    if (previous) SSL_set_session(get_ssl(kClient), previous.get());
    SSL_set_connect_state(get_ssl(kClient));
    SSL_set_accept_state(get_ssl(kServer));
    exchange_records();
    CALLCAP_CHECK(SSL_is_init_finished(get_ssl(kClient)) && SSL_is_init_finished(get_ssl(kServer)));
  }

  // Without `flushes`, the records share their segments with the next ones.
  void send_text(size_t side, std::string_view text, bool flushes = true) {
    CALLCAP_CHECK(SSL_write(get_ssl(side), text.data(), text.size()) == std::ssize(text));
    if (flushes) exchange_records();
  }

  // Runs both sides until neither sends anything.
  void exchange_records() {
    for (bool has_sent = true; std::exchange(has_sent, false);) {
      for (const size_t side : {kClient, kServer}) {
        std::array<char, 4096> buffer;
        while (SSL_read(get_ssl(side), buffer.data(), buffer.size()) > 0) continue;
        has_sent |= send_records(side);
      }
    }
  }

  void add_segment(size_t side, Bytes payload, uint8_t flags = kTcpAck) {
    const size_t size = payload.size() + (flags & kTcpFin);
    segments.push_back({time += kMillisecond,
                        ends_[side],
                        ends_[1 - side],
                        {positions_[side], positions_[1 - side], flags},
                        std::move(payload)});
    positions_[side] += size;
  }

  // Returns the lines as the preload library writes them.
  std::string make_extended_key_log() {
    std::array<uint8_t, 32> random;
    SSL_get_server_random(get_ssl(kServer), random.data(), random.size());
    std::string suffix = " ";
    for (const uint8_t byte : random) suffix += fmt::format("{:02x}", byte);
    suffix += fmt::format(" {:04x}\n", SSL_CIPHER_get_protocol_id(SSL_get_current_cipher(get_ssl(kServer))));
    std::string result;
    for (const char character : key_log) result += character == '\n' ? suffix : std::string(1, character);
    return result;
  }

 private:
  static void add_certificate(SSL_CTX* context) {
    const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(EVP_EC_gen("P-256"));
    const OpenSslPointer<X509, X509_free> certificate(X509_new());
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 60);
    X509_set_pubkey(certificate.get(), key.get());
    CALLCAP_CHECK(X509_sign(certificate.get(), key.get(), EVP_sha256()) &&
                  SSL_CTX_use_certificate(context, certificate.get()) &&
                  SSL_CTX_use_PrivateKey(context, key.get()));
  }

  bool send_records(size_t side) {
    BIO* output = SSL_get_wbio(get_ssl(side));
    if (BIO_pending(output) == 0) return false;
    while (BIO_pending(output) > 0) {
      Bytes payload(max_segment_size);
      payload.resize(BIO_read(output, payload.data(), payload.size()));
      BIO_write(SSL_get_rbio(get_ssl(1 - side)), payload.data(), payload.size());
      add_segment(side, std::move(payload));
    }
    add_segment(1 - side, {});
    return true;
  }

  std::array<Endpoint, 2> ends_;
  std::array<uint32_t, 2> positions_{};
  std::array<OpenSslPointer<SSL_CTX, SSL_CTX_free>, 2> contexts_;
  std::array<OpenSslPointer<SSL, SSL_free>, 2> sides_;
};

// The SIP messages in the derived packets of a decryptor.
struct MessageList {
  std::vector<std::string> texts;
  std::vector<Timestamp> times;
  size_t other_payload_count = 0;

  void add_packets(std::span<const Observation> observations) {
    for (const Observation& observation : observations) {
      DecodedPacket packet;
      CALLCAP_CHECK(decode_frame(kLinkTypeRawIp, observation.frame, packet) == DecodeResult::kDecoded);
      if (observation.interface_index == 1 && starts_with_sip_message(as_text(packet.payload))) {
        texts.emplace_back(as_text(packet.payload));
        times.push_back(observation.time);
      } else {
        other_payload_count += !packet.payload.empty();
      }
    }
  }
};

}  // namespace callcap
