#pragma once

#include <deque>

#include "runtime/epoll_loop.h"
#include "runtime/rpc_frame.h"
#include "runtime/tls_handshake.h"

namespace callcap {

Status make_wrong_peer_error(std::string_view actual_name, std::string_view expected_name);

// Sends and receives RPC frames over TLS on a non-blocking socket. Used on the event loop only.
class TlsConnection : public std::enable_shared_from_this<TlsConnection> {
 public:
  using FrameHandler = std::function<void(RpcFrame)>;
  using CloseHandler = std::function<void(const Status&)>;

  // Unless `peer_name` is empty, the connection closes before its first frame if the peer has another name.
  TlsConnection(EpollLoop& loop, SSL_CTX& context, NetworkStatistics& statistics, FileDescriptor socket,
                TlsSide side, std::string peer_name);
  ~TlsConnection();

  // Starts the handshake. Either handler may destroy the connection.
  void start_io(FrameHandler on_frame, CloseHandler on_close);

  // The common name of the peer's certificate, once a frame has arrived.
  const std::string& get_peer_name() const { return peer_name_; }

  // The roles in that certificate.
  RoleMask get_peer_roles() const { return peer_roles_; }

  // Queues `frame`. Frames queued in one iteration of the loop are sent together. If the peer lacks one of
  // the message's required roles, it fails, or the connection closes before its first frame.
  Status send_frame(RpcFrame frame);
  // Removes a queued request unless its transmission has begun.
  void cancel_frame(uint64_t request_id);
  // While any response is overdue, keepalive probes verify that the peer still has the connection.
  void add_overdue_response();
  void remove_overdue_response();
  // From now on, the start of an incoming frame does not wake the loop.
  void defer_input();

  // Moves the encryption and the socket's I/O to `io_loop`, once a frame has arrived. The methods and
  // handlers stay on the event loop. The caller must then call release_io_loop before it stops `io_loop`.
  void use_io_loop(EpollLoop& io_loop);
  // Closes such a connection, after which no handler is called.
  void release_io_loop();

 private:
  struct OutgoingFrame {
    uint64_t request_id = 0;
    std::vector<SharedBytes> pieces;
    size_t piece_index = 0;
    size_t piece_offset = 0;
  };

  bool has_io_loop() const { return io_loop_ != &loop_; }
  // These call `function` at once if both loops are the same.
  void run_on_io_loop(auto function);
  void run_on_event_loop(auto function);
  void watch_socket();
  void close_socket();
  void restart_handshake_timer();
  void handle_events(uint32_t events);
  void close_connection(const Status& status);
  Status receive_input();
  void update_low_watermark();
  Status continue_handshake(ByteView record);
  Status check_peer_roles(RoleMask required_roles) const;
  Status process_record(MutableByteView record);
  Status commit_plaintext(size_t size);
  Status send_output();
  size_t encrypt_record(uint8_t* output);
  Status send_bytes(ByteView bytes);

  EpollLoop& loop_;
  EpollLoop* io_loop_ = &loop_;
  bool is_released_ = false;
  NetworkStatistics& statistics_;
  std::string peer_name_;
  RoleMask peer_roles_ = 0;
  RoleMask required_roles_ = 0;  // Of the frames that were queued during the handshake.
  FrameHandler on_frame_;
  CloseHandler on_close_;
  std::optional<TlsHandshake> handshake_;
  EventLoop::TimerId handshake_timer_;
  bool has_handshake_started_ = false;

  // The remaining members belong to `io_loop_`.
  FileDescriptor socket_;
  size_t overdue_response_count_ = 0;

  std::optional<TlsRecordCipher> receive_cipher_;
  Bytes partial_record_;
  RpcFrameDecoder decoder_;
  int low_watermark_ = 1;

  std::optional<TlsRecordCipher> send_cipher_;
  std::deque<OutgoingFrame> outgoing_frames_;
  Bytes unsent_output_;
  bool is_input_deferred_ = false;
  bool is_flush_posted_ = false;
  bool is_watching_output_ = true;
};

}  // namespace callcap
