#include "sniffer/admission.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace callcap {
namespace {

constexpr Duration kStep = AdmissionController::kSampleInterval;

// A relay whose calls last 40 s on average and cost 200 observations/s at `cpu_ns` each.
class LoadModel {
 public:
  LoadModel(SnifferOptions options, int cpu_ns) : controller_(std::move(options)), cpu_ns_(cpu_ns) {}

  // Offers the arrival rate that would give `concurrent_calls`, and returns the share of calls that was shed.
  double offer_calls(double concurrent_calls, Duration duration) {
    double offered_count = 0;
    double shed_count = 0;
    for (Duration elapsed = 0; elapsed < duration; elapsed += kStep) {
      take_sample();
      for (int arrivals = std::poisson_distribution(concurrent_calls / 400)(random_); arrivals > 0;
           --arrivals) {
        ++offered_count;
        if (std::uniform_real_distribution()(random_) < admission.level &&
            call_ends_.size() < admission.call_limit) {
          call_ends_.insert(sample.time + std::exponential_distribution(1.0 / (40 * kSecond))(random_));
        } else {
          ++shed_count;
        }
      }
      max_call_count = std::max(max_call_count, call_ends_.size());
    }
    return shed_count / offered_count;
  }

  Duration ringing_time = 0;
  int observations_per_step = 20;
  double store_capacity = 1e9;  // In calls.
  LoadSample sample;
  Admission admission;
  size_t max_call_count = 0;

 private:
  void take_sample() {
    sample.time += kStep;
    sample.capture_time += kStep;
    call_ends_.erase(call_ends_.begin(), call_ends_.lower_bound(sample.time));
    sample.active_call_count = call_ends_.size();
    call_counts_.push_back(sample.active_call_count);
    const size_t delay = std::min<size_t>(ringing_time / kStep, call_counts_.size() - 1);
    const uint64_t answered_count = std::min(sample.active_call_count, call_counts_.rbegin()[delay]);
    // A quarter of the ringing calls have early media.
    sample.observation_count += observations_per_step * (3 * answered_count + sample.active_call_count) / 4;
    sample.process_cpu_time = sample.observation_count * cpu_ns_ / 1000;
    sample.capture_busy_time = sample.process_cpu_time / 3;
    sample.engine_memory_size = sample.active_call_count * 160'000;
    // The stores report the load of 15 s ago.
    const size_t store_delay = std::min<size_t>(15 * kSecond / kStep, call_counts_.size() - 1);
    sample.store_load = {call_counts_.rbegin()[store_delay] / store_capacity,
                         get_slice(sample.time - 15 * kSecond)};
    admission = controller_.update_admission(sample);
  }

  AdmissionController controller_;
  int cpu_ns_;
  std::mt19937_64 random_{1};
  std::multiset<Timestamp> call_ends_;
  std::vector<uint64_t> call_counts_;
};

// Each poll reads 150 ms of packets in 1.5 s. Returns the number of polls until no call is admitted.
int count_saturated_polls(LoadSample& sample, AdmissionController& controller, Admission& admission) {
  int poll_count = 0;
  for (sample.has_backlog = true; admission.level > 0 && poll_count < 100; ++poll_count) {
    sample.time += 1500 * kMillisecond;
    sample.capture_busy_time += 1500 * kMillisecond;
    sample.capture_time += 150 * kMillisecond;
    admission = controller.update_admission(sample);
  }
  return poll_count;
}

TEST(AdmissionTest, SaturatedProxyRefusesEarlyUntilItShedsNoMore) {
  for (const bool has_media : {false, true}) {
    AdmissionController controller({});
    LoadSample sample;
    Admission admission;
    const auto run_idle = [&](int shed_calls_per_sample) {
      sample.has_backlog = false;
      for (int count = 0; count < 100; ++count) {
        sample.time += kStep;
        sample.capture_time += kStep;
        sample.shed_call_count += shed_calls_per_sample;
        sample.local_binding_count += has_media;
        admission = controller.update_admission(sample);
      }
    };
    run_idle(1);
    EXPECT_FALSE(admission.refuses_early);
    EXPECT_LE(count_saturated_polls(sample, controller, admission), 4);
    run_idle(1);
    EXPECT_EQ(admission.refuses_early, !has_media);
    run_idle(0);
    EXPECT_FALSE(admission.refuses_early);
  }
}

TEST(AdmissionTest, DefaultsAdmitTenThousandCalls) {
  LoadModel model({}, 600);
  EXPECT_EQ(model.offer_calls(10'000, 5 * kMinute), 0);
}

TEST(AdmissionTest, EachBudgetHoldsUnderOverloadAndRecovers) {
  // Each budget suffices for 1,000 calls.
  const std::map<std::string, SnifferOptions> budgets = {
      {"cpu_budget", {.cpu_budget = 0.2}},
      {"memory_budget", {.memory_budget = 533'000'000}},
      {"call_limit", {.max_concurrent_calls = 1000}},
      {"observation_rate", {.max_observation_rate = 200'000}}};
  for (const auto& [reason, options] : budgets) {
    for (const int offered_calls : {2000, 10'000}) {
      SCOPED_TRACE(reason + " at " + std::to_string(offered_calls));
      LoadModel model(options, 1000);
      EXPECT_EQ(model.offer_calls(600, 3 * kMinute), 0);
      EXPECT_GT(model.offer_calls(offered_calls, 2 * kMinute), 0.4);
      EXPECT_EQ(model.admission.reason, reason);
      EXPECT_LE(model.max_call_count, 1030U);
      EXPECT_GE(model.sample.active_call_count, 850U);
      model.offer_calls(500, kMinute);
      EXPECT_EQ(model.offer_calls(500, kMinute), 0);
    }
  }
}

TEST(AdmissionTest, OverloadStaysBelowTheMemoryAtWhichTheEngineDropsMedia) {
  constexpr uint64_t kBudget = 320'000'000;
  LoadModel model({.memory_budget = kBudget}, 1000);
  model.offer_calls(10'000, 2 * kMinute);
  EXPECT_LT(model.max_call_count * 160'000, MemoryLimits(kBudget).engine * 3 / 4);
}

TEST(AdmissionTest, BurstOfRingingCallsDoesNotExceedTheBudget) {
  LoadModel model({.max_observation_rate = 200'000}, 1000);
  model.ringing_time = 5 * kSecond;
  model.offer_calls(100'000, 30 * kSecond);
  EXPECT_LE(model.max_call_count, 1200U);
}

TEST(AdmissionTest, BurstOfCallsWithoutMediaIsAdmitted) {
  LoadModel model({.max_observation_rate = 200'000}, 1000);
  model.observations_per_step = 1;
  EXPECT_EQ(model.offer_calls(100'000, 3 * kSecond), 0);
}

TEST(AdmissionTest, CatchingUpAfterAStallShedsNothing) {
  LoadModel model({.cpu_budget = 0.2, .max_observation_rate = 200'000}, 1000);
  model.offer_calls(650, 3 * kMinute);
  model.sample.time += 3 * kSecond;
  model.sample.ring_fill = 0.95;
  EXPECT_EQ(model.offer_calls(650, kSecond), 0);
  model.sample.capture_time += 3 * kSecond;
  model.sample.observation_count += 3 * 200 * model.sample.active_call_count;
  model.sample.ring_fill = 0.05;
  EXPECT_EQ(model.offer_calls(650, 10 * kSecond), 0);
}

TEST(AdmissionTest, FullRingsShedNothingWhileTheSnifferCatchesUp) {
  LoadModel model({}, 1000);
  model.sample.ring_fill = 0.9;
  for (int step = 0; step < 40; ++step) {
    model.sample.capture_time += kStep;
    model.offer_calls(1000, kStep);
    EXPECT_EQ(model.admission.level, 1);
  }
}

TEST(AdmissionTest, CheckpointsCountTowardTheCaptureThread) {
  LoadModel model({}, 1000);
  EXPECT_EQ(model.offer_calls(8000, 3 * kMinute), 0);
  model.sample.checkpoint_share = 0.4;
  EXPECT_GT(model.offer_calls(8000, kMinute), 0.1);
  EXPECT_EQ(model.admission.reason, "capture_thread");
}

TEST(AdmissionTest, CallsSettleBelowTheCapacityOfTheStores) {
  for (const double offered_calls : {1500, 2000, 10000}) {
    SCOPED_TRACE(offered_calls);
    LoadModel model({}, 100);
    model.store_capacity = 1000;
    EXPECT_EQ(model.offer_calls(600, 5 * kMinute), 0);
    model.offer_calls(offered_calls, 3 * kMinute);
    model.max_call_count = 0;
    EXPECT_LT(model.offer_calls(offered_calls, 5 * kMinute), 1 - 700 / offered_calls);
    EXPECT_LT(model.max_call_count, 900U);
    EXPECT_EQ(model.admission.reason, "store_load");
    model.store_capacity = 2 * offered_calls;
    model.offer_calls(offered_calls, 30 * kSecond);
    EXPECT_EQ(model.offer_calls(offered_calls / 2, 2 * kMinute), 0);
  }
}

TEST(AdmissionTest, PublishLagShedsOnlyAfterAnOverloadOfTheStores) {
  LoadModel model({}, 100);
  model.store_capacity = 1000;
  model.sample.publish_lag = kMinute;
  EXPECT_EQ(model.offer_calls(600, 5 * kMinute), 0);
  model.offer_calls(2000, kMinute);
  EXPECT_EQ(model.offer_calls(600, 5 * kMinute), 1);
  model.sample.publish_lag = 0;
  EXPECT_EQ(model.offer_calls(600, 5 * kMinute), 0);
}

TEST(AdmissionTest, SustainedBacklogsShedEveryNewCall) {
  const std::map<std::string, LoadSample> backlogs = {
      {"ring_fill", {.ring_fill = 0.9}},
      {"disk_budget", {.log_size = uint64_t{64} << 30}},
      {"disk_space", {.log_size = 1 << 30, .free_disk_size = 0, .publish_lag = kMinute}},
      {"log_backlog", {.deferred_range_count = 4}},
      {"stream_table", {.fullest_table = {TableUse::Table::kStreams, 100, 100}}},
      {"storage_full", {.is_storage_full = true}}};
  for (const auto& [reason, sample] : backlogs) {
    LoadModel model({}, 1000);
    model.sample = sample;
    model.offer_calls(1000, 2 * kSecond);
    EXPECT_EQ(model.offer_calls(1000, 2 * kSecond), 1) << reason;
    EXPECT_EQ(model.admission.reason, reason);
  }
}

}  // namespace
}  // namespace callcap
