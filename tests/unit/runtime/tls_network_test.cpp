#include "runtime/tls_network.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <latch>
#include <random>

#include "base/files.h"
#include "cluster/credentials.h"
#include "runtime/blocking_wait.h"
#include "runtime/rpc_frame.h"
#include "runtime/socket.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

const IpAddress kLoopback = *parse_ip_address("127.0.0.1");

class TestProcess {
 public:
  explicit TestProcess(const TlsFiles& files, uint16_t port = 0, const IpAddress& address = kLoopback)
      : listener_(open_tls_network(loop_, {address, port}, files).value()) {
    Network& network = *listener_.network;
    for (const std::string service : {"test", "repair"}) {
      network.register_handler(service + ".echo", [this](Message request) -> Task<StatusOr<Message>> {
        ++request_count;
        co_return request;
      });
      network.register_handler(service + ".hang", [this](Message request) -> Task<StatusOr<Message>> {
        co_await sleep_for(loop_, kDay);
        co_return request;
      });
    }
    network.register_handler("test.get_sender", [](Message request) -> Task<StatusOr<Message>> {
      co_return Message{request.peer_name};
    });
    network.register_handler("test.get_roles", [](Message request) -> Task<StatusOr<Message>> {
      co_return Message{format_roles(request.sender_roles)};
    });
    network.register_handler("test.fail", [](Message request) -> Task<StatusOr<Message>> {
      co_return absl::NotFoundError(request.body);
    });
    thread_ = std::jthread([this] { loop_.run_until_stopped(); });
  }
  ~TestProcess() { loop_.request_stop(); }

  const Endpoint& get_endpoint() const { return listener_.endpoint; }

  std::future<StatusOr<Message>> send_request(const Endpoint& destination, const char* method,
                                              Message request = {}, Duration timeout = kMinute) {
    if (request.peer_name.empty()) request.peer_name = "node";
    return submit_task(loop_, send_on_loop(destination, method, std::move(request), timeout));
  }

  NetworkStatistics get_statistics() { return submit_task(loop_, copy_statistics()).get(); }

  // Blocks the loop, once earlier calls have run, until `latch` is released.
  void wait_on_loop(std::latch& latch) {
    loop_.post_callback([&latch] { latch.arrive_and_wait(); });
  }

  std::atomic<int> request_count = 0;

 private:
  Task<NetworkStatistics> copy_statistics() const { co_return *listener_.statistics; }

  Task<StatusOr<Message>> send_on_loop(Endpoint destination, const char* method, Message request,
                                       Duration timeout) {
    co_return co_await listener_.network->send_request(destination, method, std::move(request), timeout);
  }

  EpollLoop loop_;
  ListeningNetwork listener_;
  std::jthread thread_;
};

class TlsNetworkTest : public testing::Test {
 protected:
  TlsFiles create_credentials(const std::string& name) {
    CALLCAP_CHECK(create_cluster_credentials(directory / name).ok());
    CALLCAP_CHECK(
        issue_certificate(directory / name, "node", {kLoopback}, {}, directory / name / "node").ok());
    return load_node_credentials(directory / name / "node")->files;
  }

  TemporaryDirectory directory;
  TlsFiles files = create_credentials("cluster");
};

Message make_random_message(uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto make_text = [&] {
    std::string text(random() % (size_t{1} << random() % 22), '\0');
    for (char& character : text) character = static_cast<char>(random());
    return text;
  };
  Message message{make_text()};
  while (random() % 4 != 0) message.attachments.emplace_back(make_text());
  message.delivery = static_cast<RpcDelivery>(seed % 3);
  return message;
}

TEST_F(TlsNetworkTest, DeliversOnlyToTheNamedNodeAndNamesTheSender) {
  ASSERT_TRUE(issue_certificate(directory / "cluster", "index4", {kLoopback}, {}, directory / "index4").ok());
  TestProcess server(load_node_credentials(directory / "index4")->files);
  TestProcess client(files);
  for (const auto& [sender, name] : {std::pair(&client, "node"), {&server, "index4"}}) {
    EXPECT_EQ(
        sender->send_request(server.get_endpoint(), "test.get_sender", {.peer_name = "index4"}).get()->body,
        name);
    EXPECT_EQ(
        sender->send_request(server.get_endpoint(), "test.echo", {.peer_name = "index1"}).get().status(),
        absl::UnavailableError(R"(the certificate at its address names "index4", expected "index1")"));
  }
  EXPECT_EQ(server.request_count, 0);
  // The client's connection also carries requests in this direction.
  EXPECT_FALSE(server.send_request(client.get_endpoint(), "test.echo", {.peer_name = "index1"}).get().ok());
  EXPECT_EQ(client.request_count, 0);
}

TEST_F(TlsNetworkTest, DeliversOnlyToANodeWithTheRequiredRolesAndReportsThoseOfTheSender) {
  ASSERT_TRUE(
      issue_certificate(directory / "cluster", "node", {kLoopback}, {}, directory / "proxy", kSnifferRole)
          .ok());
  TestProcess sniffer(load_node_credentials(directory / "proxy")->files);
  TestProcess store(files);
  // The first request waits for the handshake, and the second finds an open connection.
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(store.send_request(sniffer.get_endpoint(), "test.echo", {.required_roles = kStoreRole})
                  .get()
                  .status(),
              absl::UnavailableError("its certificate lacks the role store"));
    EXPECT_EQ(sniffer.send_request(store.get_endpoint(), "test.get_roles", {.required_roles = kStoreRole})
                  .get()
                  ->body,
              "sniffer");
  }
  EXPECT_EQ(sniffer.request_count, 0);
}

TEST_F(TlsNetworkTest, EchoesConcurrentMessagesOfAllSizes) {
  TestProcess server(files);
  TestProcess client(files);
  std::vector<std::future<StatusOr<Message>>> responses;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    responses.push_back(client.send_request((seed % 10 == 0 ? client : server).get_endpoint(),
                                            seed < 200 ? "test.echo" : "repair.echo",
                                            make_random_message(seed)));
  }
  for (uint64_t seed = 0; seed < responses.size(); ++seed) {
    const StatusOr<Message> response = responses[seed].get();
    const Message expected = make_random_message(seed);
    ASSERT_TRUE(response.ok()) << response.status();
    EXPECT_TRUE(response->body == expected.body);
    const auto get_text = [](const SharedBytes& bytes) { return as_text(bytes.get_view()); };
    EXPECT_TRUE(std::ranges::equal(response->attachments, expected.attachments, {}, get_text, get_text));
  }
}

TEST_F(TlsNetworkTest, ConcatenatesThePiecesOnlyOfRemoteAttachments) {
  TestProcess server(files);
  TestProcess client(files);
  Message request{.piece_counts = {1, 0, 3}};
  for (const char* piece : {"a", "bc", "", "d"}) request.attachments.emplace_back(std::string(piece));
  const auto echo_attachments = [&](const TestProcess& destination) {
    const Message response =
        client.send_request(destination.get_endpoint(), "test.echo", request).get().value();
    std::vector<std::string> texts;
    for (const SharedBytes& attachment : response.attachments)
      texts.emplace_back(as_text(attachment.get_view()));
    return texts;
  };
  EXPECT_THAT(echo_attachments(server), testing::ElementsAre("a", "", "bcd"));
  EXPECT_THAT(echo_attachments(client), testing::ElementsAre("a", "bc", "", "d"));
}

TEST_F(TlsNetworkTest, ReportsErrorsAndKeepsTheConnection) {
  TestProcess server(files);
  TestProcess client(files);
  const Endpoint endpoint = server.get_endpoint();
  EXPECT_EQ(client.send_request(endpoint, "test.fail", {"reason"}).get().status(),
            absl::NotFoundError("reason"));
  EXPECT_TRUE(absl::IsUnavailable(client.send_request(endpoint, "test.unknown").get().status()));
  EXPECT_TRUE(
      absl::IsDeadlineExceeded(client.send_request(endpoint, "test.hang", {}, kMillisecond).get().status()));
  const Message oversized{"", std::vector(257, SharedBytes(Bytes(1 << 20)))};
  EXPECT_TRUE(absl::IsInvalidArgument(client.send_request(endpoint, "test.echo", oversized).get().status()));
  EXPECT_TRUE(client.send_request(endpoint, "test.echo").get().ok());
}

TEST_F(TlsNetworkTest, ReconnectsAfterTheServerRestarts) {
  std::optional<TestProcess> server(files);
  const Endpoint endpoint = server->get_endpoint();
  TestProcess client(files);
  auto pending = client.send_request(endpoint, "test.hang");
  ASSERT_TRUE(client.send_request(endpoint, "test.echo").get().ok());
  server.reset();
  EXPECT_TRUE(absl::IsUnavailable(pending.get().status()));
  server.emplace(files, endpoint.port);
  EXPECT_TRUE(client.send_request(endpoint, "test.echo").get().ok());
}

TEST_F(TlsNetworkTest, RepairConnectionHasItsOwnThreadAndSurvivesTimeoutsAndRestarts) {
  const Message request{"", {SharedBytes(Bytes(1 << 20))}};
  std::optional<TestProcess> server(files);
  const Endpoint endpoint = server->get_endpoint();
  TestProcess client(files);
  for (int count = 0; count < 3; ++count)
    ASSERT_TRUE(client.send_request(endpoint, "repair.echo", request).get().ok());
  const auto has_repair_thread = [] {
    return std::ranges::any_of(std::filesystem::directory_iterator("/proc/self/task"), [](const auto& task) {
      return read_text_file(task.path() / "comm").value_or("") == "repair-io\n";
    });
  };
  EXPECT_TRUE(has_repair_thread());
  EXPECT_TRUE(absl::IsDeadlineExceeded(
      client.send_request(endpoint, "repair.hang", request, kMillisecond).get().status()));

  auto pending = client.send_request(endpoint, "repair.hang", request);
  ASSERT_TRUE(client.send_request(endpoint, "repair.echo", request).get().ok());
  server.reset();
  EXPECT_TRUE(absl::IsUnavailable(pending.get().status()));
  EXPECT_EQ(client.get_statistics().open_connection_count, 0u);
  server.emplace(files, endpoint.port);
  EXPECT_TRUE(client.send_request(endpoint, "repair.echo", request).get().ok());
}

TEST_F(TlsNetworkTest, SharesOneConnectionBetweenDirectionsAndDeferredRequests) {
  TestProcess first(files);
  TestProcess second(files);
  for (const size_t attachment_count : {0, 1}) {
    const Message request{"", std::vector(attachment_count, SharedBytes(Bytes(1 << 20))),
                          RpcDelivery::kDeferred};
    EXPECT_TRUE(first.send_request(second.get_endpoint(), "test.echo", request).get().ok());
    EXPECT_TRUE(second.send_request(first.get_endpoint(), "test.echo", request).get().ok());
  }
  EXPECT_EQ(first.get_statistics().handshake_count, 1);
  EXPECT_EQ(first.get_statistics().request_count, 2);
  EXPECT_TRUE(second.send_request(first.get_endpoint(), "test.echo").get().ok());
  EXPECT_TRUE(first.send_request(second.get_endpoint(), "test.echo").get().ok());
  EXPECT_EQ(first.get_statistics().handshake_count, 2);
}

TEST_F(TlsNetworkTest, KeepsOneOfTwoConcurrentConnectionsAndFailsNoRequest) {
  std::latch requests_queued(3);
  // The route to a loopback address has the source 127.0.0.1, as on a machine with several addresses.
  TestProcess first(files, 0, *parse_ip_address("127.0.0.2"));
  TestProcess second(files, 0, *parse_ip_address("127.0.0.3"));
  first.wait_on_loop(requests_queued);
  second.wait_on_loop(requests_queued);
  for (int round = 0; round < 20 || first.get_statistics().open_connection_count > 1; ++round) {
    ASSERT_LT(round, 10'000);
    auto first_response = first.send_request(second.get_endpoint(), "test.echo");
    auto second_response = second.send_request(first.get_endpoint(), "test.echo");
    if (round == 0) requests_queued.count_down();
    ASSERT_TRUE(first_response.get().ok() && second_response.get().ok());
  }
  EXPECT_EQ(second.get_statistics().handshake_count, 2);
  EXPECT_EQ(second.get_statistics().open_connection_count, 1);
}

TEST_F(TlsNetworkTest, ReconnectsAfterThePeerThatOpenedTheConnectionRestarts) {
  std::optional<TestProcess> client(files);
  const Endpoint endpoint = client->get_endpoint();
  TestProcess server(files);
  ASSERT_TRUE(client->send_request(server.get_endpoint(), "test.echo").get().ok());
  auto pending = server.send_request(endpoint, "test.hang");
  ASSERT_TRUE(server.send_request(endpoint, "test.echo").get().ok());
  client.reset();
  EXPECT_TRUE(absl::IsUnavailable(pending.get().status()));
  client.emplace(files, endpoint.port);
  EXPECT_TRUE(server.send_request(endpoint, "test.echo").get().ok());
}

// A connection in repair mode closes without a FIN or RST, as one does after TCP_USER_TIMEOUT.
int enable_repair_mode(uint16_t local_port) {
  int connection_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    const int mode = TCP_REPAIR_ON;
    connection_count += get_local_port(descriptor) == local_port &&
                        setsockopt(descriptor, IPPROTO_TCP, TCP_REPAIR, &mode, sizeof(mode)) == 0;
  }
  return connection_count;
}

TEST_F(TlsNetworkTest, FailsAPendingRequestIfThePeerDropsTheConnectionSilently) {
  std::optional<TestProcess> server(files);
  TestProcess client(files);
  auto response = client.send_request(server->get_endpoint(), "test.hang", {}, 20 * kSecond);
  ASSERT_TRUE(client.send_request(server->get_endpoint(), "test.echo").get().ok());
  // A delayed ACK of the client would cause an RST.
  ASSERT_EQ(response.wait_for(std::chrono::milliseconds(500)), std::future_status::timeout);
  ASSERT_EQ(enable_repair_mode(server->get_endpoint().port), 1);
  server.reset();
  EXPECT_EQ(response.get().status(), absl::UnavailableError("Connection reset by peer"));
}

TEST_F(TlsNetworkTest, RejectsACertificateOfAnotherAuthorityInBothDirections) {
  TlsFiles foreign_files = create_credentials("foreign");
  foreign_files.ca_file = files.ca_file;
  TestProcess member(files);
  TestProcess foreign(foreign_files);
  EXPECT_TRUE(absl::IsUnavailable(foreign.send_request(member.get_endpoint(), "test.echo").get().status()));
  EXPECT_TRUE(absl::IsUnavailable(member.send_request(foreign.get_endpoint(), "test.echo").get().status()));
  EXPECT_EQ(member.request_count + foreign.request_count, 0);
}

TEST(RpcFrameDecoder, RejectsAnUnknownVersionAndAnOversizedFrame) {
  for (const uint8_t version : {1, 2}) {
    RpcFrameDecoder decoder;
    const MutableByteView header = decoder.get_input_buffer();
    std::ranges::fill(header, 0xff);
    header[0] = version;
    EXPECT_THAT(get_message(decoder.commit_input(header.size()).status()),
                testing::HasSubstr(version == 1 ? "exceeds" : "version"));
  }
}

}  // namespace
}  // namespace callcap
