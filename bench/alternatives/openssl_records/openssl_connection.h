#pragma once

#include <openssl/ssl.h>

#include <deque>

#include "runtime/epoll_loop.h"
#include "runtime/openssl.h"
#include "runtime/rpc_frame.h"

namespace callcap {

// Sends and receives RPC frames over TLS on a non-blocking socket. Used on the event loop only.
//
// OpenSSL reads and writes through a custom BIO, so that one system call carries many TLS records.
class OpenSslConnection : public std::enable_shared_from_this<OpenSslConnection> {
 public:
  enum class Side { kClient, kServer };
  using FrameHandler = std::function<void(RpcFrame)>;
  using CloseHandler = std::function<void(const Status&)>;

  OpenSslConnection(EpollLoop& loop, SSL_CTX& context, FileDescriptor socket, Side side);
  ~OpenSslConnection();

  // Starts the handshake. Either handler may destroy the connection.
  void start_io(FrameHandler on_frame, CloseHandler on_close);

  // Queues `frame`. Frames queued in one iteration of the loop are sent together.
  Status send_frame(RpcFrame frame);
  // Removes a queued frame unless its transmission has begun.
  void cancel_frame(uint64_t request_id);

 private:
  struct OutgoingFrame {
    uint64_t request_id = 0;
    std::vector<SharedBytes> pieces;
    size_t piece_index = 0;
    size_t piece_offset = 0;
  };

  static const BIO_METHOD* get_bio_method();
  int receive_ciphertext(char* destination, int size);

  void handle_events(uint32_t events);
  void close_connection(const Status& status);
  Status transfer_frames();
  Status check_ssl_result(int result);
  Status receive_frames();
  Status encrypt_frames();
  ByteView get_plaintext() const;
  void consume_plaintext(size_t size);
  Status send_ciphertext();

  EpollLoop& loop_;
  FileDescriptor socket_;
  OpenSslPointer<SSL, SSL_free> ssl_;
  FrameHandler on_frame_;
  CloseHandler on_close_;
  EventLoop::TimerId handshake_timer_;

  RpcFrameDecoder decoder_;
  size_t receive_budget_ = 0;
  int receive_error_number_ = 0;

  std::deque<OutgoingFrame> outgoing_frames_;
  Bytes ciphertext_;
  size_t sent_ciphertext_size_ = 0;
  bool is_flush_posted_ = false;
  bool is_watching_output_ = true;
};

}  // namespace callcap
