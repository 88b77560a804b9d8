#include "sniffer/live_capture.h"

#include <gtest/gtest.h>

namespace callcap {
namespace {

constexpr Timestamp kStartTime = get_slice_start(360'000'000);
constexpr Duration kPollInterval = 100 * kMillisecond;

class FixedClock final : public ClusterClock {
 public:
  Timestamp get_time() const override { return kStartTime; }
  Duration get_monotonic_offset() const override { return monotonic_offset; }
  Duration get_wall_offset() const override { return 0; }
  Duration get_error_bound() const override { return 0; }

  Duration monotonic_offset = 0;
};

// Its unmatched ring overflows during every poll.
class OverflowingSource : public PacketSource {
 public:
  const std::vector<CaptureInterface>& get_interfaces() const override { return interfaces_; }
  Timestamp get_start_time() const override { return kStartTime; }
  bool seek_position(std::string_view /*position*/) override { return false; }
  PollResult poll_packets(Timestamp until, const Consumer& /*consumer*/) override {
    return {.watermark = until, .losses = {{CaptureLoss::Scope::kUnmatched, {until - kPollInterval, until}}}};
  }
  void release_position(std::string_view /*position*/) override {}
  void update_filters(std::span<const FilterUpdate> /*updates*/) override {}
  bool remove_stale_filters() override { return false; }

 private:
  std::vector<CaptureInterface> interfaces_ = {{"eth0"}};
};

// Has a packet every 50 microseconds from `position`, and records the times that its consumer assigns.
class SteadySource final : public OverflowingSource {
 public:
  PollResult poll_packets(Timestamp until, const Consumer& consumer) override {
    for (; position < until; position += 50) {
      Observation observation{.time = position};
      consumer({&observation, 1});
      cluster_times[position] = observation.time;
    }
    return {.watermark = until, .position = std::to_string(position)};
  }

  Timestamp position = kStartTime;
  std::map<Timestamp, Timestamp> cluster_times;  // By monotonic time.
};

// Continues after `last_batch` until 12 s after kStartTime, and returns the new batches. The first poll is at
// `now`. The clock's offset changes by `rate_ppm`.
std::vector<pb::BatchMetadata> capture_packets(SteadySource& source, const pb::BatchMetadata& last_batch,
                                               Timestamp now, int rate_ppm) {
  FixedClock clock;
  LiveCapture capture(source, clock,
                      LoggedEngine({.node = "relay"}, std::make_shared<Topology>(), last_batch), {}, {},
                      {.batch_interval = kPollInterval});
  std::vector<pb::BatchMetadata> batches;
  while (source.position < kStartTime + 12 * kSecond) {
    clock.monotonic_offset = (now - kStartTime) * rate_ppm / 1'000'000;
    const CaptureResult result = capture.poll_source({.now = now});
    if (result.batch) batches.push_back(result.batch->metadata);
    now = result.next_poll_time;
  }
  return batches;
}

pb::BatchMetadata make_first_batch() {
  pb::BatchMetadata metadata;
  metadata.set_end_time(kStartTime);
  return metadata;
}

TEST(LiveCaptureTest, PacketsThatOnlyTheMirrorLoggedGetTheSameSliceAfterARestart) {
  for (const int rate_ppm : {-10'000, -1000, 1000, 10'000}) {
    SteadySource mirrored;
    const auto batches = capture_packets(mirrored, make_first_batch(), kStartTime, rate_ppm);
    for (size_t index = 0; index < 60; index += 4) {
      const pb::BatchMetadata& last_local_batch = batches[index];
      SteadySource reread;
      reread.position = std::stoll(last_local_batch.ring_position());
      const Timestamp kill_time = reread.position + kCommitTimeout + kPollInterval;
      capture_packets(reread, last_local_batch, kill_time + 3 * kSecond, rate_ppm);
      for (const auto& [position, time] : reread.cluster_times) {
        if (position >= kill_time) break;
        ASSERT_EQ(get_slice(time), get_slice(mirrored.cluster_times.at(position)))
            << rate_ppm << " " << index;
      }
    }
  }
}

TEST(LiveCaptureTest, PacketsKeepDistinctTimesWhileTheClockOffsetDecreases) {
  SteadySource source;
  const auto batches = capture_packets(source, make_first_batch(), kStartTime, -10'000);
  EXPECT_LT(batches.back().monotonic_offset(), -110 * kMillisecond);
  Timestamp previous_time = 0;
  for (const auto& [position, time] : source.cluster_times)
    ASSERT_GT(time, std::exchange(previous_time, time));
}

TEST(LiveCaptureTest, UnmatchedOverflowLosesMediaUntilNewRingsHaveTheirFilters) {
  OverflowingSource source;
  const FixedClock clock;
  LiveCapture capture(source, clock,
                      LoggedEngine({.node = "relay"}, std::make_shared<Topology>(), make_first_batch()),
                      CaptureStart{kStartTime, 0}, {}, {.batch_interval = kPollInterval});
  std::vector<pb::Loss> losses;
  for (Timestamp now = kStartTime + kPollInterval; now < kStartTime + 15 * kSecond; now += kPollInterval) {
    const CaptureResult result = capture.poll_source({.now = now});
    if (result.batch && result.batch->output.coverage)
      std::ranges::copy(result.batch->output.coverage->losses(), std::back_inserter(losses));
  }
  ASSERT_EQ(losses.size(), 1u);
  EXPECT_EQ(losses[0].range().start(), kStartTime);
  EXPECT_EQ(losses[0].range().end(), kStartTime + 2 * kPollInterval);
}

// Has one frame of `frame_size` bytes per millisecond. Its ring holds `capacity`, and keeps two polls.
class BulkSource final : public OverflowingSource {
 public:
  BulkSource(size_t frame_size, Duration capacity) : frame_(frame_size), capacity_(capacity) {}

  PollResult poll_packets(Timestamp until, const Consumer& consumer) override {
    const Timestamp start = position_;
    for (; position_ < until; position_ += kMillisecond) {
      Observation observation{.time = position_, .frame = frame_};
      consumer({&observation, 1});
    }
    return {.watermark = until, .ring_fill = 2.0 * (until - start) / capacity_};
  }

 private:
  const Bytes frame_;
  const Duration capacity_;
  Timestamp position_ = kStartTime;
};

// Returns the mean interval between polls in the third and fourth second.
Duration measure_poll_interval(BulkSource source) {
  FixedClock clock;
  LiveCapture capture(source, clock,
                      LoggedEngine({.node = "relay"}, std::make_shared<Topology>(), make_first_batch()), {},
                      {}, {.batch_interval = kPollInterval});
  int poll_count = 0;
  for (Timestamp now = kStartTime; now<kStartTime + 4 * kSecond; poll_count += now> kStartTime + 2 * kSecond)
    now = capture.poll_source({.now = now}).next_poll_time;
  return 2 * kSecond / poll_count;
}

TEST(LiveCaptureTest, PollIntervalShrinksOnlyIfLargeBatchesFillTheRings) {
  EXPECT_NEAR(measure_poll_interval({500'000, 450 * kMillisecond}), 45 * kMillisecond, 5 * kMillisecond);
  EXPECT_NEAR(measure_poll_interval({500'000, 3 * kSecond}), kPollInterval, 6 * kMillisecond);
  EXPECT_NEAR(measure_poll_interval({20'000, 450 * kMillisecond}), kPollInterval, 6 * kMillisecond);
}

TEST(LiveCaptureTest, PollsOfASaturatedEngineStayShort) {
  OverflowingSource source;
  FixedClock clock;
  LiveCapture capture(source, clock,
                      LoggedEngine({.node = "proxy"}, std::make_shared<Topology>(), make_first_batch()), {},
                      {}, {.batch_interval = kPollInterval});
  Timestamp time = kStartTime;
  Duration busy_time = 0;
  // Returns the time range that the poll has read. It takes `load_factor` times as long.
  const auto run_poll = [&](int load_factor) {
    const Timestamp end =
        capture.poll_source({.now = kStartTime + kMinute, .previous_busy_time = busy_time}).time;
    busy_time = (end - time) * load_factor;
    return end - std::exchange(time, end);
  };
  const Duration full_range = run_poll(10);
  for (int count = 0; count < 5; ++count) EXPECT_LE(run_poll(10) * 10, 300 * kMillisecond);
  for (int count = 0; count < 5; ++count) run_poll(0);
  EXPECT_EQ(run_poll(0), full_range);
}

}  // namespace
}  // namespace callcap
