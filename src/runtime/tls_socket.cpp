#include "runtime/tls_socket.h"

#include <linux/sockios.h>
#include <openssl/err.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace callcap {
namespace {

using Clock = std::chrono::steady_clock;

Status poll_socket(int socket, short events, Clock::time_point deadline, int stop_event) {
  pollfd descriptors[] = {{socket, events}, {stop_event, POLLIN}};
  while (descriptors[0].revents == 0) {
    // After a pause of the process, input that has arrived takes precedence over the deadline.
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    if (poll(descriptors, std::size(descriptors), std::max(0, static_cast<int>(timeout.count()))) == 0)
      return absl::DeadlineExceededError("the connection timed out");
    if (descriptors[1].revents != 0) return absl::CancelledError("the connection is cancelled");
  }
  return absl::OkStatus();
}

int get_unacknowledged_size(int socket) {
  int size = 0;
  return ioctl(socket, SIOCOUTQ, &size) == 0 ? size : 0;
}

// Like poll_socket, but restarts `deadline` if the peer acknowledges output. POLLOUT alone needs a third of
// the send buffer to be free, which can take a slow reader longer than the timeout.
Status wait_for_progress(int socket, short events, Clock::time_point& deadline, const WaitLimit& limit) {
  if (events != POLLOUT) return poll_socket(socket, events, deadline, limit.stop_event);
  const int previous_size = get_unacknowledged_size(socket);
  Status status = poll_socket(socket, events, deadline, limit.stop_event);
  if (absl::IsCancelled(status) || get_unacknowledged_size(socket) >= previous_size) return status;
  deadline = Clock::now() + limit.timeout;
  return absl::OkStatus();
}

}  // namespace

Status wait_for_socket(int socket, short events, const WaitLimit& limit) {
  return poll_socket(socket, events, Clock::now() + limit.timeout, limit.stop_event);
}

TlsSocket::TlsSocket(FileDescriptor socket, SSL_CTX& context)
    : socket_(std::move(socket)), session_(SSL_new(&context)) {
  CALLCAP_CHECK(session_ && SSL_set_fd(session_.get(), socket_.get()) == 1);
  SSL_set_mode(session_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  if (SSL_is_server(session_.get())) {
    SSL_set_accept_state(session_.get());
  } else {
    SSL_set_connect_state(session_.get());
  }
}

StatusOr<size_t> TlsSocket::check_result(int result) {
  if (result > 0) return result;
  const int error = SSL_get_error(session_.get(), result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return 0;
  return absl::UnavailableError(take_openssl_error("the connection is closed"));
}

StatusOr<size_t> TlsSocket::try_read(char* destination, size_t size) {
  ERR_clear_error();  // SSL_get_error would report an earlier error of this thread.
  return check_result(SSL_read(session_.get(), destination, static_cast<int>(size)));
}

StatusOr<size_t> TlsSocket::try_write(std::string_view bytes) {
  ERR_clear_error();
  return check_result(SSL_write(session_.get(), bytes.data(), static_cast<int>(bytes.size())));
}

short TlsSocket::get_awaited_events() const { return SSL_want_write(session_.get()) ? POLLOUT : POLLIN; }

template <typename Operation>
StatusOr<size_t> TlsSocket::run_blocking(const WaitLimit& limit, Operation operation) {
  Clock::time_point deadline = Clock::now() + limit.timeout;
  while (true) {
    ASSIGN_OR_RETURN(const size_t size, operation());
    if (size > 0) return size;
    RETURN_IF_ERROR(wait_for_progress(socket_.get(), get_awaited_events(), deadline, limit));
  }
}

Status TlsSocket::complete_handshake(const WaitLimit& limit) {
  ERR_clear_error();
  return run_blocking(limit, [&] { return check_result(SSL_do_handshake(session_.get())); }).status();
}

StatusOr<size_t> TlsSocket::read_bytes(char* destination, size_t size, const WaitLimit& limit) {
  return run_blocking(limit, [&] { return try_read(destination, size); });
}

Status TlsSocket::write_bytes(std::string_view bytes, const WaitLimit& limit) {
  while (!bytes.empty()) {
    ASSIGN_OR_RETURN(const size_t size, run_blocking(limit, [&] { return try_write(bytes); }));
    bytes.remove_prefix(size);
  }
  return absl::OkStatus();
}

void TlsSocket::start_buffering(long size) {
  BIO* buffer = BIO_new(BIO_f_buffer());
  BIO* socket = SSL_get_rbio(session_.get());
  CALLCAP_CHECK(buffer && BIO_set_write_buffer_size(buffer, size) == 1 && BIO_up_ref(socket) == 1);
  SSL_set0_wbio(session_.get(), BIO_push(buffer, socket));
}

Status TlsSocket::finish_buffering(const WaitLimit& limit) {
  Clock::time_point deadline = Clock::now() + limit.timeout;
  BIO* buffer = SSL_get_wbio(session_.get());
  while (BIO_flush(buffer) <= 0) {
    if (!BIO_should_retry(buffer)) return absl::UnavailableError("the connection is closed");
    RETURN_IF_ERROR(wait_for_progress(socket_.get(), POLLOUT, deadline, limit));
  }
  SSL_set0_wbio(session_.get(), BIO_pop(buffer));
  return absl::OkStatus();
}

void TlsSocket::shut_down_output() {
  SSL_shutdown(session_.get());
  shutdown(socket_.get(), SHUT_WR);
}

}  // namespace callcap
