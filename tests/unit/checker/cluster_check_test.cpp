#include "checker/cluster_check.h"

#include <absl/time/time.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <httplib.h>

#include <nlohmann/json.hpp>
#include <thread>

namespace callcap::traffic {
namespace {

using nlohmann::json;

// The generator was 5 s late, so the previous call with the Call-ID started at this call's planned time.
TEST(ClusterCheckTest, SelectsTheCallOfAReusedCallIdByItsRealStart) {
  constexpr Microseconds kLateness = 5 * kSecond;
  const TrafficModel model({.concurrent_calls = 0, .scripted_calls = {{.start = 10 * kSecond}}});
  const Microseconds scenario_start = model.get_scenario().start_unix_time;
  const auto make_match = [&](const std::string& id, Microseconds delay) {
    const absl::Time start = absl::FromUnixMicros(scenario_start + model.get_calls()[0].start + delay);
    return json{{"id", id}, {"start", absl::FormatTime(start, absl::UTCTimeZone())}};
  };
  httplib::Server server;
  server.Get("/v1/calls/(previous|own)", [](const httplib::Request& request, httplib::Response& response) {
    response.body = json{{"state", "not_captured"}, {"message", request.path}}.dump();
  });
  server.Get("/v1/calls/.*", [&](const httplib::Request&, httplib::Response& response) {
    const json calls = {make_match("previous", 0), make_match("own", kLateness)};
    response.body = json{{"state", "multiple_matches"}, {"calls", calls}}.dump();
  });
  const int port = server.bind_to_any_port("127.0.0.1");
  const std::jthread server_thread([&] { server.listen_after_bind(); });
  while (!server.is_running()) std::this_thread::yield();

  const SendLog log(fmt::format("{} 1\n0 0 {} {} {}\n", scenario_start, kNever, kLateness, kLateness),
                    scenario_start);
  const CheckReport report = check_cluster(model, {0}, {.urls = {fmt::format("http://127.0.0.1:{}", port)}},
                                           {.max_lateness = kLateness, .send_logs = {log}}, 1);
  server.stop();
  EXPECT_THAT(report.format_json(), testing::HasSubstr("not_captured: /v1/calls/own"));
}

}  // namespace
}  // namespace callcap::traffic
