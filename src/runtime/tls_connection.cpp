#include "runtime/tls_connection.h"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>

#include "runtime/socket.h"

namespace callcap {
namespace {

// Bytes per system call: large enough to amortize it, and small enough to stay in the L2 cache.
constexpr size_t kTransferSize = 256 << 10;
// System calls per direction and event, so that one connection cannot occupy the loop.
constexpr int kMaxTransferCount = 4;
constexpr int kMaxLowWatermark = (kMaxTransferCount - 1) * kTransferSize;
// Long, because a handshake that overload delays would only be repeated. Requests have their own timeouts.
constexpr Duration kHandshakeTimeout = kMinute;
// For a client that sends nothing.
constexpr Duration kFirstRecordTimeout = 10 * kSecond;

// All connections of a loop share this buffer, so an idle connection holds none.
MutableByteView get_transfer_buffer() {
  thread_local Bytes buffer(kTransferSize);
  return buffer;
}

// Converts the result of send or recv to a byte count, which is 0 if the call would block.
StatusOr<size_t> check_transfer(ssize_t result) {
  if (result >= 0 || errno == EAGAIN) return std::max<ssize_t>(result, 0);
  return absl::UnavailableError(std::generic_category().message(errno));
}

}  // namespace

Status make_wrong_peer_error(std::string_view actual_name, std::string_view expected_name) {
  return absl::UnavailableError(
      fmt::format("the certificate at its address names {:?}, expected {:?}", actual_name, expected_name));
}

TlsConnection::TlsConnection(EpollLoop& loop, SSL_CTX& context, NetworkStatistics& statistics,
                             FileDescriptor socket, TlsSide side, std::string peer_name)
    : loop_(loop),
      statistics_(statistics),
      peer_name_(std::move(peer_name)),
      handshake_(std::in_place, context, side),
      socket_(std::move(socket)) {
  ++statistics_.open_connection_count;
  limit_retransmission_timeout(socket_);
  CALLCAP_CHECK(handshake_->process_record({}, unsent_output_).ok());
  has_handshake_started_ = side == TlsSide::kClient;
}

TlsConnection::~TlsConnection() {
  if (has_io_loop()) return;
  --statistics_.open_connection_count;
  close_socket();
}

void TlsConnection::run_on_io_loop(auto function) {
  if (!has_io_loop()) return function();
  io_loop_->post_callback([self = shared_from_this(), function = std::move(function)]() mutable {
    if (self->socket_.is_valid()) function();
  });
}

void TlsConnection::run_on_event_loop(auto function) {
  if (!has_io_loop()) return function();
  loop_.post_callback([self = shared_from_this(), function = std::move(function)]() mutable {
    if (!self->is_released_) function();
  });
}

void TlsConnection::use_io_loop(EpollLoop& io_loop) {
  // The caller can be a handler, and a flush that is already posted must still run on this loop.
  loop_.post_callback([weak_self = weak_from_this(), &io_loop] {
    const auto self = weak_self.lock();
    if (!self || self->has_io_loop() || !self->socket_.is_valid()) return;
    if (self->is_flush_posted_) return self->use_io_loop(io_loop);
    self->loop_.unwatch_descriptor(self->socket_.get());
    self->io_loop_ = &io_loop;
    self->run_on_io_loop([&connection = *self] { connection.watch_socket(); });
  });
}

void TlsConnection::release_io_loop() {
  if (!has_io_loop()) return;
  is_released_ = true;
  --statistics_.open_connection_count;
  run_on_io_loop([this] { close_socket(); });
}

void TlsConnection::watch_socket() {
  is_watching_output_ = true;
  io_loop_->watch_descriptor(socket_.get(), EPOLLIN | EPOLLOUT,
                             [this](uint32_t events) { handle_events(events); });
}

void TlsConnection::close_socket() {
  if (handshake_) loop_.cancel_timer(handshake_timer_);
  if (socket_.is_valid()) io_loop_->unwatch_descriptor(socket_.get());
  socket_ = FileDescriptor();
}

void TlsConnection::start_io(FrameHandler on_frame, CloseHandler on_close) {
  on_frame_ = std::move(on_frame);
  on_close_ = std::move(on_close);
  watch_socket();
  restart_handshake_timer();
}

void TlsConnection::restart_handshake_timer() {
  loop_.cancel_timer(handshake_timer_);
  handshake_timer_ =
      loop_.start_timer(has_handshake_started_ ? kHandshakeTimeout : kFirstRecordTimeout,
                        [this] { close_connection(absl::UnavailableError("TLS handshake timed out")); });
}

Status TlsConnection::send_frame(RpcFrame frame) {
  required_roles_ |= frame.message.required_roles;
  if (!handshake_) RETURN_IF_ERROR(check_peer_roles(frame.message.required_roles));
  // A response has an ID of the peer, which can equal that of a request of this node.
  const uint64_t request_id = frame.method.empty() ? 0 : frame.request_id;
  ASSIGN_OR_RETURN(std::vector<SharedBytes> pieces, encode_rpc_frame(std::move(frame)));
  statistics_.control_byte_count += pieces.front().size();
  for (const SharedBytes& piece : std::span(pieces).subspan(1))
    statistics_.attachment_byte_count += piece.size();
  run_on_io_loop([this, request_id, pieces = std::move(pieces)]() mutable {
    outgoing_frames_.push_back({request_id, std::move(pieces)});
    if (is_watching_output_ || std::exchange(is_flush_posted_, true)) return;
    io_loop_->post_callback([weak_self = weak_from_this()] {
      const auto self = weak_self.lock();
      if (!self) return;
      self->is_flush_posted_ = false;
      self->handle_events(EPOLLOUT);
    });
  });
  return absl::OkStatus();
}

void TlsConnection::cancel_frame(uint64_t request_id) {
  run_on_io_loop([this, request_id] {
    const auto frame = std::ranges::find(outgoing_frames_, request_id, &OutgoingFrame::request_id);
    if (frame != outgoing_frames_.end() && frame->piece_index == 0 && frame->piece_offset == 0)
      outgoing_frames_.erase(frame);
  });
}

void TlsConnection::add_overdue_response() {
  run_on_io_loop([this] {
    if (overdue_response_count_++ == 0) set_frequent_keepalive(socket_, true);
  });
}

void TlsConnection::remove_overdue_response() {
  run_on_io_loop([this] {
    if (--overdue_response_count_ == 0) set_frequent_keepalive(socket_, false);
  });
}

void TlsConnection::defer_input() {
  run_on_io_loop([this] { is_input_deferred_ = true; });
}

void TlsConnection::handle_events(uint32_t events) {
  if (!socket_.is_valid()) return;
  const auto self = shared_from_this();
  Status status = (events & ~EPOLLOUT) != 0 ? receive_input() : absl::OkStatus();
  status.Update(send_output());  // After a failed handshake, this sends the alert that names the cause.
  if (!status.ok()) {
    close_connection(status);
    return;
  }
  const bool has_output = !unsent_output_.empty() || (!outgoing_frames_.empty() && send_cipher_);
  if (has_output != std::exchange(is_watching_output_, has_output)) {
    io_loop_->set_watched_events(socket_.get(), has_output ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }
  const bool is_transferring =
      handshake_ || has_output || !partial_record_.empty() || decoder_.has_partial_frame();
  io_loop_->set_deferred(socket_.get(), is_input_deferred_ && !is_transferring);
}

void TlsConnection::close_connection(const Status& status) {
  const auto self = shared_from_this();
  close_socket();
  run_on_event_loop([this, status] { on_close_(status); });
}

Status TlsConnection::receive_input() {
  const MutableByteView buffer = get_transfer_buffer();
  size_t size = std::ranges::copy(partial_record_, buffer.begin()).out - buffer.begin();
  for (int transfer = 0; transfer < kMaxTransferCount; ++transfer) {
    const size_t capacity = buffer.size() - size;
    const ssize_t result = recv(socket_.get(), buffer.data() + size, capacity, 0);
    if (result == 0) return absl::UnavailableError("connection closed");
    ASSIGN_OR_RETURN(const size_t received_size, check_transfer(result));
    MutableByteView input = buffer.first(size + received_size);
    while (true) {
      ASSIGN_OR_RETURN(const size_t record_size, get_tls_record_size(input));
      if (record_size == 0) break;
      RETURN_IF_ERROR(handshake_ ? continue_handshake(input.first(record_size))
                                 : process_record(input.first(record_size)));
      input = input.subspan(record_size);
    }
    size = input.size();
    std::memmove(buffer.data(), input.data(), size);
    if (received_size < capacity) break;
  }
  partial_record_ = Bytes(buffer.begin(), buffer.begin() + size);
  update_low_watermark();
  return absl::OkStatus();
}

// Without it, every TCP segment of a large frame would wake the loop.
void TlsConnection::update_low_watermark() {
  // Records are larger than their plaintext, so at least this many bytes follow.
  const int missing_size =
      static_cast<int>(decoder_.get_missing_attachment_size()) - static_cast<int>(partial_record_.size());
  const int size = std::clamp(missing_size, 1, kMaxLowWatermark);
  if (std::exchange(low_watermark_, size) != size) set_receive_low_watermark(socket_, size);
}

Status TlsConnection::continue_handshake(ByteView record) {
  if (!std::exchange(has_handshake_started_, true)) restart_handshake_timer();
  RETURN_IF_ERROR(handshake_->process_record(record, unsent_output_));
  if (!handshake_->is_complete()) return absl::OkStatus();
  const std::string name = handshake_->get_peer_name();
  if (!peer_name_.empty() && name != peer_name_) return make_wrong_peer_error(name, peer_name_);
  peer_name_ = name;
  peer_roles_ = handshake_->get_peer_roles();
  RETURN_IF_ERROR(check_peer_roles(required_roles_));
  send_cipher_.emplace(handshake_->get_send_secret());
  receive_cipher_.emplace(handshake_->get_receive_secret());
  handshake_.reset();
  adapt_congestion_control(socket_);
  ++statistics_.handshake_count;
  loop_.cancel_timer(handshake_timer_);
  return absl::OkStatus();
}

Status TlsConnection::check_peer_roles(RoleMask required_roles) const {
  const RoleMask missing_roles = required_roles & ~peer_roles_;
  if (missing_roles == 0) return absl::OkStatus();
  return absl::UnavailableError("its certificate lacks the role " + format_roles(missing_roles));
}

Status TlsConnection::process_record(MutableByteView record) {
  // A record inside a large attachment is decrypted to its final location.
  if (const MutableByteView destination = decoder_.get_input_buffer(); destination.size() >= record.size()) {
    ASSIGN_OR_RETURN(const size_t size, receive_cipher_->decrypt_record(record, destination.data()));
    return commit_plaintext(size);
  }
  uint8_t* const output = record.data() + kTlsHeaderSize;
  ASSIGN_OR_RETURN(const size_t plaintext_size, receive_cipher_->decrypt_record(record, output));
  for (ByteView plaintext(output, plaintext_size); !plaintext.empty();) {
    const MutableByteView destination = decoder_.get_input_buffer();
    const size_t size = std::min(plaintext.size(), destination.size());
    std::memcpy(destination.data(), plaintext.data(), size);
    plaintext = plaintext.subspan(size);
    RETURN_IF_ERROR(commit_plaintext(size));
  }
  return absl::OkStatus();
}

Status TlsConnection::commit_plaintext(size_t size) {
  ASSIGN_OR_RETURN(std::optional<RpcFrame> frame, decoder_.commit_input(size));
  if (frame) run_on_event_loop([this, frame = std::move(*frame)]() mutable { on_frame_(std::move(frame)); });
  return absl::OkStatus();
}

Status TlsConnection::send_output() {
  if (!unsent_output_.empty()) RETURN_IF_ERROR(send_bytes(unsent_output_));
  const MutableByteView buffer = get_transfer_buffer();
  for (int transfer = 0; transfer < kMaxTransferCount; ++transfer) {
    if (!send_cipher_ || !unsent_output_.empty() || outgoing_frames_.empty()) break;
    size_t size = 0;
    while (!outgoing_frames_.empty() && size + kMaxTlsRecordSize <= buffer.size())
      size += encrypt_record(&buffer[size]);
    RETURN_IF_ERROR(send_bytes(buffer.first(size)));
  }
  return absl::OkStatus();
}

// Fills one record from the queued frames, and returns its size.
size_t TlsConnection::encrypt_record(uint8_t* output) {
  std::vector<ByteView> plaintext;
  auto frame = outgoing_frames_.begin();
  for (size_t capacity = kMaxTlsPlaintextSize; capacity > 0 && frame != outgoing_frames_.end();) {
    const ByteView piece = frame->pieces[frame->piece_index].get_view().subspan(frame->piece_offset);
    const size_t size = std::min(piece.size(), capacity);
    plaintext.push_back(piece.first(size));
    capacity -= size;
    frame->piece_offset = size < piece.size() ? frame->piece_offset + size : 0;
    if (size == piece.size() && ++frame->piece_index == frame->pieces.size()) ++frame;
  }
  const size_t record_size = send_cipher_->encrypt_data(std::move(plaintext), output);
  outgoing_frames_.erase(outgoing_frames_.begin(), frame);
  return record_size;
}

Status TlsConnection::send_bytes(ByteView bytes) {
  ASSIGN_OR_RETURN(const size_t sent_size,
                   check_transfer(send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL)));
  unsent_output_ = Bytes(bytes.begin() + sent_size, bytes.end());
  return absl::OkStatus();
}

}  // namespace callcap
