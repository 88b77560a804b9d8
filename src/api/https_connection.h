#pragma once

#include "api/http_codec.h"
#include "base/address.h"
#include "runtime/tls_socket.h"

namespace callcap {

// The steps of an accepted connection that never block. One thread uses it at a time.
class HttpsConnection {
 public:
  enum class State {
    kReceiving,   // The TLS handshake or a request.
    kHasRequest,  // Until queue_response or finish_response.
    kSending,     // The response of queue_response.
    kClosing,     // Input is discarded until the client closes, because a reset could destroy the response.
    kClosed,
  };

  HttpsConnection(FileDescriptor socket, SSL_CTX& context);

  // Continues until the socket must have get_awaited_events(), or the state is kHasRequest or kClosed.
  void advance_state();
  State get_state() const { return state_; }
  uint32_t get_awaited_events() const;

  const IpAddress& get_client_address() const { return client_address_; }
  TlsSocket& get_socket() { return socket_; }
  // True if the latest request had a valid token.
  bool is_authenticated() const { return is_authenticated_; }

  // These require kHasRequest.
  const ParsedRequest& get_request() const { return request_; }
  // Leaves the sending of `response`, which has no write_body, to advance_state.
  void queue_response(const HttpResponse& response);
  // Takes the result of writing the response to an authenticated request to get_socket().
  void finish_response(const Status& status);

 private:
  // These return false if the socket would block.
  StatusOr<bool> receive_request();
  StatusOr<bool> send_output();
  StatusOr<bool> discard_input();

  void end_request();

  TlsSocket socket_;
  IpAddress client_address_;
  State state_ = State::kReceiving;
  bool is_authenticated_ = false;
  std::string input_;
  size_t searched_size_ = 0;  // No kHeadTerminator starts in this prefix of `input_`.
  ParsedRequest request_;
  std::string output_;
  size_t sent_size_ = 0;
};

}  // namespace callcap
