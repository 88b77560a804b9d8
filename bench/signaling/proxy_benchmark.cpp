// Measures the engine's CPU time per call and its memory on a proxy with the generator's default mix, in the
// last 30 s of a run. It includes the log's compression and the checkpoints. Equal digests show equal
// outputs.
#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <nlohmann/json.hpp>

#include "../benchmark_size.h"
#include "base/time_units.h"
#include "correlate/engine.h"
#include "sniffer/log_format.h"
#include "traffic/observation_stream.h"

namespace callcap {
namespace {

constexpr Timestamp kStartTime = 1'800'000'000 * kSecond;
constexpr Duration kPollInterval = 100 * kMillisecond;
constexpr Duration kCheckpointInterval = 30 * kSecond;
constexpr double kMeanCallSeconds = 34.8;  // Of the default mix.

struct Options {
  int call_rate = static_cast<int>(reduce_size(2000));
  int seconds = 120;
  std::vector<std::string> modes = {"admitted", "shed", "refused early"};
};

struct Poll {
  std::deque<std::string> frames;
  std::vector<Observation> observations;
};

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec * kSecond / 1'000'000'000;
}

int64_t get_peak_memory_size() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * 1024;
}

class MeasuredProxy {
 public:
  MeasuredProxy(const std::string& mode, const std::shared_ptr<const Topology>& topology)
      : mode_(mode), engine_({.node = "proxy1", .interfaces = {{"access"}, {"core"}}}, topology) {
    engine_.set_admission(mode == "admitted", UINT64_MAX, "capture_thread", mode == "refused early");
    engine_.take_log_batch();
  }

  void add_poll(const Poll& poll, Timestamp end) {
    measure_stage("packets", [&] { engine_.add_observations(poll.observations); });
    EngineOutput output;
    measure_stage("ticks", [&] {
      engine_.advance_time(end);
      output = engine_.take_output();
    });
    add_to_digest(output);
    measure_stage("ticks", [&] { output = {}; });
    measure_stage("log", [&] { log_size_ += encode_batch({}, engine_.take_log_batch()).size(); });
    if (end % kCheckpointInterval != 0) return;
    measure_stage("checkpoints", [&] {
      pb::BatchMetadata metadata;
      metadata.mutable_checkpoint();
      const SharedBytes checkpoint = engine_.save_checkpoint();
      checkpoint_size_ = checkpoint.size();
      log_size_ += encode_batch(metadata, {&checkpoint, 1}).size();
    });
  }

  void reset_costs() {
    stage_times_.clear();
    log_size_ = record_count_ = 0;
    initial_statistics_ = engine_.get_statistics();
  }

  void print_costs() const {
    const EngineStatistics statistics = engine_.get_statistics();
    const auto count_calls = [](const EngineStatistics& counts) {
      return counts.admitted_call_count + counts.shed_call_count;
    };
    const double call_count = count_calls(statistics) - count_calls(initial_statistics_);
    Duration total_time = 0;
    std::string stages;
    for (const auto& [stage, time] : stage_times_) {
      stages += fmt::format(", {} {:.1f}", stage, to_seconds(time) * 1e6 / call_count);
      total_time += time;
    }
    fmt::print("{}: {:.1f} us per call{}\n", mode_, to_seconds(total_time) * 1e6 / call_count, stages);
    fmt::print("  {:.0f} calls/s; per call {:.1f} packets, {:.0f} log bytes and {:.1f} records; {} shed\n",
               call_count / to_seconds(kCheckpointInterval),
               (statistics.observation_count - initial_statistics_.observation_count) / call_count,
               log_size_ / call_count, record_count_ / call_count, statistics.shed_call_count);
    fmt::print("  {} legs; checkpoint {} MiB; peak memory {} MiB; digest {:016x}\n", statistics.leg_count,
               checkpoint_size_ >> 20, (get_peak_memory_size() - initial_memory_size_) >> 20, digest_);
  }

 private:
  void measure_stage(const std::string& stage, const auto& run_stage) {
    const Duration start = get_thread_cpu_time();
    run_stage();
    stage_times_[stage] += get_thread_cpu_time() - start;
  }

  [[gnu::noinline]] void add_to_digest(const EngineOutput& output) {
    record_count_ += output.records.size();
    for (const pb::Record& record : output.records) digest_ = hash_text(record.SerializeAsString(), digest_);
    for (const auto& [destination, update, send_time] : output.peer_updates)
      digest_ = hash_text(destination + update.SerializeAsString(), digest_);
    for (const EmittedFragment& fragment : output.fragments) {
      digest_ = hash_text(fragment.record.SerializeAsString(), digest_);
      digest_ = hash_bytes(fragment.content.payloads.concatenate_pieces().get_view(), digest_);
    }
  }

  const std::string mode_;
  const int64_t initial_memory_size_ = get_peak_memory_size();
  Engine engine_;
  EngineStatistics initial_statistics_;
  std::map<std::string, Duration> stage_times_;
  uint64_t record_count_ = 0;
  uint64_t log_size_ = 0;
  uint64_t checkpoint_size_ = 0;
  uint64_t digest_ = 0;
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

void run_benchmark(const Options& options, const std::string& mode) {
  const Duration duration = options.seconds * kSecond;
  const traffic::TrafficModel model(
      {.proxy_count = 1,
       .relay_count = 48,
       .gateway_count = 48,
       .zipf_exponent = 0,
       .concurrent_calls = static_cast<int>(options.call_rate * kMeanCallSeconds),
       .duration = duration + kMinute,
       .ramp_time = 35 * kSecond,
       .packet_rate_divisor = 100});
  traffic::ObservationStream stream(model, {.node_indexes = {0}});
  MeasuredProxy proxy(mode, make_topology(model.get_topology()));
  for (Duration end = kPollInterval; end <= duration; end += kPollInterval) {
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
    if (end == duration - kCheckpointInterval) proxy.reset_costs();
  }
  proxy.print_costs();
}

}  // namespace
}  // namespace callcap

int main(int argument_count, char** arguments) {
  callcap::Options options;
  CLI::App application("The cost of a call on a proxy");
  application.add_option("--call-rate", options.call_rate, "New calls per second");
  application.add_option("--seconds", options.seconds, "Duration of the traffic")
      ->check(CLI::Range(30, 3600));
  application.add_option("--mode", options.modes, "Peak memory is valid only for the first")
      ->check(CLI::IsMember(options.modes));
  CLI11_PARSE(application, argument_count, arguments);
  for (const std::string& mode : options.modes) callcap::run_benchmark(options, mode);
}
