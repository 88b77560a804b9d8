#pragma once

#include <deque>
#include <future>

#include "api/http_message.h"
#include "runtime/thread_pool.h"

namespace callcap {

// True if the value of an Accept-Encoding header lists zstd with a weight above 0 (RFC 9110, section 12.5.3).
bool accepts_zstd(const std::string& accept_encoding);

// Compresses a response body into consecutive zstd frames (RFC 8878), a bounded number of them in parallel.
// One thread uses it, and `sink` runs on that thread. It may be destroyed while frames are in progress.
class ZstdWriter {
 public:
  ZstdWriter(ThreadPool& threads, HttpResponse::Sink sink) : threads_(threads), sink_(std::move(sink)) {}

  Status write_bytes(ByteView bytes);
  // Sends the remaining frames. An empty body gets one empty frame.
  Status finish_body();

 private:
  // Sends the frames that are ready, and waits until at most `max_pending_count` remain.
  Status send_frames(size_t max_pending_count);

  ThreadPool& threads_;
  HttpResponse::Sink sink_;
  Bytes input_;  // Of the next frame.
  std::deque<std::future<SharedBytes>> frames_;
};

}  // namespace callcap
