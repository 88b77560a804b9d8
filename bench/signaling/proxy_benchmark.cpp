// Measures the capture thread's CPU time per call on a proxy with the generator's default mix, if all calls
// are admitted, shed with their legs, or refused early. It includes the log's compression and the
// checkpoints.
#include <fmt/core.h>

#include <ctime>
#include <nlohmann/json.hpp>

#include "../benchmark_size.h"
#include "correlate/engine.h"
#include "sniffer/log_format.h"
#include "traffic/observation_stream.h"

namespace callcap {
namespace {

constexpr Timestamp kStartTime = 1'800'000'000 * kSecond;
constexpr Duration kPollInterval = 100 * kMillisecond;
constexpr Duration kCheckpointInterval = 30 * kSecond;
constexpr Duration kRunDuration = 2 * kMinute;

struct Poll {
  std::deque<std::string> frames;
  std::vector<Observation> observations;
};

class MeasuredProxy {
 public:
  MeasuredProxy(const char* name, double level, bool refuses_early,
                const std::shared_ptr<const Topology>& topology)
      : name_(name), engine_({.node = "proxy1", .interfaces = {{"access"}, {"core"}}}, topology) {
    engine_.set_admission(level, UINT64_MAX, "capture_thread", refuses_early);
  }

  void add_poll(const Poll& poll, Timestamp end) {
    const clock_t start = clock();
    engine_.add_observations(poll.observations);
    engine_.advance_time(end);
    record_count_ += engine_.take_output().records.size();
    log_size_ += encode_batch({}, engine_.take_log_batch()).size();
    if (end % kCheckpointInterval == 0) {
      pb::BatchMetadata metadata;
      metadata.mutable_checkpoint();
      const SharedBytes checkpoint = engine_.save_checkpoint();
      log_size_ += encode_batch(metadata, {&checkpoint, 1}).size();
    }
    cpu_time_ += clock() - start;
  }

  void print_costs(double call_count) const {
    const EngineStatistics statistics = engine_.get_statistics();
    fmt::print(
        "{}: {:.1f} us, {:.0f} log bytes and {:.1f} records per call; {:.1f} of {:.1f} packets skipped\n",
        name_, cpu_time_ * 1e6 / CLOCKS_PER_SEC / call_count, log_size_ / call_count,
        record_count_ / call_count, statistics.skipped_packet_count / call_count,
        statistics.observation_count / call_count);
  }

 private:
  const char* name_;
  Engine engine_;
  clock_t cpu_time_ = 0;
  uint64_t record_count_ = 0;
  uint64_t log_size_ = 0;
};

std::shared_ptr<const Topology> make_topology(const traffic::Topology& generated) {
  auto topology = std::make_shared<Topology>();
  const auto description =
      nlohmann::json::parse(generated.format_json(traffic::TopologyFormat::kLiveCluster));
  for (const nlohmann::json& node : description["nodes"]) {
    for (const nlohmann::json& interface : node["interfaces"]) {
      for (const std::string text : interface["addresses"])
        topology->add_address(*parse_ip_address(text), {node["name"], *parse_ip_address(text)});
    }
  }
  return topology;
}

void run_benchmark(const char* name, double level, bool refuses_early) {
  const traffic::TrafficModel model({.proxy_count = 1,
                                     .relay_count = 8,
                                     .gateway_count = 8,
                                     .concurrent_calls = static_cast<int>(reduce_size(20'000)),
                                     .duration = kRunDuration - 20 * kSecond,
                                     .ramp_time = 10 * kSecond,
                                     .mean_talk_time = 10 * kSecond,
                                     .packet_rate_divisor = 100});
  MeasuredProxy proxy(name, level, refuses_early, make_topology(model.get_topology()));
  traffic::ObservationStream stream(model, {.node_indexes = {0}});
  for (Duration end = kPollInterval; end <= kRunDuration; end += kPollInterval) {
    Poll poll;
    while (stream.get_next_time() < end) {
      const traffic::GeneratedObservation generated = stream.take_observation();
      const traffic::CapturePoint& point = model.get_topology().get_points()[generated.tap.point_index];
      poll.observations.push_back({.time = kStartTime + generated.time,
                                   .frame = as_bytes(poll.frames.emplace_back(generated.frame)),
                                   .interface_index = static_cast<uint16_t>(point.interface_index),
                                   .direction = static_cast<Direction>(generated.tap.direction)});
    }
    proxy.add_poll(poll, kStartTime + end);
  }
  proxy.print_costs(model.get_calls().size());
}

}  // namespace
}  // namespace callcap

int main() {
  callcap::run_benchmark("admitted", 1, false);
  callcap::run_benchmark("shed", 0, false);
  callcap::run_benchmark("refused early", 0, true);
}
