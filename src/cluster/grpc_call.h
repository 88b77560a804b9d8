#pragma once

#include "runtime/tls_handshake.h"

namespace callcap {

// One gRPC call on a TLS connection of its own, with the part of HTTP/2 (RFC 9113) that a single stream
// needs. It skips response headers, so a call that the server refuses has no error text. The gRPC library
// would add its threads and periodic wakeups to every node. Methods block, and only cancel_call is
// thread-safe.
class GrpcCall {
 public:
  // Verifies that the server's certificate is valid for `host`, which is a name or an address. `metadata` is
  // one header, or empty.
  static StatusOr<std::shared_ptr<GrpcCall>> start_call(
      SSL_CTX& context, const std::string& host, uint16_t port, std::string_view method,
      std::pair<std::string_view, std::string_view> metadata);

  // `is_last` ends the requests of the call.
  Status send_message(std::string_view message, bool is_last);
  // Returns DeadlineExceeded if the server sends nothing for `timeout`. The call can then continue. Returns
  // Aborted if the server has ended the call.
  StatusOr<std::string> receive_message(Duration timeout);
  // Makes the current and all later methods fail.
  void cancel_call() const;

 private:
  Status open_connection(SSL_CTX& context, const std::string& host, const std::string& authority);
  Status send_bytes(std::string_view bytes);
  Status receive_bytes(size_t min_input_size, Duration timeout);
  Status receive_frame(Duration timeout);
  Status apply_settings(ByteView payload);

  OpenSslPointer<SSL, SSL_free> ssl_;
  int socket_ = -1;       // Owned by `ssl_`.
  std::string input_;     // Received bytes from the start of the next frame.
  std::string messages_;  // Received DATA payloads from the start of the next message.
  // Flow control of the sent data, with the initial values of section 6.9.2.
  int64_t connection_window_ = 65535;
  int64_t stream_window_ = 65535;
  int64_t initial_stream_window_ = 65535;
  bool has_ended_ = false;
};

}  // namespace callcap
