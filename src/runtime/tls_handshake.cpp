#include "runtime/tls_handshake.h"

#include "base/tls_groups.h"

namespace callcap {

std::string get_common_name(const X509& certificate) {
  std::array<char, 256> name{};
  const int size = X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_commonName, name.data(),
                                             name.size());
  return {name.data(), static_cast<size_t>(std::max(size, 0))};
}

std::optional<RoleMask> find_certified_roles(const X509& certificate) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  std::optional<RoleMask> roles;
  for (int index = -1;
       (index = X509_NAME_get_index_by_NID(subject, NID_organizationalUnitName, index)) >= 0;) {
    const ASN1_STRING* unit = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
    const std::string name(as_text(ByteView(ASN1_STRING_get0_data(unit), ASN1_STRING_length(unit))));
    roles = roles.value_or(0) | parse_roles({&name, 1}).value_or(0);
  }
  return roles;
}

Status load_tls_identity(SSL_CTX& context, const std::filesystem::path& certificate_file,
                         const std::filesystem::path& key_file) {
  RETURN_IF_ERROR(check_openssl(SSL_CTX_use_certificate_chain_file(&context, certificate_file.c_str()) == 1,
                                "cannot load " + certificate_file.string()));
  return check_openssl(SSL_CTX_use_PrivateKey_file(&context, key_file.c_str(), SSL_FILETYPE_PEM) == 1,
                       "cannot load " + key_file.string());
}

StatusOr<TlsContext> create_tls_context(const TlsFiles& files) {
  TlsContext owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set1_groups_list(context, kTlsGroups);
  SSL_CTX_set_keylog_callback(context, TlsHandshake::store_secret);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  RETURN_IF_ERROR(check_openssl(SSL_CTX_load_verify_file(context, files.ca_file.c_str()),
                                "cannot load " + files.ca_file.string()));
  RETURN_IF_ERROR(load_tls_identity(*context, files.certificate_file, files.key_file));
  return owner;
}

Status verify_tls_files(const TlsFiles& files) {
  ASSIGN_OR_RETURN(const TlsContext context, create_tls_context(files));
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context.get()),
                      SSL_CTX_get0_certificate(context.get()), nullptr);
  if (X509_verify_cert(verifier.get()) > 0) return absl::OkStatus();
  return absl::InvalidArgumentError(files.certificate_file.string() + " fails verification with " +
                                    files.ca_file.string() + ": " +
                                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
}

TlsHandshake::TlsHandshake(SSL_CTX& context, TlsSide side) : ssl_(SSL_new(&context)) {
  SSL_set_app_data(ssl_.get(), this);
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  side == TlsSide::kClient ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

Status TlsHandshake::process_record(ByteView record, Bytes& output) {
  BIO_write(SSL_get_rbio(ssl_.get()), record.data(), static_cast<int>(record.size()));
  const int error = SSL_get_error(ssl_.get(), SSL_do_handshake(ssl_.get()));
  BIO* written = SSL_get_wbio(ssl_.get());
  const int size = BIO_pending(written);
  output.resize(output.size() + size);
  BIO_read(written, output.data() + output.size() - size, size);
  if (error != SSL_ERROR_NONE && error != SSL_ERROR_WANT_READ)
    return absl::UnavailableError(take_openssl_error("TLS handshake failed"));
  CALLCAP_CHECK(!is_complete() || (send_secret_ != TrafficSecret() && receive_secret_ != TrafficSecret()));
  return absl::OkStatus();
}

void TlsHandshake::store_secret(const SSL* ssl, const char* line) {
  // The line is "<label> <client random> <secret>", with the values in hexadecimal.
  const std::string_view text = line;
  const bool is_server_secret = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  auto* handshake = static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
  if (!handshake || !(is_server_secret || text.starts_with("CLIENT_TRAFFIC_SECRET_0 "))) return;
  TrafficSecret& secret =
      is_server_secret == (SSL_is_server(ssl) == 1) ? handshake->send_secret_ : handshake->receive_secret_;
  CALLCAP_CHECK(
      OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr, line + text.rfind(' ') + 1, '\0'));
}

}  // namespace callcap
