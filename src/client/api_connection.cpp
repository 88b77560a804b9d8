#include "client/api_connection.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <csignal>
#include <regex>
#include <sstream>

#include "base/tls_groups.h"
#include "client/host_resolver.h"
#include "client/zstd_reader.h"
#include "runtime/tls_handshake.h"

namespace callcap {
namespace {

namespace http = boost::beast::http;

constexpr std::chrono::seconds kConnectionTimeout{5};
constexpr std::chrono::seconds kResolutionTimeout{60};
constexpr std::chrono::seconds kMaxIdleDuration{1};
constexpr int kDefaultPort = 443;
constexpr size_t kReadBufferSize = size_t{128} << 10;

// OpenSSL writes to sockets without MSG_NOSIGNAL.
void block_broken_pipe_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

StatusOr<TlsContext> create_client_context(const ClientTlsFiles& files) {
  TlsContext context(SSL_CTX_new(TLS_client_method()));
  RETURN_IF_ERROR(check_openssl(context != nullptr, "cannot create a TLS context"));
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set1_groups_list(context.get(), kTlsGroups);
  SSL_CTX_set_read_ahead(context.get(), 1);
  SSL_CTX_set_default_read_buffer_len(context.get(), kReadBufferSize);
  if (files.ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context.get());
  } else if (SSL_CTX_load_verify_file(context.get(), files.ca_file.c_str()) != 1) {
    return absl::InvalidArgumentError("the CA file holds no PEM certificate");
  }
  if (!files.certificate_file.empty())
    RETURN_IF_ERROR(load_tls_identity(*context, files.certificate_file, files.key_file));
  return context;
}

std::string format_request(const ClientRequest& request, const NodeAddress& address) {
  http::request<http::empty_body> message;
  message.method_string(request.method);
  message.target(request.target);
  message.set(http::field::host, address.url.substr(address.url.rfind('/') + 1));
  message.set(http::field::accept_encoding, "zstd");
  if (!request.token.empty()) message.set(http::field::authorization, "Bearer " + request.token);
  if (!request.preferences.empty()) message.set(http::field::prefer, request.preferences);
  message.prepare_payload();
  std::ostringstream head;
  head << message.base();
  return std::move(head).str();
}

// Parses one response from a socket.
class ResponseReader {
 public:
  ResponseReader(TlsSocket& socket, WaitLimit limit) : socket_(socket), limit_(limit) {
    parser_.body_limit(UINT64_MAX);
  }

  Status read_head(ApiResponse& response) {
    while (!parser_.is_header_done()) RETURN_IF_ERROR(parse_input());
    response.status = static_cast<int>(parser_.get().result_int());
    for (const auto& field : parser_.get())
      response.headers[absl::AsciiStrToLower(std::string(field.name_string()))] = std::string(field.value());
    return absl::OkStatus();
  }

  // The result may be empty, and is valid until the next call.
  StatusOr<std::string_view> read_body_part() {
    auto& body = parser_.get().body();
    body.data = body_part_.data();
    body.size = body_part_.size();
    RETURN_IF_ERROR(parse_input());
    return std::string_view(body_part_.data(), body_part_.size() - body.size);
  }

  bool is_done() const { return parser_.is_done(); }
  bool is_persistent() const { return parser_.keep_alive(); }

 private:
  Status parse_input() {
    boost::system::error_code error = http::error::need_more;
    if (input_.size() > 0) input_.consume(parser_.put(input_.data(), error));
    if (!error || error == http::error::need_buffer) return absl::OkStatus();
    if (error != http::error::need_more || input_.size() > kReadBufferSize)
      return absl::UnavailableError("the response is malformed: " + error.message());
    const auto buffer = input_.prepare(kMaxTlsPlaintextSize);
    const StatusOr<size_t> size =
        socket_.read_bytes(static_cast<char*>(buffer.data()), buffer.size(), limit_);
    if (!size.ok()) return add_context(size.status(), "the response is incomplete");
    input_.commit(*size);
    return absl::OkStatus();
  }

  TlsSocket& socket_;
  WaitLimit limit_;
  boost::beast::flat_buffer input_;
  http::response_parser<http::buffer_body> parser_;
  std::array<char, kMaxTlsPlaintextSize> body_part_{};
};

}  // namespace

StatusOr<NodeAddress> parse_node_url(std::string url) {
  static const std::regex kPattern(R"((?:https://)?((?:\[([\da-fA-F:]+)\]|([\w.-]+))(?::(\d{1,5}))?)/?)");
  absl::StripAsciiWhitespace(&url);
  std::smatch match;
  if (!std::regex_match(url, match, kPattern) || (match[4].matched && std::stoi(match.str(4)) > UINT16_MAX))
    return absl::InvalidArgumentError(fmt::format("URL is \"{}\", expected https://HOST:PORT", url));
  return NodeAddress{"https://" + match.str(1), match.str(2) + match.str(3),
                     match[4].matched ? std::stoi(match.str(4)) : kDefaultPort};
}

ApiConnection::ApiConnection(NodeAddress address, ClientTlsFiles files)
    : address_(std::move(address)), files_(std::move(files)), stop_event_(eventfd(0, EFD_CLOEXEC)) {}

Status ApiConnection::send_request(const ClientRequest& request, ApiResponse& response) {
  block_broken_pipe_signal();
  response.url = address_.url;
  Status status = socket_ ? absl::OkStatus() : open_connection();
  if (status.ok())
    status = socket_->write_bytes(format_request(request, address_), {kConnectionTimeout, stop_event_.get()});
  if (status.ok()) status = receive_response(request, response);
  if (!status.ok()) socket_.reset();
  last_response_time_ = std::chrono::steady_clock::now();
  return status;
}

bool ApiConnection::is_reusable() const {
  return std::chrono::steady_clock::now() < last_response_time_ + kMaxIdleDuration;
}

void ApiConnection::cancel_requests() { eventfd_write(stop_event_.get(), 1); }

StatusOr<FileDescriptor> ApiConnection::connect_socket() const {
  const auto addresses = resolve_host(address_.host, address_.port, {kResolutionTimeout, stop_event_.get()});
  RETURN_IF_ERROR(add_context(addresses.status(), "cannot resolve the host name"));
  Status status;
  for (const addrinfo* address = addresses->get(); address; address = address->ai_next) {
    FileDescriptor socket(::socket(address->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    int error =
        socket.is_valid() && connect(socket.get(), address->ai_addr, address->ai_addrlen) == 0 ? 0 : errno;
    if (error == EINPROGRESS) {
      status = wait_for_socket(socket.get(), POLLOUT, {kConnectionTimeout, stop_event_.get()});
      if (!status.ok()) continue;
      socklen_t size = sizeof(error);
      getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    }
    if (error == 0) return socket;
    status = make_system_error(error, "cannot connect");
  }
  return status;
}

Status ApiConnection::open_connection() {
  ASSIGN_OR_RETURN(const TlsContext context, create_client_context(files_));
  ASSIGN_OR_RETURN(FileDescriptor socket, connect_socket());
  const int is_enabled = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  socket_ = std::make_unique<TlsSocket>(std::move(socket), *context);

  SSL* session = &socket_->get_session();
  const char* host = address_.host.c_str();
  RETURN_IF_ERROR(
      check_openssl(X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host) == 1 ||
                        (SSL_set1_host(session, host) == 1 && SSL_set_tlsext_host_name(session, host) == 1),
                    "invalid host name"));
  const Status status = socket_->complete_handshake({kConnectionTimeout, stop_event_.get()});
  if (SSL_get_verify_result(session) != X509_V_OK) {
    return absl::UnavailableError(
        "its certificate is not valid for this address and CA (set CALLCAP_CA_FILE to the cluster's ca.pem)");
  }
  return add_context(status, "the TLS handshake failed");
}

Status ApiConnection::receive_response(const ClientRequest& request, ApiResponse& response) {
  ResponseReader reader(*socket_, {request.read_timeout, stop_event_.get()});
  RETURN_IF_ERROR(reader.read_head(response));
  std::optional<ZstdReader> decompressor;
  const auto coding = response.headers.find("content-encoding");
  if (coding != response.headers.end() && coding->second == "zstd") decompressor.emplace();

  bool is_cancelled = false;
  const ZstdReader::Consumer consume = [&](std::string_view bytes) {
    if (request.consume_body) {
      is_cancelled = !request.consume_body(bytes);
    } else {
      response.body += bytes;
    }
    return !is_cancelled;
  };
  bool is_valid = true;
  while (is_valid && !reader.is_done()) {
    ASSIGN_OR_RETURN(const std::string_view bytes, reader.read_body_part());
    if (!bytes.empty())
      is_valid = decompressor ? decompressor->decompress_bytes(bytes, consume) : consume(bytes);
  }
  if (is_cancelled) return absl::AbortedError("the consumer has cancelled the request");
  if (!is_valid || (decompressor && !decompressor->is_complete()))
    return absl::UnavailableError("the response is incomplete: invalid zstd data");
  if (!reader.is_persistent()) socket_.reset();
  return absl::OkStatus();
}

}  // namespace callcap
