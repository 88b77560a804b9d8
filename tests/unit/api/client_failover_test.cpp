#include <poll.h>
#include <sys/socket.h>

#include <random>

#include "api/https_server.h"
#include "runtime/socket.h"
#include "runtime/tls_handshake.h"
#include "runtime/tls_socket.h"
#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

using namespace std::chrono_literals;

std::string make_random_text(size_t size) {
  std::mt19937 generator(1);
  std::string text(size, 0);
  std::ranges::generate(text, [&] { return static_cast<char>(generator()); });
  return text;
}

class ClientFailoverTest : public ApiTest {
 protected:
  std::string start_mock_node(const HttpResponse& response) {
    mock_nodes.push_back(
        start_https_server(options, [response](const HttpRequest&) { return response; }).value());
    return make_url(mock_nodes.back()->get_port());
  }

  // Downloads from a node that fails after `first_part`, and from one that then sends `second_body`.
  StatusOr<std::string> resume_download(const std::string& first_part, const std::string& second_body) {
    std::atomic<bool> has_bytes = false;
    const auto deadline = std::chrono::steady_clock::now() + 20s;
    const auto make_response = [](std::function<Status(const HttpResponse::Sink&)> write_body) {
      return HttpResponse{.headers = {{"Callcap-Revision", "r1"}},
                          .write_body = std::move(write_body),
                          .is_authenticated = true};
    };
    const std::vector<std::string> urls = {
        start_mock_node(make_response([&](const HttpResponse::Sink& sink) {
          constexpr size_t kPieceSize = size_t{64} << 10;
          for (size_t offset = 0; offset < first_part.size(); offset += kPieceSize)
            RETURN_IF_ERROR(sink(as_bytes(first_part).subspan(offset, kPieceSize)));
          return absl::UnavailableError("the node fails");
        })),
        start_mock_node(make_response([&](const HttpResponse::Sink& sink) {
          while (!has_bytes && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(1ms);
          return sink(as_bytes(second_body));
        }))};
    std::string body;
    const auto response = ApiClient::create_client({urls, "secret", directory + "/ca.pem"})
                              ->download_body("/file", [&](ByteView bytes) {
                                body += as_text(bytes);
                                has_bytes = true;

                                return absl::OkStatus();
                              });
    mock_nodes.clear();
    RETURN_IF_ERROR(response.status());
    return body;
  }

  std::vector<std::unique_ptr<ApiServer>> mock_nodes;
};

TEST_F(ClientFailoverTest, ResumesOnlyFromANodeThatRepeatsTheDeliveredBytes) {
  const std::string body = make_random_text(size_t{8} << 20);
  const std::string first_part = body.substr(0, body.size() / 2);
  EXPECT_TRUE(resume_download(first_part, body).value() == body);
  EXPECT_FALSE(resume_download(first_part, "other" + body).ok());
  EXPECT_FALSE(resume_download(first_part, "").ok());
}

TEST_F(ClientFailoverTest, ResumesFromItsOnlyNodeWhileEachAttemptAdvances) {
  constexpr size_t kPieceSize = size_t{64} << 10;
  const std::string body = make_random_text(size_t{12} << 20);
  std::atomic<size_t> request_count = 0;
  const auto write_body = [&](const HttpResponse::Sink& sink) {
    const size_t size = ++request_count * body.size() / 3;
    for (size_t offset = 0; offset < size; offset += kPieceSize)
      RETURN_IF_ERROR(sink(as_bytes(body).subspan(offset, kPieceSize)));
    return size == body.size() ? absl::OkStatus() : absl::DeadlineExceededError("the client is too slow");
  };
  const std::string url = start_mock_node({.write_body = write_body, .is_authenticated = true});
  std::string received;
  const auto response = ApiClient::create_client({{url}, "secret", directory + "/ca.pem"})
                            ->download_body("/file", [&](ByteView bytes) {
                              received += as_text(bytes);
                              return absl::OkStatus();
                            });
  mock_nodes.clear();
  EXPECT_TRUE(response.ok()) << response.status();
  EXPECT_TRUE(received == body);
}

TEST_F(ClientFailoverTest, SkipsAReverseProxyWithoutItsNode) {
  const ApiClient client = make_client("secret", {start_mock_node({502, "text/plain", "Bad Gateway"})});
  EXPECT_EQ(client.send_request("GET", "/v1/identity").value().status, 200);
}

TEST_F(ApiTest, WriteContinuesWhileThePeerReadsSlowly) {
  constexpr WaitLimit kLongLimit{60s, -1};
  constexpr WaitLimit kWriteLimit{3s, -1};
  const auto set_buffer_size = [](const FileDescriptor& socket, int option, int size) {
    ASSERT_EQ(setsockopt(socket.get(), SOL_SOCKET, option, &size, sizeof(size)), 0);
  };
  const IpAddress address = options.listen_endpoint.address;
  const FileDescriptor listener = open_listener({address, 0}).value();
  set_buffer_size(listener, SO_RCVBUF, 4096);
  FileDescriptor output = start_connection(address, {address, get_local_port(listener.get())}).value();
  set_buffer_size(output, SO_SNDBUF, 1 << 20);
  ASSERT_TRUE(wait_for_socket(listener.get(), POLLIN, kLongLimit).ok());
  const TlsContext server_context(SSL_CTX_new(TLS_server_method()));
  const TlsContext client_context(SSL_CTX_new(TLS_client_method()));
  ASSERT_TRUE(load_tls_identity(*server_context, options.certificate_file, options.key_file).ok());
  TlsSocket reader(FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)), *server_context);

  auto write_status = std::async(std::launch::async, [&] {
    TlsSocket writer(std::move(output), *client_context);
    RETURN_IF_ERROR(writer.complete_handshake(kLongLimit));
    return writer.write_bytes(std::string(size_t{3} << 20, 'a'), kWriteLimit);
  });
  ASSERT_TRUE(reader.complete_handshake(kLongLimit).ok());
  // 16 kB/s does not free a third of the send buffer within the timeout. The bytes are not decrypted.
  const auto slow_until = std::chrono::steady_clock::now() + kWriteLimit.timeout + 1s;
  char buffer[1600];
  while (write_status.wait_for(std::chrono::steady_clock::now() < slow_until ? 100ms : 0ms) !=
         std::future_status::ready)
    recv(reader.get_descriptor(), buffer, sizeof(buffer), 0);
  EXPECT_EQ(write_status.get(), absl::OkStatus());
}

}  // namespace
}  // namespace callcap::test
