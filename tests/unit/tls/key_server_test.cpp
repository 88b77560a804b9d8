#include "tls/key_server.h"

#include <gmock/gmock.h>

#include <fstream>

#include "runtime/blocking_wait.h"
#include "runtime/epoll_loop.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

// Delivers each request to its own handlers, as if `sender_name` were in the sender's certificate.
class LocalNetwork : public Network {
 public:
  Task<StatusOr<Message>> send_request(Endpoint /*destination*/, std::string method, Message request,
                                       Duration /*timeout*/) override {
    request.peer_name = sender_name;
    return dispatch_request(std::move(method), std::move(request));
  }

  std::string sender_name = "gw7";
};

class KeyServerTest : public testing::Test {
 protected:
  KeyServerTest() { server_.start_serving(network_); }
  ~KeyServerTest() override { loop_.request_stop(); }

  void append_line(const char* line) { std::ofstream(directory_ / "keys", std::ios::app) << line << '\n'; }
  StatusOr<KeyClient::Keys> fetch_keys(KeyClient& client) {
    return submit_task(loop_, client.fetch_keys(network_)).get();
  }

  TemporaryDirectory directory_;
  EpollLoop loop_;
  LocalNetwork network_;
  KeyServer server_{loop_, {directory_ / "keys", directory_ / "absent"}, {"gw7"}};
  KeyClient client_{{"keys"}};
  std::jthread thread_{[this] { loop_.run_until_stopped(); }};
};

TEST_F(KeyServerTest, ClientGetsNewLinesAndARestartedOneGetsAll) {
  append_line("one");
  const KeyClient::Keys keys = fetch_keys(client_).value();
  EXPECT_EQ(keys.lines, "one\n");
  EXPECT_THAT(get_message(keys.file_status), testing::HasSubstr("absent: No such file"));
  append_line("two");
  EXPECT_EQ(fetch_keys(client_)->lines, "two\n");
  KeyClient restarted({"keys"});
  EXPECT_EQ(fetch_keys(restarted)->lines, "one\ntwo\n");
}

TEST_F(KeyServerTest, RefusesAnotherNodeOfTheCluster) {
  append_line("one");
  network_.sender_name = "relay1";
  EXPECT_TRUE(absl::IsPermissionDenied(fetch_keys(client_).status()));
}

}  // namespace
}  // namespace callcap
