#include <poll.h>
#include <sys/resource.h>

#include "api/eviction_order.h"
#include "api/http_codec.h"
#include "runtime/socket.h"
#include "runtime/tls_handshake.h"
#include "runtime/tls_socket.h"
#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr WaitLimit kWaitLimit{std::chrono::seconds(60), -1};
constexpr char kIdentityRequest[] = "GET /v1/identity HTTP/1.1\r\nAuthorization: Bearer secret\r\n\r\n";

size_t count_threads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"),
                       std::filesystem::directory_iterator());
}

bool is_closed_by_server(const TlsSocket& socket) {
  return wait_for_socket(socket.get_descriptor(), POLLRDHUP, {{}, -1}).ok();
}

// Reads until the input ends with `suffix`, or else until the connection closes.
std::string receive_text(TlsSocket& socket, std::string_view suffix = {}) {
  std::string text;
  char buffer[4096];
  while (suffix.empty() || !text.ends_with(suffix)) {
    const StatusOr<size_t> size = socket.read_bytes(buffer, sizeof(buffer), kWaitLimit);
    EXPECT_FALSE(absl::IsDeadlineExceeded(size.status()));
    if (!size.ok()) break;
    text.append(buffer, *size);
  }
  return text;
}

std::string request_identity(TlsSocket& socket) {
  return socket.write_bytes(kIdentityRequest, kWaitLimit).ok() ? receive_text(socket, "}\n") : "";
}

class HttpsServerTest : public ApiTest {
 protected:
  HttpsServerTest() {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
    options.request_timeout = kHour;  // Only eviction closes a connection.
    restart_server();
  }

  TlsSocket connect_client(const char* source = "127.0.0.1") {
    FileDescriptor socket = start_connection(parse_ip_address(source).value(),
                                             {options.listen_endpoint.address, server->get_port()})
                                .value();
    EXPECT_TRUE(wait_for_socket(socket.get(), POLLOUT, kWaitLimit).ok());
    return {std::move(socket), *tls_context};
  }

  // Returns all that the server sends on a new connection.
  std::string exchange_text(const std::string& request) {
    TlsSocket socket = connect_client();
    EXPECT_TRUE(socket.write_bytes(request, kWaitLimit).ok());
    return receive_text(socket);
  }

  TlsContext tls_context{SSL_CTX_new(TLS_client_method())};
};

TEST_F(HttpsServerTest, UnauthenticatedConnectionsUseNoThreadAndExcludeNoUser) {
  const std::string dump = add_call(TestCall());
  const size_t thread_count = count_threads();
  // What each connection sends, and the end of the response that it reads.
  const std::pair<std::string, std::string> exchanges[] = {
      {"", ""},
      {"GET /healthz HTTP/1.1\r\nHost: ", ""},
      {"GET /healthz HTTP/1.1\r\n\r\n", "ok\n"},
      {"GET /v1/calls HTTP/1.1\r\nAuthorization: Bearer wrong\r\n\r\n", "}\n"}};
  std::vector<TlsSocket> sockets;
  for (const auto& [request, suffix] : exchanges) {
    for (int index = 0; index < 600; ++index) {
      TlsSocket& socket = sockets.emplace_back(connect_client());
      ASSERT_TRUE(socket.write_bytes(request, kWaitLimit).ok());
      if (!suffix.empty()) ASSERT_THAT(receive_text(socket, suffix), EndsWith(suffix));
    }
    EXPECT_TRUE(send_request("GET", "/v1/calls/call1/pcapng").body == dump) << request;
  }
  EXPECT_LT(count_threads(), thread_count + 100);
  EXPECT_LE(sockets.size() - std::ranges::count_if(sockets, is_closed_by_server),
            options.max_waiting_connection_count);
  EXPECT_TRUE(is_closed_by_server(sockets.front()));
  EXPECT_FALSE(is_closed_by_server(sockets.back()));
}

TEST_F(HttpsServerTest, EvictionSkipsAuthenticatedConnectionsAndOtherClients) {
  options.max_waiting_connection_count = 8;
  restart_server();
  TlsSocket other_client = connect_client("127.0.0.2");
  TlsSocket authenticated = connect_client();
  EXPECT_THAT(request_identity(authenticated), StartsWith("HTTP/1.1 200"));
  std::deque<TlsSocket> sockets;
  for (int index = 0; index < 100; ++index) sockets.push_back(connect_client());
  EXPECT_TRUE(wait_for_socket(sockets[90].get_descriptor(), POLLRDHUP, kWaitLimit).ok());
  EXPECT_THAT(request_identity(other_client), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(request_identity(authenticated), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpsServerTest, EvictsAnUnauthenticatedClientThatReadsNoResponse) {
  options.max_waiting_connection_count = 1;
  restart_server();
  TlsSocket socket = connect_client();
  // The server stops reading requests once their responses have filled the socket's buffers.
  Status status = socket.complete_handshake(kWaitLimit);
  for (int index = 0; index < 1'000'000 && status.ok(); ++index)
    status =
        socket.write_bytes("GET /call_page.js HTTP/1.1\r\nPadding: " + std::string(1000, 'a') + "\r\n\r\n",
                           {std::chrono::seconds(1), -1});
  ASSERT_TRUE(absl::IsDeadlineExceeded(status));
  for (int index = 0; index < 100 && !is_closed_by_server(socket); ++index) request_json("/v1/identity");
  EXPECT_TRUE(is_closed_by_server(socket));
}

TEST_F(HttpsServerTest, AnswersPipelinedRequestsInAnyDivision) {
  const std::string requests = std::string("HEAD /healthz HTTP/1.1\r\n\r\n") + kIdentityRequest +
                               "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n";
  const std::string responses = exchange_text(requests);
  EXPECT_THAT(responses, AllOf(HasSubstr("Content-Length: 3\r\n\r\nHTTP/1.1 200"),
                               HasSubstr("\"admin\"}\nHTTP/1.1 200"), EndsWith("\r\n\r\nok\n")));
  TlsSocket socket = connect_client();
  for (const char byte : requests) ASSERT_TRUE(socket.write_bytes({&byte, 1}, kWaitLimit).ok());
  EXPECT_EQ(receive_text(socket), responses);
}

TEST_F(HttpsServerTest, SendsADumpWithItsLengthOverHttp10) {
  const std::string dump = add_call(TestCall());
  const std::string response =
      exchange_text("GET /v1/calls/call1/pcapng HTTP/1.0\r\nauthorization: bearer secret\r\n\r\n");
  EXPECT_TRUE(response.ends_with("Content-Length: " + std::to_string(dump.size()) + "\r\n\r\n" + dump));
}

TEST_F(HttpsServerTest, RefusesMalformedAndOversizedRequests) {
  const auto pad_request = [](size_t size) {
    std::string request = "GET /healthz HTTP/1.0\r\nPadding: ";
    request.resize(size - kHeadTerminator.size(), 'a');
    return request.append(kHeadTerminator);
  };
  const std::pair<std::string, std::string> cases[] = {
      {"GET /" + std::string(10'000, 'a') + " HTTP/1.1\r\n\r\n", "414"},
      {"GET /" + std::string(40'000, 'a'), "414"},
      {pad_request(kMaxRequestHeadSize), "200"},
      {pad_request(kMaxRequestHeadSize + 1), "400"},
      {"POST /v1/tokens/a HTTP/1.1\r\nContent-Length: 10000\r\n\r\n" + std::string(10'000, 'a'), "413"},
      {"POST /v1/tokens/a HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n", "413"},
      {"POST /v1/tokens/a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", "413"},
      {"POST /v1/tokens/a HTTP/1.1\r\nContent-Length: x\r\n\r\n", "400"},
      {"POST /v1/tokens/a HTTP/1.0\r\nContent-Length: 0\r\n\r\n", "401"},
      {"PRI * HTTP/2.0\r\n\r\n", "400"},
      {"GET\r\n\r\n", "400"}};
  for (const auto& [request, expected_status] : cases)
    EXPECT_THAT(exchange_text(request), StartsWith("HTTP/1.1 " + expected_status)) << request.substr(0, 80);
}

TEST_F(ApiTest, ClosesAConnectionThatSendsTooSlowly) {
  options.request_timeout = 100 * kMillisecond;
  restart_server();
  const FileDescriptor socket =
      start_connection(options.listen_endpoint.address, {options.listen_endpoint.address, server->get_port()})
          .value();
  // The header of a 4096-byte TLS handshake record, and too few bytes to complete it.
  std::string record("\x16\x03\x01\x10");
  record.resize(3000);
  pollfd descriptor{socket.get(), POLLRDHUP};
  for (size_t index = 0; index < record.size() && poll(&descriptor, 1, 10) == 0; ++index)
    send(socket.get(), &record[index], 1, MSG_NOSIGNAL);
  EXPECT_NE(descriptor.revents, 0);
}

TEST(HttpCodec, DecodesEachPathSegmentAndParameter) {
  const auto result =
      parse_request_head("GET //v1/a%2Fb+c%3f@[::1]%/%4?to=%2B1+2&flag&x=a=b%26 HTTP/1.1\r\n\r\n");
  const HttpRequest& request = std::get<ParsedRequest>(result).request;
  EXPECT_THAT(request.path, testing::ElementsAre("v1", "a/b+c?@[::1]%", "%4"));
  EXPECT_EQ(request.parameters, (QueryParameters{{"to", "+1 2"}, {"flag", ""}, {"x", "a=b&"}}));
}

TEST(EvictionOrder, TreatsAnIpv6SubnetAsOneClient) {
  const auto make_entry = [](const char* address, uint64_t id) {
    return EvictionOrder::Entry{parse_ip_address(address).value(), false, id};
  };
  EvictionOrder order;
  order.add_entry(make_entry("2001:db8:0:1::1", 1));
  order.add_entry(make_entry("2001:db8::1", 2));
  order.add_entry(make_entry("2001:db8::2", 3));
  EXPECT_EQ(order.select_victim(), 2);
  order.remove_entry(make_entry("2001:db8::1", 2));
  EXPECT_EQ(order.select_victim(), 1);
}

}  // namespace
}  // namespace callcap::test
