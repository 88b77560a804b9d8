#include "traffic/live_output.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <future>
#include <thread>

#include "traffic/files.h"
#include "traffic/observation_stream.h"
#include "traffic/packet_socket.h"
#include "traffic/send_log.h"

namespace callcap::traffic {
namespace {

// The largest difference between the scenario times of two threads.
constexpr Microseconds kMaxThreadSkew = kMinPortIdleTime / 2;
// Shorter sleeps would cost more CPU time than the packets.
constexpr Microseconds kMinSleepTime = 500;
constexpr std::chrono::seconds kSendLogInterval{1};

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

// The scenario time before which a thread has sent everything.
struct alignas(64) Progress {
  std::atomic<Microseconds> time = 0;
};

class ShardPlayer {
 public:
  ShardPlayer(const TrafficModel& model, const LiveOptions& options, int shard_index,
              std::vector<Progress>& progress)
      : model_(model),
        selection_{.shard_index = shard_index, .shard_count = options.thread_count},
        progress_(progress),
        start_(std::chrono::steady_clock::now() +
               std::chrono::microseconds(model.get_scenario().start_unix_time + options.clock_correction -
                                         get_unix_time())) {
    const Topology& topology = model.get_topology();
    sockets_.resize(topology.get_points().size());
    for (size_t index = 0; index < sockets_.size(); ++index) {
      const auto pair = options.pairs.find(topology.get_point_name(index));
      if (pair == options.pairs.end()) continue;
      selection_.node_indexes.push_back(topology.get_points()[index].node_index);
      sockets_[index] = std::make_unique<PointSockets>(pair->second);
    }
    if (selection_.node_indexes.empty())
      throw std::invalid_argument("the cluster has no interface of the scenario");
  }

  LiveResult play_shard() {
    LiveResult result;
    Lateness lateness;
    for (ObservationStream stream(model_, selection_); wait_until(stream.get_next_time());) {
      const GeneratedObservation observation = stream.take_observation();
      PointSockets* sockets = sockets_[observation.tap.point_index].get();
      const bool is_egress = observation.tap.direction == PacketDirection::kEgress;
      if (sockets != nullptr &&
          (is_egress ? sockets->egress : sockets->ingress).send_frame(observation.frame)) {
        result.volume.add_frame(observation.frame);
      } else {
        ++result.failed_send_count;
      }
      lateness.min = now_ - observation.time;
      update_time();
      lateness.max = now_ - observation.time;
      recorder_.record_send(observation.time, lateness);
      result.max_lateness = std::max(result.max_lateness, lateness.max);
    }
    recorder_.record_send(kNever, lateness);
    result.cpu_seconds = get_thread_cpu_seconds();
    sockets_.clear();  // Closing a packet socket blocks for milliseconds, so the threads do it in parallel.
    return result;
  }

  void write_send_log(std::ostream& output) { recorder_.write_ranges(selection_.shard_index, output); }

 private:
  struct PointSockets {
    explicit PointSockets(const VethPair& pair) : egress(pair.captured), ingress(pair.peer) {}

    PacketSocket egress;
    PacketSocket ingress;
  };

  void update_time() { now_ = (std::chrono::steady_clock::now() - start_) / std::chrono::microseconds(1); }

  // Waits until `time` is due and no other thread is more than kMaxThreadSkew behind it. Returns false for
  // kNever.
  bool wait_until(Microseconds time) {
    progress_[selection_.shard_index].time.store(time, std::memory_order_release);
    if (time == kNever) return false;
    while (time > now_ || is_ahead_of_other_threads(time)) {
      update_time();
      std::this_thread::sleep_for(std::chrono::microseconds(std::max(time - now_, kMinSleepTime)));
      update_time();
    }
    return true;
  }

  bool is_ahead_of_other_threads(Microseconds time) {
    if (time - slowest_progress_ <= kMaxThreadSkew) return false;
    slowest_progress_ = time;
    for (const Progress& other : progress_)
      slowest_progress_ = std::min(slowest_progress_, other.time.load(std::memory_order_acquire));
    return time - slowest_progress_ > kMaxThreadSkew;
  }

  const TrafficModel& model_;
  StreamSelection selection_;
  std::vector<Progress>& progress_;
  std::chrono::steady_clock::time_point start_;
  std::vector<std::unique_ptr<PointSockets>> sockets_;  // By point index.
  Microseconds now_ = INT64_MIN;
  Microseconds slowest_progress_ = 0;
  SendRecorder recorder_;
};

}  // namespace

LiveResult play_traffic(const TrafficModel& model, const LiveOptions& options) {
  std::vector<Progress> progress(options.thread_count);
  std::vector<std::unique_ptr<ShardPlayer>> players;
  for (int index = 0; index < options.thread_count; ++index)
    players.push_back(std::make_unique<ShardPlayer>(model, options, index, progress));
  std::ofstream send_log = create_file(options.send_log_file.empty() ? "/dev/null" : options.send_log_file);
  write_send_log_header(model.get_scenario().start_unix_time, options.thread_count, send_log);
  std::vector<std::future<LiveResult>> futures;
  for (const auto& player : players)
    futures.push_back(std::async(std::launch::async, &ShardPlayer::play_shard, player.get()));
  LiveResult total;
  for (auto& future : futures) {
    // This thread writes the log, so that a slow disk delays no packet.
    for (bool has_ended = false; !has_ended; send_log.flush()) {
      has_ended = future.wait_for(kSendLogInterval) == std::future_status::ready;
      for (const auto& player : players) player->write_send_log(send_log);
    }
    const LiveResult result = future.get();
    total.volume.observation_count += result.volume.observation_count;
    total.volume.wire_bytes += result.volume.wire_bytes;
    total.failed_send_count += result.failed_send_count;
    total.max_lateness = std::max(total.max_lateness, result.max_lateness);
    total.cpu_seconds += result.cpu_seconds;
  }
  return total;
}

Microseconds get_unix_time() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

}  // namespace callcap::traffic
