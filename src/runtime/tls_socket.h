#pragma once

#include <openssl/ssl.h>

#include <chrono>

#include "base/file_descriptor.h"
#include "runtime/openssl.h"

namespace callcap {

// The bounds of one blocking operation on a socket.
struct WaitLimit {
  std::chrono::milliseconds timeout;  // Gives DeadlineExceeded.
  int stop_event;                     // A descriptor that gives Cancelled once it is readable.
};

// Blocks until `socket` has one of the poll `events`.
Status wait_for_socket(int socket, short events, const WaitLimit& limit);

// OpenSSL on a non-blocking socket, for peers that are not nodes. One thread uses it at a time, and that
// thread must ignore or block SIGPIPE. After an error, only the destructor may be called.
class TlsSocket {
 public:
  // The side follows from the method of `context`. The first read or write includes the handshake.
  TlsSocket(FileDescriptor socket, SSL_CTX& context);

  int get_descriptor() const { return socket_.get(); }
  SSL& get_session() { return *session_; }

  // These never block. They return 0 if the socket must first have get_awaited_events().
  StatusOr<size_t> try_read(char* destination, size_t size);
  StatusOr<size_t> try_write(std::string_view bytes);
  // POLLIN or POLLOUT, which equal EPOLLIN and EPOLLOUT.
  short get_awaited_events() const;

  Status complete_handshake(const WaitLimit& limit);
  // Returns at least one byte. The end of the input is an error.
  StatusOr<size_t> read_bytes(char* destination, size_t size, const WaitLimit& limit);
  // `limit` applies to each TLS record, and restarts while the peer acknowledges bytes.
  Status write_bytes(std::string_view bytes, const WaitLimit& limit);

  // Between these calls, records are sent in batches of `size` bytes instead of one system call each.
  void start_buffering(long size);
  Status finish_buffering(const WaitLimit& limit);

  // Sends close_notify, if that does not block, and FIN.
  void shut_down_output();

 private:
  // Interprets the result of an SSL function, and returns 0 if it would block.
  StatusOr<size_t> check_result(int result);
  // Repeats `operation` until it returns an error or a size above 0.
  template <typename Operation>
  StatusOr<size_t> run_blocking(const WaitLimit& limit, Operation operation);

  FileDescriptor socket_;
  OpenSslPointer<SSL, SSL_free> session_;
};

}  // namespace callcap
