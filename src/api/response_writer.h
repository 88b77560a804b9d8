#pragma once

#include <atomic>

#include "api/http_codec.h"
#include "runtime/thread_pool.h"
#include "runtime/tls_socket.h"

namespace callcap {

// Sends responses of any size, and blocks meanwhile. Thread-safe.
class ResponseWriter {
 public:
  explicit ResponseWriter(WaitLimit limit) : limit_(limit) {}

  // After an error the response is incomplete, and the caller must close `socket`.
  Status send_response(TlsSocket& socket, HttpResponse response, const ResponseFormat& format);

 private:
  Status send_buffered_response(TlsSocket& socket, HttpResponse response, const ResponseFormat& format);
  Status send_message(TlsSocket& socket, const HttpResponse& response, const ResponseFormat& format) const;
  Status send_chunked_response(TlsSocket& socket, const HttpResponse& response,
                               const ResponseFormat& format) const;
  void compress_body(HttpResponse& response);

  const WaitLimit limit_;
  std::atomic<size_t> buffered_size_ = 0;
  ThreadPool compression_threads_{"compression", get_cpu_count()};
};

}  // namespace callcap
