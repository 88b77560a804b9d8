#include "client/hedged_request.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <httplib.h>

#include <optional>

#include "base/file_descriptor.h"

namespace callcap {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kConnectionTimeout{5};

std::string describe_error(httplib::Error error) {
  switch (error) {
    case httplib::Error::Connection:
      return "cannot connect";
    case httplib::Error::ConnectionTimeout:
      return "the connection timed out";
    case httplib::Error::SSLConnection:
      return "the TLS handshake failed or timed out";
    case httplib::Error::SSLLoadingCerts:
      return "the CA file holds no PEM certificate";
    case httplib::Error::SSLServerVerification:
      return "its certificate is not valid for this address and CA (set CALLCAP_CA_FILE to the cluster's "
             "ca.pem)";
    case httplib::Error::Canceled:
      return "the call has a new revision";
    default:
      return "the response is incomplete";
  }
}

// OpenSSL writes to sockets without MSG_NOSIGNAL.
void block_broken_pipe_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// The concurrent attempts of one request.
class AttemptGroup {
 public:
  AttemptGroup(const ClientOptions& options, const HedgedRequest& request)
      : options_(options), request_(request) {}

  StatusOr<ApiResponse> run_attempts() {
    std::unique_lock lock(mutex_);
    auto delay = request_.hedge_delay;
    for (const std::string& url : options_.urls) {
      if (result_) break;
      const size_t failure_count = failures_.size();
      last_progress_time_ = Clock::now();
      threads_.emplace_back([this, &url] { run_attempt(url); });
      while (!result_ && failures_.size() == failure_count && Clock::now() < last_progress_time_ + delay) {
        changed_.wait_until(lock, last_progress_time_ + delay);
      }
      delay *= 2;
    }
    changed_.wait(lock, [this] { return result_ || failures_.size() == threads_.size(); });
    for (const FileDescriptor& socket : sockets_) shutdown(socket.get(), SHUT_RDWR);
    if (result_) return *std::move(result_);
    if (unavailable_response_) return *unavailable_response_;
    return absl::UnavailableError(fmt::format("unavailable: {}", fmt::join(failures_, "; ")));
  }

 private:
  void configure_client(httplib::Client& client) {
    client.set_url_encode(false);
    client.set_tcp_nodelay(true);
    client.set_connection_timeout(kConnectionTimeout);
    client.set_read_timeout(request_.read_timeout);
    client.set_bearer_token_auth(options_.token);
    if (!options_.ca_file.empty()) client.set_ca_cert_path(options_.ca_file);
    // Client::stop blocks during a TLS handshake, so attempts are cancelled through their sockets.
    client.set_socket_options([this](socket_t socket) {
      const std::lock_guard lock(mutex_);
      sockets_.emplace_back(fcntl(socket, F_DUPFD_CLOEXEC, 0));
      if (result_) shutdown(socket, SHUT_RDWR);
    });
  }

  void run_attempt(const std::string& url) {
    block_broken_pipe_signal();
    httplib::Client client(url);
    configure_client(client);
    ApiResponse response{.url = url};
    httplib::Request request{.method = request_.method, .path = request_.target};
    request.response_handler = [&](const httplib::Response& head) {
      response.status = head.status;
      for (const auto& [name, value] : head.headers) response.headers[absl::AsciiStrToLower(name)] = value;
      return true;
    };
    size_t offset = 0;
    request.content_receiver = [&](const char* data, size_t size, uint64_t /*offset*/, uint64_t /*total*/) {
      return receive_bytes(response, std::exchange(offset, offset + size), {data, size});
    };
    const httplib::Error error = client.send(request).error();
    finish_attempt(std::move(response), error);
  }

  // Returns false to end the attempt.
  bool receive_bytes(ApiResponse& response, size_t offset, std::string_view bytes) {
    const std::lock_guard lock(mutex_);
    if (result_) return false;
    if (response.status != 200 || !request_.sink) {
      response.body += bytes;
    } else {
      // One revision has the same bytes on every node, so whichever attempt is ahead supplies them.
      if (delivered_size_ == 0) revision_ = response.headers["callcap-revision"];
      if (offset == 0 && revision_ != response.headers["callcap-revision"]) return false;
      bytes.remove_prefix(std::min(bytes.size(), delivered_size_ - offset));
      delivered_size_ += bytes.size();
      if (const Status status = request_.sink(as_bytes(bytes)); !status.ok()) result_ = status;
    }
    last_progress_time_ = Clock::now();
    return !result_;
  }

  void finish_attempt(ApiResponse response, httplib::Error error) {
    const std::lock_guard lock(mutex_);
    if (error != httplib::Error::Success) {
      failures_.push_back(response.url + ": " + describe_error(error));
    } else if (response.status == 503) {
      failures_.push_back(response.url);
      unavailable_response_ = std::move(response);
    } else if (!result_) {
      result_ = std::move(response);
    }
    changed_.notify_all();
  }

  const ClientOptions& options_;
  const HedgedRequest& request_;
  std::mutex mutex_;  // Guards the remaining members.
  std::condition_variable changed_;
  std::optional<StatusOr<ApiResponse>> result_;
  std::optional<ApiResponse> unavailable_response_;
  std::vector<std::string> failures_;
  Clock::time_point last_progress_time_;
  std::string revision_;
  size_t delivered_size_ = 0;
  std::vector<FileDescriptor> sockets_;
  std::vector<std::jthread> threads_;  // Last, so that they end first.
};

}  // namespace

StatusOr<ApiResponse> send_hedged_request(const ClientOptions& options, const HedgedRequest& request) {
  return AttemptGroup(options, request).run_attempts();
}

}  // namespace callcap
