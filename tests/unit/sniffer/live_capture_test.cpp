#include "sniffer/live_capture.h"

#include <gtest/gtest.h>

namespace callcap {
namespace {

constexpr Timestamp kStartTime = get_slice_start(360'000'000);
constexpr Duration kPollInterval = 100 * kMillisecond;

class FixedClock final : public ClusterClock {
 public:
  Timestamp get_time() const override { return kStartTime; }
  Duration get_monotonic_offset() const override { return 0; }
  Duration get_wall_offset() const override { return 0; }
  Duration get_error_bound() const override { return 0; }
};

// Its unmatched ring overflows during every poll.
class OverflowingSource final : public PacketSource {
 public:
  const std::vector<CaptureInterface>& get_interfaces() const override { return interfaces_; }
  Timestamp get_start_time() const override { return kStartTime; }
  bool seek_position(std::string_view /*position*/) override { return false; }
  PollResult poll_packets(Timestamp until, const Consumer& /*consumer*/) override {
    return {.watermark = until, .losses = {{CaptureLoss::Scope::kUnmatched, {until - kPollInterval, until}}}};
  }
  void release_position(std::string_view /*position*/) override {}
  void update_filters(std::span<const FilterUpdate> /*updates*/) override {}
  void remove_stale_filters() override {}

 private:
  std::vector<CaptureInterface> interfaces_;
};

TEST(LiveCaptureTest, UnmatchedOverflowLosesMediaUntilNewRingsHaveTheirFilters) {
  OverflowingSource source;
  const FixedClock clock;
  pb::BatchMetadata metadata;
  metadata.set_end_time(kStartTime);
  LiveCapture capture(source, clock, LoggedEngine({.node = "relay"}, std::make_shared<Topology>(), metadata),
                      CaptureStart{kStartTime, 0}, {}, kPollInterval);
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

}  // namespace
}  // namespace callcap
