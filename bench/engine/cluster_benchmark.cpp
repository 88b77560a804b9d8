// Runs the engines of all sniffers of a scenario in turn on one thread, so that each poll starts with cold
// caches, and prints the CPU time of each role in the last 30 s. Equal digests show equal outputs and logs.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <nlohmann/json.hpp>

#include "../benchmark_size.h"
#include "base/time_units.h"
#include "cli/allocator_options.h"
#include "correlate/engine.h"
#include "sniffer/log_format.h"
#include "traffic/observation_stream.h"

const char* malloc_conf = callcap::kNodeAllocatorOptions;  // Options for jemalloc.

namespace callcap {
namespace {

constexpr Timestamp kStartTime = 1'800'000'000 * kSecond;
constexpr Duration kPollInterval = 100 * kMillisecond;
constexpr Duration kCheckpointInterval = 30 * kSecond;

Duration get_process_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec * kSecond / 1'000'000'000;
}

// Passes the packets in the blocks of a ring reader, which has prefetched their frames.
void read_packets(Engine& engine, std::span<const Observation> observations) {
  constexpr size_t kBlockSize = 128;
  while (!observations.empty()) {
    const auto block = observations.first(std::min(kBlockSize, observations.size()));
    for (const Observation& observation : block)
      prefetch_memory(observation.frame.data(), observation.frame.size());
    engine.add_observations(block);
    observations = observations.subspan(block.size());
  }
}

struct RoleCost {
  int node_count = 0;
  uint64_t observation_count = 0;
  uint64_t log_size = 0;
  std::map<std::string_view, Duration> stage_times;
};

struct MeasuredNode {
  std::unique_ptr<Engine> engine;
  RoleCost* cost = nullptr;
  std::string frames;
  std::vector<Observation> observations;  // Their frames have a size but no address until the poll.
  std::vector<pb::PeerUpdate> inbox;

  void measure_stage(std::string_view stage, const auto& run_stage) const {
    const Duration start = get_process_cpu_time();
    run_stage();
    cost->stage_times[stage] += get_process_cpu_time() - start;
  }
};

class MeasuredCluster {
 public:
  explicit MeasuredCluster(const traffic::Scenario& scenario) : model_(scenario), stream_(model_) {
    const auto description =
        nlohmann::json::parse(model_.get_topology().format_json(traffic::TopologyFormat::kLiveCluster));
    const auto topology = std::make_shared<Topology>();
    for (const nlohmann::json& node : description["nodes"]) {
      for (const nlohmann::json& interface : node["interfaces"]) {
        for (const std::string text : interface["addresses"])
          topology->add_address(*parse_ip_address(text), {node["name"], *parse_ip_address(text)});
      }
    }
    for (const nlohmann::json& node : description["nodes"]) {
      EngineOptions options{.node = node["name"]};
      for (const nlohmann::json& interface : node["interfaces"])
        options.interfaces.push_back({interface["name"]});
      node_indexes_[options.node] = nodes_.size();
      nodes_.push_back({std::make_unique<Engine>(std::move(options), topology), &costs_[node["role"]]});
      nodes_.back().engine->take_log_batch();
      ++nodes_.back().cost->node_count;
    }
  }

  void run_polls(Duration end) {
    while (stream_.get_next_time() < end) {
      const traffic::GeneratedObservation generated = stream_.take_observation();
      const traffic::CapturePoint& point = model_.get_topology().get_points()[generated.tap.point_index];
      MeasuredNode& node = nodes_[point.node_index];
      node.frames += generated.frame;
      node.observations.push_back({.time = kStartTime + generated.time,
                                   .frame = as_bytes(generated.frame),
                                   .interface_index = static_cast<uint16_t>(point.interface_index),
                                   .direction = static_cast<Direction>(generated.tap.direction)});
    }
    for (MeasuredNode& node : nodes_) run_poll(node, kStartTime + end);
  }

  void reset_costs() {
    for (auto& [role, cost] : costs_) cost = {cost.node_count};
  }

  void print_costs() const {
    const double seconds = to_seconds(kCheckpointInterval);
    for (const auto& [role, cost] : costs_) {
      const double scale = 1e3 / seconds / cost.node_count;
      Duration total_time = 0;
      std::string stages;
      for (const auto& [stage, time] : cost.stage_times) {
        stages += fmt::format(", {} {:.2f}", stage, to_seconds(time) * scale);
        total_time += time;
      }
      fmt::print("{}: {:.2f} ms/s per node{}; {:.0f} observations/s, {:.2f} log bytes each\n", role,
                 to_seconds(total_time) * scale, stages, cost.observation_count / seconds / cost.node_count,
                 1.0 * cost.log_size / cost.observation_count);
    }
    fmt::print("digests: output {:016x}, log {:016x}, checkpoints {:016x}\n", output_digest_, log_digest_,
               checkpoint_digest_);
  }

 private:
  [[gnu::noinline]] void run_poll(MeasuredNode& node, Timestamp end) {
    Engine& engine = *node.engine;
    ByteView frames = as_bytes(node.frames);
    for (Observation& observation : node.observations) {
      observation.frame = frames.first(observation.frame.size());
      frames = frames.subspan(observation.frame.size());
    }
    node.cost->observation_count += node.observations.size();
    node.measure_stage("updates", [&] {
      for (const pb::PeerUpdate& update : node.inbox) engine.add_peer_update(update);
    });
    node.measure_stage("packets", [&] { read_packets(engine, node.observations); });
    EngineOutput output;
    node.measure_stage("ticks", [&] {
      engine.advance_time(end);
      output = engine.take_output();
    });
    SharedBytes batch;
    node.measure_stage("log", [&] { batch = encode_batch({}, engine.take_log_batch()); });
    node.cost->log_size += batch.size();
    node.inbox.clear();
    node.frames.clear();
    node.observations.clear();
    add_to_digests(output, batch);
    for (AddressedPeerUpdate& addressed : output.peer_updates)
      nodes_[node_indexes_.at(addressed.destination)].inbox.push_back(std::move(addressed.update));
    if (end % kCheckpointInterval == 0) save_checkpoint(node);
  }

  void save_checkpoint(const MeasuredNode& node) {
    SharedBytes batch;
    node.measure_stage("checkpoints", [&] {
      pb::BatchMetadata metadata;
      metadata.mutable_checkpoint();
      const ByteChain checkpoint = node.engine->take_snapshot()();
      batch = encode_batch(metadata, checkpoint.get_pieces());
    });
    checkpoint_digest_ = hash_bytes(batch.get_view(), checkpoint_digest_);
  }

  [[gnu::noinline]] void add_to_digests(const EngineOutput& output, const SharedBytes& batch) {
    const auto add_text = [this](std::string_view text) { output_digest_ = hash_text(text, output_digest_); };
    for (const pb::Record& record : output.records) add_text(record.SerializeAsString());
    for (const auto& [destination, update, send_time] : output.peer_updates)
      add_text(destination + update.SerializeAsString());
    for (const EmittedFragment& fragment : output.fragments) {
      add_text(fragment.record.SerializeAsString());
      add_text(as_text(fragment.content.tracks.get_view()));
      add_text(as_text(fragment.content.payloads.concatenate_pieces().get_view()));
    }
    log_digest_ = hash_bytes(batch.get_view(), log_digest_);
  }

  const traffic::TrafficModel model_;
  traffic::ObservationStream stream_;
  std::map<std::string, RoleCost> costs_;
  std::map<std::string, size_t> node_indexes_;
  std::vector<MeasuredNode> nodes_;
  uint64_t output_digest_ = 0;
  uint64_t log_digest_ = 0;
  uint64_t checkpoint_digest_ = 0;
};

}  // namespace
}  // namespace callcap

int main(int argument_count, char** arguments) {
  using namespace callcap;
  int seconds = 90;
  std::string overrides = "{}";
  CLI::App application("The cost of the engines of a cluster");
  application.add_option("--seconds", seconds, "Duration of the traffic")->check(CLI::Range(30, 3600));
  application.add_option("--scenario", overrides, "JSON that overrides scenario keys");
  CLI11_PARSE(application, argument_count, arguments);
  nlohmann::json scenario = {{"proxies", 1},
                             {"relays", 10},
                             {"gateways", 5},
                             {"concurrent_calls", reduce_size(2700)},
                             {"duration_seconds", seconds + 60},
                             {"ramp_seconds", 20}};
  scenario.update(nlohmann::json::parse(overrides));
  MeasuredCluster cluster(traffic::parse_scenario(scenario.dump()));
  for (Duration end = kPollInterval; end <= seconds * kSecond; end += kPollInterval) {
    cluster.run_polls(end);
    if (end == seconds * kSecond - kCheckpointInterval) cluster.reset_costs();
  }
  cluster.print_costs();
}
