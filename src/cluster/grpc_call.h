#pragma once

#include <nghttp2/nghttp2.h>

#include "runtime/tls_handshake.h"

namespace callcap {

// One gRPC call on a TLS connection of its own. The gRPC library would add its threads and periodic wakeups
// to every node. Methods block, and only cancel_call is thread-safe.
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
  // Aborted, with the status of the server, if that has ended the call.
  StatusOr<std::string> receive_message(Duration timeout);
  // Returns the only message of a call, once the server has ended the call with the status OK.
  StatusOr<std::string> receive_unary_response(Duration timeout);
  // Makes the current and all later methods fail.
  void cancel_call() const;

 private:
  Status open_connection(SSL_CTX& context, const std::string& host, const std::string& authority);
  void create_session();
  void store_header(std::string_view name, std::string_view value);
  ssize_t take_request_data(MutableByteView buffer, uint32_t& flags);
  Status send_frames();
  Status receive_frames(Duration timeout);
  Status make_end_error() const;

  OpenSslPointer<SSL, SSL_free> ssl_;
  int socket_ = -1;  // Owned by `ssl_`.
  std::unique_ptr<nghttp2_session, decltype(&nghttp2_session_del)> session_{nullptr, nghttp2_session_del};
  int32_t stream_id_ = 0;
  std::string unsent_data_;
  bool is_last_request_ = false;
  std::string received_data_;  // From the start of the next message.
  bool has_ended_ = false;
  // The trailers grpc-status and grpc-message.
  std::string status_code_;
  std::string status_message_;
};

}  // namespace callcap
