#include "api/https_connection.h"

#include <sys/socket.h>

#include "runtime/socket.h"

namespace callcap {
namespace {

constexpr size_t kReadSize = size_t{16} << 10;

}  // namespace

HttpsConnection::HttpsConnection(FileDescriptor socket, SSL_CTX& context)
    : socket_(std::move(socket), context), client_address_(get_peer_address(socket_.get_descriptor())) {}

void HttpsConnection::advance_state() {
  while (state_ != State::kHasRequest && state_ != State::kClosed) {
    const StatusOr<bool> has_progress = state_ == State::kReceiving ? receive_request()
                                        : state_ == State::kSending ? send_output()
                                                                    : discard_input();
    if (!has_progress.ok()) state_ = State::kClosed;
    if (!has_progress.value_or(false)) return;
  }
}

uint32_t HttpsConnection::get_awaited_events() const {
  return state_ == State::kClosing ? uint32_t{EPOLLIN} : socket_.get_awaited_events();
}

StatusOr<bool> HttpsConnection::receive_request() {
  const size_t terminator_offset = input_.find(kHeadTerminator, searched_size_);
  const bool is_complete = terminator_offset != std::string::npos;
  if (!is_complete && input_.size() <= kMaxRequestHeadSize) {
    searched_size_ = input_.size() - std::min(input_.size(), kHeadTerminator.size());
    char buffer[kReadSize];
    ASSIGN_OR_RETURN(const size_t size, socket_.try_read(buffer, sizeof(buffer)));
    input_.append(buffer, size);
    return size > 0;
  }

  const size_t head_size = is_complete ? terminator_offset + kHeadTerminator.size() : input_.size();
  auto result = parse_request_head(std::string_view(input_).substr(0, head_size));
  input_.erase(0, head_size);
  searched_size_ = 0;
  if (const auto* refusal = std::get_if<HttpResponse>(&result)) {
    queue_response(*refusal);
  } else {
    request_ = std::get<ParsedRequest>(std::move(result));
    request_.request.client_address = format_ip_address(client_address_);
    state_ = State::kHasRequest;
  }
  return true;
}

void HttpsConnection::queue_response(const HttpResponse& response) {
  is_authenticated_ = false;
  output_ = format_response_head(response, request_.format.is_persistent);
  if (!request_.format.omits_body) output_ += response.body;
  sent_size_ = 0;
  state_ = State::kSending;
}

StatusOr<bool> HttpsConnection::send_output() {
  ASSIGN_OR_RETURN(const size_t size, socket_.try_write(std::string_view(output_).substr(sent_size_)));
  sent_size_ += size;
  if (sent_size_ == output_.size()) end_request();
  return size > 0;
}

void HttpsConnection::finish_response(const Status& status) {
  is_authenticated_ = true;
  if (status.ok()) {
    end_request();
  } else {
    state_ = State::kClosed;
  }
}

void HttpsConnection::end_request() {
  const bool is_persistent = std::exchange(request_, {}).format.is_persistent;
  if (!is_persistent) socket_.shut_down_output();
  state_ = is_persistent ? State::kReceiving : State::kClosing;
}

StatusOr<bool> HttpsConnection::discard_input() {
  char buffer[kReadSize];
  const ssize_t size = recv(socket_.get_descriptor(), buffer, sizeof(buffer), 0);
  if (size == 0 || (size < 0 && errno != EAGAIN)) return absl::UnavailableError("the connection is closed");
  return false;  // One read for each event, so that a fast sender cannot occupy the thread.
}

}  // namespace callcap
