#pragma once

#include <mutex>
#include <thread>

#include "base/bytes.h"
#include "object_store/curl_library.h"
#include "object_store/s3_options.h"
#include "runtime/synchronization.h"

namespace callcap {

struct SignedRequest {
  std::string method;
  // libcurl 7.88 signs the query as it is, so its parameters must be sorted, escaped and each have a '='.
  std::string url;
  std::vector<std::string> headers;
  SharedBytes body;
  Duration timeout = 0;
};

struct ServiceResponse {
  long status_code = 0;
  std::string etag;
  std::string body;
};

// Sends requests with AWS Signature Version 4 on its own thread, over a pool of connections.
class SignedHttpClient {
 public:
  SignedHttpClient(EventLoop& loop, const CurlLibrary& curl, S3Options options, const std::string& region);
  ~SignedHttpClient();

  // Returns Unavailable if no response arrives. Call it on the event loop.
  Task<StatusOr<ServiceResponse>> send_request(SignedRequest request);

 private:
  struct Transfer;

  void configure_transfer(Transfer& transfer) const;
  void run_transfers(const std::stop_token& stop_token);
  void complete_transfer(std::unique_ptr<Transfer> transfer, CURLcode code);

  EventLoop& loop_;
  const CurlLibrary& curl_;
  const S3Options options_;
  const std::string signature_scope_;
  CURLM* multi_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Transfer>> queued_transfers_;  // Guarded by `mutex_`.
  std::jthread thread_;
};

}  // namespace callcap
