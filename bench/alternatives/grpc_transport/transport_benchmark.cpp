// The CPU cost of one request, at both ends, over callcap's transport and over gRPC. Both use mutual TLS on
// loopback.

#include <benchmark/benchmark.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>

#include "base/files.h"
#include "cluster/credentials.h"
#include "runtime/blocking_wait.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

const Endpoint kLoopback = *parse_endpoint("127.0.0.1:0");
constexpr int kRequestCount = 100;

TlsFiles create_credentials(const TemporaryDirectory& directory) {
  CALLCAP_CHECK(create_cluster_credentials(directory / "cluster").ok());
  CALLCAP_CHECK(
      issue_certificate(directory / "cluster", "node", {kLoopback.address}, {}, directory / "node").ok());
  return load_node_credentials(directory / "node")->files;
}

Task<Status> send_requests(Network& network, Endpoint server, SharedBytes payload) {
  for (int index = 0; index < kRequestCount; ++index) {
    CO_RETURN_IF_ERROR(
        (co_await network.send_request(server, "bench.write", {"", {payload}}, kMinute)).status());
  }
  co_return absl::OkStatus();
}

void measure_tls_stream(benchmark::State& state) {
  const TemporaryDirectory directory;
  const TlsFiles files = create_credentials(directory);
  EpollLoop server_loop;
  EpollLoop client_loop;
  const ListeningNetwork server = open_tls_network(server_loop, kLoopback, files).value();
  const ListeningNetwork client = open_tls_network(client_loop, kLoopback, files).value();
  server.network->register_handler(
      "bench.write", [](Message /*request*/) -> Task<StatusOr<Message>> { co_return Message(); });
  const std::jthread server_thread([&] { server_loop.run_until_stopped(); });
  const std::jthread client_thread([&] { client_loop.run_until_stopped(); });

  const SharedBytes payload(Bytes(state.range(0)));
  while (state.KeepRunningBatch(kRequestCount)) {
    CALLCAP_CHECK(
        submit_task(client_loop, send_requests(*client.network, server.endpoint, payload)).get().ok());
  }
  client_loop.request_stop();
  server_loop.request_stop();
}

class DiscardingService : public grpc::CallbackGenericService {
  class Reactor : public grpc::ServerGenericBidiReactor {
   public:
    Reactor() { StartRead(&request_); }
    void OnReadDone(bool /*ok*/) override { StartWriteAndFinish(&response_, {}, grpc::Status::OK); }
    void OnDone() override { delete this; }

   private:
    grpc::Slice empty_slice_;
    grpc::ByteBuffer request_;
    grpc::ByteBuffer response_{&empty_slice_, 1};
  };

  grpc::ServerGenericBidiReactor* CreateReactor(grpc::GenericCallbackServerContext* /*context*/) override {
    return new Reactor;
  }
};

void measure_grpc(benchmark::State& state) {
  const TemporaryDirectory directory;
  const TlsFiles files = create_credentials(directory);
  const grpc::SslCredentialsOptions client_options{*read_text_file(files.ca_file),
                                                   *read_text_file(files.key_file),
                                                   *read_text_file(files.certificate_file)};
  grpc::SslServerCredentialsOptions server_options(
      GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  server_options.pem_root_certs = client_options.pem_root_certs;
  server_options.pem_key_cert_pairs = {{client_options.pem_private_key, client_options.pem_cert_chain}};
  DiscardingService service;
  int port = 0;
  const auto server =
      grpc::ServerBuilder()
          .AddListeningPort(format_endpoint(kLoopback), grpc::SslServerCredentials(server_options), &port)
          .RegisterCallbackGenericService(&service)
          .BuildAndStart();
  grpc::GenericStub stub(
      grpc::CreateChannel("ipv4:127.0.0.1:" + std::to_string(port), grpc::SslCredentials(client_options)));

  const grpc::Slice payload(std::string(state.range(0), '\0'));
  const grpc::ByteBuffer request(&payload, 1);
  while (state.KeepRunning()) {
    grpc::ClientContext context;
    grpc::ByteBuffer response;
    const auto result = std::make_shared<std::promise<bool>>();
    stub.UnaryCall(&context, "/bench/write", {}, &request, &response,
                   [result](const grpc::Status& status) { result->set_value(status.ok()); });
    CALLCAP_CHECK(result->get_future().get());
  }
}

BENCHMARK(measure_tls_stream)->Arg(200)->Arg(1 << 20)->MeasureProcessCPUTime();
BENCHMARK(measure_grpc)->Arg(200)->Arg(1 << 20)->MeasureProcessCPUTime();

}  // namespace
}  // namespace callcap

BENCHMARK_MAIN();
