#pragma once

#include <deque>
#include <map>

#include "base/table_use.h"
#include "sniffer/sniffer_role.h"

namespace callcap {

// The arguments of Engine::set_admission.
struct Admission {
  double level = 1;
  uint64_t call_limit = std::numeric_limits<uint64_t>::max();
  std::string reason;
  bool refuses_early = false;

  bool operator==(const Admission&) const = default;
};

// The shares of SnifferOptions::memory_budget.
struct MemoryLimits {
  // Holds the checkpoint of small tables and the padded batches that follow it.
  static constexpr uint64_t kMinLogBacklog = 4 << 20;
  // Holds the legs of a few thousand calls, which stay for 40 s after their ends.
  static constexpr uint64_t kMinLegs = 16 << 20;
  // The engine drops unmatched media from 75% of its limit, and a call's packets accumulate for seconds after
  // its admission.
  static constexpr uint64_t kAdmittedPercent = 60;
  // Holds the packets of the calls that admission allows beyond its estimate of the capacity.
  static constexpr uint64_t kMinEngineHeadroom = 4 << 20;

  explicit MemoryLimits(uint64_t memory_budget)
      : admitted_packets(memory_budget / 2 / 100 * kAdmittedPercent),
        engine(std::max(memory_budget / 2, admitted_packets + kMinEngineHeadroom)),
        legs(std::max(memory_budget / 4, kMinLegs)),
        unstored_fragments(memory_budget / 4),
        moved_packets(memory_budget / 4),
        log_backlog(std::max(memory_budget / 16, kMinLogBacklog)) {}

  size_t admitted_packets;  // The part of `engine` at which no call is admitted.
  size_t engine;
  size_t legs;
  size_t unstored_fragments;
  size_t moved_packets;  // See RingDrain.
  size_t log_backlog;
};

struct LoadSample {
  Timestamp time = 0;  // Monotonic.
  // Counters.
  Timestamp capture_time = 0;  // The time up to which the rings were read.
  Duration process_cpu_time = 0;
  Duration capture_busy_time = 0;
  uint64_t observation_count = 0;
  uint64_t shed_call_count = 0;
  uint64_t local_binding_count = 0;
  // Gauges.
  uint64_t active_call_count = 0;
  double checkpoint_share = 0;  // Of the capture thread's time, in the latest interval between checkpoints.
  double ring_fill = 0;
  uint64_t moved_size = 0;  // Of the packets that left the rings before the engine could read them.
  bool has_backlog = false;
  uint64_t engine_memory_size = 0;
  uint64_t log_size = 0;
  uint64_t free_disk_size = std::numeric_limits<uint64_t>::max();  // That the log may still take.
  Duration publish_lag = 0;
  size_t deferred_range_count = 0;
  bool is_storage_full = false;
  StoreLoad store_load;
  TableUse fullest_table;
};

// Derives the admission of new calls from the node's load, as docs/design/overload.md describes. No I/O or
// clock.
class AdmissionController {
 public:
  static constexpr Duration kSampleInterval = 100 * kMillisecond;

  explicit AdmissionController(SnifferOptions options) : options_(std::move(options)) {}

  // Call it every kSampleInterval.
  Admission update_admission(const LoadSample& sample);

 private:
  // The use of a resource as a share of its limit.
  struct Utilization {
    double value = 0;
    const char* reason = "";

    bool operator<(const Utilization& other) const { return value < other.value; }
  };

  // Resources whose use is proportional to the number of admitted calls.
  Utilization get_nominal_call_utilization() const;
  Utilization get_cpu_utilization() const;
  Utilization get_load_utilization() const;
  Utilization get_backlog_utilization() const;
  double get_window_duration() const;
  double get_average_call_count() const;
  double get_sustained_ring_fill() const;
  // These return a limit on concurrent calls. `load` is the value of get_load_utilization.
  double estimate_capacity(double load) const;
  double update_burst_limit(double load);
  double update_store_limit();
  bool is_draining_overload() const;
  bool update_early_refusal();

  const SnifferOptions options_;
  std::deque<LoadSample> samples_;
  std::deque<double> burst_limits_;
  std::map<int64_t, uint64_t> call_counts_;  // The highest in each recent slice.
  Timestamp last_store_overload_time_ = -kMaxTimestamp;
  Timestamp last_local_binding_time_ = -kMaxTimestamp;
  bool refuses_early_ = false;
};

}  // namespace callcap
