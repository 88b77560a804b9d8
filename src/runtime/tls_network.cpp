#include "runtime/tls_network.h"

#include <sys/epoll.h>

#include "runtime/loop_pool.h"
#include "runtime/reloading_tls_context.h"
#include "runtime/socket.h"
#include "runtime/synchronization.h"
#include "runtime/tls_connection.h"

namespace callcap {
namespace {

constexpr size_t kMaxConnectionCount = 16384;
constexpr size_t kMaxSharedAttachmentSize = size_t{1} << 20;
// Both ends stop using an idle connection well before either closes it, so closing fails no request.
constexpr Duration kReuseTimeout = 20 * kMinute;
constexpr Duration kCloseDelay = 5 * kMinute;
constexpr Duration kOverdueDelay = 2 * kSecond;

// The first frame of a connection. The body is the sender's listening endpoint, and the attachment the
// channel.
constexpr char kHelloMethod[] = "connection.hello";
// The sender will send no request on this connection, because its own connection serves the channel.
constexpr char kRedundantMethod[] = "connection.redundant";
// Connections that two nodes open to each other within this time count as concurrent.
constexpr Duration kConcurrentOpenInterval = 10 * kSecond;
// Both ends send requests on these two channels. The other channels are named after a service.
constexpr char kImmediateChannel[] = "immediate";
constexpr char kDeferredChannel[] = "deferred";
// A storage server's repair needs more TLS throughput than one thread has. See journal/storage-servers.md.
constexpr char kRepairChannel[] = "repair";
constexpr size_t kRepairLoopCount = 6;

std::string choose_channel(const std::string& method, const Message& request) {
  size_t attachment_size = 0;
  for (const SharedBytes& attachment : request.attachments) attachment_size += attachment.size();
  if (request.delivery == RpcDelivery::kDeferred && attachment_size <= kMaxSharedAttachmentSize)
    return kDeferredChannel;
  return request.attachments.empty() ? kImmediateChannel : method.substr(0, method.find('.'));
}

class TlsNetwork : public Network {
 public:
  TlsNetwork(EpollLoop& loop, ReloadingTlsContext context, NetworkStatistics& statistics,
             FileDescriptor listener, const Endpoint& endpoint, std::string local_name)
      : loop_(loop),
        context_(std::move(context)),
        statistics_(statistics),
        listener_(std::move(listener)),
        endpoint_(endpoint),
        local_name_(std::move(local_name)) {
    loop_.watch_descriptor(listener_.get(), EPOLLIN, [this](uint32_t /*events*/) { accept_client(); });
    loop_.spawn_task(close_idle_connections());
  }
  ~TlsNetwork() override { loop_.unwatch_descriptor(listener_.get()); }

  Task<StatusOr<Message>> send_request(Endpoint destination, std::string method, Message request,
                                       Duration timeout) override {
    if (destination == endpoint_) return send_local_request(std::move(method), std::move(request), timeout);
    ChannelKey key{destination, request.peer_name, choose_channel(method, request)};
    return send_remote_request(
        std::move(key),
        {.request_id = next_request_id_++, .method = std::move(method), .message = std::move(request)},
        timeout);
  }

 private:
  using Response = Future<StatusOr<Message>>;

  struct ChannelKey {
    Endpoint endpoint;  // On which the peer listens.
    std::string peer_name;
    std::string channel;

    bool operator==(const ChannelKey&) const = default;
    template <typename State>
    friend State AbslHashValue(State state, const ChannelKey& key) {
      return State::combine(std::move(state), key.endpoint, key.peer_name, key.channel);
    }
  };

  struct StreamOwner {
    std::shared_ptr<TlsConnection> stream;

    void operator()(TlsConnection* /*stream*/) const { stream->release_io_loop(); }
  };

  struct Connection {
    std::unique_ptr<TlsConnection, StreamOwner> stream;
    IpAddress peer_address;
    Timestamp last_frame_time = 0;
    absl::flat_hash_map<uint64_t, Response> pending_responses;
    size_t running_handler_count = 0;
    std::optional<ChannelKey> opened_channel;  // Set if this node opened the connection.
    Timestamp open_time = last_frame_time;
    bool is_redundant = false;
    bool needs_io_loop = false;  // From its next frame on.

    bool is_idle() const { return pending_responses.empty() && running_handler_count == 0; }
  };

  static Task<StatusOr<Message>> wait_for_response(Response response, Duration timeout) {
    if (!co_await response.wait_until_ready(timeout)) co_return make_timeout_error(timeout);
    co_return std::move(response.get_value());
  }

  Task<StatusOr<Message>> send_local_request(std::string method, Message request, Duration timeout) {
    if (!request.peer_name.empty() && request.peer_name != local_name_)
      co_return make_wrong_peer_error(local_name_, request.peer_name);
    request.peer_name = local_name_;
    // As for a remote request, the handler never runs inside the caller's stack.
    co_await Suspend{[this](std::coroutine_handle<> handle) { loop_.post_callback(handle); }};
    co_return co_await wait_for_response(
        start_task(loop_, dispatch_request(std::move(method), std::move(request))), timeout);
  }

  Task<StatusOr<Message>> send_remote_request(ChannelKey key, RpcFrame frame, Duration timeout) {
    const uint64_t request_id = frame.request_id;
    const Response response(loop_);
    CO_ASSIGN_OR_RETURN(const uint64_t connection_id, open_channel(key));
    Connection* connection = find_connection(connection_id);
    if (frame.message.delivery != RpcDelivery::kImmediate && key.channel != kImmediateChannel)
      connection->stream->defer_input();
    CO_RETURN_IF_ERROR(send_frame(*connection, std::move(frame)));
    connection->pending_responses.emplace(request_id, response);
    ++statistics_.request_count;

    if (!co_await response.wait_until_ready(std::min(timeout, kOverdueDelay)) && timeout > kOverdueDelay)
      co_await wait_for_overdue_response(connection_id, response, timeout - kOverdueDelay);
    connection = find_connection(connection_id);
    if (connection && !response.is_ready()) {
      connection->pending_responses.erase(request_id);
      connection->stream->cancel_frame(request_id);
    }
    close_if_redundant(connection_id);
    if (!response.is_ready()) co_return make_timeout_error(timeout);
    co_return std::move(response.get_value());
  }

  Task<> wait_for_overdue_response(uint64_t connection_id, Response response, Duration timeout) {
    if (Connection* connection = find_connection(connection_id)) connection->stream->add_overdue_response();
    co_await response.wait_until_ready(timeout);
    if (Connection* connection = find_connection(connection_id))
      connection->stream->remove_overdue_response();
  }

  Connection* find_connection(uint64_t connection_id) {
    const auto entry = connections_.find(connection_id);
    return entry == connections_.end() ? nullptr : &entry->second;
  }

  Status send_frame(Connection& connection, RpcFrame frame) {
    connection.last_frame_time = loop_.get_monotonic_time();
    return connection.stream->send_frame(std::move(frame));
  }

  // Returns the ID of the channel's connection.
  StatusOr<uint64_t> open_channel(const ChannelKey& key) {
    uint64_t& connection_id = channels_[key];
    const Connection* connection = find_connection(connection_id);
    if (connection && loop_.get_monotonic_time() < connection->last_frame_time + kReuseTimeout)
      return connection_id;
    ASSIGN_OR_RETURN(FileDescriptor socket, start_connection(endpoint_.address, key.endpoint));
    connection_id = add_connection(std::move(socket), key.endpoint.address, TlsSide::kClient, key.peer_name);
    connections_.at(connection_id).opened_channel = key;
    connections_.at(connection_id).needs_io_loop = key.channel == kRepairChannel;
    RETURN_IF_ERROR(send_frame(
        connections_.at(connection_id),
        {.method = kHelloMethod, .message = {encode_endpoint(endpoint_), {SharedBytes(key.channel)}}}));
    return connection_id;
  }

  void accept_client() {
    FileDescriptor socket = accept_connection(loop_, listener_.get());
    if (!socket.is_valid() || connections_.size() >= kMaxConnectionCount) return;
    const IpAddress peer_address = get_peer_address(socket.get());
    add_connection(std::move(socket), peer_address, TlsSide::kServer, "");
  }

  uint64_t add_connection(FileDescriptor socket, const IpAddress& peer_address, TlsSide side,
                          const std::string& peer_name) {
    const uint64_t connection_id = next_connection_id_++;
    const auto stream = std::make_shared<TlsConnection>(loop_, context_.get_context(), statistics_,
                                                        std::move(socket), side, peer_name);
    connections_[connection_id] = {{stream.get(), {stream}}, peer_address, loop_.get_monotonic_time()};
    stream->start_io(
        [this, connection_id](RpcFrame frame) { receive_frame(connection_id, std::move(frame)); },
        [this, connection_id](const Status& status) { fail_connection(connection_id, status); });
    return connection_id;
  }

  void receive_frame(uint64_t connection_id, RpcFrame frame) {
    Connection& connection = connections_.at(connection_id);
    connection.last_frame_time = loop_.get_monotonic_time();
    if (std::exchange(connection.needs_io_loop, false))
      connection.stream->use_io_loop(repair_loops_.get_next_loop());
    if (frame.method.empty()) {
      complete_request(connection, std::move(frame));
    } else if (frame.method == kHelloMethod) {
      receive_hello(connection_id, frame.message);
    } else if (frame.method == kRedundantMethod) {
      connection.is_redundant = connection.opened_channel.has_value();
      // The stream may be about to pass on further frames.
      loop_.post_callback([this, connection_id] { close_if_redundant(connection_id); });
    } else {
      frame.message.peer_name = connection.stream->get_peer_name();
      frame.message.sender_roles = connection.stream->get_peer_roles();
      loop_.spawn_task(serve_request(connection_id, std::move(frame)));
    }
  }

  // The new connection replaces the channel's previous one, which may lead to a machine that has rebooted. Of
  // two concurrent connections, both ends keep the one from the lower endpoint.
  void receive_hello(uint64_t connection_id, const Message& hello) {
    if (hello.attachments.empty()) return;
    Connection& connection = connections_.at(connection_id);
    const Endpoint peer = decode_endpoint(hello.body);
    const std::string channel(as_text(hello.attachments[0].get_view()));
    if (channel == kDeferredChannel) connection.stream->defer_input();
    connection.needs_io_loop = channel == kRepairChannel;
    if (peer.address != connection.peer_address ||
        (channel != kImmediateChannel && channel != kDeferredChannel))
      return;
    uint64_t& current_id = channels_[{peer, connection.stream->get_peer_name(), channel}];
    const Connection* current = find_connection(current_id);
    if (current && current->opened_channel && endpoint_ < peer &&
        connection.open_time < current->open_time + kConcurrentOpenInterval) {
      send_frame(connection, {.method = kRedundantMethod}).IgnoreError();
    } else {
      close_if_redundant(std::exchange(current_id, connection_id));
    }
  }

  void close_if_redundant(uint64_t connection_id) {
    const Connection* connection = find_connection(connection_id);
    if (connection && connection->is_redundant && connection->is_idle() &&
        channels_[*connection->opened_channel] != connection_id) {
      connections_.erase(connection_id);
    }
  }

  static void complete_request(Connection& connection, RpcFrame frame) {
    const auto pending = connection.pending_responses.extract(frame.request_id);
    if (!pending) return;
    if (frame.status_code == absl::StatusCode::kOk) {
      pending.mapped().set_value(std::move(frame.message));
    } else {
      pending.mapped().set_value(Status(frame.status_code, frame.message.body));
    }
  }

  void fail_connection(uint64_t connection_id, const Status& status) {
    const auto connection = connections_.extract(connection_id);
    for (const auto& [request_id, response] : connection.mapped().pending_responses) {
      response.set_value(absl::UnavailableError(status.message()));
    }
  }

  Task<> close_idle_connections() {
    while (true) {
      co_await sleep_for(loop_, kCloseDelay);
      const Timestamp threshold = loop_.get_monotonic_time() - kReuseTimeout - kCloseDelay;
      absl::erase_if(connections_, [&](const auto& entry) {
        const Connection& connection = entry.second;
        return connection.last_frame_time < threshold && connection.is_idle();
      });
      absl::erase_if(channels_, [&](const auto& entry) { return !connections_.contains(entry.second); });
    }
  }

  Task<> serve_request(uint64_t connection_id, RpcFrame request) {
    ++connections_.at(connection_id).running_handler_count;
    StatusOr<Message> result =
        co_await dispatch_request(std::move(request.method), std::move(request.message));
    Connection* connection = find_connection(connection_id);
    if (!connection) co_return;
    --connection->running_handler_count;
    const Status status =
        result.ok()
            ? send_frame(*connection, {.request_id = request.request_id, .message = std::move(*result)})
            : result.status();
    if (status.ok()) co_return;
    send_frame(
        *connection,
        {.request_id = request.request_id, .status_code = status.code(), .message = {get_message(status)}})
        .IgnoreError();
  }

  EpollLoop& loop_;
  ReloadingTlsContext context_;
  NetworkStatistics& statistics_;
  FileDescriptor listener_;
  Endpoint endpoint_;
  std::string local_name_;
  LoopPool repair_loops_{"repair-io", kRepairLoopCount};  // Outlives the connections.
  absl::flat_hash_map<uint64_t, Connection> connections_;
  absl::flat_hash_map<ChannelKey, uint64_t> channels_;  // To the ID of a connection, which may have closed.
  uint64_t next_request_id_ = 1;
  uint64_t next_connection_id_ = 1;
};

}  // namespace

StatusOr<ListeningNetwork> open_tls_network(EpollLoop& loop, const Endpoint& endpoint, const TlsFiles& files,
                                            std::string local_name) {
  const auto create_context = [files] { return create_tls_context(files); };
  ASSIGN_OR_RETURN(auto context,
                   ReloadingTlsContext::load_context({files.ca_file, files.certificate_file, files.key_file},
                                                     create_context));
  ASSIGN_OR_RETURN(FileDescriptor listener, open_listener(endpoint));
  const Endpoint bound_endpoint{endpoint.address, get_local_port(listener.get())};
  if (local_name.empty()) local_name = get_common_name(*SSL_CTX_get0_certificate(&context.get_context()));
  auto statistics = std::make_unique<NetworkStatistics>();
  auto network = std::make_unique<TlsNetwork>(loop, std::move(context), *statistics, std::move(listener),
                                              bound_endpoint, std::move(local_name));
  return ListeningNetwork{std::move(statistics), std::move(network), bound_endpoint};
}

}  // namespace callcap
