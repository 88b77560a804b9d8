#include "findings/quality_timeline.h"

#include <gmock/gmock.h>

#include "records/conversions.h"

namespace callcap {
namespace {

using enum QualityPeriod::State;
using testing::ElementsAre;

class QualityTimelineTest : public testing::Test {
 protected:
  static pb::TimeRange make_range(int start_seconds, int end_seconds) {
    return to_proto(TimeRange{kDay + start_seconds * kSecond, kDay + end_seconds * kSecond});
  }

  QualityTimelineTest() {
    manifest.set_start(kDay);
    manifest.set_end(kDay + kMinute);
    *hop.mutable_range() = make_range(1, 40);
    hop.mutable_received()->set_node("relay");
    *hop.mutable_received()->add_ranges() = make_range(1, 20);
    *hop.mutable_received()->add_ranges() = make_range(30, 40);
  }

  // Returns the end of each period in seconds, and its state.
  std::vector<std::pair<int, QualityPeriod::State>> list_periods() const {
    std::vector<std::pair<int, QualityPeriod::State>> periods;
    for (const QualityPeriod& period : make_quality_timeline(manifest, hop))
      periods.emplace_back((period.range.end - kDay) / kSecond, period.state);
    return periods;
  }

  pb::Manifest manifest;
  pb::MediaHop hop;
};

TEST_F(QualityTimelineTest, GapIsUnknownAlsoAfterTheLastCapturedPacket) {
  pb::QualityWindow& window = *hop.mutable_received()->add_windows();
  window.set_start(kDay + 10 * kSecond);
  window.set_lost_count(20);
  pb::ManifestGap& gap = *manifest.add_gaps();
  gap.set_node("relay");
  *gap.mutable_range() = make_range(39, 1000);
  EXPECT_THAT(list_periods(),
              ElementsAre(std::pair(10, kMeasured), std::pair(15, kMeasured), std::pair(20, kMeasured),
                          std::pair(30, kNoPackets), std::pair(35, kMeasured), std::pair(60, kUnknown)));
}

TEST_F(QualityTimelineTest, PartialWindowHasTheLossOfItsOwnDuration) {
  pb::QualityWindow& window = *hop.mutable_received()->add_windows();
  window.set_start(kDay);
  window.set_lost_count(20);
  EXPECT_EQ(make_quality_timeline(manifest, hop).front().window.lost_count(), 25);
}

TEST_F(QualityTimelineTest, LossWithoutWindowsIsNotShownAsFlawless) {
  hop.mutable_received()->set_network_lost_count(100);
  EXPECT_THAT(list_periods(),
              ElementsAre(std::pair(20, kUnknown), std::pair(30, kNoPackets), std::pair(40, kUnknown)));
}

}  // namespace
}  // namespace callcap
