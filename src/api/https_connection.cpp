#include "api/https_connection.h"

#include <poll.h>

namespace callcap {
namespace {

// Long enough for Wireshark to start at the other end of a pipe.
constexpr std::chrono::milliseconds kWriteTimeout = std::chrono::seconds(30);
constexpr std::chrono::milliseconds kCloseTimeout{250};
// Without it, every 16 KiB TLS record costs a system call and a wakeup of the client.
constexpr long kWriteBufferSize = 272 << 10;

}  // namespace

HttpsConnection::HttpsConnection(FileDescriptor socket, SSL_CTX& context, int stop_event)
    : socket_(std::move(socket)), stop_event_(stop_event), session_(SSL_new(&context)) {
  const int timeout_ms = kWriteTimeout.count();
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof(timeout_ms));
  BIO* input = BIO_new_socket(socket_.get(), BIO_NOCLOSE);
  BIO* buffer = BIO_new(BIO_f_buffer());
  CALLCAP_CHECK(session_ && input && buffer && BIO_set_write_buffer_size(buffer, kWriteBufferSize) == 1 &&
                BIO_up_ref(input) == 1);
  SSL_set_bio(session_.get(), input, BIO_push(buffer, input));
  SSL_set_accept_state(session_.get());
}

void HttpsConnection::start_request(std::chrono::microseconds timeout, size_t max_size) {
  request_deadline_ = Deadline::clock::now() + timeout;
  remaining_request_size_ = max_size;
}

void HttpsConnection::close_gracefully() {
  if (has_failed_) return;
  SSL_shutdown(session_.get());
  shutdown(socket_.get(), SHUT_WR);
  const Deadline deadline = Deadline::clock::now() + kCloseTimeout;
  char discarded[16384];
  while (wait_for_socket(POLLIN, deadline) && recv(socket_.get(), discarded, sizeof(discarded), 0) > 0) {
  }
}

bool HttpsConnection::wait_for_socket(short events, Deadline deadline) const {
  pollfd descriptors[] = {{socket_.get(), events}, {stop_event_, POLLIN}};
  while (descriptors[0].revents == 0) {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Deadline::clock::now());
    if (timeout.count() <= 0) return false;
    poll(descriptors, std::size(descriptors), static_cast<int>(timeout.count()));
    if (descriptors[1].revents != 0) return false;
  }
  return true;
}

template <typename Operation>
ssize_t HttpsConnection::run_tls_operation(Operation operation, Deadline deadline) {
  while (!has_failed_) {
    const int result = operation();
    if (result > 0) return result;
    const int error = SSL_get_error(session_.get(), result);
    ERR_clear_error();
    const bool would_block = error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE;
    has_failed_ = !would_block || !wait_for_socket(error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT, deadline);
  }
  return -1;
}

ssize_t HttpsConnection::read(char* destination, size_t size) {
  if (remaining_request_size_ == 0) return -1;
  const auto allowed_size = static_cast<int>(std::min(size, remaining_request_size_));
  const ssize_t result = run_tls_operation(
      [&] { return SSL_read(session_.get(), destination, allowed_size); }, request_deadline_);
  if (result > 0) remaining_request_size_ -= result;
  return result;
}

ssize_t HttpsConnection::write(const char* source, size_t size) {
  const Deadline deadline = Deadline::clock::now() + kWriteTimeout;
  return run_tls_operation([&] { return SSL_write(session_.get(), source, static_cast<int>(size)); },
                           deadline);
}

void HttpsConnection::flush_output() {
  const Deadline deadline = Deadline::clock::now() + kWriteTimeout;
  BIO* buffer = SSL_get_wbio(session_.get());
  while (!has_failed_ && BIO_flush(buffer) <= 0)
    has_failed_ = !BIO_should_retry(buffer) || !wait_for_socket(POLLOUT, deadline);
}

void HttpsConnection::get_remote_ip_and_port(std::string& address, int& /*port*/) const {
  sockaddr_storage storage{};
  auto* peer = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof(storage);
  char text[NI_MAXHOST];
  if (getpeername(socket_.get(), peer, &size) == 0 &&
      getnameinfo(peer, size, text, sizeof(text), nullptr, 0, NI_NUMERICHOST) == 0) {
    address = text;
  }
}

}  // namespace callcap
