#include "cluster/grpc_call.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include <csignal>
#include <future>

#include "cluster/credentials.h"
#include "runtime/socket.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

enum FrameType : char {
  kData = 0,
  kHeaders = 1,
  kResetStream = 3,
  kSettings = 4,
  kPing = 6,
  kGoAway = 7,
  kWindowUpdate = 8
};

std::string make_frame(FrameType type, char flags, char stream_id, const std::string& payload) {
  return std::string{0, 0, static_cast<char>(payload.size()), type, flags, 0, 0, 0, stream_id} + payload;
}

// A literal HPACK field.
std::string make_header(const std::string& name, const std::string& value) {
  return std::string{0, static_cast<char>(name.size())} + name + static_cast<char>(value.size()) + value;
}

std::string make_trailers(const std::string& code, const std::string& message) {
  return make_frame(kHeaders, 5, 1, make_header("grpc-status", code) + make_header("grpc-message", message));
}

// The test is the server of `call`.
class GrpcCallTest : public testing::Test {
 protected:
  GrpcCallTest() {
    std::signal(SIGPIPE, SIG_IGN);
    CALLCAP_CHECK(create_cluster_credentials(directory / "cluster").ok());
  }

  Status start_call(const char* certified_address = "127.0.0.1", const char* http_status = "200") {
    RETURN_IF_ERROR(issue_certificate(directory / "cluster", "node", {*parse_ip_address(certified_address)},
                                      {}, directory / "node"));
    ASSIGN_OR_RETURN(const TlsContext context,
                     create_tls_context(load_node_credentials(directory / "node")->files));
    ASSIGN_OR_RETURN(const FileDescriptor listener, open_listener({*parse_ip_address("127.0.0.1"), 0}));
    std::jthread handshake([&] {
      pollfd event{.fd = listener.get(), .events = POLLIN};
      poll(&event, 1, -1);
      socket = FileDescriptor(accept(listener.get(), nullptr, nullptr));
      server.reset(SSL_new(context.get()));
      SSL_set_fd(server.get(), socket.get());
      if (SSL_accept(server.get()) == 1) EXPECT_EQ(receive_bytes(24), "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
    });
    ASSIGN_OR_RETURN(call, GrpcCall::start_call(*context, "127.0.0.1", get_local_port(listener.get()),
                                                "/test/Method", {"name", "value"}));
    handshake.join();
    send_bytes(make_frame(kSettings, 0, 0, "") +
               make_frame(kHeaders, 4, 1, make_header(":status", http_status)));
    return absl::OkStatus();
  }

  void send_bytes(const std::string& bytes) {
    ASSERT_GT(SSL_write(server.get(), bytes.data(), static_cast<int>(bytes.size())), 0);
  }

  std::string receive_bytes(size_t size) {
    std::string bytes(size, 0);
    for (size_t offset = 0, count = 0; offset < size; offset += count)
      CALLCAP_CHECK(SSL_read_ex(server.get(), &bytes[offset], size - offset, &count) == 1);
    return bytes;
  }

  // Returns the flags and payload of the next frame of `type`.
  std::pair<int, std::string> receive_frame(FrameType type) {
    while (true) {
      const std::string header = receive_bytes(9);
      const std::string payload = receive_bytes(load_be32(as_bytes(header).data()) >> 8);
      if (header[3] == type) return {header[4], payload};
    }
  }

  TemporaryDirectory directory;
  FileDescriptor socket;
  OpenSslPointer<SSL, SSL_free> server;
  std::shared_ptr<GrpcCall> call;
};

TEST_F(GrpcCallTest, RejectsACertificateForAnotherAddress) {
  EXPECT_THAT(get_message(start_call("198.18.0.1")), HasSubstr("certificate verify failed"));
}

TEST_F(GrpcCallTest, UnaryResponseNeedsTheStatusOk) {
  const auto receive_response = [&](const std::string& ending, const char* http_status = "200") {
    EXPECT_TRUE(start_call("127.0.0.1", http_status).ok());
    send_bytes(make_frame(kData, 0, 1, "\0\0\0\0\3one"s) + ending);
    return call->receive_unary_response(kMinute);
  };
  EXPECT_EQ(receive_response(make_trailers("0", "")).value(), "one");
  EXPECT_THAT(get_message(receive_response(make_trailers("14", "no leader")).status()),
              HasSubstr("grpc-status \"14\": no leader"));
  EXPECT_TRUE(absl::IsAborted(receive_response(make_frame(kData, 1, 1, "")).status()));
  EXPECT_THAT(get_message(receive_response("", "502").status()), HasSubstr("HTTP status 502"));
}

TEST_F(GrpcCallTest, AnswersAPing) {
  ASSERT_TRUE(start_call().ok());
  send_bytes(make_frame(kPing, 0, 0, "12345678") + make_frame(kData, 0, 1, "\0\0\0\0\0"s));
  EXPECT_EQ(call->receive_message(kMinute).value(), "");
  EXPECT_EQ(receive_frame(kPing), std::pair(1, "12345678"s));
}

TEST_F(GrpcCallTest, ReassemblesMessagesAcrossFramesPaddingAndTimeouts) {
  ASSERT_TRUE(start_call().ok());
  const std::string frames =
      make_frame(kData, 8, 1, "\2\0\0\0\0\3on\0\0"s) + make_frame(kGoAway, 0, 0, "\0\0\0\1\0\0\0\0"s);
  for (const char byte : frames) {
    EXPECT_TRUE(absl::IsDeadlineExceeded(call->receive_message(kMillisecond).status()));
    send_bytes({byte});
  }
  send_bytes(make_frame(kData, 0, 1, "e\0\0\0\0\3two"s));
  EXPECT_EQ(call->receive_message(kMinute).value(), "one");
  EXPECT_EQ(call->receive_message(kMinute).value(), "two");
}

TEST_F(GrpcCallTest, SendsNoMoreThanBothWindowsAllow) {
  ASSERT_TRUE(start_call().ok());
  auto result = std::async(std::launch::async,
                           [&] { return call->send_message(std::string(65535 - 5 + 60, 'x'), true); });
  for (const size_t size : {16384, 16384, 16384, 16383}) EXPECT_EQ(receive_frame(kData).second.size(), size);
  EXPECT_EQ(receive_frame(kSettings).first, 1);
  // The initial stream window grows by 30 bytes, and the connection window by 10.
  send_bytes(make_frame(kSettings, 0, 0, "\0\4\0\1\0\x1d"s) + make_frame(kWindowUpdate, 0, 0, "\0\0\0\x0a"s));
  EXPECT_EQ(receive_frame(kSettings).first, 1);
  EXPECT_EQ(receive_frame(kData), std::pair(0, std::string(10, 'x')));
  send_bytes(make_frame(kWindowUpdate, 0, 0, "\0\0\1\0"s));
  EXPECT_EQ(receive_frame(kData), std::pair(0, std::string(20, 'x')));
  send_bytes(make_frame(kWindowUpdate, 0, 1, "\0\0\1\0"s));
  EXPECT_EQ(receive_frame(kData), std::pair(1, std::string(30, 'x')));
  EXPECT_TRUE(result.get().ok());
}

TEST_F(GrpcCallTest, FailsOnAnEndedStreamAndOnMalformedInput) {
  const std::pair<std::string, const char*> cases[] = {
      {make_frame(kResetStream, 0, 1, "\0\0\0\2"s), "ended the request"},
      {make_frame(kData, 0, 1, "\0\0"s) + make_trailers("7", "denied"), "denied"},
      {make_frame(kData, 8, 1, "\2x"), "violated HTTP/2"},
      {make_frame(kData, 8, 1, ""), "violated HTTP/2"},
      {make_frame(kData, 0, 1, "\0\xff\xff\xff\xff"s), "exceeds the limit"},
      {make_frame(kData, 0, 1, "truncated").substr(0, 12), "eof"}};
  for (const auto& [bytes, expected_error] : cases) {
    ASSERT_TRUE(start_call().ok());
    send_bytes(bytes);
    shutdown(socket.get(), SHUT_WR);
    EXPECT_THAT(get_message(call->receive_message(kMinute).status()), HasSubstr(expected_error));
  }
}

TEST_F(GrpcCallTest, CancellationEndsAReceive) {
  ASSERT_TRUE(start_call().ok());
  auto result = std::async(std::launch::async, [&] { return call->receive_message(kHour); });
  call->cancel_call();
  EXPECT_TRUE(absl::IsUnavailable(result.get().status()));
}

}  // namespace
}  // namespace callcap
