#include "client/hedged_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "base/hash.h"
#include "client/api_connection.h"

namespace callcap {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kBusyRetryDelay{1};
constexpr std::chrono::minutes kBusyTimeout{1};

struct BodyPrefix {
  size_t size = 0;
  uint32_t checksum = 0;

  void append_bytes(std::string_view bytes) {
    size += bytes.size();
    checksum = compute_crc32c(as_bytes(bytes), checksum);
  }
  bool operator==(const BodyPrefix&) const = default;
};

// The concurrent attempts of one request.
class AttemptGroup {
 public:
  AttemptGroup(const ClientOptions& options, const HedgedRequest& request)
      : options_(options), request_(request) {}

  StatusOr<ApiResponse> run_attempts(std::shared_ptr<ApiConnection>& connection) {
    std::vector<std::string> urls = options_.urls;
    if (connection && !connection->is_reusable()) connection = nullptr;
    if (connection) std::ranges::rotate(urls, std::ranges::find(urls, connection->get_url()));
    if (request_.method != "GET") urls.resize(1);

    std::unique_lock lock(mutex_);
    // A node disconnects a client whose output is blocked for long, so a download that has advanced is
    // repeated.
    const Clock::time_point busy_deadline = Clock::now() + kBusyTimeout;
    while (true) {
      const size_t previous_size = delivered_.size;
      try_each_node(urls, std::exchange(connection, nullptr), lock);
      if (result_) break;
      if (delivered_.size > previous_size) continue;
      if (!std::exchange(has_busy_node_, false) || Clock::now() >= busy_deadline) break;
      changed_.wait_for(lock, kBusyRetryDelay, [this] { return result_.has_value(); });
    }
    connection = answering_connection_;
    for (const auto& other : connections_) {
      if (other != connection) other->cancel_requests();
    }
    if (result_) return *std::move(result_);
    if (unavailable_response_) return *unavailable_response_;
    return absl::UnavailableError(fmt::format("unavailable: {}", fmt::join(failures_, "; ")));
  }

 private:
  // Returns once there is a result or all attempts have failed. The first attempt uses `connection`, if set.
  void try_each_node(const std::vector<std::string>& urls, std::shared_ptr<ApiConnection> connection,
                     std::unique_lock<std::mutex>& lock) {
    auto delay = request_.hedge_delay;
    for (const std::string& url : urls) {
      if (result_) break;
      const size_t failure_count = failures_.size();
      last_progress_time_ = Clock::now();
      threads_.emplace_back([this, url, reused = std::exchange(connection, nullptr)] {
        run_attempt(
            reused ? reused
                   : std::make_shared<ApiConnection>(*parse_node_url(url), ClientTlsFiles{options_.ca_file}));
      });
      while (!result_ && failures_.size() == failure_count && Clock::now() < last_progress_time_ + delay) {
        changed_.wait_until(lock, last_progress_time_ + delay);
      }
      if (failures_.size() == failure_count) delay *= 2;
    }
    changed_.wait(lock, [this] { return result_ || failures_.size() == threads_.size(); });
  }

  // Returns false if the request is already answered.
  bool register_connection(const std::shared_ptr<ApiConnection>& connection) {
    const std::lock_guard lock(mutex_);
    connections_.push_back(connection);
    return !result_;
  }

  void run_attempt(const std::shared_ptr<ApiConnection>& connection) {
    if (!register_connection(connection)) return;
    ApiResponse response;
    BodyPrefix prefix;
    const auto consume_body = [&](std::string_view bytes) { return receive_bytes(response, prefix, bytes); };
    Status status = connection->send_request({request_.method, request_.target, options_.token,
                                              request_.read_timeout, consume_body, options_.preferences},
                                             response);
    finish_attempt(connection, std::move(response), prefix, std::move(status));
  }

  // `prefix` is the part of the attempt's body before `bytes`. Returns false to end the attempt.
  bool receive_bytes(ApiResponse& response, BodyPrefix& prefix, std::string_view bytes) {
    const std::lock_guard lock(mutex_);
    if (result_) return false;
    if (response.status != 200 || !request_.sink) {
      response.body += bytes;
    } else {
      // Whichever attempt is ahead supplies the bytes. Nodes of different releases can encode one revision
      // differently, so an attempt must also repeat the bytes that were delivered.
      if (delivered_.size == 0) revision_ = response.headers["callcap-revision"];
      if (prefix.size == 0 && revision_ != response.headers["callcap-revision"]) return false;
      const std::string_view repeated = bytes.substr(0, delivered_.size - prefix.size);
      prefix.append_bytes(repeated);
      bytes.remove_prefix(repeated.size());
      if (prefix.size == delivered_.size) {
        if (prefix != delivered_) return false;
        prefix.append_bytes(bytes);
        delivered_ = prefix;
        if (const Status status = request_.sink(as_bytes(bytes)); !status.ok()) result_ = status;
      }
    }
    last_progress_time_ = Clock::now();
    return !result_;
  }

  void finish_attempt(const std::shared_ptr<ApiConnection>& connection, ApiResponse response,
                      const BodyPrefix& body, Status status) {
    const std::lock_guard lock(mutex_);
    if (status.ok() && response.status == 200 && body != delivered_) status = absl::AbortedError("");
    // Another node's refusal can have been decided before the seal of the revision that is being delivered.
    if (status.ok() && response.status != 200 && response.status < 500 && delivered_.size != 0)
      status =
          absl::FailedPreconditionError(fmt::format("HTTP status {} during the download", response.status));
    if (!status.ok()) {
      failures_.push_back(fmt::format("{}: {}", response.url,
                                      absl::IsAborted(status)
                                          ? "the call has a new revision, or the node another release"
                                          : get_message(status)));
    } else if (response.status >= 500) {
      failures_.push_back(response.url);
      has_busy_node_ |= response.headers.contains("callcap-busy");
      unavailable_response_ = std::move(response);
    } else if (!result_) {
      result_ = std::move(response);
      answering_connection_ = connection;
    }
    changed_.notify_all();
  }

  const ClientOptions& options_;
  const HedgedRequest& request_;
  std::mutex mutex_;  // Guards the remaining members.
  std::condition_variable changed_;
  std::optional<StatusOr<ApiResponse>> result_;
  std::optional<ApiResponse> unavailable_response_;
  bool has_busy_node_ = false;
  std::vector<std::string> failures_;
  Clock::time_point last_progress_time_;
  std::string revision_;
  BodyPrefix delivered_;
  std::vector<std::shared_ptr<ApiConnection>> connections_;
  std::shared_ptr<ApiConnection> answering_connection_;
  std::vector<std::jthread> threads_;  // Last, so that they end first.
};

}  // namespace

StatusOr<ApiResponse> send_hedged_request(const ClientOptions& options, const HedgedRequest& request,
                                          std::shared_ptr<ApiConnection>& connection) {
  return AttemptGroup(options, request).run_attempts(connection);
}

}  // namespace callcap
