#pragma once

#include <gmock/gmock.h>
#include <httplib.h>

#include <nlohmann/json.hpp>
#include <set>

#include "api/api_server.h"
#include "client/api_client.h"
#include "cluster/credentials.h"
#include "cluster/local_membership.h"
#include "codec/block.h"
#include "runtime/blocking_wait.h"
#include "runtime/epoll_loop.h"
#include "simulator/memory_catalog.h"
#include "simulator/simulated_disk.h"
#include "support/temporary_directory.h"
#include "unit/dump/test_call.h"

namespace callcap::test {

inline constexpr Timestamp kNow = kCallStart + kHour;

class FakeIndex : public IndexClient {
 public:
  Task<StatusOr<std::vector<pb::Manifest>>> find_calls(std::string identifier) override {
    CO_RETURN_IF_ERROR(error);
    std::vector<pb::Manifest> matches = calls;
    std::erase_if(matches, [&](const pb::Manifest& call) {
      return call.id() != identifier && call.legs(0).state().call_id() != identifier;
    });
    co_return matches;
  }
  Task<StatusOr<std::vector<pb::Manifest>>> find_calls_with_preview(std::string identifier,
                                                                    PreviewHandler handle_preview) override {
    if (send_preview && handle_preview) send_preview(handle_preview);
    return find_calls(std::move(identifier));
  }
  Task<StatusOr<bool>> is_call_deleted(ManifestId id) override { co_return deleted_ids.contains(id); }
  Task<StatusOr<std::vector<pb::Record>>> find_withheld_fragments(pb::Manifest /*manifest*/) override {
    co_return withheld_fragments;
  }
  Task<StatusOr<SearchPage>> search_calls(SearchQuery query) override {
    last_query = query;
    co_return SearchPage{{{.id = "call1", .finding_kinds = {"no_audio"}}}, "next"};
  }
  Task<StatusOr<ExportPage>> export_calls(ExportQuery /*query*/) override { co_return ExportPage(); }
  Task<StatusOr<Statistics>> read_statistics(StatisticsQuery /*query*/) override { co_return Statistics(); }
  Task<StatusOr<Timestamp>> read_retention_horizon() override { co_return retention_horizon; }
  Task<StatusOr<std::vector<NodeCoverage>>> get_coverage() override { co_return coverage; }
  Task<Status> add_records(std::vector<pb::Record> /*records*/) override { co_return absl::OkStatus(); }
  Task<Status> keep_call(pb::Manifest /*manifest*/, std::vector<pb::Record> kept_fragments,
                         pb::KeepRecord::Reason /*reason*/) override {
    calls.at(0).set_is_kept(true);
    calls.at(0).mutable_fragments()->Add(kept_fragments.begin(), kept_fragments.end());
    co_return absl::OkStatus();
  }
  Task<Status> delete_call(pb::Manifest manifest, Timestamp /*deadline*/) override {
    std::erase_if(calls, [&](const pb::Manifest& call) { return call.id() == manifest.id(); });
    co_return absl::OkStatus();
  }
  Task<Status> put_entry(CatalogEntry entry) override { return catalog.put_entry(entry); }
  Task<StatusOr<CatalogEntry>> get_entry(std::string key) override { return catalog.get_entry(key); }
  Task<StatusOr<std::vector<CatalogEntry>>> scan_entries(std::string prefix, std::string start_after,
                                                         size_t limit) override {
    return catalog.scan_entries(prefix, start_after, limit);
  }

  Scheduler scheduler{1};
  MemoryCatalog catalog{scheduler};
  std::vector<pb::Manifest> calls;
  std::set<ManifestId> deleted_ids;
  std::vector<pb::Record> withheld_fragments;
  StatusOr<std::vector<NodeCoverage>> coverage = std::vector<NodeCoverage>();
  std::function<void(const PreviewHandler&)> send_preview;
  SearchQuery last_query;
  Timestamp retention_horizon = 0;
  Status error;
};

class FakeStore : public StoreClient {
 public:
  explicit FakeStore(EventLoop& loop) : loop_(loop) {}

  pb::BlockLocation add_block(SharedBytes block) {
    pb::BlockLocation location;
    location.set_segment_id(next_id_ / blocks_per_segment);
    location.set_offset(next_id_);
    location.set_size(block.size());
    blocks[next_id_++] = std::move(block);
    return location;
  }
  Task<StatusOr<pb::BlockLocation>> write_fragment(uint64_t, int64_t, SerializedFragment,
                                                   FragmentOrigin) override {
    co_return absl::UnimplementedError("the API writes no fragments");
  }
  Task<StatusOr<SharedBytes>> read_block(pb::BlockLocation location) override {
    ++read_count;
    if (blocks_to_stall_once.erase(location.offset())) {
      for (is_stalled = true, is_stalled.notify_all(); is_stalled;) co_await sleep_for(loop_, kMillisecond);
    }
    if (blocks_to_time_out_once.erase(location.offset()))
      co_return absl::DeadlineExceededError("store3 did not answer");
    if (blocks_to_fail_once.erase(location.offset()) || !blocks.contains(location.offset())) {
      co_return absl::NotFoundError("store3 lacks the chunk");
    }
    co_return blocks.at(location.offset());
  }
  Task<StatusOr<pb::BlockLocation>> keep_block(pb::BlockLocation location) override {
    co_return add_block(blocks.at(location.offset()));
  }
  bool is_storage_full() const override { return false; }

  uint64_t blocks_per_segment = 1000;
  std::map<uint64_t, SharedBytes> blocks;
  std::set<uint64_t> blocks_to_fail_once;
  std::set<uint64_t> blocks_to_time_out_once;
  std::set<uint64_t> blocks_to_stall_once;  // Until the test clears is_stalled.
  std::atomic<bool> is_stalled = false;
  std::atomic<size_t> read_count = 0;

 private:
  EventLoop& loop_;
  uint64_t next_id_ = 0;
};

// A real server and client on the loopback interface, with a fake index and store.
class ApiTest : public testing::Test {
 protected:
  using Json = nlohmann::json;

  ApiTest() {
    const IpAddress address = *parse_ip_address("127.0.0.1");
    CALLCAP_CHECK(create_cluster_credentials(directory).ok());
    CALLCAP_CHECK(issue_certificate(directory, "api1", {address}, {}, directory + "/node").ok());
    options = {{address, 0}, directory + "/node/cert.pem", directory + "/node/key.pem", hash_token("secret")};
    pb::NodeInfo node;
    for (const uint16_t number : {1, 2}) {
      node.set_name("api" + std::to_string(number));
      node.set_rpc_endpoint(encode_endpoint({address, number}));
      membership.register_node(node);
    }
    register_rpc(network, kGetNodeStatus,
                 [this](pb::Empty) -> Task<StatusOr<pb::NodeStatus>> { co_return node_status; });
    loop_thread = std::thread([this] { loop.run_until_stopped(); });
    restart_server();
  }

  ~ApiTest() override {
    store.is_stalled = false;
    server.reset();
    loop.request_stop();
    loop_thread.join();
  }

  void restart_server() { server = start_api_server(options, context, index, store).value(); }

  // The fakes belong to the event loop's thread.
  void run_on_loop(const std::function<void()>& function) {
    std::packaged_task<void()> task(function);
    const std::future<void> completion = task.get_future();
    loop.post_callback(std::move(task));
    completion.wait();
  }

  // Stores one block per slice and returns the call's dump.
  std::string add_call(TestCall call, Duration duration = kSecond) {
    call.send_packet(1, 2, 0, "INVITE");
    call.send_relayed_audio(duration);
    const auto slices = call.finish_fragments();
    run_on_loop([&] {
      std::map<int64_t, pb::BlockLocation> locations;
      for (const auto& [slice, fragments] : slices)
        locations[slice] = store.add_block(SharedBytes(encode_block(fragments)));
      for (pb::Record& record : *call.manifest.mutable_fragments()) {
        *record.mutable_fragment()->mutable_location() = locations.at(record.fragment().slice());
      }
      index.calls.push_back(call.manifest);
    });
    return call.write_slices(slices).value();
  }

  static std::string make_url(uint16_t port) { return "https://127.0.0.1:" + std::to_string(port); }

  // The client tries `earlier_urls` before the server.
  ApiClient make_client(const std::string& token = "secret",
                        std::vector<std::string> earlier_urls = {}) const {
    earlier_urls.push_back(make_url(server->get_port()));
    return ApiClient::create_client({earlier_urls, token, directory + "/ca.pem"}).value();
  }

  // An HTTP implementation that shares no code with the server.
  httplib::Client make_httplib_client() const {
    httplib::Client client(make_url(server->get_port()));
    client.set_ca_cert_path(directory + "/ca.pem");
    client.set_bearer_token_auth("secret");
    client.set_keep_alive(true);
    return client;
  }

  ApiResponse send_request(const std::string& method, const std::string& target,
                           const std::string& token = "secret") const {
    return make_client(token).send_request(method, target).value();
  }

  Json request_json(const std::string& target, int expected_status = 200,
                    const std::string& method = "GET") const {
    const ApiResponse response = send_request(method, target);
    EXPECT_EQ(response.status, expected_status) << target << ": " << response.body;
    return Json::parse(response.body);
  }

  // Only the node with port 1 is up.
  struct FakeNetwork : Network {
    Task<StatusOr<Message>> send_request(Endpoint destination, std::string method, Message request,
                                         Duration) override {
      if (destination.port != 1) co_return absl::UnavailableError("connection refused");
      co_return co_await dispatch_request(method, request);
    }
  };

  struct FakeClock : ClusterClock {
    Timestamp get_time() const override { return time++; }
    Duration get_monotonic_offset() const override { return 0; }
    Duration get_wall_offset() const override { return 0; }
    Duration get_error_bound() const override { return 0; }
    mutable std::atomic<Timestamp> time = kNow;
  };

  TemporaryDirectory temporary_directory;
  std::string directory = temporary_directory.get_path();
  EpollLoop loop;
  FakeNetwork network;
  FakeClock clock;
  FakeIndex index;
  FakeStore store{loop};
  SimulatedDisk disk;
  LocalMembership membership;
  Peers peers{"api1", loop, network, membership};
  NodeContext context{.name = "api1",
                      .loop = loop,
                      .network = network,
                      .disk = disk,
                      .membership = membership,
                      .peers = peers,
                      .clock = clock};
  pb::NodeStatus node_status;
  ApiOptions options;
  std::thread loop_thread;
  std::unique_ptr<ApiServer> server;
};

}  // namespace callcap::test
