#include "object_store/s3_store.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <pugixml.hpp>
#include <sstream>

#include "object_store/s3_location.h"
#include "object_store/signed_http_client.h"

namespace callcap {
namespace {

// S3 takes up to 10,000 parts, of which all but the last have at least 5 MiB. Some services need equal sizes.
constexpr size_t kPartSize = size_t{16} << 20;
constexpr uint64_t kMaxPartCount = 10'000;
constexpr int kMaxAttemptCount = 3;
constexpr Duration kFirstRetryDelay = 100 * kMillisecond;
constexpr Duration kReadTimeout = 3 * kSecond;
constexpr Duration kRequestTimeout = 10 * kSecond;
// The service may take minutes to join the parts.
constexpr Duration kCompletionTimeout = 5 * kMinute;
constexpr uint64_t kMinBytesPerSecond = 256 << 10;

Duration get_transfer_timeout(size_t size) { return size * kSecond / kMinBytesPerSecond; }

std::string escape_query_value(const CurlLibrary& curl, const std::string& value) {
  const std::unique_ptr<char, decltype(curl.free)> escaped(curl.easy_escape(nullptr, value.c_str(), 0),
                                                           curl.free);
  return escaped.get();
}

// The bucket's readers must not learn `cluster_id`, from which the cluster's hash key follows.
std::string make_cluster_directory(uint64_t cluster_id) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(&cluster_id), sizeof(cluster_id), digest.data());
  return fmt::format("{:016x}/", load_unaligned<uint64_t>(digest.data()));
}

// Unavailable means that a retry may succeed.
Status check_response(const SignedRequest& request, const ServiceResponse& response) {
  const long status_code = response.status_code;
  const bool is_successful = status_code / 100 == 2;
  // The completion of an upload can fail after its status of 200.
  if (is_successful && request.method != "POST") return absl::OkStatus();
  pugi::xml_document document;
  document.load_string(response.body.c_str());
  const pugi::xml_node error = document.child("Error");
  if (is_successful && !error) return absl::OkStatus();
  const std::string_view code = error.child_value("Code");
  const std::string message(absl::StripTrailingAsciiWhitespace(fmt::format(
      "HTTP status {} {:?} {:?}", status_code, code, std::string_view(error.child_value("Message")))));
  if (is_successful || status_code >= 500 || status_code == 429 || code == "RequestTimeout")
    return absl::UnavailableError(message);
  if (code == "NoSuchKey" || code == "NoSuchUpload" || code == "InvalidRange")
    return absl::NotFoundError(message);
  return absl::FailedPreconditionError(message);
}

class S3Store final : public ObjectStore {
 public:
  S3Store(EventLoop& loop, const CurlLibrary& curl, const S3Options& options, const S3Location& location,
          uint64_t cluster_id)
      : loop_(loop),
        curl_(curl),
        bucket_url_(location.bucket_url),
        prefix_(location.prefix + make_cluster_directory(cluster_id)),
        client_(loop, curl, options, location.region) {}

  Task<Status> write_object(std::string key, uint64_t size, PartReader read_part) override {
    CALLCAP_CHECK(size <= kMaxPartCount * kPartSize);
    const std::string url = get_object_url(key);
    if (size <= kPartSize) co_return (co_await put_part(url, size, read_part)).status();
    CO_ASSIGN_OR_RETURN(
        const pugi::xml_document upload,
        co_await request_document({"POST", url + "?uploads="}, "InitiateMultipartUploadResult"));
    const std::string upload_id = escape_query_value(curl_, upload.first_child().child_value("UploadId"));
    pugi::xml_document completion;
    pugi::xml_node parts = completion.append_child("CompleteMultipartUpload");
    for (uint64_t offset = 0; offset < size; offset += kPartSize) {
      const uint64_t number = offset / kPartSize + 1;
      CO_ASSIGN_OR_RETURN(
          const ServiceResponse response,
          co_await put_part(fmt::format("{}?partNumber={}&uploadId={}", url, number, upload_id),
                            std::min(kPartSize, size - offset), read_part));
      pugi::xml_node part = parts.append_child("Part");
      part.append_child("PartNumber").text() = number;
      part.append_child("ETag").text() = response.etag.c_str();
    }
    std::ostringstream body;
    completion.save(body);
    co_return (co_await request_document(
                   {"POST", url + "?uploadId=" + upload_id, {}, SharedBytes(body.str()), kCompletionTimeout},
                   "CompleteMultipartUploadResult"))
        .status();
  }

  Task<StatusOr<SharedBytes>> read_range(std::string key, uint64_t offset, size_t size) override {
    SignedRequest request{.method = "GET",
                          .url = get_object_url(key),
                          .headers = {fmt::format("Range: bytes={}-{}", offset, offset + size - 1)},
                          .timeout = kReadTimeout + get_transfer_timeout(size)};
    StatusOr<ServiceResponse> response = co_await send_with_retries(std::move(request));
    if (absl::IsNotFound(response.status())) co_return absl::DataLossError(response.status().message());
    CO_RETURN_IF_ERROR(response.status());
    if (response->body.size() == size) co_return SharedBytes(std::move(response->body));
    co_return absl::DataLossError(fmt::format("object store: {} returned {} bytes for {} at offset {}",
                                              get_object_url(key), response->body.size(), size, offset));
  }

  // A page can be truncated and still have fewer keys than the maximum, or none.
  Task<StatusOr<std::vector<ObjectInfo>>> list_objects(KeyRange range) override {
    const std::string query =
        fmt::format("list-type=2&prefix={}&start-after={}", escape_query_value(curl_, prefix_),
                    escape_query_value(curl_, prefix_ + range.first));
    std::vector<ObjectInfo> objects;
    for (std::string continuation;;) {
      CO_ASSIGN_OR_RETURN(
          const pugi::xml_document document,
          co_await request_document({"GET", fmt::format("{}/?{}{}", bucket_url_, continuation, query)},
                                    "ListBucketResult"));
      const pugi::xml_node page = document.first_child();
      for (const pugi::xml_node object : page.children("Contents")) {
        std::string key = get_relative_key(object);
        if (key >= range.end) co_return objects;
        objects.push_back({std::move(key), object.child("Size").text().as_ullong()});
      }
      if (!page.child("IsTruncated").text().as_bool()) co_return objects;
      const std::string next_continuation = fmt::format(
          "continuation-token={}&", escape_query_value(curl_, page.child_value("NextContinuationToken")));
      if (std::exchange(continuation, next_continuation) == next_continuation)
        co_return absl::UnavailableError("object store: the listing repeats its continuation token");
    }
  }

  Task<Status> delete_object(std::string key) override { return send_deletion(get_object_url(key)); }

  // Reads one page of 1,000 uploads, and leaves the others to the next call.
  Task<Status> abort_writes(KeyRange range) override {
    const std::string url =
        fmt::format("{}/?key-marker={}&prefix={}&uploads=", bucket_url_,
                    escape_query_value(curl_, prefix_ + range.first), escape_query_value(curl_, prefix_));
    CO_ASSIGN_OR_RETURN(const pugi::xml_document document,
                        co_await request_document({"GET", url}, "ListMultipartUploadsResult"));
    for (const pugi::xml_node upload : document.first_child().children("Upload")) {
      const std::string key = get_relative_key(upload);
      if (key < range.first || key >= range.end) continue;
      CO_RETURN_IF_ERROR(co_await send_deletion(
          get_object_url(key) + "?uploadId=" + escape_query_value(curl_, upload.child_value("UploadId"))));
    }
    co_return absl::OkStatus();
  }

 private:
  std::string get_object_url(const std::string& key) const {
    return fmt::format("{}/{}{}", bucket_url_, prefix_, escape_query_value(curl_, key));
  }

  std::string get_relative_key(const pugi::xml_node& entry) const {
    const std::string key = entry.child_value("Key");
    return key.starts_with(prefix_) ? key.substr(prefix_.size()) : "";
  }

  Task<StatusOr<ServiceResponse>> send_with_retries(SignedRequest request) {
    if (request.timeout == 0) request.timeout = kRequestTimeout + get_transfer_timeout(request.body.size());
    for (int attempt = 1;; ++attempt) {
      StatusOr<ServiceResponse> response = co_await client_.send_request(request);
      const Status status = response.ok() ? check_response(request, *response) : response.status();
      if (status.ok()) co_return response;
      if (!absl::IsUnavailable(status) || attempt == kMaxAttemptCount) {
        co_return add_context(status, fmt::format("object store: {} {}", request.method,
                                                  request.url.substr(0, request.url.find('?'))));
      }
      const Duration delay = kFirstRetryDelay << (2 * (attempt - 1));
      co_await sleep_for(loop_, delay + loop_.generate_random() % delay);
    }
  }

  Task<StatusOr<pugi::xml_document>> request_document(SignedRequest request, std::string_view root_name) {
    CO_ASSIGN_OR_RETURN(const ServiceResponse response, co_await send_with_retries(std::move(request)));
    pugi::xml_document document;
    if (document.load_string(response.body.c_str()) && document.first_child().name() == root_name)
      co_return document;
    co_return absl::UnavailableError(fmt::format("object store: {} sent no {}", bucket_url_, root_name));
  }

  Task<StatusOr<ServiceResponse>> put_part(std::string url, size_t size, const PartReader& read_part) {
    CO_ASSIGN_OR_RETURN(const SharedBytes part, co_await read_part(size));
    co_return co_await send_with_retries({"PUT", std::move(url), {}, part});
  }

  Task<Status> send_deletion(std::string url) {
    const Status status = (co_await send_with_retries({"DELETE", std::move(url)})).status();
    co_return absl::IsNotFound(status) ? absl::OkStatus() : status;
  }

  EventLoop& loop_;
  const CurlLibrary& curl_;
  const std::string bucket_url_;
  const std::string prefix_;
  SignedHttpClient client_;
};

Task<StatusOr<SharedBytes>> read_zeros(size_t size) { co_return SharedBytes(Bytes(size)); }

}  // namespace

StatusOr<std::unique_ptr<ObjectStore>> open_s3_store(EventLoop& loop, const S3Options& options,
                                                     uint64_t cluster_id) {
  ASSIGN_OR_RETURN(const S3Location location, parse_s3_location(options));
  ASSIGN_OR_RETURN(const CurlLibrary* curl, CurlLibrary::load_once());
  return std::make_unique<S3Store>(loop, *curl, options, location, cluster_id);
}

Task<Status> check_access(ObjectStore& store, std::string key, bool is_writer) {
  const ObjectStore::KeyRange range{key, key};
  CO_RETURN_IF_ERROR((co_await store.list_objects(range)).status());
  if (is_writer) CO_RETURN_IF_ERROR(co_await store.write_object(key, 1, read_zeros));
  const Status read_status = (co_await store.read_range(key, 0, 1)).status();
  if (!is_writer) co_return absl::IsDataLoss(read_status) ? absl::OkStatus() : read_status;
  CO_RETURN_IF_ERROR(co_await store.delete_object(key));
  CO_RETURN_IF_ERROR(read_status);
  co_return co_await store.abort_writes(range);
}

}  // namespace callcap
