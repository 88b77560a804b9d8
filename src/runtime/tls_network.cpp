#include "runtime/tls_network.h"

#include <sys/epoll.h>

#include "runtime/socket.h"
#include "runtime/synchronization.h"
#include "runtime/tls_connection.h"

namespace callcap {
namespace {

constexpr size_t kMaxAcceptedConnectionCount = 16384;
constexpr Duration kIdleTimeout = 5 * kMinute;

class TlsNetwork : public Network {
 public:
  TlsNetwork(EpollLoop& loop, TlsContext context, NetworkStatistics& statistics, FileDescriptor listener,
             const Endpoint& endpoint)
      : loop_(loop),
        context_(std::move(context)),
        statistics_(statistics),
        listener_(std::move(listener)),
        endpoint_(endpoint) {
    loop_.watch_descriptor(listener_.get(), EPOLLIN, [this](uint32_t /*events*/) { accept_client(); });
    loop_.spawn_task(close_idle_channels());
  }
  ~TlsNetwork() override { loop_.unwatch_descriptor(listener_.get()); }

  Task<StatusOr<Message>> send_request(Endpoint destination, std::string method, Message request,
                                       Duration timeout) override {
    if (destination == endpoint_) return send_local_request(std::move(method), std::move(request), timeout);
    ChannelKey key{destination, request.attachments.empty() ? "" : method.substr(0, method.find('.'))};
    return send_remote_request(
        std::move(key),
        {.request_id = next_request_id_++, .method = std::move(method), .message = std::move(request)},
        timeout);
  }

 private:
  using Response = Future<StatusOr<Message>>;
  // The destination, and the service for requests with attachments.
  using ChannelKey = std::pair<Endpoint, std::string>;

  struct Channel {
    std::shared_ptr<TlsConnection> connection;
    absl::flat_hash_map<uint64_t, Response> pending_responses;
    bool is_recently_used = false;
  };

  static Task<StatusOr<Message>> wait_for_response(Response response, Duration timeout) {
    if (!co_await response.wait_until_ready(timeout)) co_return make_timeout_error(timeout);
    co_return std::move(response.get_value());
  }

  Task<StatusOr<Message>> send_local_request(std::string method, Message request, Duration timeout) {
    // As for a remote request, the handler never runs inside the caller's stack.
    co_await Suspend{[this](std::coroutine_handle<> handle) { loop_.post_callback(handle); }};
    co_return co_await wait_for_response(
        start_task(loop_, dispatch_request(std::move(method), std::move(request))), timeout);
  }

  Task<StatusOr<Message>> send_remote_request(ChannelKey key, RpcFrame frame, Duration timeout) {
    const uint64_t request_id = frame.request_id;
    const Response response(loop_);
    CO_ASSIGN_OR_RETURN(Channel* const channel, open_channel(key));
    CO_RETURN_IF_ERROR(channel->connection->send_frame(std::move(frame)));
    channel->pending_responses.emplace(request_id, response);
    channel->is_recently_used = true;
    ++statistics_.request_count;

    StatusOr<Message> result = co_await wait_for_response(response, timeout);
    if (const auto entry = channels_.find(key); !response.is_ready() && entry != channels_.end()) {
      entry->second.pending_responses.erase(request_id);
      entry->second.connection->cancel_frame(request_id);
    }
    co_return result;
  }

  StatusOr<Channel*> open_channel(const ChannelKey& key) {
    if (const auto entry = channels_.find(key); entry != channels_.end()) return &entry->second;
    ASSIGN_OR_RETURN(FileDescriptor socket, start_connection(key.first));
    Channel& channel = channels_[key];
    channel.connection =
        std::make_shared<TlsConnection>(loop_, *context_, statistics_, std::move(socket), TlsSide::kClient);
    channel.connection->start_io([this, key](RpcFrame frame) { complete_request(key, std::move(frame)); },
                                 [this, key](const Status& status) { fail_channel(key, status); });
    return &channel;
  }

  void complete_request(const ChannelKey& key, RpcFrame frame) {
    const auto pending = channels_.at(key).pending_responses.extract(frame.request_id);
    if (!pending) return;
    if (frame.status_code == absl::StatusCode::kOk) {
      pending.mapped().set_value(std::move(frame.message));
    } else {
      pending.mapped().set_value(Status(frame.status_code, frame.message.body));
    }
  }

  void fail_channel(const ChannelKey& key, const Status& status) {
    const auto channel = channels_.extract(key);
    for (const auto& [request_id, response] : channel.mapped().pending_responses) {
      response.set_value(absl::UnavailableError(status.message()));
    }
  }

  Task<> close_idle_channels() {
    while (true) {
      co_await sleep_for(loop_, kIdleTimeout);
      absl::erase_if(channels_, [](auto& entry) {
        return !std::exchange(entry.second.is_recently_used, false) && entry.second.pending_responses.empty();
      });
    }
  }

  void accept_client() {
    FileDescriptor socket = accept_connection(loop_, listener_.get());
    if (!socket.is_valid() || clients_.size() >= kMaxAcceptedConnectionCount) return;
    const uint64_t client_id = next_client_id_++;
    auto& connection = clients_[client_id];
    connection =
        std::make_shared<TlsConnection>(loop_, *context_, statistics_, std::move(socket), TlsSide::kServer);
    connection->start_io(
        [this, client_id](RpcFrame frame) { loop_.spawn_task(serve_request(client_id, std::move(frame))); },
        [this, client_id](const Status& /*status*/) { clients_.erase(client_id); });
  }

  Task<> serve_request(uint64_t client_id, RpcFrame request) {
    StatusOr<Message> result =
        co_await dispatch_request(std::move(request.method), std::move(request.message));
    const auto client = clients_.find(client_id);
    if (client == clients_.end()) co_return;
    TlsConnection& connection = *client->second;
    const Status status =
        result.ok() ? connection.send_frame({.request_id = request.request_id, .message = std::move(*result)})
                    : result.status();
    if (status.ok()) co_return;
    connection
        .send_frame({.request_id = request.request_id,
                     .status_code = status.code(),
                     .message = {get_message(status)}})
        .IgnoreError();
  }

  EpollLoop& loop_;
  TlsContext context_;
  NetworkStatistics& statistics_;
  FileDescriptor listener_;
  Endpoint endpoint_;
  absl::flat_hash_map<ChannelKey, Channel> channels_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<TlsConnection>> clients_;
  uint64_t next_request_id_ = 1;
  uint64_t next_client_id_ = 1;
};

}  // namespace

StatusOr<ListeningNetwork> open_tls_network(EpollLoop& loop, const Endpoint& endpoint,
                                            const TlsFiles& files) {
  ASSIGN_OR_RETURN(TlsContext context, create_tls_context(files));
  ASSIGN_OR_RETURN(FileDescriptor listener, open_listener(endpoint));
  const Endpoint bound_endpoint{endpoint.address, get_local_port(listener.get())};
  auto statistics = std::make_unique<NetworkStatistics>();
  auto network = std::make_unique<TlsNetwork>(loop, std::move(context), *statistics, std::move(listener),
                                              bound_endpoint);
  return ListeningNetwork{std::move(statistics), std::move(network), bound_endpoint};
}

}  // namespace callcap
