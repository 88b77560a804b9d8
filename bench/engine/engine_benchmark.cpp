// Measures the CPU time that a relay's engine spends per observation, with calls that last 40 s. A second
// engine plays the proxy that sends the bindings. Its time and that of packet generation are excluded.
#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include <algorithm>
#include <chrono>
#include <ctime>
#include <numeric>
#include <random>
#include <thread>

#include "../benchmark_size.h"
#include "base/time_units.h"
#include "correlate/engine.h"
#include "unit/correlate/packet_builder.h"

namespace callcap::testing {
namespace {

constexpr Duration kPacketInterval = 20 * kMillisecond;
constexpr int kRoundsPerCall = 2000;
constexpr int kRoundsPerBatch = 5;
constexpr size_t kFrameSize = 214;
constexpr size_t kPollSize = 1024;
constexpr std::string_view kProxy = "198.18.0.1";
constexpr std::string_view kRelay = "198.18.1.1";
constexpr std::string_view kRelayCore = "198.18.1.2";

double get_thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

double get_other_thread_seconds() {
  return static_cast<double>(clock()) / CLOCKS_PER_SEC - get_thread_seconds();
}

std::shared_ptr<Topology> make_topology() {
  auto topology = std::make_shared<Topology>();
  topology->add_address(*parse_ip_address(kProxy), {"proxy", *parse_ip_address(kProxy)});
  for (const std::string_view address : {kRelay, kRelayCore})
    topology->add_address(*parse_ip_address(address), {"relay", *parse_ip_address(address)});
  return topology;
}

class RelayLoad {
 public:
  struct Measurement {
    double seconds = 0;
    double longest_call_seconds = 0;
    uint64_t observation_count = 0;
    uint64_t emitted_count = 0;
    uint64_t log_byte_count = 0;
  };

  explicit RelayLoad(size_t call_count) : calls_(call_count) {
    for (CallState& call : calls_) call.phase = random_() % kRoundsPerCall;
  }

  // Sends one packet in each direction of each call.
  void run_round() {
    for (size_t index = 0; index < calls_.size(); ++index) {
      if (round_ % kRoundsPerCall == calls_[index].phase) restart_call(index);
      if (!calls_[index].id.empty())
        send_media(calls_[index], now_ + index * (kPacketInterval - 10) / calls_.size());
      if (observations_.size() == kPollSize || index + 1 == calls_.size()) {
        measure_call([&] { relay_.add_observations(observations_); });
        measurement.observation_count += observations_.size();
        observations_.clear();
      }
    }
    now_ += kPacketInterval;
    proxy_.advance_time(now_);
    const bool ends_batch = ++round_ % kRoundsPerBatch == 0;
    const EngineOutput proxy_output = ends_batch ? proxy_.take_output() : EngineOutput{};
    measure_call([&] {
      for (const AddressedPeerUpdate& message : proxy_output.peer_updates)
        relay_.add_peer_update(message.update);
      relay_.advance_time(now_);
      for (const EmittedFragment& emitted : relay_.take_output().fragments) {
        for (const uint32_t count : emitted.record.fragment().track_packet_counts())
          measurement.emitted_count += count;
      }
      if (!ends_batch) return;
      for (const SharedBytes& piece : relay_.take_log_batch()) measurement.log_byte_count += piece.size();
    });
  }

  const Engine& get_relay() const { return relay_; }

  Measurement measurement;

 private:
  struct CallState {
    std::string id;
    int phase = 0;
    std::array<Bytes, 4> frames;  // Ingress and egress of the caller's media, then of the callee's.
  };

  void measure_call(const auto& function) {
    const double start = get_thread_seconds();
    function();
    const double seconds = get_thread_seconds() - start;
    measurement.seconds += seconds;
    measurement.longest_call_seconds = std::max(measurement.longest_call_seconds, seconds);
  }

  void restart_call(size_t index) {
    CallState& call = calls_[index];
    const Endpoint caller =
        make_endpoint(fmt::format("198.19.{}.{}", index / 250, index % 250), 2 + 2 * (random_() % 30000));
    const Endpoint access = make_endpoint(kRelay, 10000 + 2 * index);
    const Endpoint core = make_endpoint(kRelayCore, 10000 + 2 * index);
    const Endpoint callee = make_endpoint("198.19.200.1", 2 + 2 * (++call_number_ % 30000));
    const auto send_sip = [&](SipStep step) {
      const bool is_forward = is_request(step);
      send_to_proxy({is_forward ? caller.address : callee.address, 5060}, make_endpoint(kProxy, 5060),
                    Direction::kIngress, make_sip_message(call.id, step, is_forward ? caller : callee));
      send_to_proxy(make_endpoint(kProxy, 5060), {is_forward ? callee.address : caller.address, 5060},
                    Direction::kEgress, make_sip_message(call.id, step, is_forward ? core : access));
    };
    if (!call.id.empty()) std::ranges::for_each(std::array{SipStep::kBye, SipStep::kByeResponse}, send_sip);
    call.id = fmt::format("call{}", call_number_);
    std::ranges::for_each(std::array{SipStep::kInvite, SipStep::kAnswer, SipStep::kAck}, send_sip);
    const Bytes forward = make_rtp_packet(random_(), 0, random_());
    const Bytes backward = make_rtp_packet(random_(), 0, random_());
    call.frames = {make_udp_frame(caller, access, forward), make_udp_frame(core, callee, forward),
                   make_udp_frame(callee, core, backward), make_udp_frame(access, caller, backward)};
  }

  void send_to_proxy(const Endpoint& source, const Endpoint& destination, Direction direction,
                     std::string_view message) {
    const Bytes frame = make_udp_frame(source, destination, as_bytes(message));
    const Observation observation{.time = now_, .frame = frame, .direction = direction};
    proxy_.add_observations({&observation, 1});
  }

  void send_media(const CallState& call, Timestamp time) {
    for (size_t index = 0; index < call.frames.size(); ++index) {
      uint8_t* frame = &ring_[observations_.size() * kFrameSize];
      std::memcpy(frame, call.frames[index].data(), kFrameSize);
      store_be16(frame + 18, round_);
      store_be16(frame + 44, round_);
      store_be32(frame + 46, round_ * 160);
      store_be32(frame + 54, round_);
      observations_.push_back(
          {time, {frame, kFrameSize}, 0, 0, index % 2 == 0 ? Direction::kIngress : Direction::kEgress});
    }
  }

  Engine proxy_{{.node = "proxy", .interfaces = {{"eth0"}}}, make_topology()};
  Engine relay_{{.node = "relay", .interfaces = {{"eth0"}}, .memory_limit = size_t{8} << 30},
                make_topology()};
  std::mt19937 random_{1};
  std::vector<CallState> calls_;
  Bytes ring_ = Bytes(kPollSize * kFrameSize);
  std::vector<Observation> observations_;
  Timestamp now_ = 1'800'000'000 * kSecond;
  int round_ = 0;
  int call_number_ = 0;
};

void run_relay(benchmark::State& state) {
  RelayLoad load(state.range(0));
  for (int round = 0; round < kRoundsPerCall + 500; ++round) load.run_round();
  load.measurement = {};
  const double initial_cut_seconds = get_other_thread_seconds();
  for ([[maybe_unused]] const auto iteration : state) {
    for (int round = 0; round < kRoundsPerCall; ++round) load.run_round();
    state.SetIterationTime(load.measurement.seconds);
  }
  const RelayLoad::Measurement& result = load.measurement;
  const auto observation_count = static_cast<double>(result.observation_count);
  const double cut_seconds = get_other_thread_seconds() - initial_cut_seconds;
  state.counters["ns_per_observation"] = (result.seconds + cut_seconds) * 1e9 / observation_count;
  state.counters["cut_thread_share"] = cut_seconds / (result.seconds + cut_seconds);
  state.counters["log_bytes_per_observation"] = result.log_byte_count / observation_count;
  state.counters["emitted_share"] = result.emitted_count / observation_count;
  state.counters["longest_call_ms"] = result.longest_call_seconds * 1e3;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  state.counters["peak_mib"] = usage.ru_maxrss / 1024.0;
  const double start = get_thread_seconds();
  state.counters["checkpoint_bytes"] = load.get_relay().save_checkpoint().size();
  state.counters["checkpoint_ms"] = (get_thread_seconds() - start) * 1e3;
}

// Runs three slices in real time. The rings must hold the packets of the longest lag.
void run_paced_relay(benchmark::State& state) {
  constexpr int kRoundCount = 3 * kSliceDuration / kPacketInterval;
  RelayLoad load(state.range(0));
  for (int round = 0; round < kRoundsPerCall + 500; ++round) load.run_round();
  load.measurement = {};
  const double initial_cut_seconds = get_other_thread_seconds();
  std::chrono::duration<double, std::milli> longest_lag{};
  for ([[maybe_unused]] const auto iteration : state) {
    auto due_time = std::chrono::steady_clock::now();
    for (int round = 0; round < kRoundCount; ++round) {
      load.run_round();
      longest_lag = std::max<decltype(longest_lag)>(longest_lag, std::chrono::steady_clock::now() - due_time);
      std::this_thread::sleep_until(due_time += std::chrono::microseconds(reduce_size(kPacketInterval)));
    }
  }
  const double seconds = to_seconds(kRoundCount * kPacketInterval);
  state.counters["capture_cores"] = load.measurement.seconds / seconds;
  state.counters["cut_cores"] = (get_other_thread_seconds() - initial_cut_seconds) / seconds;
  state.counters["longest_call_ms"] = load.measurement.longest_call_seconds * 1e3;
  state.counters["emitted_share"] = 1.0 * load.measurement.emitted_count / load.measurement.observation_count;
  state.counters["longest_lag_ms"] = longest_lag.count();
}

BENCHMARK(run_paced_relay)->Arg(reduce_size(20000))->Iterations(1)->Unit(benchmark::kMillisecond);
BENCHMARK(run_relay)
    ->Arg(reduce_size(2000))
    ->Arg(reduce_size(10000))
    ->Iterations(1)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace callcap::testing

BENCHMARK_MAIN();
