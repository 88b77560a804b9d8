#include "api/https_server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <csignal>

#include "api/eviction_order.h"
#include "api/https_connection.h"
#include "api/response_writer.h"
#include "base/tls_groups.h"
#include "runtime/reloading_tls_context.h"
#include "runtime/socket.h"
#include "runtime/tls_handshake.h"

namespace callcap {
namespace {

using State = HttpsConnection::State;

constexpr size_t kMaxHandlerCount = 512;
// Long enough for Wireshark to start at the other end of a pipe.
constexpr Duration kResponseTimeout = 30 * kSecond;
constexpr Duration kCloseTimeout = 250 * kMillisecond;

StatusOr<TlsContext> create_https_context(const ApiOptions& options) {
  TlsContext context(SSL_CTX_new(TLS_server_method()));
  RETURN_IF_ERROR(check_openssl(context != nullptr, "cannot create a TLS context"));
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  // Encryption is a quarter of a download's time on its thread. Every TLS 1.3 client has this cheapest suite.
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set1_groups_list(context.get(), kTlsGroups);
  SSL_CTX_set_num_tickets(context.get(), 0);  // Commands never resume a session.
  // A read returns after each record without data, so that a stream of them cannot occupy the thread.
  SSL_CTX_clear_mode(context.get(), SSL_MODE_AUTO_RETRY);
  RETURN_IF_ERROR(load_tls_identity(*context, options.certificate_file, options.key_file));
  return context;
}

// The node's other roles keep at least half of the process's descriptors.
size_t limit_connection_count(size_t count) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 ? std::min<size_t>(count, limit.rlim_cur / 2) : count;
}

// One event loop owns every waiting connection, and may evict any of them. A handler thread owns a connection
// while it answers a complete request, and waits for the client only if that request is authenticated.
class HttpsServer final : public ApiServer {
 public:
  HttpsServer(FileDescriptor listener, ReloadingTlsContext context, const ApiOptions& options,
              HttpHandler handler)
      : listener_(std::move(listener)),
        context_(std::move(context)),
        request_timeout_(options.request_timeout),
        max_waiting_count_(limit_connection_count(options.max_waiting_connection_count)),
        handler_(std::move(handler)) {
    loop_.watch_descriptor(listener_.get(), EPOLLIN, [this](uint32_t /*events*/) { accept_client(); });
    loop_thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "https-loop");
      loop_.run_until_stopped();
    });
  }

  ~HttpsServer() override {
    eventfd_write(stop_event_.get(), 1);
    loop_.request_stop();
    loop_thread_.join();
  }

  uint16_t get_port() const override { return get_local_port(listener_.get()); }

 private:
  struct WaitingConnection {
    std::unique_ptr<HttpsConnection> connection;
    EvictionOrder::Entry eviction_entry;
    EventLoop::TimerId timer;
  };

  void accept_client() {
    FileDescriptor socket = accept_connection(loop_, listener_.get());
    if (!socket.is_valid()) return;
    const int timeout_ms = kResponseTimeout / kMillisecond;
    setsockopt(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof(timeout_ms));
    add_connection(std::make_unique<HttpsConnection>(std::move(socket), context_.get_context()));
  }

  // Starts the timeout of the connection's state.
  void add_connection(std::unique_ptr<HttpsConnection> connection) {
    const State state = connection->get_state();
    if (state == State::kClosed) return;
    if (waiting_.size() >= max_waiting_count_) remove_connection(eviction_order_.select_victim());
    const uint64_t id = next_id_++;
    if (state == State::kHasRequest) {
      queued_ids_.insert(id);
    } else {
      loop_.watch_descriptor(connection->get_socket().get_descriptor(), connection->get_awaited_events(),
                             [this, id](uint32_t /*events*/) { advance_connection(id); });
    }
    const EvictionOrder::Entry entry{connection->get_client_address(), connection->is_authenticated(), id};
    eviction_order_.add_entry(entry);
    const Duration timeout = state == State::kReceiving ? request_timeout_
                             : state == State::kClosing ? kCloseTimeout
                                                        : kResponseTimeout;
    waiting_[id] = {std::move(connection), entry,
                    loop_.start_timer(timeout, [this, id] { remove_connection(id); })};
  }

  std::unique_ptr<HttpsConnection> remove_connection(uint64_t id) {
    auto [connection, eviction_entry, timer] = std::move(waiting_.extract(id).mapped());
    loop_.cancel_timer(timer);
    if (queued_ids_.erase(id) == 0) loop_.unwatch_descriptor(connection->get_socket().get_descriptor());
    eviction_order_.remove_entry(eviction_entry);
    return std::move(connection);
  }

  void advance_connection(uint64_t id) {
    HttpsConnection& connection = *waiting_.at(id).connection;
    const State previous_state = connection.get_state();
    connection.advance_state();
    if (connection.get_state() == previous_state) {
      loop_.set_watched_events(connection.get_socket().get_descriptor(), connection.get_awaited_events());
      return;
    }
    add_connection(remove_connection(id));
    start_handlers();
  }

  void start_handlers() {
    for (; !queued_ids_.empty() && handler_count_ < kMaxHandlerCount; ++handler_count_) {
      handler_threads_.post_job([this, connection = remove_connection(*queued_ids_.begin())]() mutable {
        answer_request(*connection);
        loop_.post_callback([this, connection = std::move(connection)]() mutable {
          --handler_count_;
          add_connection(std::move(connection));
          start_handlers();
        });
      });
    }
  }

  // Runs on a handler thread.
  void answer_request(HttpsConnection& connection) {
    const auto& [request, format] = connection.get_request();
    HttpResponse response = call_handler(request);
    if (response.is_authenticated) {
      connection.finish_response(writer_.send_response(connection.get_socket(), std::move(response), format));
    } else {
      connection.queue_response(response);
    }
    connection.advance_state();
  }

  HttpResponse call_handler(const HttpRequest& request) const {
    try {
      return handler_(request);
    } catch (const std::exception& exception) {
      spdlog::error("a request handler failed: {}", exception.what());
      return make_error_response(absl::InternalError("the request failed: see the node's log"));
    }
  }

  const FileDescriptor listener_;
  ReloadingTlsContext context_;
  const Duration request_timeout_;
  const size_t max_waiting_count_;
  const HttpHandler handler_;
  const FileDescriptor stop_event_{eventfd(0, EFD_CLOEXEC)};
  ResponseWriter writer_{{std::chrono::milliseconds(kResponseTimeout / kMillisecond), stop_event_.get()}};
  EpollLoop loop_;

  // Only `loop_thread_` uses these.
  std::map<uint64_t, WaitingConnection> waiting_;
  std::set<uint64_t> queued_ids_;  // The waiting connections with a complete request.
  EvictionOrder eviction_order_;
  uint64_t next_id_ = 0;
  size_t handler_count_ = 0;

  std::thread loop_thread_;
  ThreadPool handler_threads_{"https", kMaxHandlerCount};  // Last, so that its threads end first.
};

}  // namespace

StatusOr<std::unique_ptr<ApiServer>> start_https_server(const ApiOptions& options, HttpHandler handler) {
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  const auto create_context = [options] { return create_https_context(options); };
  ASSIGN_OR_RETURN(auto context, ReloadingTlsContext::load_context(
                                     {options.certificate_file, options.key_file}, create_context));
  ASSIGN_OR_RETURN(FileDescriptor listener, open_listener(options.listen_endpoint));
  return std::make_unique<HttpsServer>(std::move(listener), std::move(context), options, std::move(handler));
}

}  // namespace callcap
