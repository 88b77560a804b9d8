#pragma once

#include <openssl/ssl.h>

#include "runtime/openssl.h"
#include "runtime/tls_network.h"
#include "runtime/tls_records.h"

namespace callcap {

using TlsContext = OpenSslPointer<SSL_CTX, SSL_CTX_free>;

enum class TlsSide { kClient, kServer };

// Returns the subject's common name, which is empty if there is none.
std::string get_common_name(const X509& certificate);

// Returns the roles in the subject's organizational units. Certificates of releases up to 0.4.0 have none.
std::optional<RoleMask> find_certified_roles(const X509& certificate);

// Loads a PEM certificate chain and its private key into `context`.
Status load_tls_identity(SSL_CTX& context, const std::filesystem::path& certificate_file,
                         const std::filesystem::path& key_file);
// The context requires TLS 1.3 and a peer certificate that the CA has signed.
StatusOr<TlsContext> create_tls_context(const TlsFiles& files);
// Fails unless the key matches the certificate, and peers with the same CA file would accept it now.
Status verify_tls_files(const TlsFiles& files);

// Runs OpenSSL's handshake in memory, to authenticate the peer and obtain the traffic secrets.
class TlsHandshake {
 public:
  TlsHandshake(SSL_CTX& context, TlsSide side);
  TlsHandshake(const TlsHandshake&) = delete;

  // Takes one record, or no bytes to start. Appends the bytes to send to `output`, which after an error is an
  // alert.
  Status process_record(ByteView record, Bytes& output);
  bool is_complete() const { return SSL_is_init_finished(ssl_.get()); }

  // Require is_complete().
  std::string get_peer_name() const { return get_common_name(*SSL_get0_peer_certificate(ssl_.get())); }
  RoleMask get_peer_roles() const {
    return find_certified_roles(*SSL_get0_peer_certificate(ssl_.get())).value_or(kAllRoles);
  }
  const TrafficSecret& get_send_secret() const { return send_secret_; }
  const TrafficSecret& get_receive_secret() const { return receive_secret_; }

  // OpenSSL's key log callback, which is its only interface to the traffic secrets.
  static void store_secret(const SSL* ssl, const char* line);

 private:
  OpenSslPointer<SSL, SSL_free> ssl_;
  TrafficSecret send_secret_{};
  TrafficSecret receive_secret_{};
};

}  // namespace callcap
