#include "cluster/grpc_call.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <poll.h>
#include <sys/socket.h>

namespace callcap {
namespace {

// Of connecting, the handshake and each write.
constexpr Duration kIoTimeout = 3 * kSecond;

// Holds a large response, which would otherwise take a round trip for each 64 KiB.
constexpr int32_t kReceiveWindowSize = 16 << 20;
constexpr std::string_view kAlpnProtocols = "\x02h2";
constexpr size_t kMessageHeaderSize = 5;
constexpr size_t kMaxReceivedMessageSize = size_t{64} << 20;

// nghttp2 copies both strings.
nghttp2_nv make_header(std::string_view name, std::string_view value) {
  return {const_cast<uint8_t*>(as_bytes(name).data()), const_cast<uint8_t*>(as_bytes(value).data()),
          name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

Status check_http2_result(ssize_t result) {
  if (result >= 0) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("HTTP/2: {}", nghttp2_strerror(static_cast<int>(result))));
}

Status make_tls_error() {
  return absl::UnavailableError(take_openssl_error("the connection ended or timed out"));
}

void set_socket_timeout(int socket, int option, Duration timeout) {
  const timeval time{timeout / kSecond, timeout % kSecond};
  setsockopt(socket, SOL_SOCKET, option, &time, sizeof(time));
}

}  // namespace

StatusOr<std::shared_ptr<GrpcCall>> GrpcCall::start_call(
    SSL_CTX& context, const std::string& host, uint16_t port, std::string_view method,
    std::pair<std::string_view, std::string_view> metadata) {
  const std::string authority =
      fmt::format("{}:{}", host.find(':') == std::string::npos ? host : "[" + host + "]", port);
  const auto call = std::make_shared<GrpcCall>();
  RETURN_IF_ERROR(call->open_connection(context, host, authority));
  call->create_session();
  std::vector headers = {make_header(":method", "POST"),
                         make_header(":scheme", "https"),
                         make_header(":path", method),
                         make_header(":authority", authority),
                         make_header("content-type", "application/grpc"),
                         make_header("te", "trailers")};
  if (!metadata.first.empty()) headers.push_back(make_header(metadata.first, metadata.second));
  const nghttp2_data_provider provider{.read_callback = [](nghttp2_session*, int32_t, uint8_t* buffer,
                                                           size_t size, uint32_t* flags, nghttp2_data_source*,
                                                           void* self) {
    return static_cast<GrpcCall*>(self)->take_request_data({buffer, size}, *flags);
  }};
  call->stream_id_ = nghttp2_submit_request(call->session_.get(), nullptr, headers.data(), headers.size(),
                                            &provider, nullptr);
  RETURN_IF_ERROR(check_http2_result(call->stream_id_));
  RETURN_IF_ERROR(call->send_frames());
  return call;
}

void GrpcCall::create_session() {
  nghttp2_session_callbacks* callbacks = nullptr;
  CALLCAP_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
  nghttp2_session_callbacks_set_on_header_callback(
      callbacks, [](nghttp2_session*, const nghttp2_frame*, const uint8_t* name, size_t name_size,
                    const uint8_t* value, size_t value_size, uint8_t, void* self) {
        static_cast<GrpcCall*>(self)->store_header(as_text({name, name_size}), as_text({value, value_size}));
        return 0;
      });
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
      callbacks, [](nghttp2_session*, uint8_t, int32_t, const uint8_t* data, size_t size, void* self) {
        static_cast<GrpcCall*>(self)->received_data_ += as_text({data, size});
        return 0;
      });
  // A stream that the server has ended is not closed while this side may still send.
  nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, [](nghttp2_session*,
                                                                     const nghttp2_frame* frame, void* self) {
    const bool has_content = frame->hd.type == NGHTTP2_DATA || frame->hd.type == NGHTTP2_HEADERS;
    static_cast<GrpcCall*>(self)->has_ended_ |= has_content && (frame->hd.flags & NGHTTP2_FLAG_END_STREAM);
    return 0;
  });
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks,
                                                         [](nghttp2_session*, int32_t, uint32_t, void* self) {
                                                           static_cast<GrpcCall*>(self)->has_ended_ = true;
                                                           return 0;
                                                         });
  nghttp2_session* session = nullptr;
  CALLCAP_CHECK(nghttp2_session_client_new(&session, callbacks, this) == 0);
  session_.reset(session);
  nghttp2_session_callbacks_del(callbacks);
  const nghttp2_settings_entry settings[] = {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0},
                                             {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kReceiveWindowSize}};
  CALLCAP_CHECK(nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, settings, std::size(settings)) == 0);
  CALLCAP_CHECK(nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, kReceiveWindowSize) ==
                0);
}

Status GrpcCall::open_connection(SSL_CTX& context, const std::string& host, const std::string& authority) {
  ssl_.reset(SSL_new(&context));
  BIO* connection = BIO_new_connect(authority.c_str());
  SSL_set_bio(ssl_.get(), connection, connection);
  BIO_set_conn_mode(connection, BIO_SOCK_NODELAY | BIO_SOCK_NONBLOCK);
  while (BIO_do_connect(connection) <= 0) {
    pollfd event{.fd = static_cast<int>(BIO_get_fd(connection, nullptr)), .events = POLLOUT};
    if (!BIO_should_retry(connection) || poll(&event, 1, kIoTimeout / kMillisecond) <= 0)
      return make_tls_error();
  }
  ERR_clear_error();  // From addresses of `host` that refused the connection.
  BIO_get_fd(connection, &socket_);
  BIO_socket_nbio(socket_, 0);
  set_socket_timeout(socket_, SO_SNDTIMEO, kIoTimeout);
  set_socket_timeout(socket_, SO_RCVTIMEO, kIoTimeout);
  SSL_set_alpn_protos(ssl_.get(), as_bytes(kAlpnProtocols).data(), kAlpnProtocols.size());
  if (!parse_ip_address(host)) SSL_set_tlsext_host_name(ssl_.get(), host.c_str());
  return SSL_set1_host(ssl_.get(), host.c_str()) == 1 && SSL_connect(ssl_.get()) == 1 ? absl::OkStatus()
                                                                                      : make_tls_error();
}

void GrpcCall::cancel_call() const { shutdown(socket_, SHUT_RDWR); }

void GrpcCall::store_header(std::string_view name, std::string_view value) {
  if (name == "grpc-status") status_code_ = value;
  if (name == "grpc-message") status_message_ = value;
  if (name == ":status" && value != "200") {
    status_message_ = fmt::format("HTTP status {}", value);
    nghttp2_submit_rst_stream(session_.get(), NGHTTP2_FLAG_NONE, stream_id_, NGHTTP2_CANCEL);
  }
}

ssize_t GrpcCall::take_request_data(MutableByteView buffer, uint32_t& flags) {
  if (unsent_data_.empty()) return NGHTTP2_ERR_DEFERRED;
  const size_t size = std::min(buffer.size(), unsent_data_.size());
  std::memcpy(buffer.data(), unsent_data_.data(), size);
  unsent_data_.erase(0, size);
  if (unsent_data_.empty() && is_last_request_) flags |= NGHTTP2_DATA_FLAG_EOF;
  return static_cast<ssize_t>(size);
}

Status GrpcCall::send_frames() {
  Bytes output;
  for (const uint8_t* data = nullptr; const ssize_t size = nghttp2_session_mem_send(session_.get(), &data);) {
    RETURN_IF_ERROR(check_http2_result(size));
    output.insert(output.end(), data, data + size);
  }
  if (!output.empty() && SSL_write(ssl_.get(), output.data(), static_cast<int>(output.size())) <= 0)
    return make_tls_error();
  return absl::OkStatus();
}

Status GrpcCall::receive_frames(Duration timeout) {
  if (!nghttp2_session_want_read(session_.get())) return absl::UnavailableError("the server violated HTTP/2");
  set_socket_timeout(socket_, SO_RCVTIMEO, timeout);
  std::array<uint8_t, kMaxTlsPlaintextSize> buffer;
  const int size = SSL_read(ssl_.get(), buffer.data(), buffer.size());
  const bool is_interrupted = errno == EINTR;
  if (size > 0) {
    RETURN_IF_ERROR(check_http2_result(nghttp2_session_mem_recv(session_.get(), buffer.data(), size)));
    return has_ended_ ? absl::OkStatus() : send_frames();
  }
  if (SSL_get_error(ssl_.get(), size) != SSL_ERROR_WANT_READ) return make_tls_error();
  if (is_interrupted) return absl::OkStatus();
  return absl::DeadlineExceededError(fmt::format("no response within {} s", timeout / kSecond));
}

Status GrpcCall::send_message(std::string_view message, bool is_last) {
  std::array<uint8_t, kMessageHeaderSize> header{};
  store_be32(&header[1], message.size());
  unsent_data_.append(as_text(header)).append(message);
  is_last_request_ = is_last;
  nghttp2_session_resume_data(session_.get(), stream_id_);
  RETURN_IF_ERROR(send_frames());
  // If the call has ended, receive_message reports it.
  while (!unsent_data_.empty() && !has_ended_) RETURN_IF_ERROR(receive_frames(kIoTimeout));
  return absl::OkStatus();
}

Status GrpcCall::make_end_error() const {
  return absl::AbortedError(fmt::format("the server ended the request with grpc-status {:?}: {}",
                                        status_code_,
                                        status_message_.empty() ? "no reason given" : status_message_));
}

StatusOr<std::string> GrpcCall::receive_message(Duration timeout) {
  const auto get_size = [this] { return load_be32(&as_bytes(received_data_)[1]); };
  while (received_data_.size() < kMessageHeaderSize ||
         received_data_.size() < kMessageHeaderSize + get_size()) {
    if (has_ended_) return make_end_error();
    if (received_data_.size() >= kMessageHeaderSize && get_size() > kMaxReceivedMessageSize) {
      return absl::UnavailableError(
          fmt::format("response of {} bytes exceeds the limit of {}", get_size(), kMaxReceivedMessageSize));
    }
    RETURN_IF_ERROR(receive_frames(timeout));
  }
  std::string message = received_data_.substr(kMessageHeaderSize, get_size());
  received_data_.erase(0, kMessageHeaderSize + message.size());
  return message;
}

StatusOr<std::string> GrpcCall::receive_unary_response(Duration timeout) {
  ASSIGN_OR_RETURN(std::string message, receive_message(timeout));
  const Status end = receive_message(timeout).status();
  if (end.ok()) return absl::UnavailableError("the server sent a second response");
  if (!absl::IsAborted(end) || status_code_ != "0") return end;
  return message;
}

}  // namespace callcap
