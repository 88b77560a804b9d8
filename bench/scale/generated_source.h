#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <mutex>
#include <thread>

#include "base/packet_source.h"
#include "traffic/observation_stream.h"

namespace callcap {

struct GeneratorOptions {
  // The nodes of the scenario for which this one stands. They must have the same interface names.
  std::vector<int> node_indexes;
  // The scenario starts at the monotonic time, in microseconds, that another process writes to this file.
  std::filesystem::path start_file;
  // These threads, named "generator", stay a little ahead of the clock. With 0, the constructor generates all
  // packets.
  int thread_count = 0;
  size_t ring_size = SIZE_MAX;  // Of the unreleased packets, beyond which new ones are dropped.
};

// One node's packets of a scenario, behind a model of the media ring. Polls do not generate packets, so they
// measure only the node.
class GeneratedSource : public PacketSource {
 public:
  GeneratedSource(std::shared_ptr<const traffic::TrafficModel> model, GeneratorOptions options);

  const std::vector<CaptureInterface>& get_interfaces() const override { return interfaces_; }
  bool seek_position(std::string_view /*position*/) override { return false; }
  Timestamp get_start_time() const override { return watermark_; }
  PollResult poll_packets(Timestamp until, const Consumer& consumer) override;
  void release_position(std::string_view position) override;
  void update_filters(std::span<const FilterUpdate> /*updates*/) override {}
  bool remove_stale_filters() override { return false; }

 private:
  // The packets of one shard in a few milliseconds. Their times are since the start of the scenario.
  struct Window {
    std::vector<Observation> observations;
    Bytes frames;
  };
  // The windows of all shards that end at one time.
  struct RingEntry {
    Timestamp end = 0;  // Monotonic.
    size_t size = 0;
    std::vector<Window> windows;
    std::vector<std::span<const Observation>> unread;  // Of each window that has some.
  };
  struct Shard {
    std::mutex mutex;
    std::deque<Window> windows;
    bool is_finished = false;
  };

  void generate_windows(int shard_index, const std::stop_token& stop);
  // Moves the windows that have started to the ring, as the hook would have.
  void fill_ring();
  void read_entry(RingEntry& entry, Timestamp until, const Consumer& consumer);

  const std::shared_ptr<const traffic::TrafficModel> model_;
  const GeneratorOptions options_;
  std::vector<CaptureInterface> interfaces_;
  std::atomic<Timestamp> scenario_start_ = kMaxTimestamp;
  std::deque<Shard> shards_;
  std::deque<RingEntry> ring_;
  size_t read_entry_count_ = 0;
  size_t unreleased_size_ = 0;
  Timestamp filled_until_ = 0;  // Monotonic.
  Timestamp watermark_;
  PollResult next_result_;
  std::vector<Observation> block_;
  std::vector<std::jthread> threads_;
};

}  // namespace callcap
