#pragma once

#include <httplib.h>

#include <chrono>

#include "base/file_descriptor.h"
#include "runtime/openssl.h"

namespace callcap {

// An accepted TLS connection on which each request has a deadline and a size limit. One thread uses it.
class HttpsConnection final : public httplib::Stream {
 public:
  // Every wait ends as soon as `stop_event` is readable.
  HttpsConnection(FileDescriptor socket, SSL_CTX& context, int stop_event);

  // Starts the deadline and the size limit for the next request. The first one includes the TLS handshake.
  void start_request(std::chrono::microseconds timeout, size_t max_size);
  // Sends what write() has buffered.
  void flush_output();
  // Closes the connection without a reset, which could discard the response.
  void close_gracefully();

  ssize_t read(char* destination, size_t size) override;
  ssize_t write(const char* source, size_t size) override;
  bool is_readable() const override { return !has_failed_; }
  bool is_writable() const override { return !has_failed_; }
  void get_remote_ip_and_port(std::string& address, int& port) const override;
  void get_local_ip_and_port(std::string& /*address*/, int& /*port*/) const override {}
  // httplib uses this only to refuse descriptors that select() cannot handle, and this class uses poll().
  socket_t socket() const override { return 0; }

 private:
  using Deadline = std::chrono::steady_clock::time_point;

  bool wait_for_socket(short events, Deadline deadline) const;
  // Repeats the SSL_read or SSL_write `operation` until it makes progress. Returns -1 on failure.
  template <typename Operation>
  ssize_t run_tls_operation(Operation operation, Deadline deadline);

  FileDescriptor socket_;
  int stop_event_;
  OpenSslPointer<SSL, SSL_free> session_;
  Deadline request_deadline_;
  size_t remaining_request_size_ = 0;
  bool has_failed_ = false;
};

}  // namespace callcap
