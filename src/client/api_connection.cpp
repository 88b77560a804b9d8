#include "client/api_connection.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/tls_groups.h"

namespace callcap {
namespace {

constexpr std::chrono::seconds kConnectionTimeout{5};
constexpr std::chrono::seconds kMaxIdleDuration{1};
constexpr int kDefaultPort = 443;
constexpr size_t kReadBufferSize = size_t{128} << 10;

// httplib's own stream polls the socket before each TLS record, so OpenSSL could not read ahead, and each
// record would cost three system calls. The socket blocks, with httplib's read and write timeouts.
class TlsStream final : public httplib::Stream {
 public:
  explicit TlsStream(SSL* session) : session_(session) {}

  ssize_t read(char* destination, size_t size) override {
    return retry_if_interrupted([&] { return SSL_read(session_, destination, static_cast<int>(size)); });
  }
  ssize_t write(const char* source, size_t size) override {
    return retry_if_interrupted([&] { return SSL_write(session_, source, static_cast<int>(size)); });
  }
  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  void get_remote_ip_and_port(std::string& /*address*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*address*/, int& /*port*/) const override {}
  socket_t socket() const override { return SSL_get_fd(session_); }

 private:
  // A socket with a timeout gives EINTR when the process continues after Ctrl-Z.
  template <typename Operation>
  static ssize_t retry_if_interrupted(Operation operation) {
    while (true) {
      errno = 0;
      if (const int size = operation(); size > 0) return size;
      if (errno != EINTR) return -1;
    }
  }

  SSL* session_;
};

}  // namespace

StatusOr<NodeAddress> parse_node_url(std::string url) {
  static const std::regex kPattern(R"((?:https://)?((?:\[([\da-fA-F:]+)\]|([\w.-]+))(?::(\d{1,5}))?)/?)");
  absl::StripAsciiWhitespace(&url);
  std::smatch match;
  if (!std::regex_match(url, match, kPattern))
    return absl::InvalidArgumentError(fmt::format("URL is \"{}\", expected https://HOST:PORT", url));
  return NodeAddress{"https://" + match.str(1), match.str(2) + match.str(3),
                     match[4].matched ? std::stoi(match.str(4)) : kDefaultPort};
}

ApiConnection::ApiConnection(const NodeAddress& address, const ClientOptions& options)
    : SSLClient(address.host, address.port), url_(address.url) {
  set_url_encode(false);
  set_tcp_nodelay(true);
  set_keep_alive(true);
  set_connection_timeout(kConnectionTimeout);
  set_bearer_token_auth(options.token);
  if (!options.ca_file.empty()) set_ca_cert_path(options.ca_file);
  SSL_CTX_set1_groups_list(ssl_context(), kTlsGroups);
  SSL_CTX_set_read_ahead(ssl_context(), 1);
  SSL_CTX_set_default_read_buffer_len(ssl_context(), kReadBufferSize);
  // Closing then writes nothing, so it cannot raise SIGPIPE. HTTP delimits each message by itself.
  SSL_CTX_set_quiet_shutdown(ssl_context(), 1);
  // Client::stop blocks during a TLS handshake, so requests are cancelled through their socket.
  set_socket_options([this](socket_t socket) {
    const std::lock_guard lock(cancellation_mutex_);
    socket_copy_ = FileDescriptor(fcntl(socket, F_DUPFD_CLOEXEC, 0));
    if (is_cancelled_) shutdown(socket, SHUT_RDWR);
  });
}

bool ApiConnection::is_reusable() const {
  return std::chrono::steady_clock::now() < last_response_time_ + kMaxIdleDuration;
}

void ApiConnection::cancel_requests() {
  const std::lock_guard lock(cancellation_mutex_);
  is_cancelled_ = true;
  if (socket_copy_.is_valid()) shutdown(socket_copy_.get(), SHUT_RDWR);
}

bool ApiConnection::process_socket(const Socket& socket, std::function<bool(httplib::Stream&)> callback) {
  const timeval timeout{read_timeout_sec_, read_timeout_usec_};
  setsockopt(socket.sock, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
  TlsStream stream(socket.ssl);
  const bool has_succeeded = callback(stream);
  last_response_time_ = std::chrono::steady_clock::now();
  return has_succeeded;
}

}  // namespace callcap
