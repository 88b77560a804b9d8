#include "openssl_connection.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>

namespace callcap {
namespace {

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
// Bytes per system call: large enough to amortize it, and small enough to stay in the L2 cache.
constexpr size_t kTransferSize = 128 << 10;
// Bytes per direction and event, so that one connection cannot occupy the loop.
constexpr size_t kEventBudget = 4 * kTransferSize;
constexpr Duration kHandshakeTimeout = 10 * kSecond;

Status make_transport_error(int error_number) {
  return absl::UnavailableError(std::generic_category().message(error_number));
}

}  // namespace

OpenSslConnection::OpenSslConnection(EpollLoop& loop, SSL_CTX& context, FileDescriptor socket, Side side)
    : loop_(loop), socket_(std::move(socket)), ssl_(SSL_new(&context)) {
  BIO* bio = BIO_new(get_bio_method());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_set_read_ahead(ssl_.get(), 1);
  SSL_set_default_read_buffer_len(ssl_.get(), kTransferSize);
  side == Side::kClient ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

OpenSslConnection::~OpenSslConnection() {
  loop_.cancel_timer(handshake_timer_);
  if (socket_.is_valid()) loop_.unwatch_descriptor(socket_.get());
}

const BIO_METHOD* OpenSslConnection::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "callcap");
    BIO_meth_set_write(method, [](BIO* bio, const char* source, int size) {
      Bytes& ciphertext = static_cast<OpenSslConnection*>(BIO_get_data(bio))->ciphertext_;
      const ByteView bytes = as_bytes({source, static_cast<size_t>(size)});
      if (bytes.size() >= kRecordSize) ciphertext.reserve(kTransferSize + 2 * kRecordSize);
      ciphertext.insert(ciphertext.end(), bytes.begin(), bytes.end());
      return size;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* destination, int size) {
      const int count =
          static_cast<OpenSslConnection*>(BIO_get_data(bio))->receive_ciphertext(destination, size);
      count < 0 ? BIO_set_retry_read(bio) : BIO_clear_retry_flags(bio);
      return count;
    });
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  return kMethod;
}

// Returns the byte count, 0 if the connection has ended, or -1 to retry on the next event.
int OpenSslConnection::receive_ciphertext(char* destination, int size) {
  if (receive_budget_ == 0) return -1;
  const ssize_t count = recv(socket_.get(), destination, size, 0);
  // A short read has emptied the socket, so another call would only return EAGAIN.
  receive_budget_ = count < size ? 0 : receive_budget_ - std::min<size_t>(receive_budget_, count);
  if (count >= 0 || errno == EAGAIN) return static_cast<int>(count);
  receive_error_number_ = errno;
  return 0;
}

void OpenSslConnection::start_io(FrameHandler on_frame, CloseHandler on_close) {
  on_frame_ = std::move(on_frame);
  on_close_ = std::move(on_close);
  loop_.watch_descriptor(socket_.get(), EPOLLIN | EPOLLOUT,
                         [this](uint32_t events) { handle_events(events); });
  handshake_timer_ = loop_.start_timer(
      kHandshakeTimeout, [this] { close_connection(absl::UnavailableError("TLS handshake timed out")); });
}

Status OpenSslConnection::send_frame(RpcFrame frame) {
  const uint64_t request_id = frame.request_id;
  ASSIGN_OR_RETURN(std::vector<SharedBytes> pieces, encode_rpc_frame(std::move(frame)));
  outgoing_frames_.push_back({request_id, std::move(pieces)});
  if (!is_watching_output_ && !std::exchange(is_flush_posted_, true)) {
    loop_.post_callback([weak_self = weak_from_this()] {
      const auto self = weak_self.lock();
      if (!self) return;
      self->is_flush_posted_ = false;
      self->handle_events(EPOLLOUT);
    });
  }
  return absl::OkStatus();
}

void OpenSslConnection::cancel_frame(uint64_t request_id) {
  const auto frame = std::ranges::find(outgoing_frames_, request_id, &OutgoingFrame::request_id);
  if (frame != outgoing_frames_.end() && frame->piece_index == 0 && frame->piece_offset == 0)
    outgoing_frames_.erase(frame);
}

void OpenSslConnection::handle_events(uint32_t events) {
  if (!socket_.is_valid()) return;
  const auto self = shared_from_this();
  receive_budget_ = (events & ~EPOLLOUT) != 0 ? kEventBudget : 0;
  if (const Status status = transfer_frames(); !status.ok()) {
    send_ciphertext().IgnoreError();  // Delivers a TLS alert, which names the cause to the peer.
    close_connection(status);
    return;
  }
  const bool has_output =
      !ciphertext_.empty() || (!outgoing_frames_.empty() && SSL_is_init_finished(ssl_.get()));
  if (has_output != std::exchange(is_watching_output_, has_output)) {
    loop_.set_watched_events(socket_.get(), has_output ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }
}

void OpenSslConnection::close_connection(const Status& status) {
  const auto self = shared_from_this();
  loop_.cancel_timer(handshake_timer_);
  loop_.unwatch_descriptor(socket_.get());
  socket_ = FileDescriptor();
  on_close_(status);
}

Status OpenSslConnection::transfer_frames() {
  if (!SSL_is_init_finished(ssl_.get())) {
    RETURN_IF_ERROR(check_ssl_result(SSL_do_handshake(ssl_.get())));
    if (!SSL_is_init_finished(ssl_.get())) return send_ciphertext();
    loop_.cancel_timer(handshake_timer_);
  }
  if (receive_budget_ > 0 || SSL_has_pending(ssl_.get())) RETURN_IF_ERROR(receive_frames());
  RETURN_IF_ERROR(send_ciphertext());
  for (size_t size = 0; size < kEventBudget && ciphertext_.empty() && !outgoing_frames_.empty();
       size += kTransferSize) {
    RETURN_IF_ERROR(encrypt_frames());
    RETURN_IF_ERROR(send_ciphertext());
  }
  return absl::OkStatus();
}

Status OpenSslConnection::check_ssl_result(int result) {
  if (result > 0 || SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return absl::OkStatus();
  const std::string reason = take_openssl_error("connection closed");
  return receive_error_number_ != 0 ? make_transport_error(receive_error_number_)
                                    : absl::UnavailableError(reason);
}

Status OpenSslConnection::receive_frames() {
  while (true) {
    const MutableByteView buffer = decoder_.get_input_buffer();
    const int count = SSL_read(ssl_.get(), buffer.data(), static_cast<int>(buffer.size()));
    if (count <= 0) return check_ssl_result(count);
    ASSIGN_OR_RETURN(std::optional<RpcFrame> frame, decoder_.commit_input(count));
    if (frame) on_frame_(std::move(*frame));
  }
}

// Encrypts about kTransferSize bytes. Large pieces are encrypted without a copy; small ones share a record.
Status OpenSslConnection::encrypt_frames() {
  while (!outgoing_frames_.empty() && ciphertext_.size() < kTransferSize) {
    const ByteView piece = get_plaintext();
    const size_t capacity = round_up(kTransferSize - ciphertext_.size(), kRecordSize);
    if (const size_t size = std::min(piece.size(), capacity) / kRecordSize * kRecordSize; size > 0) {
      RETURN_IF_ERROR(check_ssl_result(SSL_write(ssl_.get(), piece.data(), static_cast<int>(size))));
      consume_plaintext(size);
      continue;
    }
    std::array<uint8_t, kRecordSize> record;
    size_t record_size = 0;
    while (!outgoing_frames_.empty() && record_size < record.size()) {
      const ByteView source = get_plaintext();
      const size_t size = std::min(source.size(), record.size() - record_size);
      std::memcpy(record.data() + record_size, source.data(), size);
      record_size += size;
      consume_plaintext(size);
    }
    RETURN_IF_ERROR(check_ssl_result(SSL_write(ssl_.get(), record.data(), static_cast<int>(record_size))));
  }
  return absl::OkStatus();
}

ByteView OpenSslConnection::get_plaintext() const {
  const OutgoingFrame& frame = outgoing_frames_.front();
  return frame.pieces[frame.piece_index].get_view().subspan(frame.piece_offset);
}

void OpenSslConnection::consume_plaintext(size_t size) {
  OutgoingFrame& frame = outgoing_frames_.front();
  frame.piece_offset += size;
  if (frame.piece_offset < frame.pieces[frame.piece_index].size()) return;
  frame.piece_offset = 0;
  if (++frame.piece_index == frame.pieces.size()) outgoing_frames_.pop_front();
}

Status OpenSslConnection::send_ciphertext() {
  if (ciphertext_.empty()) return absl::OkStatus();
  const ByteView unsent = ByteView(ciphertext_).subspan(sent_ciphertext_size_);
  const ssize_t count = send(socket_.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
  if (count < 0) return errno == EAGAIN ? absl::OkStatus() : make_transport_error(errno);
  sent_ciphertext_size_ += count;
  if (sent_ciphertext_size_ == ciphertext_.size()) {
    ciphertext_ = Bytes();  // Frees the memory: a node may hold thousands of mostly idle connections.
    sent_ciphertext_size_ = 0;
  }
  return absl::OkStatus();
}

}  // namespace callcap
