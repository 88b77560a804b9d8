#include "sniffer/admission.h"

#include <algorithm>
#include <cmath>

#include "fragment/fragment.h"

namespace callcap {
namespace {

constexpr double kUnlimited = std::numeric_limits<double>::infinity();

// Load is averaged over one slice, because emitting and storing a slice is a burst of work.
constexpr size_t kWindowSampleCount = kSliceDuration / AdmissionController::kSampleInterval + 1;
// The rings count as full only if they stay full for this time and this many samples, so that a stall sheds
// nothing.
constexpr Duration kRingFillDuration = 1400 * kMillisecond;
constexpr ptrdiff_t kMinRingSampleCount = 4;
constexpr double kRingFillLimit = 0.7;
// Full rings are no overload while the sniffer reads them this much faster than real time.
constexpr double kCatchUpSpeed = 1.25;
constexpr double kCaptureThreadLimit = 0.95;
constexpr double kDeferredRangeLimit = 4;
// With less lag the log does not grow, so shedding would free no disk space.
constexpr Duration kGrowingLogLag = 30 * kSecond;

// The level falls from 1 to 0 as the utilization rises from this value to 1.
constexpr double kSheddingThreshold = 0.8;
constexpr double kLevelStepCount = 64;
// Above this utilization, the cost per call is known well enough to limit a burst of new calls.
constexpr double kCallLimitThreshold = 0.5;
constexpr double kCallLimitSlack = 16;

constexpr const char* kStoreLoadReason = "store_load";
constexpr size_t kCallCountSliceCount = 16;
// For this time after the stores were overloaded, their capacity limits the calls from half of
// kCallLimitThreshold. Otherwise the calls would exceed it again before their load is reported.
constexpr Duration kStoreOverloadMemory = kMinute;

// A call's media follows its admission by up to this many samples, so a burst of calls is admitted before its
// load can be measured. Until then, each counts as a relayed G.711 call.
constexpr size_t kBurstSampleCount = 10 * kSecond / AdmissionController::kSampleInterval;
constexpr double kNominalObservationRate = 200;
constexpr double kNominalCores = 100e-6;
constexpr double kNominalMemorySize = 130'000;
// A node with fewer observations per call and second carries only signaling.
constexpr double kMinMediaObservationRate = 30;

// Above this CPU utilization, a node stops following the dialogs of the calls that it sheds. It does so no
// sooner, because a relay without visible control needs their bindings to tell their media from other calls'.
constexpr double kEarlyRefusalThreshold = 0.95;
// A node that has had media within this time does not, because only their bindings let it filter their RTP.
constexpr Duration kMediaNodeTimeout = kHour;

}  // namespace

Admission AdmissionController::update_admission(const LoadSample& sample) {
  samples_.push_back(sample);
  if (samples_.size() > kWindowSampleCount) samples_.pop_front();

  Admission admission;
  if (options_.max_concurrent_calls) {
    admission = {.call_limit = *options_.max_concurrent_calls, .reason = "call_limit"};
  }
  const Utilization load = get_load_utilization();
  const auto apply_limit = [&](double call_limit, const char* reason) {
    if (call_limit >= static_cast<double>(admission.call_limit)) return;
    admission = {.call_limit = static_cast<uint64_t>(call_limit), .reason = reason};
  };
  apply_limit(estimate_capacity(load.value), load.reason);
  apply_limit(update_burst_limit(load.value), get_nominal_call_utilization().reason);
  apply_limit(update_store_limit(), kStoreLoadReason);
  const Utilization highest = std::max(load, get_backlog_utilization());
  if (highest.value > kSheddingThreshold) {
    const double level = std::max(0.0, (1 - highest.value) / (1 - kSheddingThreshold));
    admission.level = std::floor(level * kLevelStepCount) / kLevelStepCount;
    admission.reason = highest.reason;
  }
  admission.refuses_early = update_early_refusal();
  return admission;
}

bool AdmissionController::update_early_refusal() {
  const LoadSample& first = samples_.front();
  const LoadSample& last = samples_.back();
  if (last.local_binding_count != first.local_binding_count) last_local_binding_time_ = last.time;
  const bool lacks_cpu =
      get_cpu_utilization().value > kEarlyRefusalThreshold || get_sustained_ring_fill() > kRingFillLimit;
  // The utilization falls because of the early refusal, so only the end of the shedding ends it.
  const bool continues = refuses_early_ && last.shed_call_count != first.shed_call_count;
  return refuses_early_ =
             (lacks_cpu || continues) && last.time > last_local_binding_time_ + kMediaNodeTimeout;
}

double AdmissionController::get_average_call_count() const {
  double call_count_sum = 0;
  for (const LoadSample& sample : samples_) call_count_sum += sample.active_call_count;
  return call_count_sum / samples_.size();
}

double AdmissionController::estimate_capacity(double load) const {
  return load > kCallLimitThreshold ? get_average_call_count() / load + kCallLimitSlack : kUnlimited;
}

double AdmissionController::update_burst_limit(double load) {
  const LoadSample& first = samples_.front();
  const LoadSample& last = samples_.back();
  const double nominal_capacity = 1 / get_nominal_call_utilization().value;
  burst_limits_.push_back(last.active_call_count + std::max(0.0, 1 - load) * nominal_capacity +
                          kCallLimitSlack);
  if (burst_limits_.size() > kBurstSampleCount) burst_limits_.pop_front();

  const double call_seconds = get_average_call_count() * (last.capture_time - first.capture_time) / kSecond;
  const bool carries_media =
      last.observation_count - first.observation_count > kMinMediaObservationRate * call_seconds;
  return carries_media ? burst_limits_.front() : kUnlimited;
}

// New calls would leave no capacity for the backlog of an overload. That of an outage sheds nothing, because
// the stores had spare capacity before it.
bool AdmissionController::is_draining_overload() const {
  const LoadSample& last = samples_.back();
  return last.time < last_store_overload_time_ + kStoreOverloadMemory && last.publish_lag > kGrowingLogLag;
}

// The stores report their load at least 10 s late, so it is compared with the calls of that time.
double AdmissionController::update_store_limit() {
  const LoadSample& last = samples_.back();
  uint64_t& current_count = call_counts_[get_slice(last.capture_time)];
  current_count = std::max(current_count, last.active_call_count);
  if (call_counts_.size() > kCallCountSliceCount) call_counts_.erase(call_counts_.begin());

  const auto& [utilization, slice] = last.store_load;
  const auto earlier_count = call_counts_.find(slice);
  if (utilization > kSheddingThreshold || is_draining_overload()) last_store_overload_time_ = last.time;
  const bool was_overloaded = last.time < last_store_overload_time_ + kStoreOverloadMemory;
  if (earlier_count == call_counts_.end() || utilization <= kCallLimitThreshold / (was_overloaded ? 2 : 1))
    return kUnlimited;
  const double limit = kSheddingThreshold * earlier_count->second / utilization + kCallLimitSlack;
  if (last.active_call_count >= limit) last_store_overload_time_ = last.time;
  return limit;
}

AdmissionController::Utilization AdmissionController::get_nominal_call_utilization() const {
  return std::max<Utilization>(
      {{kNominalCores / options_.cpu_budget.value_or(kUnlimited), "cpu_budget"},
       {kNominalObservationRate / options_.max_observation_rate.value_or(kUnlimited), "observation_rate"},
       {kNominalMemorySize / MemoryLimits(options_.memory_budget).admitted_packets, "memory_budget"}});
}

// In the time of the packets, so that the load is their demand, whether the sniffer lags or catches up.
double AdmissionController::get_window_duration() const {
  return std::max(samples_.back().capture_time - samples_.front().capture_time, kSliceDuration);
}

AdmissionController::Utilization AdmissionController::get_cpu_utilization() const {
  const LoadSample& first = samples_.front();
  const LoadSample& last = samples_.back();
  const double duration = get_window_duration();
  const double cores = (last.process_cpu_time - first.process_cpu_time) / duration;
  const double thread_share =
      (last.capture_busy_time - first.capture_busy_time) / duration + last.checkpoint_share;
  return std::max<Utilization>({{cores / options_.cpu_budget.value_or(kUnlimited), "cpu_budget"},
                                {thread_share / kCaptureThreadLimit, "capture_thread"}});
}

AdmissionController::Utilization AdmissionController::get_load_utilization() const {
  const double observation_rate = (samples_.back().observation_count - samples_.front().observation_count) /
                                  get_window_duration() * kSecond;
  return std::max<Utilization>(
      {get_cpu_utilization(),
       {observation_rate / options_.max_observation_rate.value_or(kUnlimited), "observation_rate"},
       {static_cast<double>(
            std::ranges::max(samples_, {}, &LoadSample::engine_memory_size).engine_memory_size) /
            MemoryLimits(options_.memory_budget).admitted_packets,
        "memory_budget"}});
}

double AdmissionController::get_sustained_ring_fill() const {
  const LoadSample& last = samples_.back();
  auto first = samples_.end() - 1;
  for (; samples_.end() - first < kMinRingSampleCount || first->time > last.time - kRingFillDuration;
       --first) {
    if (first == samples_.begin()) return 0;
  }
  const bool is_catching_up =
      last.capture_time - first->capture_time > kCatchUpSpeed * (last.time - first->time);
  if (is_catching_up) return 0;
  double fill = 1;
  // While packets wait in memory or for a later poll, the rings are as good as full.
  for (const LoadSample& sample : std::ranges::subrange(first, samples_.end()))
    fill = std::min(fill, sample.moved_size > 0 || sample.has_backlog ? 1 : sample.ring_fill);
  return fill;
}

AdmissionController::Utilization AdmissionController::get_backlog_utilization() const {
  const LoadSample& last = samples_.back();
  const double log_size = last.log_size;
  return std::max<Utilization>(
      {{last.is_storage_full ? 1.0 : 0.0, "storage_full"},
       {is_draining_overload() ? 1 : last.store_load.utilization, kStoreLoadReason},
       {last.fullest_table.get_utilization(), last.fullest_table.get_name()},
       {get_sustained_ring_fill() / kRingFillLimit, "ring_fill"},
       {log_size / options_.disk_budget, "disk_budget"},
       {last.publish_lag > kGrowingLogLag ? log_size / (log_size + last.free_disk_size + 1) : 0,
        "disk_space"},
       {last.deferred_range_count / kDeferredRangeLimit, "log_backlog"}});
}

}  // namespace callcap
