#include <filesystem>

#include "api/zstd_writer.h"
#include "client/api_connection.h"
#include "client/zstd_reader.h"
#include "runtime/socket.h"
#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

using testing::HasSubstr;

StatusOr<std::string> download_dump(const ApiClient& client) {
  std::string dump;
  ASSIGN_OR_RETURN(const ApiResponse response,
                   client.download_body("/v1/calls/call1/pcapng", [&](ByteView bytes) {
                     dump += as_text(bytes);
                     return absl::OkStatus();
                   }));
  EXPECT_EQ(response.status, 200);
  return dump;
}

TEST_F(ApiTest, ServesADumpByAnyCallIdWithOneReadPerSlice) {
  const std::string call_id = "a/pcapng+b%2F?#\"<>@example.com";
  const std::string expected = add_call(TestCall("call1", call_id), 14 * kSecond);
  for (const std::string& identifier :
       {call_id, "  " + call_id + "\r\n", "Call-ID: " + call_id, std::string("call1")}) {
    EXPECT_TRUE(send_request("GET", make_request_target({"v1", "calls", identifier, "pcapng"})).body ==
                expected)
        << identifier;
    EXPECT_EQ(request_json(make_request_target({"v1", "calls", identifier}))["call_ids"][0], call_id);
  }
  EXPECT_EQ(store.read_count, 4 * 3);
}

TEST_F(ApiTest, ReadsOnlySlicesWithSignalingForMessages) {
  TestCall call;
  call.send_packet(1, 2, 21 * kSecond, "BYE");
  add_call(call, 29 * kSecond);
  EXPECT_THAT(send_request("GET", "/v1/calls/call1/pcapng?signaling_only=true").body,
              testing::AllOf(HasSubstr("INVITE"), HasSubstr("BYE")));
  EXPECT_EQ(store.read_count, 2);
  request_json("/v1/calls/call1/messages");
  EXPECT_EQ(store.read_count, 4);
}

TEST_F(ApiTest, AnswersConsecutiveRequestsOnOneConnection) {
  const std::string expected = add_call(TestCall(), 9 * kSecond);
  httplib::Client connection = make_httplib_client();
  size_t socket_count = 0;
  connection.set_socket_options([&](socket_t /*socket*/) { ++socket_count; });
  for (int repetition = 0; repetition < 3; ++repetition) {
    const httplib::Result response = connection.Get("/v1/calls/call1/pcapng");
    ASSERT_TRUE(response && response->body == expected);
    EXPECT_THAT(response->get_header_value("Server-Timing"), HasSubstr("audit;dur="));
  }
  EXPECT_EQ(socket_count, 1);
}

TEST_F(ApiTest, ClientSendsConsecutiveRequestsOnOneConnection) {
  const std::string expected = add_call(TestCall(), 9 * kSecond);
  const NodeAddress address = parse_node_url(make_url(server->get_port())).value();
  const ClientTlsFiles files{directory + "/ca.pem"};
  const ClientRequest request{"GET", "/v1/calls/call1/pcapng", "secret", std::chrono::seconds(30)};
  ApiConnection connection(address, files);
  for (int repetition = 0; repetition < 3; ++repetition) {
    ApiResponse response;
    ASSERT_EQ(connection.send_request(request, response), absl::OkStatus()) << repetition;
    EXPECT_TRUE(response.body == expected) << repetition;
    // Without `ca_file`, a request that opens another connection fails.
    std::filesystem::remove(files.ca_file);
  }
  ApiResponse response;
  EXPECT_FALSE(ApiConnection(address, files).send_request(request, response).ok());
}

TEST_F(ApiTest, CompressesADumpOnlyForAClientThatAcceptsZstd) {
  const std::string expected = add_call(TestCall(), 59 * kSecond);
  httplib::Client connection = make_httplib_client();
  for (const char* codings : {"gzip, br", "zstd;q=0", "br, zstd ; q=0.000", "zstd2", "zstd;q=x", "*"}) {
    const httplib::Result response = connection.Get("/v1/calls/call1/pcapng", {{"Accept-Encoding", codings}});
    ASSERT_TRUE(response && response->body == expected) << codings;
    EXPECT_FALSE(response->has_header("Content-Encoding"));
  }
  for (const char* codings : {"zstd", "gzip, deflate, br, zstd", "ZSTD; q=0.5, gzip"}) {
    const httplib::Result response = connection.Get("/v1/calls/call1/pcapng", {{"Accept-Encoding", codings}});
    ASSERT_TRUE(response) << codings;
    EXPECT_EQ(response->get_header_value("Content-Encoding"), "zstd");
    EXPECT_LT(response->body.size(), expected.size() / 3);
    std::string dump(expected.size(), 0);
    EXPECT_EQ(ZSTD_decompress(dump.data(), dump.size(), response->body.data(), response->body.size()),
              dump.size());
    EXPECT_TRUE(dump == expected) << codings;
  }
  EXPECT_EQ(send_request("GET", "/v1/calls/call1/pcapng").headers["content-encoding"], "zstd");
}

TEST(ZstdReader, ReadsAnyDivisionOfABodyAndDetectsTruncation) {
  for (const size_t line_count : {0, 1, 500'000}) {
    ThreadPool threads("test", 2);
    std::string expected;
    std::string body;
    ZstdWriter writer(threads, [&](ByteView bytes) {
      body += as_text(bytes);
      return absl::OkStatus();
    });
    for (size_t index = 0; index < line_count; ++index) {
      const std::string line = std::to_string(index / 100) + " packet\n";
      expected += line;
      ASSERT_TRUE(writer.write_bytes(as_bytes(line)).ok());
    }
    ASSERT_TRUE(writer.finish_body().ok());
    for (const size_t part_size : {size_t{1}, size_t{4096}, body.size()}) {
      ZstdReader reader;
      std::string content;
      const auto append_content = [&](std::string_view bytes) { return !content.append(bytes).empty(); };
      const std::string_view truncated(body.data(), body.size() - 1);
      for (size_t offset = 0; offset < truncated.size(); offset += part_size)
        ASSERT_TRUE(reader.decompress_bytes(truncated.substr(offset, part_size), append_content));
      EXPECT_FALSE(reader.is_complete());
      ASSERT_TRUE(reader.decompress_bytes({&body.back(), 1}, append_content));
      EXPECT_TRUE(reader.is_complete() && content == expected);
      EXPECT_FALSE(reader.decompress_bytes("not a zstd frame", append_content));
    }
  }
}

TEST_F(ApiTest, ClientRefusesACertificateOfAnotherAuthorityOrHost) {
  ASSERT_TRUE(create_cluster_credentials(directory + "/other").ok());
  const auto get_error = [](const std::string& url, const std::string& ca_file) {
    return get_message(
        ApiClient::create_client({{url}, "secret", ca_file})->send_request("GET", "/healthz").status());
  };
  EXPECT_THAT(get_error(make_url(server->get_port()), directory + "/other/ca.pem"),
              HasSubstr("certificate is not valid"));
  EXPECT_THAT(get_error("localhost:" + std::to_string(server->get_port()), directory + "/ca.pem"),
              HasSubstr("certificate is not valid"));
}

TEST_F(ApiTest, ReportsEveryOtherStateOnBothCallRequests) {
  TestCall unsealed("unsealed", "reused");
  unsealed.manifest.set_state(pb::Manifest::NOT_YET_SEALED);
  add_call(unsealed);
  TestCall shed("shed", "reused");
  shed.manifest.set_state(pb::Manifest::NOT_CAPTURED);
  shed.manifest.mutable_shed()->set_node("relay7");
  add_call(shed);
  run_on_loop([&] { index.coverage = {{"proxy1", kNow - kMinute}, {"proxy2", kNow - 8 * kSecond}}; });

  for (const std::string suffix : {"", "/pcapng"}) {
    const ApiResponse response = send_request("GET", "/v1/calls/unsealed" + suffix);
    EXPECT_EQ(response.status, 409);
    EXPECT_THAT(response.body, testing::AllOf(HasSubstr("not_yet_sealed"), HasSubstr("not yet sealed")));
    EXPECT_EQ(response.headers.at("retry-after"), "10");
    EXPECT_EQ(request_json("/v1/calls/shed" + suffix, 410)["node"], "relay7");
    EXPECT_EQ(request_json("/v1/calls/reused" + suffix, 300)["calls"][1]["id"], "shed");
    Json missing = request_json("/v1/calls/%FF" + suffix, 404);
    EXPECT_EQ(missing["state"], "not_found");
    EXPECT_THAT(missing["retention_horizon"].dump(), HasSubstr("2026-12-16T09:00:00"));
    EXPECT_EQ(missing["outage_count"], 1);
    EXPECT_EQ(missing["outages"][0]["node"], "proxy1");
  }
}

TEST_F(ApiTest, NotFoundNamesANodeThatFailedSecondsAgo) {
  run_on_loop([&] { index.coverage = {{"healthy", kNow - 7 * kSecond}, {"failed", kNow - 17 * kSecond}}; });
  Json missing = request_json("/v1/calls/missing", 404);
  EXPECT_EQ(missing["outage_count"], 0);
  ASSERT_EQ(missing["outages"].size(), 2);
  EXPECT_EQ(missing["outages"][0]["node"], "failed");
  EXPECT_EQ(missing["outages"][0]["reason"], "not_yet_indexed");
  EXPECT_THAT(missing["message"].dump(), HasSubstr("began after " + format_time(kNow - 17 * kSecond)));
}

TEST_F(ApiTest, NotFoundEnclosesTheOutagesBeyondTheLatestHundred) {
  run_on_loop([&] {
    index.coverage = {{"flapping", kNow}, {"failed", kNow}};
    for (int minute = 1; minute <= 151; ++minute) {
      NodeCoverage& node = index.coverage->at(minute == 120);
      pb::ManifestGap& outage = node.outages.emplace_back();
      outage.set_node(node.node);
      *outage.mutable_range() =
          to_proto(TimeRange{kNow - minute * kMinute, kNow - minute * kMinute + kSecond});
    }
  });
  Json missing = request_json("/v1/calls/missing", 404);
  EXPECT_EQ(missing["outage_count"], 151);
  EXPECT_EQ(missing["outages"][99]["start"], format_time(kNow - 100 * kMinute));
  EXPECT_EQ(missing["outages"][100]["start"], format_time(kNow - 151 * kMinute));
  EXPECT_EQ(missing["outages"][100]["end"], format_time(kNow - 101 * kMinute + kSecond));
  EXPECT_EQ(missing["outages"][101]["node"], "failed");
  EXPECT_EQ(missing["outages"][102]["reason"], "not_yet_indexed");
}

TEST_F(ApiTest, PossibleGapsAreInTheManifestAndNotInTheDump) {
  const std::string dump = add_call(TestCall());
  EXPECT_EQ(request_json("/v1/calls/call1")["possible_gaps"], Json::array());
  run_on_loop([&] {
    pb::ManifestGap& gap = *index.calls[0].add_possible_gaps();
    gap.set_node("gateway7");
    *gap.mutable_range() = to_proto(TimeRange{kCallStart, kNow});
  });
  EXPECT_EQ(request_json("/v1/calls/call1")["possible_gaps"][0]["node"], "gateway7");
  const ApiResponse response = send_request("GET", "/v1/calls/call1/pcapng");
  EXPECT_EQ(response.headers.at("callcap-gap-count"), "0");
  EXPECT_EQ(response.headers.at("callcap-possible-gap-count"), "1");
  EXPECT_EQ(response.body, dump);
}

TEST_F(ApiTest, NeverReportsAFailureAsNotFound) {
  add_call(TestCall());
  run_on_loop([&] { store.blocks.clear(); });
  EXPECT_THAT(request_json("/v1/calls/call1/pcapng", 503).dump(), HasSubstr("store3"));
  run_on_loop([&] { index.error = absl::NotFoundError("index2 did not answer"); });
  EXPECT_EQ(request_json("/v1/calls/call1", 503),
            (Json{{"state", "unavailable"}, {"message", "index2 did not answer"}}));
}

TEST_F(ApiTest, RefusesAFileThatWouldHaveNoContent) {
  TestCall call;
  pb::MediaHop& hop = *call.manifest.add_media_path();
  hop.set_codec("PCMU");
  hop.set_is_encrypted(true);
  hop.set_has_srtp_keys(true);
  *hop.mutable_range() = to_proto(TimeRange{kCallStart, kCallStart + kSecond});
  add_call(call);
  EXPECT_THAT(request_json("/v1/calls/call1/wav", 400).dump(), HasSubstr("no key"));
  EXPECT_THAT(request_json("/v1/calls/call1/pcapng?peer=198.18.9.9", 400).dump(),
              HasSubstr("no packet from or to 198.18.9.9"));
}

TEST_F(ApiTest, MarksOrRefusesEveryRequestWithoutPayload) {
  TestCall call;
  call.manifest.set_state(pb::Manifest::NOT_YET_SEALED);
  add_call(call);
  add_call(TestCall("call2", "b@example.com"));
  EXPECT_THAT(
      send_request("GET", "/v1/calls/call1/pcap?provisional&no_payload").headers["content-disposition"],
      HasSubstr("call1.partial.provisional.pcap"));
  request_json("/v1/calls/call2/withheld.pcapng?no_payload", 400);
}

TEST_F(ApiTest, ReadsADurationInEachForm) {
  for (const std::string text : {"90", "90+s", "1:30", "0:01:30", "1m30s", "1.5m"}) {
    request_json("/v1/calls?min_duration=" + text);
    EXPECT_EQ(index.last_query.duration_seconds.minimum, 90) << text;
  }
  for (const std::string query : {"min_duration=-1s", "min_duration=1:-30", "min_duration=1:", "min_mos=1:2",
                                  "min_mos=3s", "max_loss=nan"})
    request_json("/v1/calls?" + query, 400);
}

TEST_F(ApiTest, FailurePartWayIsAnErrorToTheClient) {
  // The first block is beyond those that are read before the response begins.
  add_call(TestCall(), 22 * kMinute);
  run_on_loop([&] { store.blocks.erase(260); });
  EXPECT_THAT(get_message(download_dump(make_client()).status()), HasSubstr("incomplete"));
  run_on_loop([&] { store.blocks.erase(11); });
  EXPECT_THAT(request_json("/v1/calls/call1/pcapng", 503).dump(), HasSubstr("store3"));
}

TEST_F(ApiTest, UnreadableLaterSegmentIsUnavailableBeforeTheFirstByteAndWithoutRetries) {
  store.blocks_per_segment = 6;
  add_call(TestCall(), 59 * kSecond);
  run_on_loop([&] { store.blocks_to_time_out_once = {6, 7, 8, 9, 10, 11}; });
  EXPECT_EQ(request_json("/v1/calls/call1/pcapng", 503)["state"], "unavailable");
  EXPECT_EQ(store.read_count, store.blocks.size());
}

TEST_F(ApiTest, ClientContinuesAFailedOrStalledDownloadOnAnotherConnection) {
  const std::string expected = add_call(TestCall(), 22 * kMinute);
  const ApiClient client = make_client("secret", {make_url(server->get_port())});
  // One block is read before the response begins, and the other after.
  for (const uint64_t block : {11, 260}) {
    run_on_loop([&] { store.blocks_to_fail_once = {block}; });
    EXPECT_TRUE(download_dump(client).value() == expected) << block;
    run_on_loop([&] { store.blocks_to_stall_once = {block}; });
    EXPECT_TRUE(download_dump(client).value() == expected) << block;
  }
}

TEST_F(ApiTest, ClientSkipsANodeThatAcceptsConnectionsButNeverAnswers) {
  const std::string expected = add_call(TestCall());
  const FileDescriptor paused_listener = open_listener(options.listen_endpoint).value();
  const ApiClient client = make_client("secret", {make_url(get_local_port(paused_listener.get()))});
  EXPECT_TRUE(download_dump(client).value() == expected);
  EXPECT_EQ(client.send_request("DELETE", "/v1/calls/call1").value().status, 200);
}

TEST_F(ApiTest, TwoHundredParallelDownloadsWaitForOneSlot) {
  options.max_download_count = 1;
  options.download_queue_timeout = kMinute;
  restart_server();
  const std::string expected = add_call(TestCall());
  std::vector<std::future<httplib::Result>> downloads(200);
  for (auto& download : downloads) {
    download = std::async(std::launch::async, [&] {
      httplib::Client client = make_httplib_client();
      client.set_read_timeout(std::chrono::minutes(1));
      return client.Get("/v1/calls/call1/pcapng");
    });
  }
  for (auto& download : downloads) {
    const httplib::Result result = download.get();
    EXPECT_TRUE(result && result->body == expected);
  }
}

TEST_F(ApiTest, ClientRepeatsADownloadThatFoundTheQueueFull) {
  options.max_download_count = 1;
  options.max_queued_download_count = 0;
  restart_server();
  const std::string expected = add_call(TestCall());
  run_on_loop([&] { store.blocks_to_stall_once = {0}; });
  auto first_download = std::async(std::launch::async, [&] { return download_dump(make_client()); });
  store.is_stalled.wait(false);
  auto second_download = std::async(std::launch::async, [&] { return download_dump(make_client()); });
  EXPECT_EQ(second_download.wait_for(std::chrono::milliseconds(500)), std::future_status::timeout);
  store.is_stalled = false;
  EXPECT_TRUE(first_download.get().value() == expected);
  EXPECT_TRUE(second_download.get().value() == expected);
}

TEST_F(ApiTest, RefusesDownloadsAboveTheLimitAndBoundsReadAhead) {
  options.max_download_count = 1;
  options.download_queue_timeout = 10 * kMillisecond;
  restart_server();
  TestCall call;
  for (int slice = 0; slice < 300; ++slice) call.send_packet(1, 2, slice * kSliceDuration, "INFO");
  const std::string expected = add_call(call);
  run_on_loop([&] { store.blocks_to_stall_once = {0}; });
  auto first_download = std::async(std::launch::async, [&] { return download_dump(make_client()); });
  store.is_stalled.wait(false);
  const httplib::Result refusal = make_httplib_client().Get("/v1/calls/call1/pcapng");
  EXPECT_EQ(refusal->status, 503);
  EXPECT_THAT(refusal->body, HasSubstr("limit of concurrent fetches"));
  EXPECT_EQ(store.read_count, 256);
  store.is_stalled = false;
  EXPECT_TRUE(first_download.get().value() == expected);
}

TEST_F(ApiTest, RefusesALargeDownloadBeyondTheMemoryBudgetAndServesASmallOne) {
  options.download_memory_allowance = options.shared_download_memory_size = size_t{1} << 20;
  options.download_queue_timeout = 10 * kMillisecond;
  restart_server();
  const std::string expected = add_call(TestCall(), kMinute);
  run_on_loop([&] { store.blocks_to_stall_once = {3}; });
  auto first_download = std::async(std::launch::async, [&] { return download_dump(make_client()); });
  store.is_stalled.wait(false);
  EXPECT_EQ(make_httplib_client().Get("/v1/calls/call1/pcapng")->status, 503);
  EXPECT_EQ(send_request("GET", "/v1/calls/call1/pcapng?signaling_only=true").status, 200);
  store.is_stalled = false;
  EXPECT_TRUE(first_download.get().value() == expected);
}

TEST_F(ApiTest, ReadTimeoutAfterTheFirstByteDoesNotEndTheDownload) {
  const std::string expected = add_call(TestCall(), 22 * kMinute);
  run_on_loop([&] { store.blocks_to_time_out_once = {1, 5, 6, 260, 261}; });
  const size_t block_count = store.blocks.size();
  EXPECT_TRUE(download_dump(make_client()).value() == expected);
  EXPECT_EQ(store.read_count, block_count + 5);
}

TEST_F(ApiTest, KeptCallOutlivesItsOriginalBlocksUntilItIsDeleted) {
  const std::string expected = add_call(TestCall(), 9 * kSecond);
  request_json("/v1/calls/call1/keep", 200, "POST");
  run_on_loop([&] { store.blocks.erase(store.blocks.begin(), store.blocks.find(2)); });
  EXPECT_TRUE(download_dump(make_client()).value() == expected);
  EXPECT_EQ(request_json("/v1/calls/call1", 409, "DELETE")["error"], "call_is_kept");
  EXPECT_EQ(request_json("/v1/calls/call1")["is_kept"], true);
  request_json("/v1/calls/call1?include_kept=true", 200, "DELETE");
  request_json("/v1/calls/call1", 404);
}

TEST_F(ApiTest, RepeatedKeepCopiesOnlyTheFragmentsThatAreNotKept) {
  add_call(TestCall(), 9 * kSecond);
  const int fragment_count = index.calls.at(0).fragments_size();
  const size_t block_count = store.blocks.size();
  run_on_loop([&] {
    for (int position = 1; position < fragment_count; ++position)
      index.calls.at(0).mutable_fragments(position)->mutable_fragment()->set_is_kept(true);
  });
  request_json("/v1/calls/call1/keep", 200, "POST");
  EXPECT_EQ(store.blocks.size(), block_count + 1);
  EXPECT_EQ(index.calls.at(0).fragments_size(), fragment_count + 1);
}

TEST_F(ApiTest, TranslatesAndValidatesSearchParameters) {
  Json page = request_json(
      "/v1/calls?from=%2B1+(202)*&on=yesterday&time_zone=Asia/Tokyo&status=503,+4XX&page_size=7&to=");
  EXPECT_EQ(page["calls"][0]["findings"][0], "no_audio");
  EXPECT_EQ(page["next_page_token"], "next");
  run_on_loop([&] {
    EXPECT_EQ(index.last_query.from_number, "+1 (202)*");
    EXPECT_EQ(format_time(index.last_query.start_range.start), "2027-01-13T15:00:00.000000Z");
    EXPECT_THAT(index.last_query.statuses, testing::ElementsAre("4", "503"));
    EXPECT_EQ(index.last_query.page_size, 7);
  });
  for (const std::string name : {"since", "status", "finding", "page_size", "time_zone"}) {
    EXPECT_THAT(request_json("/v1/calls?" + name + "=wrong", 400).dump(), HasSubstr("wrong"));
  }
}

TEST_F(ApiTest, ReportsReadinessMetricsAndClusterStatus) {
  EXPECT_EQ(send_request("GET", "/readyz", "wrong").status, 503);
  run_on_loop([&] {
    node_status.set_is_ready(true);
    add_metric(node_status, "store_disk_free_bytes", "Free space.", 864000);
    add_metric(node_status, "store_write_bytes_per_second", "Write rate.", 2);
  });
  EXPECT_EQ(send_request("GET", "/readyz", "wrong").status, 200);
  EXPECT_THAT(
      send_request("GET", "/metrics").body,
      HasSubstr("# TYPE callcap_store_disk_free_bytes gauge\ncallcap_store_disk_free_bytes 864000\n"));
  EXPECT_THAT(
      send_request("GET", "/metrics").body,
      HasSubstr("callcap_cluster_node_up{node=\"api1\"} 1\ncallcap_cluster_node_up{node=\"api2\"} 0\n"));
  Json status = request_json("/v1/status");
  EXPECT_EQ(status["is_healthy"], false);
  EXPECT_EQ(status["nodes"][0]["state"], "ready");
  EXPECT_EQ(status["nodes"][1]["state"], "down");
  EXPECT_EQ(status["storage"]["days_that_fit"], 5);
  EXPECT_THAT(status["warnings"].get<std::vector<std::string>>(),
              testing::ElementsAre(HasSubstr("only 5 of 30 days of retention fit")));
  std::vector<std::string> kinds;
  for (const Json& alert : status["alerts"]) kinds.push_back(alert["kind"]);
  EXPECT_THAT(kinds, testing::IsSupersetOf({"node_down", "retention_does_not_fit"}));
}

TEST_F(ApiTest, LagOfANodeIncludesItsUnpublishedBacklog) {
  run_on_loop([&] {
    pb::NodeInfo node = *membership.get_view()->find_node("api1");
    node.set_is_sniffer(true);
    membership.register_node(node);
    index.coverage = std::vector{NodeCoverage{.node = "api1", .covered_until = 4000000000 * kSecond}};
    add_metric(node_status, "sniffer_publish_lag_seconds", "Lag.", 50);
  });
  for (const char* target : {"/v1/status", "/v1/status?brief=true"})
    EXPECT_EQ(request_json(target)["nodes"][0]["lag_seconds"], 50) << target;
}

TEST_F(ApiTest, StatusReportsARoleWhoseNodesAreAllDecommissioned) {
  const auto register_node = [&](const std::string& name, bool is_decommissioned) {
    pb::NodeInfo node;
    node.set_name(name);
    node.set_is_store(true);
    node.set_is_index(true);
    run_on_loop([&] { membership.register_node(node); });
    if (is_decommissioned) request_json("/v1/nodes/" + name + "/decommission", 200, "POST");
    return request_json("/v1/status")["problems"].get<std::vector<std::string>>();
  };
  EXPECT_THAT(register_node("old", true),
              testing::ElementsAre(HasSubstr("has the store role"), HasSubstr("has the index role")));
  EXPECT_THAT(register_node("new", false), testing::IsEmpty());
}

TEST_F(ApiTest, RetentionAlertEndsWithMoreSpaceOrALowerRetention) {
  const auto has_alert = [&](double free_size, Duration retention) {
    run_on_loop([&] {
      context.retention = retention;
      node_status.clear_metrics();
      add_metric(node_status, "store_disk_free_bytes", "Free space.", free_size);
      add_metric(node_status, "store_write_bytes_per_second", "Write rate.", 1);
    });
    return request_json("/v1/status")["alerts"].dump().find("retention_does_not_fit") != std::string::npos;
  };
  EXPECT_TRUE(has_alert(5 * 86400, 30 * kDay));
  EXPECT_FALSE(has_alert(30 * 86400, 30 * kDay));
  EXPECT_FALSE(has_alert(5 * 86400, 5 * kDay));
}

TEST_F(ApiTest, IndexAlertLastsWhileTheIndexHasNoQuorum) {
  run_on_loop([&] { index.coverage = absl::UnavailableError("no quorum"); });
  EXPECT_THAT(request_json("/v1/status")["alerts"].dump(),
              testing::AllOf(HasSubstr("index_unavailable"), HasSubstr("no quorum")));
  run_on_loop([&] { index.coverage = std::vector<NodeCoverage>(); });
  EXPECT_THAT(request_json("/v1/status")["alerts"].dump(), testing::Not(HasSubstr("index_unavailable")));
}

TEST_F(ApiTest, WarnsOfReducedToleranceAndAnExpiringCertificate) {
  run_on_loop([&] {
    add_metric(node_status, "store_reduced_tolerance_segments", "Segments.", 7);
    raise_alert(node_status, "certificate_expiring", "expires in 29.0 days");
  });
  EXPECT_THAT(request_json("/v1/status")["warnings"].get<std::vector<std::string>>(),
              testing::ElementsAre("api1: expires in 29.0 days", HasSubstr("7 segments do not survive")));
}

}  // namespace
}  // namespace callcap::test
