#include "cluster/grpc_call.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <poll.h>
#include <sys/socket.h>

namespace callcap {
namespace {

// Of connecting, the handshake and each write.
constexpr Duration kIoTimeout = 3 * kSecond;

enum FrameType : uint8_t {
  kData = 0,
  kHeaders = 1,
  kResetStream = 3,
  kSettings = 4,
  kPing = 6,
  kWindowUpdate = 8
};
constexpr uint8_t kEndStreamFlag = 1;
constexpr uint8_t kAcknowledgementFlag = 1;
constexpr uint8_t kEndHeadersFlag = 4;
constexpr uint8_t kPaddedFlag = 8;
constexpr char kInitialWindowSizeSetting = 4;
constexpr size_t kSettingSize = 6;
constexpr size_t kFrameHeaderSize = 9;
constexpr int64_t kMaxPayloadSize = 16384;
// Never replenished: after this many bytes, the call times out.
constexpr uint32_t kReceiveWindowSize = 1 << 30;
constexpr uint32_t kStreamId = 1;
constexpr std::string_view kConnectionPreface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
constexpr std::string_view kAlpnProtocols = "\x02h2";
constexpr size_t kMessageHeaderSize = 5;
constexpr size_t kMaxReceivedMessageSize = size_t{64} << 20;

std::string encode_be32(uint32_t value) {
  std::array<uint8_t, sizeof(value)> bytes{};
  store_be32(bytes.data(), value);
  return std::string(as_text(bytes));
}

std::string encode_frame(FrameType type, uint8_t flags, uint32_t stream_id, std::string_view payload) {
  return (encode_be32(payload.size() << 8 | type) + static_cast<char>(flags) + encode_be32(stream_id))
      .append(payload);
}

// A string literal without Huffman coding (RFC 7541, sections 5.1 and 5.2).
std::string encode_literal(std::string_view text) {
  constexpr size_t kMaxPrefix = 127;
  std::string output(1, static_cast<char>(std::min(text.size(), kMaxPrefix)));
  if (text.size() >= kMaxPrefix) {
    size_t remainder = text.size() - kMaxPrefix;
    for (; remainder > 0x7f; remainder >>= 7) output += static_cast<char>(remainder | 0x80);
    output += static_cast<char>(remainder);
  }
  return output.append(text);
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
  const decltype(metadata) fields[] = {{":method", "POST"},
                                       {":scheme", "https"},
                                       {":path", method},
                                       {":authority", authority},
                                       {"content-type", "application/grpc"},
                                       {"te", "trailers"},
                                       metadata};
  std::string headers;
  for (const auto& [name, value] : fields) {
    if (!name.empty()) headers += '\0' + encode_literal(name) + encode_literal(value);
  }
  RETURN_IF_ERROR(call->send_bytes(
      std::string(kConnectionPreface) +
      encode_frame(kSettings, 0, 0,
                   std::string{0, kInitialWindowSizeSetting} + encode_be32(kReceiveWindowSize)) +
      encode_frame(kWindowUpdate, 0, 0, encode_be32(kReceiveWindowSize)) +
      encode_frame(kHeaders, kEndHeadersFlag, kStreamId, headers)));
  return call;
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

Status GrpcCall::send_bytes(std::string_view bytes) {
  return SSL_write(ssl_.get(), bytes.data(), static_cast<int>(bytes.size())) > 0 ? absl::OkStatus()
                                                                                 : make_tls_error();
}

Status GrpcCall::send_message(std::string_view message, bool is_last) {
  const std::string data = ('\0' + encode_be32(message.size())).append(message);
  for (std::string_view unsent = data; !unsent.empty();) {
    const int64_t size = std::min({std::ssize(unsent), kMaxPayloadSize, connection_window_, stream_window_});
    if (has_ended_) break;  // receive_message reports it.
    if (size <= 0) {
      RETURN_IF_ERROR(receive_frame(kIoTimeout));
      continue;
    }
    const uint8_t flags = is_last && size == std::ssize(unsent) ? kEndStreamFlag : 0;
    RETURN_IF_ERROR(send_bytes(encode_frame(kData, flags, kStreamId, unsent.substr(0, size))));
    unsent.remove_prefix(size);
    connection_window_ -= size;
    stream_window_ -= size;
  }
  return absl::OkStatus();
}

StatusOr<std::string> GrpcCall::receive_message(Duration timeout) {
  const auto get_size = [this] { return load_be32(&as_bytes(messages_)[1]); };
  while (messages_.size() < kMessageHeaderSize || messages_.size() < kMessageHeaderSize + get_size()) {
    if (messages_.size() >= kMessageHeaderSize && get_size() > kMaxReceivedMessageSize) {
      return absl::UnavailableError(
          fmt::format("response of {} bytes exceeds the limit of {}", get_size(), kMaxReceivedMessageSize));
    }
    if (has_ended_) return absl::AbortedError("the server ended the request");
    RETURN_IF_ERROR(receive_frame(timeout));
  }
  std::string message = messages_.substr(kMessageHeaderSize, get_size());
  messages_.erase(0, kMessageHeaderSize + message.size());
  return message;
}

Status GrpcCall::receive_bytes(size_t min_input_size, Duration timeout) {
  while (input_.size() < min_input_size) {
    set_socket_timeout(socket_, SO_RCVTIMEO, timeout);
    std::array<char, kMaxTlsPlaintextSize> buffer;
    const int size = SSL_read(ssl_.get(), buffer.data(), buffer.size());
    const bool is_interrupted = errno == EINTR;
    if (size > 0) {
      input_.append(buffer.data(), size);
    } else if (SSL_get_error(ssl_.get(), size) != SSL_ERROR_WANT_READ) {
      return make_tls_error();
    } else if (!is_interrupted) {
      return absl::DeadlineExceededError(fmt::format("no response within {} s", timeout / kSecond));
    }
  }
  return absl::OkStatus();
}

Status GrpcCall::receive_frame(Duration timeout) {
  RETURN_IF_ERROR(receive_bytes(kFrameHeaderSize, timeout));
  const size_t frame_size = kFrameHeaderSize + (load_be32(as_bytes(input_).data()) >> 8);
  RETURN_IF_ERROR(receive_bytes(frame_size, timeout));
  const Bytes frame(input_.data(), input_.data() + frame_size);
  input_.erase(0, frame_size);
  const uint8_t type = frame[3];
  const uint8_t flags = frame[4];
  ByteView payload = ByteView(frame).subspan(kFrameHeaderSize);
  if (type == kSettings && !(flags & kAcknowledgementFlag)) return apply_settings(payload);
  if (type == kPing && !(flags & kAcknowledgementFlag))
    return send_bytes(encode_frame(kPing, kAcknowledgementFlag, 0, as_text(payload)));
  if (type == kWindowUpdate && payload.size() == sizeof(uint32_t))
    (load_be32(&frame[5]) == 0 ? connection_window_ : stream_window_) += load_be32(payload.data());
  if (type == kData && (flags & kPaddedFlag)) {
    if (payload.empty() || payload[0] >= payload.size())
      return absl::UnavailableError("malformed HTTP/2 padding");
    payload = payload.subspan(1, payload.size() - 1 - payload[0]);
  }
  if (type == kData) messages_ += as_text(payload);
  // GOAWAY needs no handling: the server then finishes the stream or closes the connection.
  has_ended_ |= type == kResetStream || ((type == kData || type == kHeaders) && (flags & kEndStreamFlag));
  return absl::OkStatus();
}

Status GrpcCall::apply_settings(ByteView payload) {
  for (; payload.size() >= kSettingSize; payload = payload.subspan(kSettingSize)) {
    if (load_be16(payload.data()) != kInitialWindowSizeSetting) continue;
    const int64_t size = load_be32(&payload[2]);
    stream_window_ += size - std::exchange(initial_stream_window_, size);
  }
  return send_bytes(encode_frame(kSettings, kAcknowledgementFlag, 0, {}));
}

}  // namespace callcap
