#include "object_store/signed_http_client.h"

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

namespace callcap {
namespace {

// A fetch reads one range per slice, and an hour has 720 slices.
constexpr long kMaxConnectionCount = 64;
// The largest block, which no other response exceeds.
constexpr size_t kMaxResponseSize = size_t{256} << 20;

std::string compute_sha256_hex(ByteView bytes) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(bytes.data(), bytes.size(), digest.data());
  return absl::BytesToHexString(std::string(as_text(digest)));
}

size_t append_to_body(char* data, size_t /*one*/, size_t size, std::string* body) {
  if (body->size() + size > kMaxResponseSize) return CURL_WRITEFUNC_ERROR;
  body->append(data, size);
  return size;
}

}  // namespace

struct SignedHttpClient::Transfer {
  SignedRequest request;
  Future<StatusOr<ServiceResponse>> result;
  ServiceResponse response;
  std::array<char, CURL_ERROR_SIZE> error{};
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers{nullptr, nullptr};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle{nullptr, nullptr};
};

SignedHttpClient::SignedHttpClient(EventLoop& loop, const CurlLibrary& curl, S3Options options,
                                   const std::string& region)
    : loop_(loop),
      curl_(curl),
      options_(std::move(options)),
      signature_scope_("aws:amz:" + region + ":s3"),
      multi_(curl.multi_init()) {
  curl_.multi_setopt(multi_, CURLMOPT_MAX_TOTAL_CONNECTIONS, kMaxConnectionCount);
  curl_.multi_setopt(multi_, CURLMOPT_MAXCONNECTS, kMaxConnectionCount);
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_transfers(stop_token); });
}

SignedHttpClient::~SignedHttpClient() {
  thread_.request_stop();
  curl_.multi_wakeup(multi_);
  thread_.join();
  curl_.multi_cleanup(multi_);
}

Task<StatusOr<ServiceResponse>> SignedHttpClient::send_request(SignedRequest request) {
  const auto hash_body = [&] { return compute_sha256_hex(request.body.get_view()); };
  std::string digest = request.body.empty() ? hash_body() : "";
  if (digest.empty()) digest = co_await run_in_worker(loop_, WorkerPool::kDisk, hash_body);
  // The service refuses a body with another digest.
  request.headers.push_back("x-amz-content-sha256: " + digest);
  if (!options_.session_token.empty())
    request.headers.push_back("x-amz-security-token: " + options_.session_token);
  const Future<StatusOr<ServiceResponse>> result(loop_);
  {
    const std::lock_guard lock(mutex_);
    queued_transfers_.push_back(std::make_unique<Transfer>(std::move(request), result));
  }
  curl_.multi_wakeup(multi_);
  co_await result.wait_until_ready();
  co_return std::move(result.get_value());
}

void SignedHttpClient::configure_transfer(Transfer& transfer) const {
  transfer.handle = {curl_.easy_init(), curl_.easy_cleanup};
  const auto set_option = [&](CURLoption option, auto value) {
    curl_.easy_setopt(transfer.handle.get(), option, value);
  };
  SignedRequest& request = transfer.request;
  set_option(CURLOPT_URL, request.url.c_str());
  set_option(CURLOPT_PROTOCOLS_STR, "http,https");
  set_option(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  if (request.method == "PUT" || request.method == "POST") {
    set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    set_option(CURLOPT_POSTFIELDS, request.body.empty() ? "" : as_text(request.body.get_view()).data());
    request.headers.emplace_back("Content-Type: application/octet-stream");
  }
  curl_slist* headers = nullptr;
  for (const std::string& header : request.headers) headers = curl_.slist_append(headers, header.c_str());
  transfer.headers = {headers, curl_.slist_free_all};
  set_option(CURLOPT_HTTPHEADER, headers);
  set_option(CURLOPT_AWS_SIGV4, signature_scope_.c_str());
  set_option(CURLOPT_USERNAME, options_.access_key_id.c_str());
  set_option(CURLOPT_PASSWORD, options_.secret_access_key.c_str());
  if (!options_.ca_file.empty()) set_option(CURLOPT_CAINFO, options_.ca_file.c_str());
  // With a directory of certificates, libcurl parses the file again for each connection.
  set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_TIMEOUT_MS, long{request.timeout / kMillisecond});
  set_option(CURLOPT_ERRORBUFFER, transfer.error.data());
  set_option(CURLOPT_WRITEFUNCTION, append_to_body);
  set_option(CURLOPT_WRITEDATA, &transfer.response.body);
}

void SignedHttpClient::run_transfers(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "object-store");
  std::map<CURL*, std::unique_ptr<Transfer>> transfers;
  while (!stop_token.stop_requested()) {
    std::vector<std::unique_ptr<Transfer>> new_transfers;
    {
      const std::lock_guard lock(mutex_);
      new_transfers.swap(queued_transfers_);
    }
    for (std::unique_ptr<Transfer>& transfer : new_transfers) {
      configure_transfer(*transfer);
      CURL* handle = transfer->handle.get();
      curl_.multi_add_handle(multi_, handle);
      transfers[handle] = std::move(transfer);
    }
    int count = 0;
    curl_.multi_perform(multi_, &count);
    while (const CURLMsg* message = curl_.multi_info_read(multi_, &count))
      complete_transfer(std::move(transfers.extract(message->easy_handle).mapped()), message->data.result);
    curl_.multi_poll(multi_, nullptr, 0, kMinute / kMillisecond, nullptr);
  }
  for (const auto& [handle, transfer] : transfers) curl_.multi_remove_handle(multi_, handle);
}

void SignedHttpClient::complete_transfer(std::unique_ptr<Transfer> transfer, CURLcode code) {
  CURL* handle = transfer->handle.get();
  curl_.easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &transfer->response.status_code);
  if (curl_header* etag = nullptr; curl_.easy_header(handle, "ETag", 0, CURLH_HEADER, -1, &etag) == CURLHE_OK)
    transfer->response.etag = etag->value;
  curl_.multi_remove_handle(multi_, handle);
  transfer->handle.reset();
  StatusOr<ServiceResponse> response = std::move(transfer->response);
  if (code != CURLE_OK)
    response =
        absl::UnavailableError(transfer->error[0] ? transfer->error.data() : curl_.easy_strerror(code));
  loop_.post_callback([transfer = std::move(transfer), response = std::move(response)]() mutable {
    transfer->result.set_value(std::move(response));
  });
}

}  // namespace callcap
