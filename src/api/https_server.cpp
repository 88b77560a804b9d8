#include "api/https_server.h"

#include <absl/strings/str_split.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <csignal>

#include "api/https_connection.h"
#include "api/zstd_writer.h"
#include "base/tls_groups.h"
#include "runtime/socket.h"
#include "runtime/thread_pool.h"
#include "runtime/tls_handshake.h"

namespace callcap {
namespace {

constexpr size_t kMaxConnectionCount = 512;
constexpr size_t kMaxRequestSize = size_t{32} << 10;

StatusOr<TlsContext> create_https_context(const ApiOptions& options) {
  TlsContext context(SSL_CTX_new(TLS_server_method()));
  RETURN_IF_ERROR(check_openssl(context != nullptr, "cannot create a TLS context"));
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  // Encryption is a quarter of a download's time on its thread. Every TLS 1.3 client has this cheapest suite.
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set1_groups_list(context.get(), kTlsGroups);
  SSL_CTX_set_num_tickets(context.get(), 0);  // Commands never resume a session.
  RETURN_IF_ERROR(load_tls_identity(*context, options.certificate_file, options.key_file));
  return context;
}

bool has_body(const httplib::Request& request) {
  return request.has_header("Transfer-Encoding") || request.get_header_value<uint64_t>("Content-Length") != 0;
}

HttpRequest convert_request(const httplib::Request& request) {
  HttpRequest result{.method = request.method == "HEAD" ? "GET" : request.method,
                     .parameters = {request.params.begin(), request.params.end()},
                     .authorization = request.get_header_value("Authorization"),
                     .client_address = request.remote_addr};
  // request.path is already decoded, which turns "%2F" in a Call-ID into a separator.
  const std::string encoded_path = request.target.substr(0, request.target.find('?'));
  for (const auto segment : absl::StrSplit(encoded_path, '/', absl::SkipEmpty())) {
    result.path.push_back(httplib::detail::decode_url(std::string(segment), false));
  }
  return result;
}

// httplib parses requests and writes responses. Its own accept loop is not used, because that has a backlog
// of 5, no bound on the size or duration of a request, and fails on descriptors above 1023.
class HttpsServer final : public ApiServer, private httplib::Server {
 public:
  HttpsServer(FileDescriptor listener, TlsContext context, Duration request_timeout, HttpHandler handler)
      : listener_(std::move(listener)),
        context_(std::move(context)),
        request_timeout_(request_timeout),
        handler_(std::move(handler)) {
    svr_sock_ = listener_.get();  // Without it, httplib treats the server as stopping and streams no body.
    set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
      set_response(has_body(request) ? make_size_refusal() : handler_(convert_request(request)),
                   request.has_header("Accept-Encoding"), response);
      return HandlerResponse::Handled;
    });
    initialize_parser();
    threads_.post_job([this] { accept_connections(); });
  }

  ~HttpsServer() override {
    is_stopping_ = true;
    eventfd_write(stop_event_.get(), 1);
  }

  uint16_t get_port() const override { return get_local_port(listener_.get()); }

 private:
  static HttpResponse make_size_refusal() {
    HttpResponse response = make_error_response(absl::InvalidArgumentError("a request must have no body"));
    response.status = 413;
    return response;
  }

  // httplib builds a static table for its first request. ThreadSanitizer cannot see that table's guard, so
  // this parses an invalid request before any other thread can.
  void initialize_parser() {
    constexpr std::string_view kRequest = "GET / HTTP/0.0\r\n\r\n";
    httplib::detail::BufferStream stream;
    stream.write(kRequest.data(), kRequest.size());
    bool is_closed = false;
    process_request(stream, true, is_closed, nullptr);
  }

  void accept_connections() {
    pollfd descriptors[] = {{listener_.get(), POLLIN}, {stop_event_.get(), POLLIN}};
    while (!is_stopping_) {
      poll(descriptors, std::size(descriptors), -1);
      FileDescriptor socket = accept_connection(listener_.get());
      if (!socket.is_valid() && errno != EAGAIN) std::this_thread::sleep_for(std::chrono::milliseconds(10));
      if (!socket.is_valid() || connection_count_ >= kMaxConnectionCount) continue;
      ++connection_count_;
      threads_.post_job([this, socket = std::move(socket)]() mutable {
        serve_connection(std::move(socket));
        --connection_count_;
      });
    }
  }

  void serve_connection(FileDescriptor socket) {
    HttpsConnection connection(std::move(socket), *context_, stop_event_.get());
    bool is_reusable = true;
    const auto prepare_request = [&](httplib::Request& request) {
      is_reusable = !has_body(request);
      request.ranges.clear();
      // httplib would apply other codings itself, and Brotli at its slowest setting.
      const bool uses_zstd = accepts_zstd(request.get_header_value("Accept-Encoding"));
      request.headers.erase("Accept-Encoding");
      if (uses_zstd) request.set_header("Accept-Encoding", "zstd");
    };
    while (std::exchange(is_reusable, false) && !is_stopping_) {
      connection.start_request(std::chrono::microseconds(request_timeout_), kMaxRequestSize);
      bool is_closed = false;
      const bool is_answered = process_request(connection, false, is_closed, prepare_request);
      connection.flush_output();
      if (!is_answered || is_closed) break;
    }
    connection.close_gracefully();
  }

  void set_response(HttpResponse source, bool uses_zstd, httplib::Response& response) {
    response.status = source.status;
    for (const auto& [name, value] : source.headers) response.set_header(name, value);
    if (!source.write_body) {
      response.set_header("Content-Type", source.content_type);
      response.body = std::move(source.body);
      return;
    }
    if (uses_zstd) compress_body(source, response);
    // httplib's own chunked encoding copies each chunk several times.
    response.set_header("Transfer-Encoding", "chunked");
    response.set_content_provider(source.content_type,
                                  [this, source](size_t /*offset*/, httplib::DataSink& sink) {
                                    const Status status = stream_body(source, sink);
                                    if (!status.ok() && !absl::IsCancelled(status))
                                      spdlog::warn("download failed: {}", get_message(status));
                                    return status.ok();
                                  });
  }

  void compress_body(HttpResponse& source, httplib::Response& response) {
    response.set_header("Content-Encoding", "zstd");
    source.write_body = [this, write_body = std::move(source.write_body)](const HttpResponse::Sink& sink) {
      ZstdWriter writer(compression_threads_, sink);
      RETURN_IF_ERROR(write_body([&](ByteView bytes) { return writer.write_bytes(bytes); }));
      return writer.finish_body();
    };
  }

  Status stream_body(const HttpResponse& response, httplib::DataSink& sink) {
    const auto send_chunk = [&](ByteView bytes) {
      const std::string header = fmt::format("{:x}\r\n", bytes.size());
      for (const std::string_view text :
           {std::string_view(header), as_text(bytes), std::string_view("\r\n")}) {
        if (is_stopping_ || !sink.write(text.data(), text.size()))
          return absl::CancelledError("the connection is closed");
      }
      return absl::OkStatus();
    };
    // An empty chunk ends the body.
    RETURN_IF_ERROR(response.write_body(
        [&](ByteView bytes) { return bytes.empty() ? absl::OkStatus() : send_chunk(bytes); }));
    RETURN_IF_ERROR(send_chunk({}));
    sink.done();
    return absl::OkStatus();
  }

  FileDescriptor listener_;
  TlsContext context_;
  Duration request_timeout_;
  HttpHandler handler_;
  FileDescriptor stop_event_{eventfd(0, EFD_CLOEXEC)};
  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> connection_count_ = 0;
  ThreadPool compression_threads_{"compression", get_cpu_count()};
  ThreadPool threads_{"https", kMaxConnectionCount + 1};  // Last, so that its threads end first.
};

}  // namespace

StatusOr<std::unique_ptr<ApiServer>> start_https_server(const ApiOptions& options, HttpHandler handler) {
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  ASSIGN_OR_RETURN(TlsContext context, create_https_context(options));
  ASSIGN_OR_RETURN(FileDescriptor listener, open_listener(options.listen_endpoint));
  return std::make_unique<HttpsServer>(std::move(listener), std::move(context), options.request_timeout,
                                       std::move(handler));
}

}  // namespace callcap
